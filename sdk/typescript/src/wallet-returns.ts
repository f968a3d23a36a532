import { computeOperationId, type Funds, splitAmount } from "./ledger.js";
import { type Committee, computeLockId } from "./objects.js";
import type { Committees } from "./wallet-committees.js";
import type { WalletContext } from "./wallet-context.js";
import { getMinimum } from "./wallet-state.js";

/** The rest of a return balance waits for the next synchronization. */
const MAX_RETURN_LOCKS = 64n;

/** Opens a return balance in each committee in which the wallet can pay. */
export async function collectReturns(
  context: WalletContext,
  fundsByCommittee: ReadonlyMap<number, Funds>,
): Promise<void> {
  for (const [committeeId, { isCollecting }] of fundsByCommittee) {
    const [lockId] =
      [...context.state.locks.entries].find(([, { lock, proof }]) => proof && lock.terms.committeeId === committeeId) ??
      [];
    if (isCollecting || lockId === undefined) continue;
    await context.ledger.submitOperation(await context.signOperation({ kind: "collectReturns", committeeId, lockId }));
  }
}

/** No quorum certifies the move of a return, so its own committee is checked too, unless there is no other choice. */
async function findTarget(
  context: WalletContext,
  committees: Committees,
  sourceId: number,
): Promise<Committee | undefined> {
  const openCommittees = committees.listOpenCommittees();
  const source = openCommittees.find(({ id }) => id === sourceId);
  if (source !== undefined && openCommittees.length === 1) return source;
  return (
    (await committees.findCommittee(
      context.owner,
      () => false,
      ({ id }) => context.sumSpendableIn(id),
    )) ?? source
  );
}

/** Moves each return balance into locks, and returns whether any has moved. */
export async function lockReturns(
  context: WalletContext,
  committees: Committees,
  fundsByCommittee: ReadonlyMap<number, Funds>,
): Promise<boolean> {
  let hasMoved = false;
  const { maxLockAmount } = context;
  const moves = [...fundsByCommittee].flatMap(([committeeId, { returnBalance }]) =>
    splitAmount(getMinimum(returnBalance, MAX_RETURN_LOCKS * maxLockAmount), maxLockAmount).map((amount) => ({
      committeeId,
      amount,
    })),
  );
  for (const { committeeId, amount } of moves) {
    const target = await findTarget(context, committees, committeeId);
    if (target === undefined) continue;
    const payee = { kind: "lock", terms: await context.createTerms(context.owner, target) } as const;
    const move = await context.signOperation({ kind: "moveReturns", committeeId, payee, amount });
    const {
      network: { networkId },
      state,
    } = context;
    const lock = { terms: payee.terms, amount, fundingId: computeOperationId(networkId, move.body) };
    const lockId = computeLockId(networkId, lock);
    await state.write([state.returnLocks.set(lockId, lock.terms.fallbackTimeMillis)]);
    if ((await context.ledger.submitOperation(move)).outcome !== "applied") {
      await state.write([state.returnLocks.delete(lockId)]);
      continue;
    }
    await state.write([
      state.returnLocks.delete(lockId),
      state.locks.set(lockId, { lock, proof: undefined, nextOffset: 0n }),
      ...state.updateSummary({ incoming: state.getSummary().incoming - amount }),
    ]);
    hasMoved = true;
  }
  return hasMoved;
}
