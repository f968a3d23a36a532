import { encode, type Hex } from "./codec.js";
import type { LedgerOutcome, LockStatus, SignedOperation } from "./ledger.js";
import { MAX_FUNDED_LOCKS, splitAmount } from "./ledger.js";
import { amountCodec, computeLockId, sumAmounts } from "./objects.js";
import type { Change } from "./store.js";
import { CallError } from "./transport.js";
import type { WalletContext } from "./wallet-context.js";
import { deriveOperationNonce } from "./wallet-earlier-fundings.js";
import type { EarlierTransfers } from "./wallet-earlier-transfers.js";
import { requireUnrestricted, WalletError } from "./wallet-error.js";
import { isDueForRenewal, listQueuedLockIds } from "./wallet-renewal.js";
import {
  computeFundedLock,
  computeFundingId,
  createAmountKey,
  createRequestKey,
  createReuseError,
  deleteAmountRequest,
  listFundedLocks,
  markAnswered,
  type RequestOptions,
  sumFunding,
} from "./wallet-requests.js";
import { getMaximum, getMinimum, listMoveTargets } from "./wallet-state.js";

function requireApplied(outcome: LedgerOutcome, amount: bigint): void {
  if (outcome === "insufficient_funds") {
    throw new WalletError(
      outcome,
      `the account has less than ${amount} available; pay into it, or fund a smaller amount`,
    );
  }
  if (outcome !== "applied") throw new WalletError(outcome, `the ledger refused to lock amount=${amount}`);
}

/** Moves money between a wallet's ledger account and its locks. Each method but `fundLock` must run as a ledger task. */
export class LockFunder {
  constructor(
    readonly context: WalletContext,
    readonly earlier: EarlierTransfers,
  ) {}

  async fundLock(amount: bigint, { requestId }: RequestOptions): Promise<Hex> {
    encode(amountCodec, amount);
    const { state, network } = this.context;
    const { requests } = state;
    const requestKey = requestId === undefined ? createAmountKey(amount) : createRequestKey(state, requestId);
    return this.context.queues.runInOrder(requestKey, () =>
      this.context.runLedgerTask(async () => {
        const request = requests.entries.get(requestKey);
        let funding = request?.funding;
        if (request !== undefined && (funding === undefined || sumFunding(funding) !== amount)) {
          throw createReuseError(requestKey);
        }
        if (funding === undefined) {
          const requestNonce = requestId === undefined ? undefined : await this.#readRequestNonce(requestKey);
          const earlierLockId = requestNonce && (await this.#findEarlierLockId(requestKey, requestNonce, amount));
          if (earlierLockId !== undefined) return earlierLockId;
          funding = await this.#storeFunding(
            amount,
            (signed) => [
              requests.set(requestKey, { transfer: undefined, funding: signed, answeredAtMillis: undefined }),
              ...this.#recordTopUp(signed, amount),
            ],
            requestNonce === undefined ? undefined : deriveOperationNonce(requestNonce),
          );
        }
        const outcome = await this.#submitFunding(funding);
        const firstLockId =
          outcome === "already_registered" ? await this.#findFirstLockId(requestKey, amount) : undefined;
        await (requestId === undefined
          ? state.write(deleteAmountRequest(network.networkId, state, funding))
          : markAnswered(state, requestKey));
        if (firstLockId !== undefined) return firstLockId;
        if (outcome === "reference_reused") throw createReuseError(requestKey);
        if (outcome === "unauthorized")
          requireUnrestricted(await this.context.ledger.getRestriction(this.context.owner));
        requireApplied(outcome, amount);
        return this.#computeLockId(funding);
      }),
    );
  }

  /** Funds a lock for the wallet's own maintenance, which must not complete a caller's request. By default it is a top-up. */
  async lockAccountFunds(
    maxAmount: bigint,
    listOtherChanges = (funding: SignedOperation): Change[] => this.#recordTopUp(funding, sumFunding(funding)),
  ): Promise<void> {
    const amount = getMinimum(maxAmount, this.#getMaxAmount());
    requireApplied(await this.#submitFunding(await this.#storeFunding(amount, listOtherChanges)), amount);
  }

  async submitPending(): Promise<void> {
    for (const funding of [...this.context.state.fundings.entries.values()]) await this.#submitFunding(funding);
  }

  /** Queues the reclaim of each lock that nears its end, and funds a new lock with what such a reclaim has returned. */
  async recycleLocks(statuses: readonly LockStatus[]): Promise<void> {
    const { context } = this;
    const { network, state } = context;
    for (const { lock, spentAmount, state: lockState } of statuses) {
      const lockId = computeLockId(network.networkId, lock);
      if (state.withdrawals.entries.has(lockId)) continue;
      const isDue = lockState === "open" && isDueForRenewal(context, lock.terms);
      if (isDue || (state.relocks.entries.has(lockId) && lockState !== "reclaimed")) {
        await state.write(state.relocks.update(lockId, { ...lock.terms, amount: lock.amount - spentAmount }));
      }
      if (isDue) await this.queueReclaims([lockId]);
    }
    await this.#queueWithdrawals(statuses);
    if (context.redeemingAmount > 0n) return;
    for (const [lockId, { amount, fallbackTimeMillis }] of [...state.relocks.entries]) {
      const isCredited =
        state.clock.timeMillis >= fallbackTimeMillis + (network.confirmationDepth + 3n) * network.batchIntervalMillis;
      const availableAmount = getMinimum(amount, context.getBalance().account);
      if (state.locks.entries.has(lockId) || (availableAmount < amount && !isCredited)) continue;
      if (availableAmount > 0n) await this.lockAccountFunds(availableAmount, () => [state.relocks.delete(lockId)]);
      await state.write([state.relocks.delete(lockId)]);
    }
  }

  /** A queued reclaim without an entry in `relocks` is the user's, so maintenance neither renews its lock nor locks its amount again. */
  async reclaimLocks(): Promise<Hex[]> {
    const { network, state } = this.context;
    await state.write([
      ...[...state.relocks.entries.keys()].map((lockId) => state.relocks.delete(lockId)),
      ...[...listMoveTargets(network.networkId, state)].map(([lockId]) => state.withdrawals.set(lockId, true)),
      ...[...state.locks.entries].flatMap(([lockId, { proof }]) => (proof ? [] : state.withdrawals.set(lockId, true))),
    ]);
    return this.queueReclaims([...state.locks.entries.keys()]);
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

  /** An entry of `withdrawals` ends once `statuses` shows its reclaim, or its move has failed. */
  async #queueWithdrawals(statuses: readonly LockStatus[]): Promise<void> {
    const { network, state } = this.context;
    const lockIds = [...state.withdrawals.entries.keys()];
    if (lockIds.length === 0) return;
    await this.queueReclaims(lockIds);
    const targets = listMoveTargets(network.networkId, state);
    const queuedIds = listQueuedLockIds(network.networkId, statuses);
    const isFinished = (id: Hex) => (state.locks.entries.has(id) ? queuedIds.includes(id) : !targets.has(id));
    await state.write(lockIds.filter(isFinished).map((lockId) => state.withdrawals.delete(lockId)));
  }

  /** Another open copy may have funded the request since the last read. */
  async #readRequestNonce(requestKey: string): Promise<Hex> {
    const { fundings, isIncomplete } = this.earlier;
    // A wallet that has just generated its key also funds while the ledger's history is unavailable.
    await fundings.readCurrentFundings().catch((error) => {
      if (isIncomplete || !(error instanceof CallError)) throw error;
    });
    return this.earlier.selectNonce(requestKey);
  }

  /** Returns the lock that this request has funded outside the wallet's store. */
  async #findEarlierLockId(requestKey: string, requestNonce: Hex, amount: bigint): Promise<Hex | undefined> {
    const { fundings } = this.earlier;
    if (await this.earlier.findKnownTransfer(requestNonce)) throw createReuseError(requestKey);
    const funding = await fundings.findFunding(requestNonce);
    if (funding === undefined) return undefined;
    const { network, state } = this.context;
    const fundingId = computeFundingId(network.networkId, funding.operationId, 0);
    const [heldId] = [...state.locks.entries].find(([, { lock }]) => lock.fundingId === fundingId) ?? [];
    if (heldId !== undefined && funding.amount === amount) return heldId;
    await Promise.all([this.context.readCommittees(), this.context.readLockLimit()]);
    const body = funding.amount === amount ? fundings.findBody(funding) : undefined;
    if (body === undefined) throw createReuseError(requestKey);
    return this.#computeLockId({ body });
  }

  /** Returns the lock that another copy of the wallet has created for a request whose own funding came second. */
  async #findFirstLockId(requestKey: string, amount: bigint): Promise<Hex> {
    await this.earlier.fundings.readCurrentFundings();
    const lockId = await this.#findEarlierLockId(requestKey, await this.earlier.selectNonce(requestKey), amount);
    if (lockId !== undefined) return lockId;
    throw new WalletError(
      "payment_id_reused",
      `another copy of the wallet has locked amount=${amount} for ${requestKey}, under a nonce that this signer cannot derive`,
    );
  }

  /** Lets the ledger run only the first funding of a request with an ID. */
  async #addSharedId(funding: SignedOperation): Promise<SignedOperation> {
    const { context } = this;
    const { nonce, operation } = funding.body;
    const [requestKey] =
      [...context.state.requests.entries].find(([, request]) => request.funding?.signature === funding.signature) ?? [];
    if (requestKey === undefined || requestKey === createAmountKey(sumFunding(funding))) return funding;
    if (operation.kind !== "fund" || !(await context.ledger.supportsFundRequests(context.owner))) return funding;
    const sharedId = { terminalId: 0n, nonce: await this.earlier.deriveNonce(requestKey) };
    return context.signOperation({ kind: "fundRequest", sharedId, locks: operation.locks }, nonce);
  }

  #getMaxAmount(): bigint {
    return this.context.maxLockAmount * BigInt(MAX_FUNDED_LOCKS);
  }

  #recordTopUp(funding: SignedOperation, amount: bigint): Change[] {
    return this.context.state.history.addEntry({ id: this.#computeLockId(funding), kind: "top_up", amount });
  }

  #computeLockId(funding: Pick<SignedOperation, "body">): Hex {
    const { networkId } = this.context.network;
    return computeLockId(networkId, computeFundedLock(networkId, funding));
  }

  /** `listOtherChanges` returns changes that are stored together with the signed funding. */
  async #storeFunding(
    amount: bigint,
    listOtherChanges: (funding: SignedOperation) => Change[],
    nonce?: bigint,
  ): Promise<SignedOperation> {
    const { context } = this;
    const { network, state } = context;
    const [terms] = await Promise.all([
      context.chooseTerms(context.owner, () => false, context.accountPartition),
      context.readLockLimit(),
    ]);
    if (amount > this.#getMaxAmount()) {
      throw new WalletError(
        "invalid_terms",
        `this network's largest lock is ${context.maxLockAmount}, so one funding is at most ${this.#getMaxAmount()}, got ${amount}`,
      );
    }
    const locks = splitAmount(amount, context.maxLockAmount).map((lockAmount) => ({ terms, amount: lockAmount }));
    const funding = await context.signOperation({ kind: "fund", locks }, nonce);
    const id = this.#computeLockId(funding);
    await state.write([
      state.fundings.set(id, funding),
      ...listFundedLocks(network.networkId, funding).map((lock) =>
        state.locks.set(computeLockId(network.networkId, lock), { lock, proof: undefined, nextOffset: 0n }),
      ),
      ...listOtherChanges(funding),
    ]);
    return funding;
  }

  async #submitFunding(funding: SignedOperation): Promise<LedgerOutcome> {
    const { ledger, state } = this.context;
    const { networkId } = this.context.network;
    const lockId = this.#computeLockId(funding);
    // The tables also hold what the store has failed to write.
    await state.awaitDurability();
    const { outcome } = await ledger.submitOperation(await this.#addSharedId(funding));
    if (!state.fundings.entries.has(lockId)) return outcome;
    const { available } = state.getSummary();
    const lockIds = listFundedLocks(networkId, funding).map((lock) => computeLockId(networkId, lock));
    const amount = sumAmounts(lockIds.flatMap((id) => state.locks.entries.get(id)?.lock ?? []));
    await state.write([
      state.fundings.delete(lockId),
      ...(available < amount ? state.requestRefundScan() : []),
      ...(outcome === "applied"
        ? state.updateSummary({ available: getMaximum(available - amount, 0n) })
        : [
            ...lockIds.map((id) => state.locks.delete(id)),
            ...state.history.setStatus(lockId, "failed"),
            ...deleteAmountRequest(networkId, state, funding),
          ]),
    ]);
    return outcome;
  }
}
