import type { Hex } from "./codec.js";
import type { LockStatus } from "./ledger.js";
import { type Committee, computeLockId, type Lock, type LockTerms, sumAmounts } from "./objects.js";
import { computeBackoffMillis, Deadline, sleep } from "./retry.js";
import { sumUnspentCoins } from "./wallet-balance.js";
import type { Committees } from "./wallet-committees.js";
import type { WalletContext } from "./wallet-context.js";
import { listMovingRanges, listSpendableRanges, planSpends, type Selection, sumRanges } from "./wallet-selection.js";
import {
  findOwnNewLock,
  getMaximum,
  getMinimum,
  getSpend,
  listMoveTargets,
  paysOwner,
  type WalletState,
} from "./wallet-state.js";
import type { TransferSender } from "./wallet-transfers.js";

const NEW_LOCK_TIMEOUT_MILLIS = 2_000;

/**
 * Returns whether a lock is in the last quarter of its spendable life, or past it. After its first quarter, it is also due once it could
 * not outlast a consent that the wallet had to refuse.
 */
export function isDueForRenewal(context: WalletContext, { fallbackTimeMillis }: LockTerms): boolean {
  const { lockLifetimeMillis, acceptMarginMillis, batchIntervalMillis, confirmationDepth } = context.network;
  const { longestConsentMillis } = context.state;
  const lifeMillis = lockLifetimeMillis - acceptMarginMillis;
  const stepMillis = longestConsentMillis === 0n ? 0n : (confirmationDepth + 2n) * batchIntervalMillis;
  const consentLeadMillis = getMinimum(
    longestConsentMillis + stepMillis,
    ((lifeMillis - 3n * batchIntervalMillis) * 3n) / 4n,
  );
  return fallbackTimeMillis - context.computeMinFallbackTime() <= getMaximum(lifeMillis / 4n, consentLeadMillis);
}

/** Returns whether a lock expires before another renewal step could be confirmed. */
function isLastRenewalStep(context: WalletContext, { fallbackTimeMillis }: LockTerms): boolean {
  const { batchIntervalMillis, confirmationDepth } = context.network;
  return fallbackTimeMillis - context.computeMinFallbackTime() <= (confirmationDepth + 2n) * batchIntervalMillis;
}

/** Returns the IDs of the locks whose reclaim is queued. */
export function listQueuedLockIds(networkId: Hex, statuses: readonly LockStatus[]): Hex[] {
  return statuses.filter(({ state }) => state === "reclaim_queued").map(({ lock }) => computeLockId(networkId, lock));
}

/** Top-ups and received locks, which have a history entry, are left out, so that a stranger cannot delay a renewal. */
function listUnprovenOwnLocks({ history, locks }: WalletState): Lock[] {
  return [...locks.entries].flatMap(([lockId, { lock, proof }]) =>
    (proof ?? history.findEntry(lockId) ?? history.findEntry(lock.fundingId)) ? [] : lock,
  );
}

/**
 * Moves coins into a new lock if their lock is due for renewal, if their committee is closed or compromised, or if they
 * are in too many locks or committees for one spend. Moving coins cannot pay, so at most half of the funds move at once,
 * unless a lock is about to expire.
 * A lock that the user has reclaimed is not renewed, and moves only with other reclaimed ones, under their earliest fallback time.
 * Returns whether the ledger has such a new lock, whose reclaim is not queued yet.
 */
export async function renewLocks(
  transfers: TransferSender,
  committees: Committees,
  statuses: readonly LockStatus[],
): Promise<boolean> {
  const { context } = transfers;
  const { network, owner, state } = context;
  const withdrawnIds = new Set(
    listQueuedLockIds(network.networkId, statuses).filter((lockId) => !state.relocks.entries.has(lockId)),
  );
  const isWithdrawn = ({ input }: Selection) =>
    withdrawnIds.has(input.lockId) || state.withdrawals.entries.has(input.lockId);
  const listRanges = () => listSpendableRanges(state.listUnrecalledLocks(), context.computeMinFallbackTime());
  const planMoves = (target: Committee) => {
    const ownSpends = [...state.payments.entries.values()].map(getSpend).filter(paysOwner);
    const movingAmount = ownSpends.reduce(
      (sum, spend) => sum + sumUnspentCoins(state, spend),
      sumAmounts(listUnprovenOwnLocks(state)),
    );
    const holdsMost = committees.registry.committees.every(
      ({ id }) => context.sumSpendableIn(id) <= context.sumSpendableIn(target.id),
    );
    const shouldMove = (range: Selection) => {
      const { terms } = range.provenLock.lock;
      const isRequested =
        (!isWithdrawn(range) && isDueForRenewal(context, terms)) || (holdsMost && terms.committeeId !== target.id);
      return committees.shouldMove(committees.getCommittee(terms.committeeId), target, owner, isRequested);
    };
    const groups = [listRanges().filter((range) => !isWithdrawn(range)), listRanges().filter(isWithdrawn)];
    const [renewed = [], withdrawn = []] = listMovingRanges(groups, shouldMove, context.maxLockAmount);
    const budget = (sumRanges(listRanges()) - movingAmount + 1n) / 2n;
    const isUrgent = renewed.some(({ provenLock }) => isLastRenewalStep(context, provenLock.lock.terms));
    return [
      ...planSpends(renewed, isUrgent ? sumRanges(renewed) : budget, context.maxLockAmount),
      ...planSpends(withdrawn, budget - sumRanges(renewed), context.maxLockAmount),
    ];
  };
  const target = await committees.findCommittee(
    owner,
    (committee) => planMoves(committee).length === 0,
    ({ id }) => context.sumSpendableIn(id),
  );
  if (target === undefined || planMoves(target).length === 0) return false;
  const terms = await context.createTerms(owner, target);
  // A payment may take planned coins while an earlier move is being signed.
  const isUnsigned = ({ input }: Selection) => state.locks.entries.get(input.lockId)?.nextOffset === input.offset;
  const sendMove = (move: readonly Selection[]) => {
    const fallbackTimeMillis = move
      .filter(isWithdrawn)
      .map(({ provenLock }) => provenLock.lock.terms.fallbackTimeMillis)
      .reduce(getMinimum, terms.fallbackTimeMillis);
    return transfers.sendInputs(
      () => (move.every(isUnsigned) ? move : undefined),
      { ...terms, fallbackTimeMillis },
      (spend) => {
        const [lockId] = findOwnNewLock(network.networkId, spend) ?? [];
        return lockId && move.some(isWithdrawn) ? [state.withdrawals.set(lockId, true)] : [];
      },
    );
  };
  await Promise.all(planMoves(target).map(sendMove));
  return awaitWithdrawnLocks(context);
}

/** Waits briefly for the new locks of reclaimed coins, because the wallet may then stay off. Returns whether the ledger has any. */
async function awaitWithdrawnLocks({ ledger, network, state }: WalletContext): Promise<boolean> {
  const deadline = new Deadline(NEW_LOCK_TIMEOUT_MILLIS);
  let hasLock = false;
  for (const [lockId, { terms }] of listMoveTargets(network.networkId, state)) {
    if (!state.withdrawals.entries.has(lockId)) continue;
    for (let attemptIndex = 0; (await ledger.getLock(terms, lockId)) === undefined; attemptIndex++) {
      if (deadline.remainingMillis === 0) return hasLock;
      await sleep(computeBackoffMillis(attemptIndex));
    }
    hasLock = true;
  }
  return hasLock;
}
