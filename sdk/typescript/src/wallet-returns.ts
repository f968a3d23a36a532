import { computeOperationId, type Funds } from "./ledger.js";
import { computeLockId } from "./objects.js";
import type { Committees } from "./wallet-committees.js";
import type { WalletContext } from "./wallet-context.js";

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

/** Moves each return balance into a lock, and returns whether any has moved. */
export async function lockReturns(
  context: WalletContext,
  committees: Committees,
  fundsByCommittee: ReadonlyMap<number, Funds>,
): Promise<boolean> {
  let hasMoved = false;
  for (const [committeeId, { returnBalance: amount }] of fundsByCommittee) {
    if (amount === 0n) continue;
    const target = await committees.findCommittee(
      context.owner,
      ({ id }) => id === committeeId,
      ({ id }) => context.sumSpendableIn(id),
    );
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
