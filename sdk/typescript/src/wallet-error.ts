import type { LedgerOutcome } from "./ledger.js";
import type { Restriction } from "./owner-status.js";
import { formatPublicKey } from "./public-key.js";

/** A wallet operation that was refused and moved no value. */
export class WalletError extends Error {
  override readonly name = "WalletError";

  constructor(
    readonly code: LedgerOutcome | "payment_id_reused" | "no_committee" | "consent_refused" | "frozen" | "recovered",
    /** The message without the code. */
    readonly explanation: string,
  ) {
    super(`${code}: ${explanation}`);
  }
}

/** Throws if the wallet's key is frozen or recovered. */
export function requireUnrestricted({ isFrozen, newOwner }: Restriction): void {
  if (newOwner !== undefined) {
    const destination = `account ${formatPublicKey(newOwner)}${isFrozen ? " once the key is unfrozen" : ""}`;
    throw new WalletError("recovered", `the key is recovered and never pays again; its money goes to ${destination}`);
  }
  if (isFrozen) {
    throw new WalletError(
      "frozen",
      "the key is frozen, and its money stays until the network's compliance office unfreezes it",
    );
  }
}
