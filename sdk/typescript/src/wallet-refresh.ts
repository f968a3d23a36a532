import type { Hex } from "./codec.js";
import { isHold } from "./holds.js";
import {
  type Funds,
  type Ledger,
  type LedgerOutcome,
  type LockStatus,
  type SpendDetails,
  sumIntervals,
} from "./ledger.js";
import type { Network } from "./network.js";
import { type Committee, computeLockId, computeSpendId, type Spend, sumAmounts } from "./objects.js";
import { mergeLockRestrictions } from "./owner-status.js";
import type { Change } from "./store.js";
import { CallError } from "./transport.js";
import { verifyLockProof } from "./verifier.js";
import { sumUnspentCoins } from "./wallet-balance.js";
import { computeRecoveryDelayMillis } from "./wallet-clock.js";
import type { Committees } from "./wallet-committees.js";
import type { WalletContext } from "./wallet-context.js";
import { WalletError } from "./wallet-error.js";
import { recoverOffsets } from "./wallet-offsets.js";
import { recordFailure } from "./wallet-refunds.js";
import { expireRequests } from "./wallet-requests.js";
import {
  findOwnNewLock,
  getMaximum,
  getMinimum,
  getSpend,
  listHeldInputs,
  paysOwner,
  type WalletState,
} from "./wallet-state.js";

const MAX_READ_ATTEMPTS = 3;
const RETENTION_MILLIS = 24n * 3_600_000n;
const PAYING_OUTCOMES: readonly (LedgerOutcome | undefined)[] = ["settled", "settled_to_account", "claimed"];
const CONSUMING_OUTCOMES: readonly (LedgerOutcome | undefined)[] = ["settled", "settled_to_account", "returned"];

/** `voidedKeys` names the payment records that the ledger has reversed, and `certifiedKeys` those whose certificate it has. */
export type Reading = {
  creditedHeight: bigint;
  statuses: LockStatus[];
  fundsByCommittee: Map<number, Funds>;
  voidedKeys: Set<string>;
  certifiedKeys: Set<string>;
};

function isPastRecoveryDelay(network: Network, { clock }: WalletState, signedAtMillis: bigint): boolean {
  return clock.timeMillis - signedAtMillis >= computeRecoveryDelayMillis(network);
}

export function reachesPayee({ certificate, reversal }: Pick<SpendDetails, "certificate" | "reversal">): boolean {
  return reversal === undefined && PAYING_OUTCOMES.includes(certificate?.outcome);
}

/** One reading of a wallet's account, locks and spends from the ledger. */
export class Refresh {
  /** Locks in which another device may have signed coins above the wallet's offset. */
  readonly #suspectLockIds = new Set<Hex>();

  /** The committees whose partition is down. The first reading skips none, because only it can tell a restored lock from a received one. */
  readonly #skippedIds: Set<number>;

  readonly network: Network;
  readonly ledger: Ledger;
  readonly state: WalletState;
  readonly owner: Hex;

  constructor(
    readonly context: WalletContext,
    readonly committees: Committees,
  ) {
    ({ network: this.network, ledger: this.ledger, state: this.state, owner: this.owner } = context);
    const isSkipped = (committeeId: number) =>
      this.state.scans.entries.size > 0 &&
      context.partitions.isSilent(this.network.getOwnerPartition({ committeeId, owner: this.owner }));
    this.#skippedIds = new Set(committees.registry.committees.map(({ id }) => id).filter(isSkipped));
    context.hasSkippedPartition = this.#skippedIds.size > 0;
  }

  /**
   * The time is read first, so that the locks are at least as new. The spends are read last, and show which coins left the
   * locks for a credit that the account did not include. All answers are applied in one turn, so no balance counts a coin
   * twice.
   */
  async run(remainingAttempts = MAX_READ_ATTEMPTS): Promise<Reading> {
    const { state, ledger } = this;
    const [timeMillis, totalOwed, restriction, ...lockRestrictions] = await Promise.all([
      ledger.getTimeMillis(undefined, this.context.accountPartition),
      ledger.getOwedAmount(this.owner),
      ledger.getRestriction(this.owner),
      ledger.getLockRestriction(this.owner),
      ledger.tryGetNewestLockRestriction(this.owner),
    ]);
    await state.write([
      ...state.updateRestriction(restriction),
      // The stored restriction stays until it expires, because the partitions that answer may not know it yet.
      ...state.updateLockRestriction(mergeLockRestrictions([state.lockRestriction, ...lockRestrictions], timeMillis)),
      ...expireRequests(state, timeMillis),
      ...this.#correctPastTimes(timeMillis),
      state.clock.setTime(timeMillis),
      ...this.#correctFutureTimes(),
    ]);
    const account = await ledger.getAccountDetails(this.owner);
    const fundsByCommittee = new Map(
      await Promise.all(
        this.#listCommittees().map(async ({ id }) => [id, await this.context.arrivals.readFunds(id)] as const),
      ),
    );
    const returnedAmount = [...fundsByCommittee.values()].reduce((sum, funds) => sum + funds.returnBalance, 0n);
    const statuses = await this.#fetchLocks();
    const records = [...state.payments.entries].filter(
      ([, record]) => record.state !== "resolved" && !this.#skippedIds.has(getSpend(record).committeeId),
    );
    const details = await ledger.getSpendDetails(records.map(([, record]) => getSpend(record)));
    if (remainingAttempts > 1 && (await this.#haveReturnsChanged(statuses, fundsByCommittee))) {
      return this.run(remainingAttempts - 1);
    }
    const spends = records.map(([key, record], index) => {
      const spendDetails = details[index] as SpendDetails;
      const isCollecting = fundsByCommittee.get(getSpend(record).committeeId)?.isCollecting ?? false;
      const amount = computeIncomingAmount(getSpend(record), spendDetails, account.creditedHeight, isCollecting);
      return { key, spend: getSpend(record), details: spendDetails, amount, owed: getOwedAmount(spendDetails) };
    });

    // The total includes untracked payments, but lacks the reversals of the open batch.
    const trackedOwed = spends.reduce((sum, { owed }) => sum + owed, 0n);
    const mayHaveRefund =
      returnedAmount > 0n || account.balance - account.reservedAmount !== state.getSummary().available;
    const changes = [
      ...spends.flatMap(({ spend, details }) => this.#addOwnNewLock(spend, details)),
      ...this.#recordReclaims(statuses, account.balance - account.reservedAmount, account.creditedHeight),
      ...statuses.flatMap((status) => [...this.#recordArrival(status), ...this.#mergeLock(status)]),
      ...(mayHaveRefund ? state.requestRefundScan() : []),
      ...state.scans.update("locks", true),
      ...spends.flatMap(({ spend, details }) => this.#addSettledRanges(spend, details)),
      ...spends.flatMap(({ spend, details }) => this.#recordOutcome(spend, details)),
      ...spends.flatMap(({ key, details, amount, owed }) => this.#updateRecord(key, details, amount + owed > 0n)),
      ...this.#deleteOldRecords(),
      ...[...state.returnLocks.entries].flatMap(([id, endMillis]) =>
        endMillis < timeMillis ? state.returnLocks.delete(id) : [],
      ),
      ...this.#deleteReleases(
        account.creditedHeight,
        spends.flatMap(({ spend, details }) => (details.certificate ? spend.inputs : [])),
      ),
      ...state.updateSummary({
        available: account.balance - account.reservedAmount,
        reserved: account.reservedAmount,
        incoming: sumAmounts(spends) + returnedAmount + sumAmounts([...state.releases.entries.values()]),
        owed: getMaximum(totalOwed, trackedOwed),
      }),
    ];
    await state.write(changes);
    await recoverOffsets(
      this.context,
      this.committees,
      (lockId) => state.mayBeOlderCopy || this.#suspectLockIds.has(lockId),
      new Map(statuses.map(({ lock, proof }) => [computeLockId(this.network.networkId, lock), proof])),
    );
    await state.write([...state.locks.entries].flatMap(([id, { nextOffset }]) => this.#observeOffset(id, nextOffset)));
    for (const key of state.releaseTimers.keys()) {
      if (!state.payments.entries.has(key) && !state.locks.entries.has(key)) state.releaseTimers.delete(key);
    }
    this.#requireOwnPartitions();
    return {
      creditedHeight: account.creditedHeight,
      statuses,
      fundsByCommittee,
      certifiedKeys: new Set(spends.flatMap(({ key, details }) => (details.certificate ? key : []))),
      voidedKeys: new Set(spends.flatMap(({ key, details }) => (details.reversal ? key : []))),
    };
  }

  #listCommittees(): Committee[] {
    return this.committees.registry.committees.filter(({ id }) => !this.#skippedIds.has(id));
  }

  /** The other partitions' money can pay by now, but the balance is not current if a skipped one holds some too. */
  #requireOwnPartitions(): void {
    const { locks, payments } = this.state;
    const committeeId = [
      ...[...locks.entries.values()].map(({ lock }) => lock.terms.committeeId),
      ...[...payments.entries.values()].flatMap((record) =>
        record.state === "resolved" ? [] : getSpend(record).committeeId,
      ),
    ].find((id) => this.#skippedIds.has(id));
    if (committeeId !== undefined)
      throw new CallError(
        "UNAVAILABLE",
        `the ledger partition of this wallet's locks in committeeId=${committeeId} does not answer`,
      );
  }

  /** Coins that have left a lock since the last reading may have reached the return balance after `earlierFunds`. */
  async #haveReturnsChanged(statuses: readonly LockStatus[], earlierFunds: Map<number, Funds>): Promise<boolean> {
    const changedLocks = statuses.filter(({ lock, spentAmount }) => {
      const { settledRanges, hiddenAmount } = this.state.getProgress(computeLockId(this.network.networkId, lock));
      return spentAmount !== sumIntervals(settledRanges) - hiddenAmount;
    });
    for (const committeeId of new Set(changedLocks.map(({ lock }) => lock.terms.committeeId))) {
      const earlier = earlierFunds.get(committeeId);
      if (!earlier?.isCollecting) continue;
      if ((await this.context.arrivals.readFunds(committeeId)).returnedTotal !== earlier.returnedTotal) return true;
    }
    return false;
  }

  /** A held lock is absent from the listing if it is closed, or if the batch that creates it has not ended. */
  async #fetchLocks(): Promise<LockStatus[]> {
    const committees = this.#listCommittees();
    const statuses = (await Promise.all(committees.map(({ id }) => this.ledger.getOwnerLocks(id, this.owner)))).flat();
    const listedIds = new Set(statuses.map(({ lock }) => computeLockId(this.network.networkId, lock)));
    for (const [lockId, { lock }] of [...this.state.locks.entries]) {
      const status =
        listedIds.has(lockId) || this.#skippedIds.has(lock.terms.committeeId)
          ? undefined
          : await this.ledger.getLock(lock.terms, lockId);
      if (status !== undefined) statuses.push(status);
    }
    await this.context.arrivals.readRemainingProofs(statuses.map(({ lock }) => lock));
    const signedProofs = new Map(this.context.arrivals.proofs);
    this.context.arrivals.proofs.clear();
    for (const status of statuses) {
      const lockId = computeLockId(this.network.networkId, status.lock);
      const [signedProof, heldProof] = [signedProofs.get(lockId), this.state.locks.entries.get(lockId)?.proof];
      if (signedProof !== undefined) this.context.arrivals.proofs.set(lockId, signedProof);
      status.proof = signedProof ?? heldProof ?? status.proof;
      if (status.proof && status.proof !== heldProof && !verifyLockProof(this.network, lockId, status.proof)) {
        this.context.arrivals.proofs.delete(lockId);
        throw new WalletError("lock_mismatch", `the ledger sent an invalid proof of lockId=${lockId}`);
      }
    }
    return statuses;
  }

  #addOwnNewLock(spend: Spend, { certificate }: SpendDetails): Change[] {
    const target = findOwnNewLock(this.network.networkId, spend);
    if (target === undefined || certificate?.outcome !== "settled") return [];
    const [lockId, lock] = target;
    const { locks } = this.state;
    return locks.entries.has(lockId) ? [] : [locks.set(lockId, { lock, proof: undefined, nextOffset: 0n })];
  }

  #recordArrival({ lock, proof }: LockStatus): Change[] {
    const { history, locks, restoredLocks, returnLocks, scans } = this.state;
    const lockId = computeLockId(this.network.networkId, lock);
    if (locks.entries.has(lockId)) return proof === undefined ? [] : history.setStatus(lockId, "completed");
    if (returnLocks.entries.has(lockId)) return [returnLocks.delete(lockId)];
    return [
      ...(scans.entries.size === 0 ? [restoredLocks.set(lockId, true)] : []),
      ...history.addEntry({ id: lock.fundingId, kind: "received", status: "completed", amount: lock.amount }),
    ];
  }

  /**
   * The ledger does not tell the batch of a reclaim, which may be long after the fallback time. So its credit is in transit unless
   * the account has grown by it, and the wait for that credit starts now.
   */
  #recordReclaims(statuses: readonly LockStatus[], availableAmount: bigint, creditedHeight: bigint): Change[] {
    const { clock, releases, relocks } = this.state;
    let arrivedAmount = getMaximum(availableAmount - this.state.getSummary().available, 0n);
    return statuses
      .filter(({ state }) => state === "reclaimed")
      .flatMap(({ lock, spentAmount }) => {
        const lockId = computeLockId(this.network.networkId, lock);
        const amount = lock.amount - spentAmount;
        const hasArrived = amount <= arrivedAmount;
        if (hasArrived) arrivedAmount -= amount;
        return [
          ...(hasArrived ? [] : [releases.set(lockId, { amount, height: creditedHeight + 1n })]),
          ...(relocks.entries.has(lockId)
            ? [relocks.set(lockId, { amount, fallbackTimeMillis: clock.timeMillis })]
            : []),
        ];
      });
  }

  #recordOutcome(spend: Spend, details: SpendDetails): Change[] {
    const spendId = computeSpendId(this.network.networkId, spend);
    if (reachesPayee(details)) return this.state.history.setStatus(spendId, "completed");
    const hasFailed = details.reversal !== undefined || sumUnspentCoins(this.state, spend) < sumAmounts(spend.inputs);
    return hasFailed ? recordFailure(this.context, spendId) : [];
  }

  /** A restored lock gets its proof, and so can pay, only when the guarantors have told its offset. */
  #mergeLock({ lock, proof, spentRanges, spentEnd, spentAmount, state: lockState }: LockStatus): Change[] {
    const { locks, progress, restoredLocks } = this.state;
    const lockId = computeLockId(this.network.networkId, lock);
    const knownOffset = locks.entries.get(lockId)?.nextOffset ?? 0n;
    const scanChanges = knownOffset < getMaximum(spentEnd, spentAmount) ? this.state.recordForeignOffset() : [];
    if (lockState === "fully_spent" || lockState === "reclaimed")
      return [
        ...scanChanges,
        locks.delete(lockId),
        progress.delete(lockId),
        restoredLocks.delete(lockId),
        ...(lockState === "fully_spent" ? [this.state.relocks.delete(lockId)] : []),
      ];
    if (knownOffset < spentEnd) this.#suspectLockIds.add(lockId);
    const hiddenAmount = sumIntervals(spentRanges) - spentAmount;
    return [
      ...scanChanges,
      ...locks.update(lockId, {
        lock,
        proof: restoredLocks.entries.has(lockId) ? undefined : proof,
        nextOffset: getMaximum(knownOffset, spentEnd),
      }),
      ...progress.update(lockId, { ...this.state.getProgress(lockId), settledRanges: spentRanges, hiddenAmount }),
    ];
  }

  /**
   * Records a spend that settled after its locks were read. A claim consumes the coins that it does not overlap only under
   * rules version 2, where it reports their amount.
   */
  #addSettledRanges(spend: Spend, { certificate, lockPaidAmount, returnedAmount }: SpendDetails): Change[] {
    if (!CONSUMING_OUTCOMES.includes(certificate?.outcome) && lockPaidAmount + returnedAmount === 0n) return [];
    return listHeldInputs(this.state, spend).flatMap(({ lockId, offset, amount }) => {
      const progress = this.state.getProgress(lockId);
      if (progress.settledRanges.some(({ start, end }) => start <= offset && offset + amount <= end)) return [];
      const settledRanges = [...progress.settledRanges, { start: offset, end: offset + amount }];
      return [this.state.progress.set(lockId, { ...progress, settledRanges })];
    });
  }

  /** A tap is followed at least until it is overdue, because its terminal may reverse it after it has settled. */
  #updateRecord(key: string, { certificate, reversal }: SpendDetails, awaitsCredit: boolean): Change[] {
    const { consents, payments } = this.state;
    const record = payments.entries.get(key);
    if (record === undefined) return [];
    const spend = getSpend(record);
    const isLate = isPastRecoveryDelay(this.network, this.state, record.signedAtMillis);
    const unspentAmount = certificate === undefined ? sumUnspentCoins(this.state, spend) : 0n;
    const isConsumed = unspentAmount < sumAmounts(spend.inputs);
    const isTap = spend.payee.kind === "account" && record.state === "tap";
    const consent = consents.entries.get(key);
    const isDecided = isConsumed || certificate !== undefined || reversal !== undefined;
    const consentChanges = consent !== undefined && isDecided ? consents.update(key, { ...consent, isDecided }) : [];
    const hasFailed =
      isConsumed ||
      reversal !== undefined ||
      (record.state === "tap" && (this.context.isOverdue(key, record.signedAtMillis) || !isTap));
    if (hasFailed && !CONSUMING_OUTCOMES.includes(certificate?.outcome)) {
      for (const { lockId } of listHeldInputs(this.state, spend)) this.#suspectLockIds.add(lockId);
    }
    if (unspentAmount === 0n && !awaitsCredit && (isLate || !isTap)) {
      return [...consentChanges, isTap ? payments.set(key, { ...record, state: "resolved" }) : payments.delete(key)];
    }
    return [...consentChanges, ...(isConsumed && certificate === undefined ? this.state.abandonTransfer(key) : [])];
  }

  /** If the estimate of ledger time is behind, so are those of the spends since the last reading, which would be overdue early. */
  #correctPastTimes(timeMillis: bigint): Change[] {
    const { payments, clock } = this.state;
    const lagMillis = timeMillis - clock.estimateTimeMillis();
    return [...payments.entries]
      .filter(
        ([, { signedAtMillis }]) => lagMillis > 0n && clock.timeMillis <= signedAtMillis && signedAtMillis < timeMillis,
      )
      .map(([key, record]) =>
        payments.set(key, { ...record, signedAtMillis: getMinimum(timeMillis, record.signedAtMillis + lagMillis) }),
      );
  }

  /** An estimate of ledger time runs ahead after a clock step or a ledger stall. */
  #correctFutureTimes(): Change[] {
    const {
      payments,
      progress,
      clock: { timeMillis },
    } = this.state;
    const maxTimeMillis = timeMillis + computeRecoveryDelayMillis(this.network);
    return [
      ...[...payments.entries]
        .filter(([, { signedAtMillis }]) => signedAtMillis > maxTimeMillis)
        .map(([key, record]) => payments.set(key, { ...record, signedAtMillis: timeMillis })),
      ...[...progress.entries]
        .filter(([, { observedAtMillis }]) => observedAtMillis > maxTimeMillis)
        .map(([lockId, record]) => progress.set(lockId, { ...record, observedAtMillis: timeMillis })),
    ];
  }

  /** Forgets the releases that the account may include, and those whose coins a certificate has consumed instead. */
  #deleteReleases(creditedHeight: bigint, certifiedInputs: Spend["inputs"]): Change[] {
    const { releases } = this.state;
    const certifiedKeys = new Set(certifiedInputs.map(({ lockId, offset }) => `${lockId}/${offset}`));
    return [...releases.entries].flatMap(([key, { height }]) =>
      height <= creditedHeight || certifiedKeys.has(key) ? releases.delete(key) : [],
    );
  }

  #deleteOldRecords(): Change[] {
    const { consents, payments, clock } = this.state;
    return [...payments.entries]
      .filter(
        ([, { state, signedAtMillis }]) => state === "resolved" && signedAtMillis < clock.timeMillis - RETENTION_MILLIS,
      )
      .flatMap(([key]) => [payments.delete(key), ...(consents.entries.has(key) ? [consents.delete(key)] : [])]);
  }

  #observeOffset(lockId: Hex, nextOffset: bigint): Change[] {
    const progress = this.state.getProgress(lockId);
    if (!this.context.isOverdue(lockId, progress.observedAtMillis)) return [];
    if (nextOffset > progress.observedOffset) this.state.releaseTimers.set(lockId, performance.now());
    const observation = { observedOffset: nextOffset, observedAtMillis: this.state.clock.timeMillis };
    return this.state.progress.update(lockId, {
      ...progress,
      overdueOffset: progress.observedOffset,
      ...(nextOffset > progress.observedOffset ? observation : {}),
    });
  }
}

/** Under rules version 1, which reserves no payment, the ledger reports paid refunds as owed too. */
function getOwedAmount({ reservedUntilHeight, refundOwed }: SpendDetails): bigint {
  return reservedUntilHeight > 0n ? refundOwed : 0n;
}

function computeIncomingAmount(
  spend: Spend,
  details: SpendDetails,
  creditedHeight: bigint,
  isCollecting: boolean,
): bigint {
  const { certificate, refundInTransit, returnedAmount, lockPaidAmount } = details;
  if (certificate === undefined || certificate.height <= creditedHeight) return refundInTransit;
  const paysAccount = paysOwner(spend) && (spend.payee.kind === "account" || certificate.outcome !== "settled");
  const isInReturnBalance = isCollecting && (certificate.outcome === "returned" || isHold(spend));
  return refundInTransit + (isInReturnBalance ? 0n : returnedAmount) + (paysAccount ? lockPaidAmount : 0n);
}
