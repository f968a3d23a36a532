import type { Hex } from "./codec.js";
import { computeHash } from "./crypto.js";
import { isHold } from "./holds.js";
import { splitIntoChunks } from "./ledger.js";
import type { Spend } from "./objects.js";
import type { Change } from "./store.js";
import { CallError } from "./transport.js";
import type { WalletContext } from "./wallet-context.js";
import { MAX_HISTORY_LENGTH, type StoredEntry } from "./wallet-history.js";

const CHUNK_SIZE = 64;
const LOOKUP_TIMEOUT_MILLIS = 5_000;

function computeRefundId({ network }: WalletContext, spendId: Hex): Hex {
  return computeHash(network.networkId, "wallet/refund", spendId);
}

/** A failed or reversed spend costs nothing, so its earlier refund no longer counts either. */
export function recordFailure(context: WalletContext, spendId: Hex): Change[] {
  return [spendId, computeRefundId(context, spendId)].flatMap((id) => context.state.history.setStatus(id, "failed"));
}

/**
 * After money has arrived, adds the refunds and late reversals of all listed payments to the history, newest first. Old payments
 * may need the ledger's archive, so a lookup that fails is left to the next call.
 */
export async function recordRefunds(context: WalletContext): Promise<void> {
  const { ledger, state } = context;
  const { history, refundScans } = state;
  if (refundScans.entries.size === 0) return;
  const payments = history
    .listEntries({ limit: MAX_HISTORY_LENGTH })
    .filter(({ id, status }) => status !== "failed" && history.spends.entries.has(id))
    .map((entry) => ({ ...entry, spend: history.spends.entries.get(entry.id) as Spend }));
  for (const chunk of splitIntoChunks(payments, CHUNK_SIZE)) {
    const spends = chunk.map(({ spend }) => spend);
    const details = await ledger
      .getSpendDetails(spends, LOOKUP_TIMEOUT_MILLIS)
      .catch((error) => (error instanceof CallError ? undefined : Promise.reject(error)));
    if (details === undefined) return;
    const changes = details.flatMap(({ reversal, refundedAmount, returnedAmount }, index) => {
      // The entry of a hold shows what the hold has returned.
      const amount = refundedAmount - (isHold(spends[index] as Spend) ? returnedAmount : 0n);
      const { id: spendId, counterparty } = chunk[index] as StoredEntry;
      if (reversal !== undefined) return recordFailure(context, spendId);
      const id = computeRefundId(context, spendId);
      return amount === 0n ? [] : history.addEntry({ id, kind: "refund", status: "completed", amount, counterparty });
    });
    await state.write(changes);
  }
  await state.write([...refundScans.entries.keys()].map((key) => refundScans.delete(key)));
}
