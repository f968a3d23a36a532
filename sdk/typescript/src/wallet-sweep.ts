import type { Hex } from "./codec.js";
import { computeOperationId } from "./ledger.js";
import { type Spend, sumAmounts } from "./objects.js";
import { validatePublicKey } from "./public-key.js";
import { computeBackoffMillis, type Deadline, sleep } from "./retry.js";
import { CallError } from "./transport.js";
import type { WalletContext } from "./wallet-context.js";
import { requireUnrestricted } from "./wallet-error.js";
import { recordHolds } from "./wallet-holds.js";
import { reachesPayee } from "./wallet-refresh.js";
import { listSpendableRanges, planSpends } from "./wallet-selection.js";
import type { TransferSender } from "./wallet-transfers.js";

export type SweepResult = {
  /** What the ledger has moved to the recipient during this call. */
  sentAmount: bigint;
  /** What is still in transit, reserved, awaiting a reclaim, on hold or owed by merchants. Repeat the sweep later unless it is 0. */
  remainingAmount: bigint;
};

async function sendLocks(transfers: TransferSender, recipient: Hex): Promise<Spend[]> {
  const { context } = transfers;
  const planAll = () =>
    planSpends(listSpendableRanges(context.state.listUnrecalledLocks(), context.computeMinFallbackTime()));
  if (planAll().length === 0) return [];
  const terms = await context.chooseTerms(recipient, () => false);
  const spends: Spend[] = [];
  const recordSpend = (spend: Spend) => {
    spends.push(spend);
    return [];
  };
  await Promise.all(planAll().map(() => transfers.sendInputs(() => planAll()[0], terms, recordSpend)));
  return spends;
}

async function sendAccount(context: WalletContext, recipient: Hex): Promise<bigint> {
  const { ledger, network, state } = context;
  const amount = context.getBalance().account;
  if (amount === 0n) return 0n;
  const transfer = await context.signOperation({ kind: "transfer", payee: recipient, amount });
  if ((await ledger.submitOperation(transfer)).outcome !== "applied") return 0n;
  const id = computeOperationId(network.networkId, transfer.body);
  await state.write(state.history.addEntry({ id, kind: "sent", status: "completed", amount, counterparty: recipient }));
  return amount;
}

/** Asks the ledger, because the read of a restored key's payments can evict the sweep's own entries from the history. */
async function sumPaidSpends({ ledger }: WalletContext, spends: readonly Spend[]): Promise<bigint> {
  const details = await ledger.getSpendDetails(spends);
  return sumAmounts(details.flatMap((status, index) => (reachesPayee(status) ? (spends[index] as Spend).inputs : [])));
}

/** A synchronization waits only briefly for the key's payments, any of which may be an open hold. */
async function readHolds({ context, earlier }: TransferSender): Promise<void> {
  await earlier.readCurrentTransfers().catch((error) => {
    // Other remaining funds already call for a repetition.
    if (!(error instanceof CallError) || sumFunds(context) === 0n) throw error;
  });
  await recordHolds(context);
}

function sumFunds(context: WalletContext): bigint {
  const { spendable, pending, unsettled, awaitingReclaim, account, reserved, blocked } = context.getBalance();
  return spendable + pending + unsettled + awaitingReclaim + account + reserved + blocked;
}

/** A hold that is not on the ledger yet is part of the funds. */
function sumHolds({ state: { history } }: WalletContext): bigint {
  const holds = history.listOpenHolds().filter(([id]) => history.findEntry(id)?.status === "completed");
  return sumAmounts(holds.flatMap(([, spend]) => spend.inputs));
}

/**
 * No query shows a top-up or a credit in transit until its batch is sealed, so this reads the funds again after those batches. A
 * further top-up in the meantime would be a new movement of the account.
 */
async function verifyEmptyWallet({ context, synchronize }: TransferSender): Promise<boolean> {
  const { ledger, owner } = context;
  const movementCount = await ledger.getMovementCount(owner);
  await ledger.awaitCredits();
  await synchronize();
  return (
    !context.hasSkippedPartition && sumFunds(context) === 0n && (await ledger.getMovementCount(owner)) === movementCount
  );
}

/** Sends whatever can move, until the wallet is empty or `deadline` has passed. It needs no state, so it can be repeated. */
export async function sweepWallet(
  transfers: TransferSender,
  recipientText: string,
  deadline: Deadline,
): Promise<SweepResult> {
  const { context } = transfers;
  const recipient = validatePublicKey(recipientText);
  if (recipient === context.owner) throw new RangeError("recipient must be the key of another wallet");
  const spends: Spend[] = [];
  let accountAmount = 0n;
  await transfers.synchronize();
  for (let roundIndex = 0; ; roundIndex++) {
    requireUnrestricted(context.state.restriction);
    spends.push(...(await sendLocks(transfers, recipient)));
    accountAmount += await sendAccount(context, recipient);
    await transfers.synchronize();
    await readHolds(transfers);
    // The rest of a hold that closes after this is not in the funds yet.
    const heldAmount = sumHolds(context);
    const isEmpty = sumFunds(context) === 0n && (await verifyEmptyWallet(transfers));
    const remainingAmount = sumFunds(context);
    const { awaitingReclaim, reserved, owed } = context.getBalance();
    const isBlocked = remainingAmount === awaitingReclaim + reserved || deadline.remainingMillis === 0;
    if (isEmpty || (remainingAmount > 0n && isBlocked)) {
      const sentAmount = accountAmount + (await sumPaidSpends(context, spends));
      return { sentAmount, remainingAmount: remainingAmount + owed + heldAmount };
    }
    await sleep(Math.min(computeBackoffMillis(roundIndex), deadline.remainingMillis));
  }
}
