import { encode, type Hex } from "./codec.js";
import { computeHash, keyCodec } from "./crypto.js";
import { type PaymentId, paymentIdCodec } from "./objects.js";

/** Returns the index, among the gateway groups of the merchant's acquirer, of the one that decides `paymentId`. */
export function selectHomeGroup(networkId: Hex, merchant: Hex, paymentId: PaymentId, groupCount: number): number {
  const hash = computeHash(networkId, "payment home", encode(keyCodec, merchant), encode(paymentIdCodec, paymentId));
  return Number((BigInt(`0x${hash.slice(0, 8)}`) * BigInt(groupCount)) >> 32n);
}
