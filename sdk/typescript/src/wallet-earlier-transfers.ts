import { encode, type Hex, prefixed, string } from "./codec.js";
import { computeHash } from "./crypto.js";
import type { Position } from "./ledger.js";
import { type Spend, spendCodec } from "./objects.js";
import { computeBackoffMillis, Deadline, sleep, sleepInBackground } from "./retry.js";
import type { Change } from "./store.js";
import type { Endpoint } from "./transport.js";
import { CallError } from "./transport.js";
import { hasUntrackedCoins } from "./wallet-balance.js";
import type { WalletContext } from "./wallet-context.js";
import { EarlierFundings } from "./wallet-earlier-fundings.js";
import { computeInvoiceDigest, type PaidInvoices } from "./wallet-invoices.js";

const TRANSFER_PREFIX = "earlier-transfer/";
const SCAN_KEY = "transfers";
const NONCE_DIGITS = 32;
const FIRST_POSITION: Position = { height: 1n, blockIndex: 0, eventIndex: 0 };
const FIRST_READ_TIMEOUT_MILLIS = 2_000;
/** Covers the default release delay and a release. */
const SETTLEMENT_TIMEOUT_MILLIS = 15_000;
const transferCodec = prefixed(1, spendCodec);

/**
 * Copies the transfers and payments that a key made before its wallet's store existed from the ledger, so that a repeated request finds
 * them. It reads on until the ledger has consumed every coin that was signed elsewhere, because such a coin may belong to a
 * transfer that is still on its way.
 */
export class EarlierTransfers {
  readonly #nextPositionByPartition = new Map<Endpoint, Position>();
  #runningRead: Promise<boolean> | undefined;
  #hasStarted = false;

  readonly fundings: EarlierFundings;

  constructor(
    readonly context: WalletContext,
    readonly invoices: PaidInvoices,
  ) {
    this.fundings = new EarlierFundings(context);
  }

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

  findKnownTransfer(nonce: Hex): Promise<Spend | undefined> {
    return this.context.state.store.read(TRANSFER_PREFIX + nonce, transferCodec);
  }

  /** Returns `undefined` only once every earlier transfer is known. Rejects while coins that were signed elsewhere stay unsettled. */
  async findTransfer(nonce: Hex, synchronize: () => Promise<unknown>): Promise<Spend | undefined> {
    const deadline = new Deadline(SETTLEMENT_TIMEOUT_MILLIS);
    for (let attemptIndex = 0; ; attemptIndex++) {
      const isComplete =
        !this.isIncomplete || (await synchronize().then(() => !this.isIncomplete || this.#shareRead()));
      const spend = await this.findKnownTransfer(nonce);
      if (isComplete || spend !== undefined) return spend;
      if (deadline.remainingMillis === 0) {
        throw new CallError(
          "UNAVAILABLE",
          "coins that this key signed before the restore are not settled, and may pay this request; this call sent nothing, so repeat it later with the same request ID",
        );
      }
      await sleep(computeBackoffMillis(attemptIndex));
    }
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

  #shareRead(): Promise<boolean> {
    this.#runningRead ??= this.#readPartitions().finally(() => {
      this.#runningRead = undefined;
    });
    return this.#runningRead;
  }

  /** Returns false if a later read may find a further transfer. A ledger that is not upgraded lists none. */
  async #readPartitions(): Promise<boolean> {
    const { context } = this;
    const { network, owner, state } = context;
    const isLastRead = !hasUntrackedCoins(state);
    const partitions = context.knownCommittees.map(({ id }) => network.getOwnerPartition({ committeeId: id, owner }));
    let isListed = await this.fundings.readFundings();
    for (const partition of new Set(partitions)) isListed = (await this.#readPages(partition)) && isListed;
    if (isLastRead && isListed) await state.write([state.pendingScans.set(SCAN_KEY, false)]);
    return isLastRead || !isListed;
  }

  #restoreSpend(spend: Spend): Change[] {
    const { owner, payee, paymentId } = spend;
    if (payee.kind === "lock") return [{ key: TRANSFER_PREFIX + paymentId.nonce, value: encode(transferCodec, spend) }];
    const digest = computeInvoiceDigest(this.context.network.networkId, owner, payee.account, paymentId);
    return this.invoices.has(digest) ? [] : this.invoices.add(digest);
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
      await state.write(page.spends.flatMap((spend) => this.#restoreSpend(spend)));
      this.#nextPositionByPartition.set(partition, page.next);
      hasMore = page.hasMore;
    }
    return true;
  }
}
