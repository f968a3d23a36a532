import type { Hex } from "./codec.js";
import type { Interval } from "./ledger.js";
import { computeSpendId, type Input, type Spend, sumAmounts } from "./objects.js";
import { isRestricted, type Restriction } from "./owner-status.js";
import {
  getMaximum,
  getMinimum,
  getSpend,
  listHeldInputs,
  paysOwner,
  type WaitingRange,
  type WalletState,
} from "./wallet-state.js";

/** As of the last synchronization. Each coin is in exactly one amount. */
export type Balance = {
  /** Can be paid now. */
  spendable: bigint;
  /** On its way into a lock or back to the account. */
  pending: bigint;
  /** Signed, but not yet seen on the ledger. It either reaches its payee or returns. */
  unsettled: bigint;
  /** Locked and not spendable. A reclaim returns it to the account at the lock's fallback time. */
  awaitingReclaim: bigint;
  /** The ledger account's available balance, from which locks are funded. */
  account: bigint;
  /** Payments to the account that their terminals may still reverse. */
  reserved: bigint;
  /** What merchants owe on reversed payments. It is not part of the funds. */
  owed: bigint;
  /** What a freeze or a recovery keeps from this key: its account, its returns and the unsigned coins of its recalled locks. */
  blocked: bigint;
  /** Whether the key is frozen or recovered. */
  restriction: Restriction;
  /** Why overdue coins of `unsettled` have not returned. */
  waitingRanges: WaitingRange[];
};

/** Money that cannot pay yet. `expectedMillis` is the longest usual wait from now, if one is known. */
export type Wait = {
  reason: "confirmation" | "settlement" | "fallback_time" | "deferred_tap";
  amount: bigint;
  expectedMillis?: number;
};

const WAIT_DESCRIPTIONS = {
  confirmation: "is on its way",
  settlement: "returns if its payments fail",
  fallback_time: "has expired and returns by itself",
  deferred_tap: "is kept for an offline terminal, which collects it or lets it return",
};

/** A growing set of coins, which assigns each coin to the first range that contains it. It starts with the settled ones. */
export class CoinSet {
  /** For each lock, sorted and disjoint intervals. */
  readonly #intervalsByLock = new Map<Hex, { start: bigint; end: bigint }[]>();

  constructor(locks: readonly { lockId: Hex; settledRanges: readonly Interval[] }[]) {
    for (const { lockId, settledRanges } of locks) {
      for (const { start, end } of settledRanges) this.add([{ lockId, offset: start, amount: end - start }]);
    }
  }

  /** Adds `ranges` and returns their parts that were not in the set. */
  add(ranges: readonly Input[]): Input[] {
    return ranges.filter(({ amount }) => amount > 0n).flatMap((range) => this.#addRange(range));
  }

  #addRange({ lockId, offset, amount }: Input): Input[] {
    const intervals = this.#intervalsByLock.get(lockId) ?? [];
    this.#intervalsByLock.set(lockId, intervals);
    const rangeEnd = offset + amount;
    const firstIndex = intervals.findLastIndex(({ end }) => end < offset) + 1;
    const overlapped = intervals.slice(firstIndex).filter(({ start }) => start <= rangeEnd);
    const added: Input[] = [];
    let position = offset;
    for (const { start, end } of [...overlapped, { start: rangeEnd, end: rangeEnd }]) {
      if (position < start) added.push({ lockId, offset: position, amount: start - position });
      position = getMaximum(end, position);
    }
    const firstStart = overlapped[0]?.start ?? offset;
    intervals.splice(firstIndex, overlapped.length, {
      start: getMinimum(firstStart, offset),
      end: position,
    });
    return added;
  }
}

function createSettledSet(state: WalletState, lockIds = [...state.locks.entries.keys()]): CoinSet {
  return new CoinSet(lockIds.map((lockId) => ({ lockId, ...state.getProgress(lockId) })));
}

/** Returns how many coins of `spend` may be neither settled nor in a closed lock. Any hidden coins may be its own. */
export function sumUnspentCoins(state: WalletState, spend: Spend): bigint {
  return listHeldInputs(state, spend).reduce((sum, input) => {
    const visibleAmount = sumAmounts(createSettledSet(state, [input.lockId]).add([input]));
    return sum + getMinimum(input.amount, visibleAmount + state.getProgress(input.lockId).hiddenAmount);
  }, 0n);
}

/** Returns whether the ledger has certainly consumed a coin of `spend`, or has closed one of its locks. */
export function isConsumed(state: WalletState, spend: Spend): boolean {
  return sumUnspentCoins(state, spend) < sumAmounts(spend.inputs);
}

/** Returns the IDs of the failed spends whose coins are still in their locks, and so count as `unsettled`. */
export function listReturningIds(networkId: Hex, state: WalletState): Set<Hex> {
  const spends = [...state.payments.entries.values()].filter((record) => record.state !== "resolved").map(getSpend);
  return new Set(
    spends.flatMap((spend) => {
      const id = computeSpendId(networkId, spend);
      return state.history.findEntry(id)?.status === "failed" && sumUnspentCoins(state, spend) > 0n ? id : [];
    }),
  );
}

/** Returns, by spend ID, the payments that an offline terminal may still collect, with the end of each consent. */
export function listDeferredPayments(
  networkId: Hex,
  state: WalletState,
): Map<Hex, { amount: bigint; endMillis: bigint }> {
  return new Map(
    [...state.consents.entries.keys()].flatMap((key) => {
      const [endMillis, record] = [state.findConsentEnd(key), state.payments.entries.get(key)];
      if (endMillis === undefined || record === undefined) return [];
      const spend = getSpend(record);
      return [[computeSpendId(networkId, spend), { amount: sumAmounts(spend.inputs), endMillis }] as const];
    }),
  );
}

/** Returns whether a coin may be signed that is neither consumed on the ledger nor in a spend of this wallet. */
export function hasUntrackedCoins(state: WalletState): boolean {
  const tracked = createSettledSet(state);
  for (const record of state.payments.entries.values()) tracked.add(listHeldInputs(state, getSpend(record)));
  return [...state.locks.entries].some(
    ([lockId, { nextOffset }]) =>
      state.restoredLocks.entries.has(lockId) ||
      state.getProgress(lockId).hiddenAmount > 0n ||
      tracked.add([{ lockId, offset: 0n, amount: nextOffset }]).length > 0,
  );
}

/** A lock can pay while its fallback time is after `minFallbackTimeMillis`. */
export function computeBalance(state: WalletState, minFallbackTimeMillis: bigint): Balance {
  const { available, reserved, incoming, owed, waitingRanges } = state.getSummary();
  const fundedLocks = [...state.fundings.entries].flatMap(
    ([
      id,
      {
        body: { operation },
      },
    ]) => (state.locks.entries.has(id) && operation.kind === "fund" ? operation.locks : []),
  );
  const account = getMaximum(available - sumAmounts(fundedLocks), 0n);
  const { restriction } = state;
  const isBlocked = isRestricted(restriction);
  const balance: Balance = {
    spendable: 0n,
    pending: isBlocked ? 0n : incoming,
    unsettled: 0n,
    awaitingReclaim: 0n,
    account: isBlocked ? 0n : account,
    reserved,
    owed,
    blocked: isBlocked ? account + incoming : 0n,
    restriction,
    waitingRanges: [],
  };
  const counted = createSettledSet(state);
  const countSpends = (recordState: "transfer" | "tap", ownField: "pending" | undefined) => {
    for (const record of state.payments.entries.values()) {
      const spend = getSpend(record);
      const field = paysOwner(spend) ? ownField : "unsettled";
      if (record.state === recordState && field !== undefined) {
        balance[field] += sumAmounts(counted.add(listHeldInputs(state, spend)));
      }
    }
  };
  countSpends("transfer", "pending");
  for (const { range, reason } of waitingRanges.filter(({ range }) => state.locks.entries.has(range.lockId))) {
    const ranges = counted.add([range]);
    balance.waitingRanges.push(...ranges.map((part) => ({ range: part, reason })));
    balance.unsettled += sumAmounts(ranges);
  }
  countSpends("tap", undefined);
  for (const [lockId, record] of state.locks.entries) {
    const { lock, proof, nextOffset } = record;
    const isRecalled = state.isRecalled(record);
    const isUsable = lock.terms.fallbackTimeMillis > minFallbackTimeMillis;
    // The first release stored no settled ranges, so until the next refresh its untracked coins count as settled.
    const untracked = state.progress.entries.has(lockId)
      ? counted.add([{ lockId, offset: 0n, amount: nextOffset }])
      : [];
    balance[isUsable ? "unsettled" : "awaitingReclaim"] += sumAmounts(untracked);
    const field = isUsable ? (proof === undefined || isRecalled ? "pending" : "spendable") : "awaitingReclaim";
    balance[isRecalled && isBlocked ? "blocked" : field] += lock.amount - nextOffset;
    balance.awaitingReclaim += state.getProgress(lockId).hiddenAmount;
  }
  return balance;
}

function describeWait({ reason, amount, expectedMillis }: Wait): string {
  const minutes = Math.ceil((expectedMillis ?? 0) / 60_000);
  const duration = minutes > 120 ? `${Math.ceil(minutes / 60)} h` : `${minutes} min`;
  return `${amount} more ${WAIT_DESCRIPTIONS[reason]}${minutes > 0 ? ` within ${duration}` : ""}`;
}

/** Says why `amount` cannot be paid now, and what to do next. */
export function describeShortage({ spendable, account }: Balance, waits: readonly Wait[], amount: bigint): string {
  if (spendable >= amount) {
    return `the balance of ${spendable} is in too many parts to pay ${amount} at once; synchronize the wallet, which merges them`;
  }
  let advice = spendable + account >= amount ? `fund it from the ${account} in its account` : "add money first";
  if (
    spendable + sumAmounts(waits.filter(({ reason }) => reason !== "settlement" && reason !== "deferred_tap")) >=
    amount
  )
    advice = "try again then";
  return [`the wallet can pay ${spendable} of ${amount}`, ...waits.map(describeWait), advice].join("; ");
}
