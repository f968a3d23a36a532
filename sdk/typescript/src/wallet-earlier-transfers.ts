import { encode, type Hex, prefixed, string } from "./codec.js";
import { computeHash } from "./crypto.js";
import type { Position } from "./ledger.js";
import { type Spend, spendCodec } from "./objects.js";
import { sleepInBackground } from "./retry.js";
import type { Endpoint } from "./transport.js";
import type { WalletContext } from "./wallet-context.js";

const TRANSFER_PREFIX = "earlier-transfer/";
const SCAN_KEY = "transfers";
const NONCE_DIGITS = 32;
const FIRST_POSITION: Position = { height: 1n, blockIndex: 0, eventIndex: 0 };
const FIRST_READ_TIMEOUT_MILLIS = 2_000;
const transferCodec = prefixed(1, spendCodec);

/**
 * Copies the transfers that a key made before its wallet's store existed from the ledger, so that a repeated request finds
 * them. It reads on until no signed coin is unsettled, because such a coin may belong to a transfer that is still on its way.
 */
export class EarlierTransfers {
  readonly #nextPositionByPartition = new Map<Endpoint, Position>();
  #runningRead: Promise<void> | undefined;
  #hasStarted = false;

  constructor(readonly context: WalletContext) {}

  get isIncomplete(): boolean {
    return this.context.state.pendingScans.entries.get(SCAN_KEY) ?? false;
  }

  /** Has an effect only on an empty store. */
  async recordKeyOrigin(isKeyNew: boolean): Promise<void> {
    const { state } = this.context;
    if ([state.pendingScans, state.scans, state.locks].some(({ entries }) => entries.size > 0)) return;
    await state.write([state.pendingScans.set(SCAN_KEY, !isKeyNew)]);
  }

  /** A transfer with this nonce is the record of its own request. The signature keeps others from guessing `requestKey`. */
  async deriveNonce(requestKey: string): Promise<Hex> {
    const { network, signer } = this.context;
    const signature = await signer.sign(
      computeHash(network.networkId, "wallet/request-key", encode(string, requestKey)),
    );
    return computeHash(network.networkId, "wallet/request-nonce", signature).slice(0, NONCE_DIGITS);
  }

  /** Call this after a refresh if `isIncomplete`. It then rejects unless the ledger answers. */
  async findTransfer(nonce: Hex): Promise<Spend | undefined> {
    if (this.isIncomplete) await this.#shareRead();
    return this.context.state.store.read(TRANSFER_PREFIX + nonce, transferCodec);
  }

  /**
   * Call this after each refresh. It never rejects. It waits briefly for the first read, so that a short-lived process leaves
   * a wallet that can send without the ledger.
   */
  async startRead(): Promise<void> {
    if (!this.isIncomplete) return;
    const read = this.#shareRead().catch(() => {});
    if (this.#hasStarted) return;
    this.#hasStarted = true;
    await Promise.race([read, sleepInBackground(FIRST_READ_TIMEOUT_MILLIS)]);
  }

  #shareRead(): Promise<void> {
    this.#runningRead ??= this.#readPartitions().finally(() => {
      this.#runningRead = undefined;
    });
    return this.#runningRead;
  }

  async #readPartitions(): Promise<void> {
    const { context } = this;
    const { network, owner, state } = context;
    let isLastRead = state.restoredLocks.entries.size === 0 && context.getBalance().unsettled === 0n;
    const partitions = context.knownCommittees.map(({ id }) => network.getOwnerPartition({ committeeId: id, owner }));
    for (const partition of new Set(partitions)) isLastRead = (await this.#readPages(partition)) && isLastRead;
    if (isLastRead) await state.write([state.pendingScans.set(SCAN_KEY, false)]);
  }

  /** Returns false if the partition is not upgraded, and so lists no transfers yet. */
  async #readPages(partition: Endpoint): Promise<boolean> {
    const { ledger, owner, state } = this.context;
    for (let hasMore = true; hasMore;) {
      const page = await ledger.readTransfers(
        partition,
        owner,
        this.#nextPositionByPartition.get(partition) ?? FIRST_POSITION,
      );
      if (page === null) return false;
      await state.write(
        page.spends.map((spend) => ({
          key: TRANSFER_PREFIX + spend.paymentId.nonce,
          value: encode(transferCodec, spend),
        })),
      );
      this.#nextPositionByPartition.set(partition, page.next);
      hasMore = page.hasMore;
    }
    return true;
  }
}
