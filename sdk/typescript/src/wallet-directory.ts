import { mkdir, readFile, realpath, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { Hex } from "./codec.js";
import { generateHex, SigningKey } from "./crypto.js";
import { lockDirectory } from "./directory-lock.js";
import { Store } from "./store.js";
import { syncDirectory } from "./store-seal.js";

const KEY_FILE_NAME = "owner.key";

export type WalletFiles = { key: SigningKey; store: Store };

/** Returns an empty string for a missing file. */
async function readSeed(path: string): Promise<string> {
  return (await readFile(path, "utf8").catch((error) => (error.code === "ENOENT" ? "" : Promise.reject(error)))).trim();
}

function openStore(networkId: Hex, directory: string, { publicKey }: SigningKey, isNew: boolean): Promise<Store> {
  return Store.open(directory, `format 1, wallet ${publicKey} on network ${networkId}`, isNew);
}

export async function openWalletFiles(networkId: Hex, directory: string): Promise<WalletFiles> {
  const key = new SigningKey((await readFile(join(directory, KEY_FILE_NAME), "utf8")).trim());
  return { key, store: await openStore(networkId, directory, key, false) };
}

/** The key file gets its name last. Until then the key has signed nothing, so a call after a failed one continues with it. */
export async function createWalletFiles(networkId: Hex, directory: string): Promise<WalletFiles> {
  const keyPath = join(directory, KEY_FILE_NAME);
  const partialPath = `${keyPath}.partial`;
  await mkdir(directory, { recursive: true, mode: 0o700 });
  const lock = await lockDirectory(await realpath(directory));
  try {
    if ((await readSeed(keyPath)) !== "")
      throw Object.assign(new Error(`${keyPath} already exists`), { code: "EEXIST" });
    const earlierSeed = await readSeed(partialPath);
    const isResumed = earlierSeed.length === 64;
    const seed = isResumed ? earlierSeed : generateHex(32);
    await writeFile(partialPath, `${seed}\n`, { flag: isResumed ? "r+" : "w", mode: 0o600, flush: true });
    await syncDirectory(directory);
    await (await openStore(networkId, directory, new SigningKey(seed), true)).close();
    await rename(partialPath, keyPath);
    await syncDirectory(directory);
  } finally {
    await lock.release();
  }
  return openWalletFiles(networkId, directory);
}
