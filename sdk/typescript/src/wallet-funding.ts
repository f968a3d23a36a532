import { encode, type Hex } from "./codec.js";
import type { LedgerOutcome, LockStatus, SignedOperation } from "./ledger.js";
import { amountCodec, computeLockId } from "./objects.js";
import type { Change } from "./store.js";
import type { WalletContext } from "./wallet-context.js";
import { WalletError } from "./wallet-error.js";
import { isDueForRenewal } from "./wallet-renewal.js";
import {
  computeFundedLock,
  createRequestKey,
  createReuseError,
  markAnswered,
  type RequestOptions,
} from "./wallet-requests.js";
import { getMaximum, getMinimum } from "./wallet-state.js";

/** Moves money between a wallet's ledger account and its locks. Each method must run as a ledger task. */
export class LockFunder {
  constructor(readonly context: WalletContext) {}

  /** `listOtherChanges` returns changes that are stored together with the signed funding. */
  async fundLock(amount: bigint, options: RequestOptions, listOtherChanges = (): Change[] => []): Promise<Hex> {
    encode(amountCodec, amount);
    const explicitKey = options.requestId === undefined ? undefined : createRequestKey(options.requestId);
    const requestKey = explicitKey ?? `amount=${amount}`;
    const { context } = this;
    const { state } = context;
    const { networkId } = context.network;
    const { fundings, locks, requests } = state;
    const getLockId = (funding: SignedOperation) => computeLockId(networkId, computeFundedLock(networkId, funding));
    const request = requests.entries.get(requestKey);
    let funding = request?.funding;
    if (request !== undefined && (funding === undefined || computeFundedLock(networkId, funding).amount !== amount)) {
      throw createReuseError(requestKey);
    }
    if (
      funding === undefined ||
      (explicitKey === undefined && locks.entries.get(getLockId(funding))?.nextOffset !== 0n)
    ) {
      const terms = await context.chooseTerms(context.owner, () => false);
      funding = await context.signOperation({ kind: "fund", locks: [{ terms, amount }] });
      const id = getLockId(funding);
      await state.write([
        fundings.set(id, funding),
        locks.set(id, { lock: computeFundedLock(networkId, funding), proof: undefined, nextOffset: 0n }),
        requests.set(requestKey, { transfer: undefined, funding, answeredAtMillis: undefined }),
        ...listOtherChanges(),
        ...state.history.addEntry({ id, kind: "top_up", amount }),
      ]);
    }
    await state.awaitDurability();
    const outcome = await this.#submitFunding(getLockId(funding), funding);
    await (explicitKey === undefined ? state.write([requests.delete(requestKey)]) : markAnswered(state, requestKey));
    if (outcome === "insufficient_funds") {
      throw new WalletError(
        outcome,
        `the account has less than ${amount} available; pay into it, or fund a smaller amount`,
      );
    }
    if (outcome !== "applied") throw new WalletError(outcome, `the ledger refused to lock amount=${amount}`);
    return getLockId(funding);
  }

  async submitPending(): Promise<void> {
    for (const [lockId, funding] of [...this.context.state.fundings.entries])
      await this.#submitFunding(lockId, funding);
  }

  /** Queues the reclaim of each lock that nears its end, and funds a new lock with what such a reclaim has returned. */
  async recycleLocks(statuses: readonly LockStatus[]): Promise<void> {
    const { context } = this;
    const { network, state } = context;
    for (const { lock, spentAmount, state: lockState } of statuses) {
      const lockId = computeLockId(network.networkId, lock);
      const isDue = lockState === "open" && isDueForRenewal(context, lock.terms);
      if (isDue || (state.relocks.entries.has(lockId) && lockState !== "reclaimed")) {
        await state.write(state.relocks.update(lockId, { ...lock.terms, amount: lock.amount - spentAmount }));
      }
      if (isDue) await this.queueReclaims([lockId]);
    }
    for (const [lockId, { amount, fallbackTimeMillis }] of [...state.relocks.entries]) {
      const isCredited =
        state.clock.timeMillis >= fallbackTimeMillis + (network.confirmationDepth + 3n) * network.batchIntervalMillis;
      const availableAmount = getMinimum(amount, context.getBalance().account);
      if (state.locks.entries.has(lockId) || (availableAmount < amount && !isCredited)) continue;
      if (availableAmount > 0n) await this.fundLock(availableAmount, {}, () => [state.relocks.delete(lockId)]);
      await state.write([state.relocks.delete(lockId)]);
    }
  }

  /** Returns those of `lockIds` whose reclaim this call has queued. */
  async queueReclaims(lockIds: readonly Hex[]): Promise<Hex[]> {
    const { ledger, state } = this.context;
    const queuedLockIds: Hex[] = [];
    for (const lockId of lockIds) {
      const terms = state.locks.entries.get(lockId)?.lock.terms;
      if (terms === undefined || (await ledger.getLock(terms, lockId))?.state !== "open") continue;
      const operation = { kind: "reclaim", committeeId: terms.committeeId, lockId } as const;
      const { outcome } = await ledger.submitOperation(await this.context.signOperation(operation));
      if (outcome === "applied") queuedLockIds.push(lockId);
      else if ((await ledger.getLock(terms, lockId))?.state === "open") {
        throw new WalletError(outcome, `the ledger refused to reclaim lockId=${lockId}`);
      }
    }
    return queuedLockIds;
  }

  async #submitFunding(lockId: Hex, funding: SignedOperation): Promise<LedgerOutcome> {
    const { ledger, state } = this.context;
    const { outcome } = await ledger.submitOperation(funding);
    if (!state.fundings.entries.has(lockId)) return outcome;
    const { available } = state.getSummary();
    const amount = state.locks.entries.get(lockId)?.lock.amount ?? 0n;
    await state.write([
      state.fundings.delete(lockId),
      ...(outcome === "applied"
        ? state.updateSummary({ available: getMaximum(available - amount, 0n) })
        : [state.locks.delete(lockId), ...state.history.setStatus(lockId, "failed")]),
    ]);
    return outcome;
  }
}
