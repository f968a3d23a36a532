import type { Hex } from "./codec.js";
import type { Interval } from "./ledger.js";
import type { Input } from "./objects.js";
import { CoinSet } from "./wallet-balance.js";

/** Every coin below `overdueOffset` was signed at least one release delay ago. */
export type LiveLock = { lockId: Hex; settledRanges: readonly Interval[]; overdueOffset: bigint; isExpired: boolean };
export type KnownSpend = {
  role: "tap" | "pending_transfer" | "refused_transfer" | "own_transfer";
  inputs: readonly Input[];
  isOverdue: boolean;
  isVoided: boolean;
};
/** `voidIndexes` refers to the list of spends. Their coins are ordered by the plan that follows the voids. */
export type RecoveryPlan = { voidIndexes: number[]; orders: Input[] };

/** Orders are cut at the bounds of the known spends, so that one held spend does not delay its neighbors. */
export function planRecovery(locks: readonly LiveLock[], spends: readonly KnownSpend[]): RecoveryPlan {
  const assigned = new CoinSet(locks);
  const servedLocks = locks.filter(({ isExpired }) => !isExpired);
  const servedIds = new Set(servedLocks.map(({ lockId }) => lockId));
  const voidIndexes: number[] = [];
  const releasable: Input[] = [];
  for (const [index, spend] of spends.entries()) {
    const inputs = spend.inputs.filter(({ lockId }) => servedIds.has(lockId));
    if (!spend.isOverdue || spend.role === "pending_transfer") assigned.add(inputs);
    else if (spend.role !== "own_transfer" || spend.isVoided) releasable.push(...inputs);
    else if (assigned.add(inputs).length > 0) voidIndexes.push(index);
  }
  const prefixes = servedLocks.map(({ lockId, overdueOffset }) => ({ lockId, offset: 0n, amount: overdueOffset }));
  return { voidIndexes, orders: assigned.add([...releasable, ...prefixes]) };
}
