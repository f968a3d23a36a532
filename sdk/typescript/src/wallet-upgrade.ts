import type { Hex } from "./codec.js";
import type { SignedSpend, Spend } from "./objects.js";
import type { Change } from "./store.js";
import { computeInvoiceDigest, type PaidInvoices } from "./wallet-invoices.js";
import { getSpend, type WalletState } from "./wallet-state.js";

/** The first release stored no invoice digests, and derived the recovery spend of a `recovering` tap from the tap. */
export function upgradeRecords(
  networkId: Hex,
  state: WalletState,
  invoices: PaidInvoices,
  signSpend: (spend: Spend) => SignedSpend,
): Change[] {
  const { payments } = state;
  return [...payments.entries].flatMap(([key, record]) => {
    const spend = getSpend(record);
    if (record.state === "transfer" || spend.payee.kind === "lock") return [];
    const digest = computeInvoiceDigest(networkId, spend.owner, spend.payee.account, spend.paymentId);
    const changes = invoices.has(digest) ? [] : invoices.add(digest);
    if (record.state !== "recovering") return changes;
    const paymentId = { terminalId: 0n, nonce: spend.paymentId.nonce };
    const signedSpend = signSpend({ ...spend, payee: { kind: "account", account: spend.owner }, paymentId });
    return [
      ...changes,
      payments.set(key, { ...record, state: "tap" }),
      ...state.trackPayment(`recovery/${key}`, { ...record.payment, signedSpend }, "transfer"),
    ];
  });
}
