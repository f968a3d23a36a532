import { computeLockId, computeSpendId, type Spend } from "./objects.js";
import type { Change } from "./store.js";
import type { WalletContext } from "./wallet-context.js";
import { MAX_HISTORY_LENGTH } from "./wallet-history.js";
import { computeInvoiceDigest, type PaidInvoices } from "./wallet-invoices.js";
import { recordFailure } from "./wallet-refunds.js";
import { computeFundedLock, createAmountKey } from "./wallet-requests.js";
import { getSpend } from "./wallet-state.js";

/**
 * The first release stored no invoice digests, and derived the recovery spend of a `recovering` tap from the tap. Version 0.3.0
 * stored no spends with its history, kept a funding's request without an ID after a payment from its lock, and listed the refund of
 * a reversed tap as completed.
 */
export async function upgradeRecords(context: WalletContext, invoices: PaidInvoices): Promise<void> {
  const { network, signer, state } = context;
  const changes: Change[][] = [];
  for (const [key, record] of [...state.payments.entries]) {
    const spend = getSpend(record);
    if (record.state === "transfer" || spend.payee.kind === "lock") continue;
    const digest = computeInvoiceDigest(network.networkId, spend.owner, spend.payee.account, spend.paymentId);
    if (!invoices.has(digest)) changes.push(invoices.add(digest));
    const spendId = computeSpendId(network.networkId, spend);
    if (state.history.findEntry(spendId) !== undefined) changes.push(state.history.spends.update(spendId, spend));
    if (record.state !== "recovering") continue;
    const paymentId = { terminalId: 0n, nonce: spend.paymentId.nonce };
    const recovery: Spend = { ...spend, payee: { kind: "account", account: spend.owner }, paymentId };
    const signedSpend = { spend: recovery, signature: await signer.sign(computeSpendId(network.networkId, recovery)) };
    changes.push(
      [state.payments.set(key, { ...record, state: "tap" })],
      state.trackPayment(`recovery/${key}`, { ...record.payment, signedSpend }, "transfer"),
    );
  }
  for (const [key, request] of [...state.requests.entries]) {
    if (!key.startsWith("amount=") || request.funding === undefined) continue;
    const lock = computeFundedLock(network.networkId, request.funding);
    changes.push([state.requests.delete(key)]);
    if (state.locks.entries.get(computeLockId(network.networkId, lock))?.nextOffset === 0n) {
      changes.push([state.requests.set(createAmountKey(lock.amount), request)]);
    }
  }
  for (const { id, kind, status } of state.history.listEntries({ limit: MAX_HISTORY_LENGTH })) {
    if (kind === "payment" && status === "failed") changes.push(recordFailure(context, id));
  }
  await state.write(changes.flat());
}
