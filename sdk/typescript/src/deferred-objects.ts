import { encode, enumeration, type Hex, optional, prefixed, struct, varint } from "./codec.js";
import { computeHash, signatureCodec, verifySignature } from "./crypto.js";
import {
  amountCodec,
  computeSpendId,
  hasOverlap,
  type Payment,
  type SignedSpend,
  signedSpendCodec,
} from "./objects.js";
import { paymentCodec } from "./payment-codec.js";
import { isRetryable, type RefusalCode, refusalCodeCodec } from "./refusals.js";

/** What a wallet hands to an offline terminal. The wallet does not release the coins before the ledger time `consentEndMillis`. */
export type OfflinePayment = { payment: Payment; consentEndMillis: bigint; consentSignature: Hex };
/** Two spends of one coin with their owner's signatures. */
export type DoubleSpendProof = { deferred: SignedSpend; other: SignedSpend };
/**
 * A gateway's answer to the collection of a deferred tap. `code` says why it is not collected. A tap that is lost to a
 * `conflict` without a `proof` was released, renewed or swept by its owner.
 */
export type DeferredOutcome = {
  status: "collected" | "pending" | "lost";
  code: RefusalCode | undefined;
  proof: DoubleSpendProof | undefined;
};
export type DeferredTap = { payment: OfflinePayment; outcome: DeferredOutcome };

export const MAX_CONSENT_MILLIS = 7 * 24 * 3_600_000;
export const NO_OUTCOME: DeferredOutcome = { status: "pending", code: undefined, proof: undefined };

export const offlinePaymentCodec = prefixed(
  5,
  struct<OfflinePayment>({ payment: paymentCodec, consentEndMillis: amountCodec, consentSignature: signatureCodec }),
);
export const doubleSpendProofCodec = prefixed(
  1,
  struct<DoubleSpendProof>({ deferred: signedSpendCodec, other: signedSpendCodec }),
);
export const deferredOutcomeCodec = struct<DeferredOutcome>({
  status: enumeration(0, ["collected", "pending", "lost"]),
  code: optional(refusalCodeCodec),
  proof: optional(doubleSpendProofCodec),
});

/** Returns whether the tap is pending because of its own coins or committee, so that an early repetition would not help. */
export function isBlocked({ status, code }: DeferredOutcome): boolean {
  return status === "pending" && code !== undefined && !isRetryable(code) && code !== "unauthenticated";
}

/** Returns whether the consent has ended and the tap's votes are split, so that only its reversal returns its coins. */
export function hasSplitVotes({ status, code }: DeferredOutcome): boolean {
  return status === "pending" && code === "hold_expired";
}

export function computeConsentDigest(networkId: Hex, { signedSpend }: Payment, consentEndMillis: bigint): Hex {
  const spendId = computeSpendId(networkId, signedSpend.spend);
  return computeHash(networkId, "deferred/consent", spendId, encode(varint, consentEndMillis));
}

/** Verifies only the consent. `verifyPayment` checks the payment. */
export function verifyConsent({ networkId }: { networkId: Hex }, offline: OfflinePayment): boolean {
  const digest = computeConsentDigest(networkId, offline.payment, offline.consentEndMillis);
  return verifySignature(offline.payment.signedSpend.spend.owner, digest, offline.consentSignature);
}

/** Returns the owner who has signed both spends, or `undefined` if `proof` is invalid. */
export function verifyDoubleSpend({ networkId }: { networkId: Hex }, proof: DoubleSpendProof): Hex | undefined {
  const { deferred, other } = proof;
  const { owner } = deferred.spend;
  const [deferredId, otherId] = [computeSpendId(networkId, deferred.spend), computeSpendId(networkId, other.spend)];
  const isValid =
    other.spend.owner === owner &&
    deferredId !== otherId &&
    hasOverlap(deferred.spend.inputs, other.spend.inputs) &&
    verifySignature(owner, deferredId, deferred.signature) &&
    verifySignature(owner, otherId, other.signature);
  return isValid ? owner : undefined;
}
