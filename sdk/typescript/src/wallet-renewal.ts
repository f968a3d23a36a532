import type { LockStatus } from "./ledger.js";
import { type Committee, computeLockId, type Lock, type LockTerms, sumAmounts } from "./objects.js";
import { sumUnspentCoins } from "./wallet-balance.js";
import type { Committees } from "./wallet-committees.js";
import type { WalletContext } from "./wallet-context.js";
import { listMovingRanges, listSpendableRanges, planSpends, type Selection, sumRanges } from "./wallet-selection.js";
import { getSpend, paysOwner, type WalletState } from "./wallet-state.js";
import type { TransferSender } from "./wallet-transfers.js";

/** Returns whether a lock is in the last quarter of its spendable life, or past it. */
export function isDueForRenewal(context: WalletContext, { fallbackTimeMillis }: LockTerms): boolean {
  const { lockLifetimeMillis, acceptMarginMillis } = context.network;
  return fallbackTimeMillis - context.computeMinFallbackTime() <= (lockLifetimeMillis - acceptMarginMillis) / 4n;
}

/** Top-ups and received locks, which have a history entry, are left out, so that a stranger cannot delay a renewal. */
function listUnprovenOwnLocks({ history, locks }: WalletState): Lock[] {
  return [...locks.entries].flatMap(([lockId, { lock, proof }]) =>
    (proof ?? history.findEntry(lockId) ?? history.findEntry(lock.fundingId)) ? [] : lock,
  );
}

/**
 * Moves coins into a new lock if their lock is due for renewal, if their committee is closed or compromised, or if they
 * are in too many locks or committees for one spend. Moving coins cannot pay, so at most half of the funds move at once.
 * A lock that the user has reclaimed stays.
 */
export async function renewLocks(
  transfers: TransferSender,
  committees: Committees,
  statuses: readonly LockStatus[],
): Promise<void> {
  const { context } = transfers;
  const { owner, state } = context;
  const withdrawnIds = new Set(
    statuses
      .filter((status) => status.state === "reclaim_queued")
      .map(({ lock }) => computeLockId(context.network.networkId, lock))
      .filter((lockId) => !state.relocks.entries.has(lockId)),
  );
  const listRanges = () =>
    listSpendableRanges(state.locks.entries, context.computeMinFallbackTime()).filter(
      ({ input }) => !withdrawnIds.has(input.lockId),
    );
  const planMoves = (target: Committee) => {
    const ownSpends = [...state.payments.entries.values()].map(getSpend).filter(paysOwner);
    const movingAmount = ownSpends.reduce(
      (sum, spend) => sum + sumUnspentCoins(state, spend),
      sumAmounts(listUnprovenOwnLocks(state)),
    );
    const holdsMost = committees.registry.committees.every(
      ({ id }) => context.sumSpendableIn(id) <= context.sumSpendableIn(target.id),
    );
    const shouldMove = (terms: LockTerms) => {
      const isRequested = isDueForRenewal(context, terms) || (holdsMost && terms.committeeId !== target.id);
      return committees.shouldMove(committees.getCommittee(terms.committeeId), target, owner, isRequested);
    };
    return planSpends(listMovingRanges(listRanges(), shouldMove), (sumRanges(listRanges()) - movingAmount + 1n) / 2n);
  };
  const target = await committees.findCommittee(
    owner,
    (committee) => planMoves(committee).length === 0,
    ({ id }) => context.sumSpendableIn(id),
  );
  if (target === undefined || planMoves(target).length === 0) return;
  const terms = await context.createTerms(owner, target);
  // A payment may take planned coins while an earlier move is being signed.
  const isUnsigned = ({ input }: Selection) => state.locks.entries.get(input.lockId)?.nextOffset === input.offset;
  await Promise.all(
    planMoves(target).map((move) => transfers.sendInputs(() => (move.every(isUnsigned) ? move : undefined), terms)),
  );
}
