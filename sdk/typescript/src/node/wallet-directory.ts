import { mkdir, readFile, realpath, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { Hex } from "../codec.js";
import { generateHex } from "../crypto.js";
import type { StoreOpener } from "../platform.js";
import { SigningKey } from "../signer.js";
import { createStoreError } from "../store-errors.js";
import { lockDirectory } from "./directory-lock.js";
import { syncDirectory } from "./store-seal.js";

const KEY_FILE_NAME = "owner.key";

/** Returns an empty string for a missing file. */
async function readSeed(path: string): Promise<string> {
  return (await readFile(path, "utf8").catch((error) => (error.code === "ENOENT" ? "" : Promise.reject(error)))).trim();
}

export async function readKeyFile(directory: string): Promise<SigningKey> {
  return new SigningKey((await readFile(join(directory, KEY_FILE_NAME), "utf8")).trim());
}

/** The key file gets its name last. Until then the key has signed nothing, so a call after a failed one continues with it. */
export async function createWalletFiles(
  directory: string,
  givenSeed: Hex | undefined,
  openStore: StoreOpener,
): Promise<Hex> {
  const keyPath = join(directory, KEY_FILE_NAME);
  const partialPath = `${keyPath}.partial`;
  await mkdir(directory, { recursive: true, mode: 0o700 });
  const lock = await lockDirectory(await realpath(directory));
  try {
    if ((await readSeed(keyPath)) !== "") throw createStoreError("EEXIST", `${keyPath} already exists`);
    const earlierSeed = await readSeed(partialPath);
    const isResumed = earlierSeed.length === 64;
    const seed = givenSeed ?? (isResumed ? earlierSeed : generateHex(32));
    await writeFile(partialPath, `${seed}\n`, { flag: isResumed ? "r+" : "w", mode: 0o600, flush: true });
    await syncDirectory(directory);
    await (await openStore(new SigningKey(seed).publicKey, true)).close();
    await rename(partialPath, keyPath);
    await syncDirectory(directory);
    return seed;
  } finally {
    await lock.unlock();
  }
}
