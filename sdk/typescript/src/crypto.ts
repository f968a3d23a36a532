import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { computeSha256, concatBytes, verifyNatively } from "#primitives";
import { constrain, encode, fixedHex, formatHex, type Hex, parseHex, prefixed, string } from "./codec.js";

const FIELD_PRIME = 2n ** 255n - 19n;
const SMALL_ORDER_Y_COORDINATES = new Set(ED25519_TORSION_SUBGROUP.map(readYCoordinate));

function readYCoordinate(point: Hex): bigint {
  return BigInt.asUintN(255, BigInt(`0x${formatHex(parseHex(point).reverse())}`));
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
  const chunks = [networkId, encode(string, label), ...parts].map((part) =>
    typeof part === "string" ? parseHex(part) : part,
  );
  return formatHex(computeSha256(concatBytes(chunks)));
}

/** Applies the network's acceptance rule: canonical encodings, no small-order key, and the cofactored equation. */
export function verifySignature(key: Hex, message: Hex, signature: Hex): boolean {
  if (!isDecodableKey(key) || signature.length !== 128) return false;
  const [keyBytes, messageBytes, signatureBytes] = [parseHex(key), parseHex(message), parseHex(signature)];
  // Only the rejections of the fast path can differ from the rule, so only those are checked again.
  return (
    verifyNatively(keyBytes, messageBytes, signatureBytes) ||
    ed25519.verify(signatureBytes, messageBytes, keyBytes, { zip215: false })
  );
}

export function generateHex(byteCount: number): Hex {
  return formatHex(crypto.getRandomValues(new Uint8Array(byteCount)));
}
