import { CallError, EncodingError, type Hex, Wallet, WalletError, type WalletOptions } from "@signonce/sdk";
import { deleteDB } from "idb";
import { formatAmount, getElement, saveLocalItem, showError, showStatus } from "./common.js";
import { UserError } from "./errors.js";
import { abbreviateKey, createTextElement, renderNotices, sumAmounts } from "./wallet-view.js";

const DATABASE_PREFIX = "signonce/";
const NAME_PREFIX = "recovery/";
const RETRY_DELAY_MILLIS = 10_000;
/** An old key is polled, because a long poll for each would take the browser's few connections to the gateway. */
const MIN_POLL_INTERVAL_MILLIS = 5_000;
const MAX_POLL_INTERVAL_MILLIS = 60_000;

/** `name` is that of the store of `lost`. */
type Recovery = { name: string; lost: Wallet; notice?: string; isStopped: boolean; endWait(): void };

/** Names the item with the total that the page has reported as recovered. It is absent until the first sweep has ended. */
function formatReportKey({ name }: Recovery): string {
  return `signonce-page/${name}`;
}

function hasFunds(wallet: Wallet): boolean {
  const { spendable, pending, unsettled, awaitingReclaim, account, reserved, owed } = wallet.getBalance();
  return spendable + pending + unsettled + awaitingReclaim + account + reserved + owed > 0n;
}

/**
 * Moves the money of lost wallets into this one. Refunds and transfers can reach a lost wallet's key at any later time, so its
 * store is kept and swept until the user stops that.
 */
export class Recoveries {
  readonly #recoveriesByKey = new Map<Hex, Recovery>();

  constructor(
    private readonly wallet: Wallet,
    private readonly options: Pick<WalletOptions, "gatewayUrls" | "timeoutMillis">,
  ) {}

  async resumeRecoveries(): Promise<void> {
    for (const { name: databaseName } of await indexedDB.databases()) {
      if (!databaseName?.startsWith(DATABASE_PREFIX + NAME_PREFIX)) continue;
      const name = databaseName.slice(DATABASE_PREFIX.length);
      Wallet.open(this.wallet.network, name, this.options)
        .then(
          (lost) => this.#runRecovery(name, lost),
          (error) => (error.code === "ENOENT" ? deleteDB(databaseName) : Promise.reject(error)),
        )
        .catch(showError);
    }
  }

  async startRecovery(recoveryCode: string): Promise<void> {
    const name = NAME_PREFIX + crypto.randomUUID();
    const lost = await Wallet.restore(this.wallet.network, name, recoveryCode, this.options).catch((cause) => {
      if (!(cause instanceof EncodingError)) throw cause;
      throw new UserError("That recovery code is incomplete or mistyped. It has 12 groups of 6 characters.", { cause });
    });
    this.#runRecovery(name, lost).catch(showError);
  }

  async #runRecovery(name: string, lost: Wallet): Promise<void> {
    const isOwnKey = lost.publicKey === this.wallet.publicKey;
    const running = this.#recoveriesByKey.get(lost.publicKey);
    if (!isOwnKey && running === undefined)
      await this.#collectUntilStopped({ name, lost, isStopped: false, endWait() {} });
    await lost.close();
    await deleteDB(DATABASE_PREFIX + name);
    if (isOwnKey) throw new UserError("That is the code of this wallet.");
    if (running === undefined) return;
    running.endWait();
    showStatus("This wallet already collects the money of that one.");
  }

  async #collectUntilStopped(recovery: Recovery): Promise<void> {
    this.#recoveriesByKey.set(recovery.lost.publicKey, recovery);
    try {
      for (let delayMillis = MIN_POLL_INTERVAL_MILLIS; !recovery.isStopped;) {
        this.#renderRecoveries();
        const hasCollected = await this.#attemptCollection(recovery);
        this.#renderRecoveries();
        delayMillis = hasCollected ? MIN_POLL_INTERVAL_MILLIS : Math.min(2 * delayMillis, MAX_POLL_INTERVAL_MILLIS);
        if (recovery.notice === undefined && recovery.isStopped) break;
        // The store holds the signed transfers, so a sweep that has begun must end first.
        recovery.isStopped = false;
        await new Promise<void>((resolve) => {
          recovery.endWait = resolve;
          setTimeout(resolve, recovery.notice === undefined ? delayMillis : RETRY_DELAY_MILLIS);
        });
      }
      localStorage.removeItem(formatReportKey(recovery));
    } finally {
      this.#recoveriesByKey.delete(recovery.lost.publicKey);
      this.#renderRecoveries();
    }
  }

  /** Returns whether a sweep has ended. `recovery.notice` is set while one has begun and has not. */
  async #attemptCollection(recovery: Recovery): Promise<boolean> {
    const { lost } = recovery;
    const advice = "This wallet keeps trying while it is open.";
    try {
      if (localStorage.getItem(formatReportKey(recovery)) !== null && recovery.notice === undefined) {
        await lost.synchronize();
        if (!hasFunds(lost)) return false;
      }
      recovery.notice ??= "Moving the money of the lost wallet. This usually takes about a minute…";
      this.#renderRecoveries();
      const { remainingAmount } = await lost.sweep(this.wallet.publicKey);
      if (remainingAmount > 0n) {
        recovery.notice = `${formatAmount(remainingAmount)} of the lost wallet cannot move yet. ${advice}`;
        return false;
      }
    } catch (error) {
      if (!(error instanceof CallError || error instanceof WalletError)) throw error;
      recovery.notice &&= `The recovery waits for the network. ${advice}`;
      return false;
    }
    recovery.notice = undefined;
    this.#reportAmount(recovery);
    return true;
  }

  #reportAmount(recovery: Recovery): void {
    const totalAmount = sumAmounts(
      recovery.lost
        .getHistory({ limit: Number.POSITIVE_INFINITY })
        .filter(
          ({ kind, status, isFromOtherDevice }) => kind === "sent" && status === "completed" && !isFromOtherDevice,
        ),
    );
    const reportedText = localStorage.getItem(formatReportKey(recovery));
    const amount = totalAmount - BigInt(reportedText ?? 0);
    saveLocalItem(formatReportKey(recovery), String(totalAmount));
    if (reportedText === null) showStatus(`Recovered ${formatAmount(amount)}.`, "success");
    else if (amount > 0n) showStatus(`Collected ${formatAmount(amount)} more from your lost wallet.`, "success");
  }

  #renderRecoveries(): void {
    const recoveries = [...this.#recoveriesByKey.values()];
    renderNotices(
      "#recoveries",
      recoveries.flatMap(({ notice }) => notice ?? []),
    );
    const idleRecoveries = recoveries.filter(({ notice, isStopped }) => notice === undefined && !isStopped);
    getElement("#old-keys").replaceChildren(
      ...idleRecoveries.flatMap((recovery) => {
        const key = abbreviateKey(recovery.lost.publicKey);
        const button = createTextElement("button", `Stop collecting from ${key}`);
        button.addEventListener("click", () => {
          if (!confirm(`Later refunds to ${key} will need its recovery code again. Stop collecting?`)) return;
          recovery.isStopped = true;
          recovery.endWait();
          this.#renderRecoveries();
        });
        return [createTextElement("p", `Refunds and transfers to ${key} move here by themselves.`, "muted"), button];
      }),
    );
  }
}
