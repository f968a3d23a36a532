import { ed25519 } from "@noble/curves/ed25519.js";
import { computeSha256 } from "#primitives";
import { encode, type Hex, parseHex, requireValid } from "./codec.js";
import { keyCodec } from "./crypto.js";

function hasPrimeOrder(key: Hex): boolean {
  try {
    return ed25519.Point.fromBytes(parseHex(key)).isTorsionFree();
  } catch {
    return false;
  }
}

/** Returns the form for people to copy. Letter `i` is in upper case if bit `i` of the SHA-256 of the point is set. */
export function formatPublicKey(key: Hex): string {
  const digest = computeSha256(parseHex(key));
  return [...key]
    .map((digit, index) => ((digest[index >> 3] as number) & (0x80 >> (index & 7)) ? digit.toUpperCase() : digit))
    .join("");
}

/** Returns the key in lower case. Mixed case must be its checksum. */
export function normalizePublicKey(text: string): Hex {
  const key = text.toLowerCase();
  encode(keyCodec, key);
  requireValid(
    text === key || text === key.toUpperCase() || text === formatPublicKey(key),
    `public key ${text} does not match its checksum; check each digit and its case`,
  );
  return key;
}

/** Like `normalizePublicKey`, and requires a curve point of prime order. */
export function validatePublicKey(text: string): Hex {
  const key = normalizePublicKey(text);
  requireValid(hasPrimeOrder(key), `public key ${text} is not a curve point of prime order; check each digit`);
  return key;
}

/** Parses the result of `formatPublicKey`, and no other form. Use it for a key that a person has entered. */
export function parsePublicKey(text: string): Hex {
  const key = validatePublicKey(text);
  requireValid(text === formatPublicKey(key), `public key ${text} has no checksum; expected its mixed-case form`);
  return key;
}
