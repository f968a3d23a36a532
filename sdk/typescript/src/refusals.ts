import { enumeration } from "./codec.js";

const REFUSAL_CODES = [
  "invalid_signature",
  "invalid_lock_proof",
  "lock_mismatch",
  "range_out_of_bounds",
  "unknown_committee",
  "insufficient_votes",
  "conflict",
  "lock_expired",
  "unknown_lock",
  "wrong_payee",
  "wrong_amount",
  "wrong_payment_id",
  "reversed",
  "unauthenticated",
  "wrong_shard",
  "proof_required",
  "no_time_bound",
  "quorum_unavailable",
  "overloaded",
  "unavailable",
  "not_settled",
  "refund_limit_exceeded",
  "reversal_key_unregistered",
  "refund_id_reused",
  "insufficient_funds",
  "reversal_not_final",
  "amount_limit_exceeded",
  "hold_captured",
  "hold_canceled",
  "hold_expired",
  "not_held",
  "capture_id_reused",
  "capture_limit_exceeded",
  "wrong_wallet",
] as const;

export type RefusalCode = (typeof REFUSAL_CODES)[number];

const RETRYABLE_CODES: ReadonlySet<RefusalCode> = new Set([
  "wrong_shard",
  "proof_required",
  "no_time_bound",
  "quorum_unavailable",
  "overloaded",
  "unavailable",
  "not_settled",
  "reversal_key_unregistered",
  "reversal_not_final",
]);

export const refusalCodeCodec = enumeration(1, REFUSAL_CODES);

/** Returns whether the same bytes may succeed later. */
export function isRetryable(code: RefusalCode): boolean {
  return RETRYABLE_CODES.has(code);
}
