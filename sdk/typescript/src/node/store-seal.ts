import { createHash } from "node:crypto";
import { type FileHandle, open, readFile, rename, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { decode, encode, prefixed, requireValid, u64 } from "../codec.js";

const CHECKSUM_BYTES = 32;
const commitCountCodec = prefixed(1, u64);

function encodeSeal(commitCount: bigint): Buffer {
  const content = encode(commitCountCodec, commitCount);
  return Buffer.concat([content, createHash("sha256").update(content).digest()]);
}

/** Returns no handle on Windows, or for a directory that the user cannot list, such as the parent of a home directory. */
export async function openDirectory(directory: string): Promise<FileHandle | undefined> {
  if (process.platform === "win32") return undefined;
  return open(directory).catch((error: NodeJS.ErrnoException) => {
    if (error.code !== "EACCES") throw error;
    return undefined;
  });
}

export async function syncDirectory(directory: string): Promise<void> {
  const handle = await openDirectory(directory);
  await handle?.sync().finally(() => handle.close());
}

/**
 * A file beside the database that counts its acknowledged commits. A log cannot show that its own end is missing, so only
 * this count tells a lost commit from an interrupted one. The file is smaller than a sector, so an update is atomic.
 */
export class StoreSeal {
  private constructor(readonly handle: FileHandle) {}

  /** Returns `undefined` if there is no seal. Throws `EncodingError` if it is damaged. */
  static async readCommitCount(path: string): Promise<bigint | undefined> {
    const seal = await readFile(path).catch((error: NodeJS.ErrnoException) => {
      if (error.code !== "ENOENT") throw error;
    });
    if (seal === undefined) return undefined;
    const commitCount = decode(commitCountCodec, seal.subarray(0, -CHECKSUM_BYTES));
    requireValid(seal.equals(encodeSeal(commitCount)), `${path} is damaged`);
    return commitCount;
  }

  /** Atomically creates or replaces the seal. */
  static async create(path: string, commitCount: bigint): Promise<StoreSeal> {
    await writeFile(`${path}.partial`, encodeSeal(commitCount), { mode: 0o600, flush: true });
    await rename(`${path}.partial`, path);
    await syncDirectory(dirname(path));
    return new StoreSeal(await open(path, "r+"));
  }

  /** The count survives a crash of the process, and after `sync` a power loss too. */
  async writeCommitCount(commitCount: bigint): Promise<void> {
    const seal = encodeSeal(commitCount);
    await this.handle.write(seal, 0, seal.length, 0);
  }

  sync(): Promise<void> {
    return this.handle.datasync();
  }

  close(): Promise<void> {
    return this.handle.close();
  }
}
