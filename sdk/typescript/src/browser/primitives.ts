import { ed25519 } from "@noble/curves/ed25519.js";

export { sha256 as computeSha256 } from "@noble/hashes/sha2.js";
export { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

/** WebCrypto has no synchronous verification, so the caller's own check decides. */
export function verifyNatively(): boolean {
  return false;
}

export function importPrivateKey(pkcs8: Uint8Array) {
  const seed = pkcs8.slice(-32);
  return { publicKey: ed25519.getPublicKey(seed), sign: (message: Uint8Array) => ed25519.sign(message, seed) };
}

export function concatBytes(chunks: readonly Uint8Array[]): Uint8Array {
  const result = new Uint8Array(chunks.reduce((sum, { length }) => sum + length, 0));
  let offset = 0;
  for (const chunk of chunks) {
    result.set(chunk, offset);
    offset += chunk.length;
  }
  return result;
}
