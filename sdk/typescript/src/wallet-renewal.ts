import type { Committee, LockTerms } from "./objects.js";
import type { Committees } from "./wallet-committees.js";
import type { WalletContext } from "./wallet-context.js";
import { listMovingRanges, listSpendableRanges, planSpends, type Selection, sumRanges } from "./wallet-selection.js";
import type { TransferSender } from "./wallet-transfers.js";

/** Returns whether a lock is in the last quarter of its spendable life, or past it. */
export function isDueForRenewal(context: WalletContext, { fallbackTimeMillis }: LockTerms): boolean {
  const { lockLifetimeMillis, acceptMarginMillis } = context.network;
  return fallbackTimeMillis - context.computeMinFallbackTime() <= (lockLifetimeMillis - acceptMarginMillis) / 4n;
}

/**
 * Moves coins into a new lock if their lock is due for renewal, if their committee is closed or compromised, or if they
 * are in too many locks for one spend. Moving coins cannot pay, so a step leaves at most half of the funds pending.
 */
export async function renewLocks(transfers: TransferSender, committees: Committees): Promise<void> {
  const { context } = transfers;
  const { owner, state } = context;
  const listRanges = () => listSpendableRanges(state.locks.entries, context.computeMinFallbackTime());
  const planMoves = (target: Committee) => {
    const shouldMove = (terms: LockTerms) => {
      const source = committees.getCommittee(terms.committeeId);
      return committees.shouldMove(source, target, owner, isDueForRenewal(context, terms));
    };
    const maxAmount = (sumRanges(listRanges()) - context.getBalance().pending + 1n) / 2n;
    return planSpends(listMovingRanges(listRanges(), shouldMove), maxAmount);
  };
  const target = await committees.findCommittee(
    owner,
    (committee) => planMoves(committee).length === 0,
    ({ id }) => sumRanges(listRanges().filter(({ provenLock }) => provenLock.lock.terms.committeeId === id)),
  );
  if (target === undefined || planMoves(target).length === 0) return;
  const terms = await context.createTerms(owner, target);
  // A payment may take planned coins while an earlier move is being signed.
  const isUnsigned = ({ input }: Selection) => state.locks.entries.get(input.lockId)?.nextOffset === input.offset;
  await Promise.all(
    planMoves(target).map((move) => transfers.sendInputs(() => (move.every(isUnsigned) ? move : undefined), terms)),
  );
}
