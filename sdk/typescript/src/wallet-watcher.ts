import { computeBackoffMillis } from "./retry.js";
import type { Balance } from "./wallet-balance.js";
import type { WalletContext } from "./wallet-context.js";

const FIRST_DELAY_MILLIS = 200;
const MAX_DELAY_MILLIS = 2_000;

export type WatchOptions = {
  /** Runs after each synchronization. */
  onBalance?(balance: Balance): void;
  /** Runs after each failed synchronization, which is then repeated. */
  onError?(error: unknown): void;
  /** Whether to fund a lock with whatever reaches the ledger account. Default: false. */
  locksAccount?: boolean;
};

type WatchedWallet = { synchronize(): Promise<Balance>; fund(amount: bigint): Promise<unknown> };

/** Runs a wallet's synchronizations in the background. */
export class WalletWatcher {
  #options: WatchOptions | undefined;
  #isStopped = false;
  #roundIndex = 0;
  #endWait = () => {};

  constructor(
    readonly context: WalletContext,
    readonly wallet: WatchedWallet,
  ) {}

  start(options: WatchOptions): void {
    const isRunning = this.#options !== undefined;
    this.#options = options;
    if (!isRunning) void this.#runRounds();
  }

  wake(): void {
    this.#roundIndex = 0;
    this.#endWait();
  }

  stop(): void {
    this.#isStopped = true;
    this.wake();
  }

  async #runRounds(): Promise<void> {
    while (!this.#isStopped) {
      try {
        const { account } = await this.wallet.synchronize();
        if (this.#options?.locksAccount && account > 0n) await this.wallet.fund(account);
        this.#options?.onBalance?.(this.context.getBalance());
      } catch (error) {
        if (!this.#isStopped) this.#options?.onError?.(error);
      }
      if (!this.#isStopped)
        await this.#wait(computeBackoffMillis(this.#roundIndex++, FIRST_DELAY_MILLIS, MAX_DELAY_MILLIS));
    }
  }

  #wait(delayMillis: number): Promise<void> {
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, delayMillis);
      this.#endWait = () => resolve(clearTimeout(timer));
    });
  }
}
