import { createHash, createPrivateKey, createPublicKey, type KeyObject, randomBytes, sign, verify } from "node:crypto";
import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { constrain, encode, fixedHex, formatHex, type Hex, parseHex, prefixed, string } from "./codec.js";

const FIELD_PRIME = 2n ** 255n - 19n;
const PKCS8_PREFIX = "302e020100300506032b657004220420";
const SMALL_ORDER_Y_COORDINATES = new Set(ED25519_TORSION_SUBGROUP.map(readYCoordinate));

function readYCoordinate(point: Hex): bigint {
  return BigInt.asUintN(255, BigInt(`0x${Buffer.from(point, "hex").reverse().toString("hex")}`));
}

function isDecodableKey(key: Hex): boolean {
  if (!/^[0-9a-f]{64}$/.test(key)) return false;
  const y = readYCoordinate(key);
  return y < FIELD_PRIME && !SMALL_ORDER_Y_COORDINATES.has(y);
}

export const hashCodec = fixedHex(32);
export const signatureCodec = fixedHex(64);
export const keyCodec = prefixed(
  1,
  constrain(fixedHex(32), isDecodableKey, "a key is not 64 lowercase digits of a canonical point of large order"),
);

/** The protocol's `H(label, body)`, where `body` is the concatenation of `parts`. */
export function computeHash(networkId: Hex, label: string, ...parts: (Hex | Uint8Array)[]): Hex {
  const hash = createHash("sha256").update(networkId, "hex").update(encode(string, label));
  for (const part of parts) hash.update(typeof part === "string" ? parseHex(part) : part);
  return hash.digest("hex");
}

/** Applies the network's acceptance rule: canonical encodings, no small-order key, and the cofactored equation. */
export function verifySignature(key: Hex, message: Hex, signature: Hex): boolean {
  if (!isDecodableKey(key) || signature.length !== 128) return false;
  const [messageBytes, signatureBytes] = [parseHex(message), parseHex(signature)];
  const x = Buffer.from(key, "hex").toString("base64url");
  const keyObject = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
  // OpenSSL is the fast path. It requires S < L, a canonical R and the cofactorless equation, which implies the
  // cofactored one. Only its rejections can differ from the rule, so only those are checked again.
  return (
    verify(null, messageBytes, keyObject, signatureBytes) ||
    ed25519.verify(signatureBytes, messageBytes, parseHex(key), { zip215: false })
  );
}

export class SigningKey {
  readonly publicKey: Hex;
  readonly #privateKey: KeyObject;

  /** `seed` is a 32-byte RFC 8032 private key, which is also the content of a key file. */
  constructor(seed: Hex) {
    const key = Buffer.concat([parseHex(PKCS8_PREFIX), encode(fixedHex(32), seed)]);
    this.#privateKey = createPrivateKey({ key, format: "der", type: "pkcs8" });
    this.publicKey = formatHex(createPublicKey(this.#privateKey).export({ format: "der", type: "spki" }).subarray(-32));
  }

  sign(message: Hex): Hex {
    return formatHex(sign(null, parseHex(message), this.#privateKey));
  }
}

export function generateHex(byteCount: number): Hex {
  return formatHex(randomBytes(byteCount));
}
