import { CallError, type Hex, type Wallet, WalletError } from "@signonce/sdk";
import { type IDBPDatabase, openDB } from "idb";
import { formatAmount, showError, showStatus } from "./common.js";
import { describeError } from "./errors.js";
import { abbreviateKey, renderNotices } from "./wallet-view.js";

const STORE_NAME = "transfers";
const RETRY_DELAY_MILLIS = 2_000;

type TransferRequest = { requestId: string; recipient: Hex; amount: bigint };

/**
 * The transfers that the user has confirmed and whose outcome the page has not shown. Each is stored with its request ID before
 * it is sent, and is repeated with that ID, also after a reload. Only the tab that holds the wallet uses the store.
 */
export class PendingTransfers {
  private constructor(
    private readonly wallet: Wallet,
    private readonly database: IDBPDatabase,
    private readonly requests: Set<TransferRequest>,
  ) {}

  static async open(wallet: Wallet): Promise<PendingTransfers> {
    const database = await openDB(`signonce-page/${wallet.publicKey}`, 1, {
      upgrade: (created) => created.createObjectStore(STORE_NAME, { keyPath: "requestId" }),
    });
    return new PendingTransfers(wallet, database, new Set(await database.getAll(STORE_NAME)));
  }

  resumeTransfers(): void {
    this.#renderRequests();
    for (const request of this.requests) this.#repeatTransfer(request).catch(showError);
  }

  hasTransfer(recipient: Hex, amount: bigint): boolean {
    return [...this.requests].some((request) => request.recipient === recipient && request.amount === amount);
  }

  async startTransfer(recipient: Hex, amount: bigint): Promise<void> {
    const request = { requestId: crypto.randomUUID(), recipient, amount };
    const { store, done } = this.#beginWrite();
    await Promise.all([store.add(request), done]);
    this.requests.add(request);
    this.#renderRequests();
    showStatus(`Sending ${formatAmount(amount)}…`);
    if (await this.#attemptTransfer(request)) return;
    showStatus(
      `The network has not confirmed the transfer of ${formatAmount(amount)}. It is pending, so do not send it again.`,
      "failure",
    );
    this.#repeatTransfer(request).catch(showError);
  }

  async #repeatTransfer(request: TransferRequest): Promise<void> {
    while (!(await this.#attemptTransfer(request)))
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MILLIS));
  }

  /** Returns whether the transfer has a final outcome. */
  async #attemptTransfer(request: TransferRequest): Promise<boolean> {
    const { requestId, recipient, amount } = request;
    const failureText = `The transfer of ${formatAmount(amount)} failed, and costs you nothing.`;
    try {
      const { kind } = await this.wallet.send(recipient, amount, { requestId });
      if (kind === "pending") return false;
      if (kind === "accepted") showStatus(`Sent ${formatAmount(amount)}`, "success");
      else showStatus(`${failureText} Try again.`, "failure");
    } catch (error) {
      if (error instanceof CallError) return false;
      if (!(error instanceof WalletError)) throw error;
      showStatus(`${failureText} ${describeError(error)}`, "failure");
    }
    const { store, done } = this.#beginWrite();
    this.requests.delete(request);
    this.#renderRequests();
    await Promise.all([store.delete(requestId), done]);
    return true;
  }

  #beginWrite() {
    return this.database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
  }

  #renderRequests(): void {
    renderNotices(
      "#transfers",
      [...this.requests].map(
        ({ recipient, amount }) =>
          `The transfer of ${formatAmount(amount)} to ${abbreviateKey(recipient)} is pending. The wallet completes it by itself.`,
      ),
    );
  }
}
