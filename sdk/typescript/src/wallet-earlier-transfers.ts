import { encode, type Hex, prefixed, string } from "./codec.js";
import { computeHash } from "./crypto.js";
import type { Position } from "./ledger.js";
import { computeSpendId, type Spend, spendCodec } from "./objects.js";
import { computeBackoffMillis, Deadline, sleep, sleepInBackground } from "./retry.js";
import { SigningKey } from "./signer.js";
import type { Change } from "./store.js";
import type { Endpoint } from "./transport.js";
import { CallError } from "./transport.js";
import { hasUntrackedCoins } from "./wallet-balance.js";
import type { WalletContext } from "./wallet-context.js";
import { EarlierFundings } from "./wallet-earlier-fundings.js";
import { computeInvoiceDigest, type PaidInvoices } from "./wallet-invoices.js";
import { recoverOffsets } from "./wallet-offsets.js";
import { createReuseError } from "./wallet-requests.js";
import { getMaximum, getMinimum, paysOwner, TRANSFER_SCAN_KEY } from "./wallet-state.js";

const TRANSFER_PREFIX = "earlier-transfer/";
const NONCE_DIGITS = 32;
/** The height of a restored wallet that has not read its key's spends yet. */
const UNREAD_HEIGHT = 0n;
const READ_TIMEOUT_MILLIS = 2_000;
/** Covers the default release delay and a release. */
const SETTLEMENT_TIMEOUT_MILLIS = 15_000;
const transferCodec = prefixed(1, spendCodec);

function createIncompleteError(): CallError {
  return new CallError(
    "UNAVAILABLE",
    "coins that this key signed before the restore, or on another device, are not settled, and may pay this request; this call sent nothing, so repeat it later with the same request ID",
  );
}

function explainFailure(
  error: unknown,
  explanation = "the wallet must read its key's earlier transfers from the ledger before it sends; this call sent nothing, so repeat it later with the same request ID",
): never {
  if (!(error instanceof CallError && error.retryable)) throw error;
  throw new CallError("UNAVAILABLE", `${explanation} (${error.message})`);
}

/**
 * Copies the transfers and payments that a key made outside its wallet's store from the ledger, so that a repeated request finds
 * them. While the wallet knows that it lacks some, it reads on until the ledger has consumed every coin that was signed elsewhere,
 * because such a coin may belong to a transfer that is still on its way.
 */
export class EarlierTransfers {
  readonly #nextPositionByPartition = new Map<Endpoint, Position>();
  #runningRead: Promise<boolean> | undefined;
  #runningCheck: Promise<void> | undefined;
  #readTimeout = Promise.resolve();

  readonly fundings: EarlierFundings;

  constructor(
    readonly context: WalletContext,
    readonly invoices: PaidInvoices,
  ) {
    this.fundings = new EarlierFundings(context);
  }

  /** Whether a new transfer could repeat one that another store of the key has made. */
  get isIncomplete(): boolean {
    return this.#hasPendingScan || this.context.state.mayBeOlderCopy;
  }

  get #hasPendingScan(): boolean {
    return this.context.state.pendingScans.entries.get(TRANSFER_SCAN_KEY) ?? false;
  }

  /** `isKeyNew` has an effect only on an empty store. One of an earlier version knows the transfers up to its last synchronization. */
  async recordKeyOrigin(isKeyNew: boolean): Promise<void> {
    const { network, state } = this.context;
    if (state.transferHeights.entries.size > 0) return;
    const isEmpty = [state.pendingScans, state.scans, state.locks].every(({ entries }) => entries.size === 0);
    const changes = isEmpty ? [state.pendingScans.set(TRANSFER_SCAN_KEY, !isKeyNew)] : [];
    if (isEmpty && isKeyNew) state.mayBeOlderCopy = false;
    const height = this.#hasPendingScan
      ? UNREAD_HEIGHT
      : getMaximum(1n, (state.clock.timeMillis - network.genesisTimeMillis) / network.batchIntervalMillis);
    await state.write([...changes, state.transferHeights.set(TRANSFER_SCAN_KEY, height)]);
  }

  /** Whether the key may have paid any invoice before this wallet was restored. */
  get lacksPaidInvoices(): boolean {
    return this.context.state.transferHeights.entries.get(TRANSFER_SCAN_KEY) === UNREAD_HEIGHT;
  }

  /** Ends `lacksPaidInvoices`, or rejects with `UNAVAILABLE`. */
  async readPaidInvoices(synchronize: () => Promise<unknown>): Promise<void> {
    try {
      await synchronize();
      if (this.lacksPaidInvoices) await this.#shareRead(true);
    } catch (error) {
      explainFailure(
        error,
        "a restored wallet must read its key's paid invoices from the ledger before it pays; this call signed nothing",
      );
    }
  }

  /** A transfer with this nonce is the record of its own request. The signature keeps others from guessing `requestKey`. */
  async deriveNonce(requestKey: string): Promise<Hex> {
    const { network, signer } = this.context;
    const signature = await signer.sign(
      computeHash(network.networkId, "wallet/request-key", encode(string, requestKey)),
    );
    return computeHash(network.networkId, "wallet/request-nonce", signature).slice(0, NONCE_DIGITS);
  }

  /**
   * Returns the nonces under which the Java SDK has stored the request: as a transfer or funding, and as a payout list.
   * They need the key's seed, which a browser and an external signer do not reveal.
   */
  deriveJavaNonces(requestKey: string): { requestNonce?: Hex; payoutNonces: Hex[] } {
    const { network, signer } = this.context;
    if (!(signer instanceof SigningKey)) return { payoutNonces: [] };
    const plainKey = requestKey.replace(/^literal /, "");
    const javaKey = plainKey.includes("?") ? `literal ${plainKey}` : plainKey;
    const deriveNonce = (key: string) => signer.hashJavaRequest(network.networkId, key).slice(0, NONCE_DIGITS);
    const payoutNonces = [`payout 0 of ${javaKey}`, `last payout 0 of ${javaKey}`].map(deriveNonce);
    return { requestNonce: deriveNonce(javaKey), payoutNonces };
  }

  /** Returns the nonce of the request's known transfer or funding, or else that of a new one. Rejects if it names a payout list. */
  async selectNonce(requestKey: string): Promise<Hex> {
    const { requestNonce, payoutNonces } = this.deriveJavaNonces(requestKey);
    for (const nonce of payoutNonces) if (await this.findKnownTransfer(nonce)) throw createReuseError(requestKey);
    const isKnown =
      requestNonce && ((await this.findKnownTransfer(requestNonce)) ?? (await this.fundings.findFunding(requestNonce)));
    return isKnown ? requestNonce : this.deriveNonce(requestKey);
  }

  findKnownTransfer(nonce: Hex): Promise<Spend | undefined> {
    return this.context.state.store.read(TRANSFER_PREFIX + nonce, transferCodec);
  }

  /** Returns `undefined` only once every earlier transfer is known. Rejects while they cannot be read, or coins that were signed elsewhere stay unsettled. */
  async findTransfer(requestKey: string, synchronize: () => Promise<unknown>): Promise<Spend | undefined> {
    const deadline = new Deadline(SETTLEMENT_TIMEOUT_MILLIS);
    // Another store of the key may have paid unnoticed, as the original of a restored copy. This needs no answer.
    if (!this.isIncomplete) await Promise.all([this.awaitPages(this.#shareRead(false)), this.#checkOffsets()]);
    for (let attemptIndex = 0; ; attemptIndex++) {
      const isComplete =
        !this.isIncomplete ||
        (await synchronize()
          .then(() => !this.isIncomplete || this.#shareRead(true))
          .catch(explainFailure));
      const spend = await this.findKnownTransfer(await this.selectNonce(requestKey));
      if (isComplete || spend !== undefined) return spend;
      if (deadline.remainingMillis === 0) throw createIncompleteError();
      await sleep(computeBackoffMillis(attemptIndex));
    }
  }

  /** Searches every transfer that the ledger has at this call. */
  async fetchTransfer(nonce: Hex): Promise<Spend | undefined> {
    await this.readCurrentTransfers();
    return this.findKnownTransfer(nonce);
  }

  /** Resolves once the store holds every transfer and payment that the ledger has at this call. */
  async readCurrentTransfers(): Promise<void> {
    await this.#runningRead?.catch(() => {});
    await this.#shareRead(false);
  }

  /** Never rejects. Resolves with `read`, or once no page has arrived for `READ_TIMEOUT_MILLIS`. */
  async awaitPages(read: Promise<unknown>): Promise<void> {
    const finished = read.catch(() => {}).then(() => true);
    for (let timeout: Promise<void> | undefined; timeout !== this.#readTimeout;) {
      timeout = this.#readTimeout;
      if (await Promise.race([finished, timeout])) return;
    }
  }

  /** Call this in the turn that selects a new transfer's coins, because a refresh may have followed `findTransfer`. */
  requireComplete(): void {
    if (this.isIncomplete) throw createIncompleteError();
  }

  /**
   * Call this after each refresh. It never rejects. It waits briefly for the read, so that a wallet that has synchronized can
   * send without the ledger, and lists what other stores have paid.
   */
  async startRead(): Promise<void> {
    if (this.isIncomplete) await Promise.race([this.#shareRead(true).catch(() => {}), this.#readTimeout]);
  }

  /** Finds coins that another store of the key has spent without the ledger. Concurrent calls share one query. */
  #checkOffsets(): Promise<void> {
    this.#runningCheck ??= recoverOffsets(this.context, this.context.getStoredCommittees(), () => true).finally(() => {
      this.#runningCheck = undefined;
    });
    return this.#runningCheck;
  }

  #shareRead(followsRefresh: boolean): Promise<boolean> {
    if (this.#runningRead === undefined) this.#readTimeout = sleepInBackground(READ_TIMEOUT_MILLIS);
    this.#runningRead ??= this.#readPartitions(followsRefresh).finally(() => {
      this.#runningRead = undefined;
    });
    return this.#runningRead;
  }

  /** Returns false if a later read may find a further transfer.  */
  async #readPartitions(followsRefresh: boolean): Promise<boolean> {
    const { context } = this;
    const { network, owner, state } = context;
    const isSettled = followsRefresh && !hasUntrackedCoins(state);
    const { foreignOffsetCount } = state;
    const partitions = context.knownCommittees.map(({ id }) => network.getOwnerPartition({ committeeId: id, owner }));
    if (followsRefresh) await this.fundings.readFundings();
    for (const partition of new Set(partitions)) await this.#readPages(partition);
    const isLastRead = isSettled && foreignOffsetCount === state.foreignOffsetCount;
    const height = partitions.map((partition) => this.#getNextPosition(partition).height).reduce(getMinimum);

    await state.write([
      ...(isLastRead ? [state.pendingScans.set(TRANSFER_SCAN_KEY, false)] : []),
      ...state.transferHeights.update(TRANSFER_SCAN_KEY, height),
    ]);
    if (followsRefresh) state.mayBeOlderCopy = false;
    return !this.isIncomplete;
  }

  #getNextPosition(partition: Endpoint): Position {
    const height = getMaximum(1n, this.context.state.transferHeights.entries.get(TRANSFER_SCAN_KEY) ?? 1n);
    return this.#nextPositionByPartition.get(partition) ?? { height, blockIndex: 0, eventIndex: 0 };
  }

  /** The wallet's own transfers are left out, because their requests expire. So are its moves, which pay nobody. */
  #restoreTransfer(spend: Spend): Change[] {
    const { network, state } = this.context;
    const isListed = state.history.findEntry(computeSpendId(network.networkId, spend))?.kind === "sent";
    if (isListed || (paysOwner(spend) && !this.#hasPendingScan)) return [];
    return [
      ...this.#recordForeignSpend(spend),
      { key: TRANSFER_PREFIX + spend.paymentId.nonce, value: encode(transferCodec, spend) },
      ...state.pendingScans.update(TRANSFER_SCAN_KEY, true),
    ];
  }

  #restoreSpend(spend: Spend): Change[] {
    const { owner, payee, paymentId } = spend;
    if (payee.kind === "lock") return this.#restoreTransfer(spend);
    const digest = computeInvoiceDigest(this.context.network.networkId, owner, payee.account, paymentId);
    return this.invoices.has(digest) ? [] : [...this.invoices.add(digest), ...this.#recordForeignSpend(spend)];
  }

  /** The other store may also have spent a refund that this one has never held. */
  #recordForeignSpend(spend: Spend): Change[] {
    const { network, state } = this.context;
    return [
      ...state.history.addForeignSpend(computeSpendId(network.networkId, spend), spend),
      ...state.requestRefundScan(),
    ];
  }

  async #readPages(partition: Endpoint): Promise<void> {
    const { ledger, owner, state } = this.context;
    for (let hasMore = true; hasMore;) {
      const page = await ledger.readTransfers(partition, owner, this.#getNextPosition(partition));

      this.#readTimeout = sleepInBackground(READ_TIMEOUT_MILLIS);
      await state.write(page.spends.flatMap((spend) => this.#restoreSpend(spend)));
      this.#nextPositionByPartition.set(partition, page.next);
      hasMore = page.hasMore;
    }
  }
}
