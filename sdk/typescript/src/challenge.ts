import { encode, type Hex, prefixed, struct } from "./codec.js";
import { computeHash, hashCodec, keyCodec, signatureCodec, verifySignature } from "./crypto.js";
import type { Signer } from "./signer.js";

/** No invoice or payment starts with this byte, so one channel can carry all of them. */
const VERSION = 0x41;

/**
 * Asks a wallet to prove its key, as at an exit gate. The response moves no money, and a terminal verifies it offline. Use each
 * challenge once: its nonce is what keeps a recorded response from passing.
 */
export type Challenge = { merchant: Hex; nonce: Hex };
export type ChallengeResponse = { owner: Hex; signature: Hex };

export const challengeCodec = prefixed(VERSION, struct<Challenge>({ merchant: keyCodec, nonce: hashCodec }));
export const challengeResponseCodec = prefixed(
  VERSION,
  struct<ChallengeResponse>({ owner: keyCodec, signature: signatureCodec }),
);

function computeDigest(networkId: Hex, challenge: Challenge): Hex {
  return computeHash(networkId, "challenge", encode(challengeCodec, challenge));
}

export async function signChallenge(networkId: Hex, challenge: Challenge, signer: Signer): Promise<ChallengeResponse> {
  return { owner: signer.publicKey, signature: await signer.sign(computeDigest(networkId, challenge)) };
}

/** Returns whether the holder of `response.owner` has signed `challenge`. */
export function verifyChallenge(networkId: Hex, challenge: Challenge, response: ChallengeResponse): boolean {
  return verifySignature(response.owner, computeDigest(networkId, challenge), response.signature);
}
