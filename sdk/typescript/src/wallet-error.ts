import type { LedgerOutcome } from "./ledger.js";

/** A wallet operation that was refused and moved no value. */
export class WalletError extends Error {
  override readonly name = "WalletError";

  constructor(
    readonly code: LedgerOutcome | "payment_id_reused" | "no_committee" | "consent_refused",
    /** The message without the code. */
    readonly explanation: string,
  ) {
    super(`${code}: ${explanation}`);
  }
}
