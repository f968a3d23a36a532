import { platform } from "#platform";
import { computeSha256 } from "#primitives";
import { formatHex, type Hex, parseHex, requireValid } from "./codec.js";
import { computeHash, generateHex, verifySignature } from "./crypto.js";
import { createPersistenceError, requestPersistentStorage } from "./persistent-storage.js";
import type { StoreOpener } from "./platform.js";
import { validatePublicKey } from "./public-key.js";
import type { Signer } from "./signer.js";
import { Store } from "./store.js";

const SEED_DIGITS = 64;
const CHECKSUM_BYTES = 4;

/** `seed` is known only when the key has just been stored. */
export type OpenedStorage = { signer: Signer; store: Store; seed?: Hex };

function appendChecksum(seed: Hex): Hex {
  return seed + formatHex(computeSha256(parseHex(seed)).subarray(0, CHECKSUM_BYTES));
}

/** Returns the seed and a checksum, in groups of six digits. */
export function formatRecoveryCode(seed: Hex): string {
  return appendChecksum(seed).replace(/.{6}(?!$)/g, "$&-");
}

/** Returns the code of a new key, and stores nothing. Pass it to `Wallet.restore` once the user has written it down. */
export function generateRecoveryCode(): string {
  return formatRecoveryCode(generateHex(SEED_DIGITS / 2));
}

/** Also takes the content of a key file, which is a seed without a checksum. An error never repeats the secret. */
export function parseRecoveryCode(text: string): Hex {
  if (/^[0-9a-f]{64}$/.test(text.trim())) return text.trim();
  const digits = text.toLowerCase().replace(/[\s\p{Dash}]/gu, "");
  requireValid(/^[0-9a-f]{72}$/.test(digits), "a recovery code has 12 groups of 6 characters from 0-9 and a-f");
  const seed = digits.slice(0, SEED_DIGITS);
  requireValid(digits === appendChecksum(seed), "the recovery code does not match its checksum; check each character");
  return seed;
}

function createStoreOpener(networkId: Hex, location: string): StoreOpener {
  return (publicKey, createIfMissing) =>
    Store.open(location, `format 1, wallet ${publicKey} on network ${networkId}`, createIfMissing);
}

/** Money that is sent to a key for which the wallet cannot sign is lost. */
async function validateSigner(networkId: Hex, signer: Signer): Promise<void> {
  const { publicKey } = signer;
  requireValid(
    typeof publicKey === "string" && /^[0-9a-f]{64}$/.test(publicKey),
    `signer.publicKey must be the 32 bytes of an Ed25519 key as 64 lowercase hexadecimal digits, got "${publicKey}"`,
  );
  validatePublicKey(publicKey);
  const message = computeHash(networkId, "wallet/signer-check");
  const signature = await signer.sign(message);
  requireValid(
    typeof signature === "string" &&
      /^[0-9a-f]{128}$/.test(signature) &&
      verifySignature(publicKey, message, signature),
    `signer.sign must return an Ed25519 signature of signer.publicKey=${publicKey} as 128 lowercase hexadecimal digits`,
  );
}

export async function openStorage(
  networkId: Hex,
  location: string,
  externalSigner?: Signer,
  passphrase?: string,
): Promise<OpenedStorage> {
  const signer = externalSigner ?? (await platform.loadSigner(location, passphrase));
  return { signer, store: await createStoreOpener(networkId, location)(signer.publicKey, false) };
}

/**
 * Generates a key unless `key` is a seed or a signer. A signer's key is not stored. A generated key has no other copy, so it
 * requires persistent storage.
 */
export async function createStorage(
  networkId: Hex,
  location: string,
  key?: Hex | Signer,
  passphrase?: string,
): Promise<OpenedStorage> {
  const openStore = createStoreOpener(networkId, location);
  if (typeof key === "object") {
    await validateSigner(networkId, key);
    return { signer: key, store: await openStore(key.publicKey, true) };
  }
  if (key === undefined && !(await requestPersistentStorage())) {
    throw createPersistenceError(
      "no key was generated. Show the user a code of generateRecoveryCode(), have it confirmed, and pass it to Wallet.restore, or get persistent storage",
    );
  }
  const seed = await platform.createWallet(location, key, openStore, passphrase);
  return { ...(await openStorage(networkId, location, undefined, passphrase)), seed };
}
