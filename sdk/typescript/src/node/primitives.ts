import { createHash, createPrivateKey, createPublicKey, sign, verify } from "node:crypto";

export function computeSha256(bytes: Uint8Array): Uint8Array {
  return createHash("sha256").update(bytes).digest();
}

/** OpenSSL requires S < L, a canonical R and the cofactorless equation, which implies the cofactored one. */
export function verifyNatively(key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  const x = Buffer.from(key).toString("base64url");
  return verify(null, message, createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } }), signature);
}

export function importPrivateKey(pkcs8: Uint8Array): { publicKey: Uint8Array; sign(message: Uint8Array): Uint8Array } {
  const privateKey = createPrivateKey({ key: Buffer.from(pkcs8), format: "der", type: "pkcs8" });
  return {
    publicKey: createPublicKey(privateKey).export({ format: "der", type: "spki" }).subarray(-32),
    sign: (message) => sign(null, message, privateKey),
  };
}

export function concatBytes(chunks: readonly Uint8Array[]): Uint8Array {
  return Buffer.concat(chunks);
}

export function bytesToHex(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("hex");
}

export function hexToBytes(hex: string): Uint8Array {
  return Buffer.from(hex, "hex");
}
