import { computeBackoffMillis, sleepInBackground } from "./retry.js";
import type { Balance } from "./wallet-balance.js";
import type { WalletContext } from "./wallet-context.js";
import type { LockFunder } from "./wallet-funding.js";

const MIN_DELAY_MILLIS = 250;
const MAX_DELAY_MILLIS = 60_000;
/** While money is in transit, the delay between rounds is this share of the time since the last event. */
const DELAY_RATIO = 1 / 8;
const LONG_POLL_MILLIS = 25_000;
/** A browser opens only six HTTP/1.1 connections to a host, and every other call waits for one of them. */
const MAX_HTTP_LONG_POLLS = 3;
const SHORT_POLL_INTERVAL_MILLIS = 1_000;
const MAX_RECONNECT_DELAY_MILLIS = 2_000;

export type WatchOptions = {
  /** Runs after each synchronization. */
  onBalance?(balance: Balance): void;
  /** Runs after each failed synchronization, which is then repeated. */
  onError?(error: unknown): void;
  /** Whether to fund a lock with whatever reaches the ledger account. Default: false. */
  locksAccount?: boolean;
};

type WatchedWallet = { synchronize(): Promise<Balance> };

/** Synchronizes a wallet when the ledger reports money, after each of the wallet's own calls, and on a timer. */
export class WalletWatcher {
  options: WatchOptions = {};
  readonly #watchedCommitteeIds = new Set<number>();
  #isStopped = false;
  #isWoken = false;
  #lastEventMillis = performance.now();
  #endWait = () => {};

  constructor(
    readonly context: WalletContext,
    readonly wallet: WatchedWallet,
    readonly funder: LockFunder,
  ) {
    void this.#runRounds();
  }

  wake(): void {
    this.#isWoken = true;
    this.#lastEventMillis = performance.now();
    this.#endWait();
  }

  stop(): void {
    this.#isStopped = true;
    this.wake();
  }

  async #runRounds(): Promise<void> {
    while (!this.#isStopped) {
      this.#isWoken = false;
      const isIdle = await this.#runRound().catch((error) => {
        if (!this.#isStopped) this.options.onError?.(error);
        return false;
      });
      if (this.#isWoken) continue;
      await new Promise((resolve) => {
        const timer = setTimeout(resolve, this.#computeDelayMillis(isIdle));
        this.#endWait = () => resolve(clearTimeout(timer));
      });
    }
  }

  /** Returns whether no money is in transit. */
  async #runRound(): Promise<boolean> {
    const { context, wallet } = this;
    const { account } = await wallet.synchronize();
    for (const { id } of context.knownCommittees) void this.#watchCommittee(id);
    if (this.options.locksAccount && account > 0n && context.redeemingAmount === 0n) {
      await context.runLedgerTask(async () => {
        if (context.redeemingAmount === 0n) await this.funder.lockAccountFunds(account);
      });
      this.wake();
    }
    const balance = context.getBalance();
    this.options.onBalance?.(balance);
    return balance.pending + balance.unsettled === 0n;
  }

  #computeDelayMillis(isIdle: boolean): number {
    const { lockLifetimeMillis, acceptMarginMillis } = this.context.network;
    const idleMillis = Math.min(MAX_DELAY_MILLIS, Number(lockLifetimeMillis - acceptMarginMillis) / 32);
    const busyMillis = (performance.now() - this.#lastEventMillis) * DELAY_RATIO;
    return Math.max(MIN_DELAY_MILLIS, isIdle ? idleMillis : Math.min(idleMillis, busyMillis));
  }

  /** Through the wallet API, only the newest open committees have one. */
  #hasLongPoll(committeeId: number): boolean {
    const { knownCommittees, retiredCommitteeIds, usesWalletApi } = this.context;
    const ids = knownCommittees.map(({ id }) => id);
    const getRank = (id: number) => Number(retiredCommitteeIds.includes(id));
    return (
      !usesWalletApi || ids.sort((a, b) => getRank(a) - getRank(b) || b - a).indexOf(committeeId) < MAX_HTTP_LONG_POLLS
    );
  }

  async #watchCommittee(committeeId: number): Promise<void> {
    if (this.#watchedCommitteeIds.has(committeeId)) return;
    this.#watchedCommitteeIds.add(committeeId);
    for (let failureCount = 0; !this.#isStopped;) {
      const hasLongPoll = this.#hasLongPoll(committeeId);
      const answer = await this.context.arrivals
        .watchFunds(committeeId, hasLongPoll ? LONG_POLL_MILLIS : 0)
        .catch(() => undefined);
      // A synchronization reports the start of an outage through `onError`, and its end through `onBalance`.
      if (answer?.hasArrival || (answer === undefined) !== failureCount > 0) this.wake();
      failureCount = answer === undefined ? failureCount + 1 : 0;
      if (!hasLongPoll) await sleepInBackground(SHORT_POLL_INTERVAL_MILLIS);
      if (this.context.arrivals.isAtLockLimit) await sleepInBackground(MIN_DELAY_MILLIS);
      await sleepInBackground(computeBackoffMillis(failureCount, undefined, MAX_RECONNECT_DELAY_MILLIS));
    }
  }
}
