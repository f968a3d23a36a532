import { mkdir, readFile, realpath, rename, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { type Hex, requireValid } from "../codec.js";
import { generateHex } from "../crypto.js";
import type { StoreOpener } from "../platform.js";
import { SigningKey } from "../signer.js";
import { createStoreError } from "../store-errors.js";
import { lockDirectory } from "./directory-lock.js";
import { decodeSeed, encryptSeed, isEncryptedKey } from "./key-encryption.js";
import { syncDirectory } from "./store-seal.js";

const KEY_FILE_NAME = "owner.key";

/** Returns an empty string for a missing file. */
async function readKeyText(path: string): Promise<string> {
  return (await readFile(path, "utf8").catch((error) => (error.code === "ENOENT" ? "" : Promise.reject(error)))).trim();
}

/** Replaces the file at `path` atomically. The key is encrypted if there is a `passphrase`. */
async function writeKeyFile(path: string, seed: Hex, passphrase: string | undefined): Promise<void> {
  const text = passphrase === undefined ? `${seed}\n` : await encryptSeed(seed, passphrase);
  // One name for all writes in the directory, so that the next write replaces what an interrupted one has left.
  const temporaryPath = join(dirname(path), ".key.partial");
  await writeFile(temporaryPath, text, { mode: 0o600, flush: true });
  await rename(temporaryPath, path);
  await syncDirectory(dirname(path));
}

export async function readKeyFile(directory: string, passphrase?: string): Promise<SigningKey> {
  const keyPath = join(directory, KEY_FILE_NAME);
  return new SigningKey(decodeSeed(keyPath, await readFile(keyPath, "utf8"), passphrase));
}

/**
 * Atomically encrypts the key of the wallet in `directory` with `newPassphrase`, or decrypts it if that is undefined. `passphrase` is
 * the current one, if the key is encrypted.
 */
export async function changeWalletPassphrase(
  directory: string,
  { passphrase, newPassphrase }: { passphrase?: string; newPassphrase: string | undefined },
): Promise<void> {
  const lock = await lockDirectory(await realpath(directory));
  try {
    const keyPath = await realpath(join(directory, KEY_FILE_NAME));
    const seed = decodeSeed(keyPath, await readFile(keyPath, "utf8"), passphrase);
    requireValid(/^[0-9a-f]{64}$/.test(seed), `${keyPath} must hold 64 lowercase hexadecimal digits`);
    await writeKeyFile(keyPath, seed, newPassphrase);
  } finally {
    await lock.unlock();
  }
}

/** The key file gets its name last. Until then the key has signed nothing, so a call after a failed one continues with it. */
export async function createWalletFiles(
  directory: string,
  givenSeed: Hex | undefined,
  openStore: StoreOpener,
  passphrase?: string,
): Promise<Hex> {
  const keyPath = join(directory, KEY_FILE_NAME);
  const partialPath = `${keyPath}.partial`;
  await mkdir(directory, { recursive: true, mode: 0o700 });
  const lock = await lockDirectory(await realpath(directory));
  try {
    if ((await readKeyText(keyPath)) !== "") throw createStoreError("EEXIST", `${keyPath} already exists`);
    const earlierText = await readKeyText(partialPath);
    const isResumed = earlierText.length === 64 || isEncryptedKey(earlierText);
    const seed = givenSeed ?? (isResumed ? decodeSeed(partialPath, earlierText, passphrase) : generateHex(32));
    await writeKeyFile(partialPath, seed, passphrase);
    await (await openStore(new SigningKey(seed).publicKey, true)).close();
    await rename(partialPath, keyPath);
    await syncDirectory(directory);
    return seed;
  } finally {
    await lock.unlock();
  }
}
