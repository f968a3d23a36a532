import type { Hex } from "./codec.js";
import { computeOperationId } from "./ledger.js";
import { sumAmounts } from "./objects.js";
import { validatePublicKey } from "./public-key.js";
import { computeBackoffMillis, type Deadline, sleep } from "./retry.js";
import type { WalletContext } from "./wallet-context.js";
import { requireUnrestricted } from "./wallet-error.js";
import { listSpendableRanges, planSpends } from "./wallet-selection.js";
import type { TransferSender } from "./wallet-transfers.js";

export type SweepResult = {
  /** What the ledger has moved to the recipient during this call. */
  sentAmount: bigint;
  /** What is still in transit, reserved, awaiting a reclaim, on hold or owed by merchants. Repeat the sweep later unless it is 0. */
  remainingAmount: bigint;
};

async function sendLocks(transfers: TransferSender, recipient: Hex): Promise<Hex[]> {
  const { context } = transfers;
  const planAll = () =>
    planSpends(listSpendableRanges(context.state.listUnrecalledLocks(), context.computeMinFallbackTime()));
  if (planAll().length === 0) return [];
  const terms = await context.chooseTerms(recipient, () => false);
  const outcomes = await Promise.all(planAll().map(() => transfers.sendInputs(() => planAll()[0], terms)));
  return outcomes.flatMap((outcome) => outcome?.spendId ?? []);
}

async function sendAccount(context: WalletContext, recipient: Hex): Promise<Hex[]> {
  const { ledger, network, state } = context;
  const amount = context.getBalance().account;
  if (amount === 0n) return [];
  const transfer = await context.signOperation({ kind: "transfer", payee: recipient, amount });
  if ((await ledger.submitOperation(transfer)).outcome !== "applied") return [];
  const id = computeOperationId(network.networkId, transfer.body);
  await state.write(state.history.addEntry({ id, kind: "sent", status: "completed", amount, counterparty: recipient }));
  return [id];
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
  return sumFunds(context) === 0n && (await ledger.getMovementCount(owner)) === movementCount;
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
  const ids: Hex[] = [];
  await transfers.synchronize();
  for (let roundIndex = 0; ; roundIndex++) {
    requireUnrestricted(context.state.restriction);
    ids.push(...(await sendLocks(transfers, recipient)), ...(await sendAccount(context, recipient)));
    await transfers.synchronize();
    // The rest of a hold that closes after this is not in the funds yet.
    const heldAmount = sumHolds(context);
    const isEmpty = sumFunds(context) === 0n && (await verifyEmptyWallet(transfers));
    const remainingAmount = sumFunds(context);
    const { awaitingReclaim, reserved, owed } = context.getBalance();
    const isBlocked = remainingAmount === awaitingReclaim + reserved || deadline.remainingMillis === 0;
    if (isEmpty || (remainingAmount > 0n && isBlocked)) {
      const entries = ids.flatMap((id) => context.state.history.findEntry(id) ?? []);
      const sentAmount = sumAmounts(entries.filter(({ status }) => status === "completed"));
      return { sentAmount, remainingAmount: remainingAmount + owed + heldAmount };
    }
    await sleep(Math.min(computeBackoffMillis(roundIndex), deadline.remainingMillis));
  }
}
