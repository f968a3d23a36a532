import { encode, type Hex } from "./codec.js";
import { bankReferenceCodec, type SupplyChange } from "./ledger.js";
import { amountCodec, sumAmounts } from "./objects.js";
import { Deadline, sleep } from "./retry.js";
import { CallError } from "./transport.js";
import { isConsumed } from "./wallet-balance.js";
import type { WalletContext } from "./wallet-context.js";
import { requireUnrestricted, WalletError } from "./wallet-error.js";
import { listSpendableRanges, planSpends } from "./wallet-selection.js";
import { getMaximum, getSpend, paysOwner } from "./wallet-state.js";
import type { TransferSender } from "./wallet-transfers.js";

const WAIT_SLACK_MILLIS = 10_000;
const POLL_INTERVAL_MILLIS = 2_000;

export type Redemption = {
  /** That of its ledger operation, which the operator's list shows too. */
  id: Hex;
  height: bigint;
  /** Whether an earlier call has made it. */
  isRepeated: boolean;
};

/** Spends up to `maxAmount`, which may be negative, to the owner's account. */
async function withdrawCoins(transfers: TransferSender, maxAmount: bigint): Promise<void> {
  const { context } = transfers;
  let remainingAmount = maxAmount;
  const planAll = () =>
    planSpends(
      listSpendableRanges(context.state.listUnrecalledLocks(), context.computeMinFallbackTime()),
      remainingAmount,
    );
  const selectNext = () => {
    const [selections] = planAll();
    remainingAmount -= sumAmounts((selections ?? []).map(({ input }) => input));
    return selections;
  };
  await Promise.all(
    planAll().map(() => transfers.sendToPayee(selectNext, { kind: "account", account: context.owner })),
  );
}

function sumArrivingAmount(transfers: TransferSender): bigint {
  const withdrawals = transfers
    .listPending()
    .map(([, record]) => getSpend(record))
    .filter(({ payee }) => payee.kind === "account");
  return transfers.context.state.getSummary().incoming + sumAmounts(withdrawals.flatMap(({ inputs }) => inputs));
}

/** Returns the amount of the wallet's failed spends to itself, whose coins await their release. */
function sumReturningAmount({ state }: WalletContext): bigint {
  const spends = [...state.payments.entries.values()].filter((record) => record.state === "tap").map(getSpend);
  const moves = spends.filter(
    (spend) => paysOwner(spend) && spend.paymentId.terminalId === 0n && !isConsumed(state, spend),
  );
  return sumAmounts(moves.flatMap(({ inputs }) => inputs));
}

/** Returns false if the wallet has too little. */
async function gatherFunds(transfers: TransferSender, amount: bigint): Promise<boolean> {
  const { context } = transfers;
  const { batchIntervalMillis, confirmationDepth } = context.network;
  const deadline = new Deadline(2 * Number((confirmationDepth + 1n) * batchIntervalMillis) + WAIT_SLACK_MILLIS);
  const initialReturningAmount = sumReturningAmount(context);
  for (;;) {
    await transfers.synchronize();
    requireUnrestricted(context.state.restriction);
    const { account, spendable, pending } = context.getBalance();
    if (account >= amount) return true;
    const usableAmount = account + spendable + pending;
    const returningAmount = sumReturningAmount(context);
    if (usableAmount + returningAmount < amount) {
      if (!context.hasSkippedPartition) return false;
      throw new CallError(
        "UNAVAILABLE",
        "nothing is redeemed yet, because a ledger partition that may hold funds does not answer; repeat it with the same reference",
      );
    }
    if (deadline.remainingMillis === 0) {
      throw new CallError(
        "UNAVAILABLE",
        `nothing is redeemed yet, because only ${account} of ${amount} has reached the account; repeat it with the same reference`,
      );
    }
    // After a failed withdrawal, as without gateways, each further one would only block more coins.
    if (usableAmount >= amount && returningAmount <= initialReturningAmount)
      await withdrawCoins(transfers, amount - account - sumArrivingAmount(transfers));
    await sleep(POLL_INTERVAL_MILLIS);
  }
}

/** Returns whether this submission has redeemed. */
function submitRedemption(context: WalletContext, reference: string, amount: bigint): Promise<boolean> {
  const { ledger, state } = context;
  return context.runLedgerTask(async () => {
    const { outcome } = await ledger.submitOperation(
      await context.signOperation({ kind: "redeem", reference, amount }),
    );
    if (outcome === "already_applied" || outcome === "reference_reused") return false;
    if (outcome !== "applied") throw new WalletError(outcome, `the ledger refused to redeem amount=${amount}`);
    await state.write(state.updateSummary({ available: getMaximum(state.getSummary().available - amount, 0n) }));
    return true;
  });
}

async function recordRedemption({ state }: WalletContext, change: SupplyChange, amount: bigint): Promise<void> {
  const entry = { id: change.operationId, kind: "redemption", status: "completed", amount: change.amount } as const;
  await state.write(state.history.addEntry(entry));
  if (change.amount !== amount) {
    throw new WalletError(
      "reference_reused",
      `reference '${change.reference}' has already redeemed ${change.amount}, not ${amount}; another redemption needs a new reference`,
    );
  }
}

/**
 * The ledger redeems only from the account, so the missing part first moves there from the locks. This stores no request: the
 * ledger knows the reference, and an interrupted call leaves the money in the owner's account.
 */
export async function redeemFunds(transfers: TransferSender, reference: string, amount: bigint): Promise<Redemption> {
  const { context } = transfers;
  encode(bankReferenceCodec, reference);
  encode(amountCodec, amount);
  return context.queues.runInOrder("redemption", async () => {
    const fetchChange = () => context.ledger.getRedemption(context.owner, reference);
    let isRepeated = true;
    if ((await fetchChange()) === undefined) {
      context.redeemingAmount = amount;
      try {
        isRepeated = !((await gatherFunds(transfers, amount)) && (await submitRedemption(context, reference, amount)));
      } finally {
        context.redeemingAmount = 0n;
      }
    }
    // Another store of the key may have redeemed this reference since the first query.
    const change = await fetchChange();
    if (change === undefined) {
      const { account, spendable } = context.getBalance();
      throw new WalletError(
        "insufficient_funds",
        `nothing was redeemed: the wallet has ${account + spendable} available, which is less than ${amount}`,
      );
    }
    await recordRedemption(context, change, amount);
    return { id: change.operationId, height: change.height, isRepeated };
  });
}
