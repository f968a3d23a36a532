import { CallError, type Hex, Wallet, WalletError, type WalletOptions } from "@signonce/sdk";
import { deleteDB } from "idb";
import { formatAmount, showError, showStatus } from "./common.js";
import { renderNotices } from "./wallet-view.js";

const DATABASE_PREFIX = "signonce/";
const NAME_PREFIX = "recovery/";
const RETRY_DELAY_MILLIS = 10_000;

/**
 * Moves the money of lost wallets into this one. A lost wallet's store holds the transfers that it has signed, so it is kept
 * across reloads until nothing is left, and then deleted with its key.
 */
export class Recoveries {
  readonly #noticesByKey = new Map<Hex, string>();

  constructor(
    private readonly wallet: Wallet,
    private readonly options: Pick<WalletOptions, "gatewayUrls">,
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
    this.#runRecovery(name, await Wallet.restore(this.wallet.network, name, recoveryCode, this.options)).catch(
      showError,
    );
  }

  async #runRecovery(name: string, lost: Wallet): Promise<void> {
    const isOwnKey = lost.publicKey === this.wallet.publicKey;
    const isRunning = this.#noticesByKey.has(lost.publicKey);
    if (!isOwnKey && !isRunning) await this.#sweepUntilEmpty(lost);
    const sentAmount = lost
      .getHistory({ limit: Number.POSITIVE_INFINITY })
      .reduce((sum, { kind, status, amount }) => (kind === "sent" && status === "completed" ? sum + amount : sum), 0n);
    await lost.close();
    await deleteDB(DATABASE_PREFIX + name);
    if (isOwnKey) throw new Error("That is the code of this wallet.");
    if (isRunning) showStatus("That wallet is already being recovered.");
    else showStatus(`Recovered ${formatAmount(sentAmount)}.`, "success");
  }

  async #sweepUntilEmpty(lost: Wallet): Promise<void> {
    this.#setNotice(lost, "Moving the money of the lost wallet. This usually takes about a minute…");
    try {
      while (!(await this.#attemptSweep(lost))) await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MILLIS));
    } finally {
      this.#setNotice(lost, undefined);
    }
  }

  /** Returns whether nothing is left. */
  async #attemptSweep(lost: Wallet): Promise<boolean> {
    const advice = "This wallet keeps trying while it is open.";
    try {
      const { remainingAmount } = await lost.sweep(this.wallet.publicKey);
      if (remainingAmount === 0n) return true;
      this.#setNotice(lost, `${formatAmount(remainingAmount)} of the lost wallet cannot move yet. ${advice}`);
    } catch (error) {
      if (!(error instanceof CallError || error instanceof WalletError)) throw error;
      this.#setNotice(lost, `The recovery waits for the network. ${advice}`);
    }
    return false;
  }

  #setNotice({ publicKey }: Wallet, text: string | undefined): void {
    if (text === undefined) this.#noticesByKey.delete(publicKey);
    else this.#noticesByKey.set(publicKey, text);
    renderNotices("#recoveries", [...this.#noticesByKey.values()]);
  }
}
