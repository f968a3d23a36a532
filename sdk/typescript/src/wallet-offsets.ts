import type { Hex } from "./codec.js";
import type { LockProof } from "./objects.js";
import type { Change } from "./store.js";
import type { Committees } from "./wallet-committees.js";
import type { WalletContext } from "./wallet-context.js";
import { getMaximum, getMinimum, type WalletState } from "./wallet-state.js";

/** Moves a held lock past `offset`. Coins above the wallet's own offset were signed by another store of the key. */
export function observeOffset(state: WalletState, lockId: Hex, offset: bigint): Change[] {
  const record = state.locks.entries.get(lockId);
  if (record === undefined) return [];
  const nextOffset = getMaximum(record.nextOffset, getMinimum(offset, record.lock.amount));
  if (nextOffset === record.nextOffset) return [];
  return [...state.recordForeignOffset(), state.locks.set(lockId, { ...record, nextOffset })];
}

/**
 * Asks the guarantors how far the suspect locks are signed. A committee without a quorum is left out.
 * A restored lock is asked for if it is in `proofsById`, and gets that proof with its offset.
 */
export async function recoverOffsets(
  { owner, state }: WalletContext,
  committees: Committees,
  isSuspect: (lockId: Hex) => boolean,
  proofsById = new Map<Hex, LockProof | undefined>(),
): Promise<void> {
  const { locks, restoredLocks } = state;
  const isRestored = (lockId: Hex) => restoredLocks.entries.has(lockId);
  const finishRestore = (lockId: Hex): Change[] => {
    const record = locks.entries.get(lockId);
    if (record === undefined || !isRestored(lockId)) return [];
    return [...locks.update(lockId, { ...record, proof: proofsById.get(lockId) }), restoredLocks.delete(lockId)];
  };
  await Promise.all(
    committees.registry.committees.map(async (committee) => {
      const queried = [...locks.entries].flatMap(([lockId, { lock, nextOffset }]) => {
        const isUnknown = isRestored(lockId) ? proofsById.has(lockId) : isSuspect(lockId) && nextOffset < lock.amount;
        return isUnknown && lock.terms.committeeId === committee.id ? { lockId, nextOffset } : [];
      });
      const offsets = await committees.fetchOffsets(committee, owner, queried, isRestored);
      await state.write(
        queried.flatMap(({ lockId }, index) => {
          const offset = offsets[index];
          return offset === undefined ? [] : [...observeOffset(state, lockId, offset), ...finishRestore(lockId)];
        }),
      );
    }),
  );
}
