import { type Challenge, type ChallengeResponse, signChallenge } from "./challenge.js";
import type { Hex } from "./codec.js";
import type { OfflinePayment } from "./deferred-objects.js";
import type { Ledger } from "./ledger.js";
import type { Network } from "./network.js";
import type { Invoice, Payment } from "./objects.js";
import { Deadline, MAX_TIMEOUT_MILLIS, retryUntil } from "./retry.js";
import { UnknownOutcomeError } from "./store-errors.js";
import { type Balance, listDeferredPayments, listReturningIds, type Wait } from "./wallet-balance.js";
import { WalletContext, type WalletOptions } from "./wallet-context.js";
import { EarlierTransfers } from "./wallet-earlier-transfers.js";
import { WalletError } from "./wallet-error.js";
import { LockFunder } from "./wallet-funding.js";
import type { HistoryEntry, HistoryQuery } from "./wallet-history.js";
import { recordHolds } from "./wallet-holds.js";
import { PaidInvoices } from "./wallet-invoices.js";
import {
  createStorage,
  formatRecoveryCode,
  type OpenedStorage,
  openStorage,
  parseRecoveryCode,
} from "./wallet-keys.js";
import { releaseOverdueCoins } from "./wallet-recovery.js";
import { type Redemption, redeemFunds } from "./wallet-redemption.js";
import { Refresh } from "./wallet-refresh.js";
import { recordRefunds } from "./wallet-refunds.js";
import { renewLocks } from "./wallet-renewal.js";
import type { RequestOptions } from "./wallet-requests.js";
import { collectReturns, lockReturns } from "./wallet-returns.js";
import { SpendSigner } from "./wallet-spends.js";
import { WalletState } from "./wallet-state.js";
import { type SweepResult, sweepWallet } from "./wallet-sweep.js";
import { type TransferOutcome, TransferSender } from "./wallet-transfers.js";
import { upgradeRecords } from "./wallet-upgrade.js";
import { WalletWatcher, type WatchOptions } from "./wallet-watcher.js";

const CONFIRMATION_MARGIN_MILLIS = 120_000;
const DEFAULT_SWEEP_TIMEOUT_MILLIS = 60_000;

/**
 * Holds one owner's locks. Any methods may run concurrently. A `location` is a directory in Node.js, and the name of an
 * IndexedDB database in a browser.
 */
export class Wallet {
  readonly network: Network;
  readonly publicKey: Hex;
  readonly ledger: Ledger;
  readonly #context: WalletContext;
  readonly #spends: SpendSigner;
  readonly #transfers: TransferSender;
  readonly #funder: LockFunder;
  #watcher: WalletWatcher | undefined;
  #seed: Hex | undefined;

  private constructor(context: WalletContext, invoices: PaidInvoices, seed: Hex | undefined) {
    this.network = context.network;
    this.publicKey = context.owner;
    this.ledger = context.ledger;
    this.#context = context;
    this.#spends = new SpendSigner(context, invoices);
    this.#transfers = new TransferSender(context, this.#spends, new EarlierTransfers(context, invoices), () =>
      this.synchronize(),
    );
    this.#funder = new LockFunder(context, this.#transfers.earlier);
    this.#seed = seed;
  }

  /** Generates and stores a key, unless `options` has a signer. Without persistent storage, that fails with `ENOTPERSISTENT`. */
  static async create(network: Network, location: string, options: WalletOptions = {}): Promise<Wallet> {
    return Wallet.#load(
      network,
      await createStorage(network.networkId, location, options.signer, options.passphrase),
      options,
      options.signer === undefined,
    );
  }

  /** Creates a wallet with an existing key. Its first `synchronize` finds the locks and how far each is signed. */
  static async restore(
    network: Network,
    location: string,
    recoveryCode: string,
    options: WalletOptions = {},
  ): Promise<Wallet> {
    return Wallet.#load(
      network,
      await createStorage(network.networkId, location, parseRecoveryCode(recoveryCode), options.passphrase),
      options,
    );
  }

  static async open(network: Network, location: string, options: WalletOptions = {}): Promise<Wallet> {
    return Wallet.#load(
      network,
      await openStorage(network.networkId, location, options.signer, options.passphrase),
      options,
    );
  }

  static async #load(
    network: Network,
    { signer, store, seed }: OpenedStorage,
    options: WalletOptions,
    isKeyNew = false,
  ): Promise<Wallet> {
    try {
      const context = new WalletContext(network, signer, await WalletState.load(store), options);
      const invoices = await PaidInvoices.load(store);
      await upgradeRecords(context, invoices);
      const wallet = new Wallet(context, invoices, seed);
      await wallet.#transfers.earlier.recordKeyOrigin(isKeyNew);
      return wallet;
    } catch (error) {
      await store.close();
      throw error;
    }
  }

  /** Returns the secret for `restore` once, and only on the object that stored the key: a browser cannot read it back. */
  takeRecoveryCode(): string | undefined {
    const seed = this.#seed;
    this.#seed = undefined;
    return seed && formatRecoveryCode(seed);
  }

  /** Reads no network. */
  getBalance(): Balance {
    return this.#context.getBalance();
  }

  /** Says what the money that cannot pay yet is waiting for. */
  getWaits(): Wait[] {
    return this.#context.listWaits();
  }

  /** Returns the newest entries first, as of the last synchronization. */
  getHistory(query: HistoryQuery = {}): HistoryEntry[] {
    const { state, network } = this.#context;
    const returningIds = listReturningIds(network.networkId, state);
    const deferredById = listDeferredPayments(network.networkId, state);
    return state.history.listEntries(query).map((entry) => ({
      ...entry,
      isReturning: returningIds.has(entry.id),
      deferredUntilMillis: deferredById.get(entry.id)?.endMillis,
    }));
  }

  /**
   * Signs the next ranges, without the network. The same invoice gets the same bytes for at least 24 hours, also after a
   * restart. Later, or with another amount, its payment ID is refused with `payment_id_reused`. A restored wallet first needs the
   * ledger once.
   */
  pay(invoice: Invoice): Promise<Payment> {
    return this.#runPayment(() => this.#spends.payInvoice(invoice));
  }

  /** Proves the wallet's key to a terminal, without the network. It moves no money, and shows the key, as a payment does. */
  signChallenge(challenge: Challenge): Promise<ChallengeResponse> {
    return signChallenge(this.network.networkId, challenge, this.#context.signer);
  }

  /**
   * Like `pay`, for an invoice with `consentEndMillis`. The wallet also consents to a late collection: it keeps the coins for the
   * merchant until that time, but for at most `maxConsentMillis`.
   */
  payOffline(invoice: Invoice): Promise<OfflinePayment> {
    return this.#runPayment(() => this.#spends.payOfflineInvoice(invoice));
  }

  /**
   * Moves `amount` from the ledger account into a new lock, and returns its ID once the ledger has accepted it. Above the
   * network's largest lock it creates several, and returns the ID of the first. After a
   * `CallError`, a call with the same `requestId` completes that funding. So does one without an ID and with the same amount,
   * unless the wallet has paid from the lock.
   */
  fund(amount: bigint, options: RequestOptions = {}): Promise<Hex> {
    return this.#runTransaction(this.#funder.fundLock(amount, options));
  }

  /**
   * Synchronizes until nothing is pending, which takes `confirmation_depth` batches. The default timeout is one batch and
   * 120 s longer.
   */
  async awaitPendingFunds(timeoutMillis = this.#computeConfirmationTimeout()): Promise<void> {
    await retryUntil("the confirmation of the pending locks", new Deadline(timeoutMillis), async () =>
      (await this.synchronize()).pending === 0n ? true : undefined,
    );
  }

  /**
   * Pays `recipient` with a new lock; with the wallet's own key this renews funds. The transfer is irreversible. After
   * `pending`, `synchronize` sends the same bytes, and a call with the same `requestId` returns the outcome.
   */
  send(recipient: string, amount: bigint, options: Required<RequestOptions>): Promise<TransferOutcome> {
    return this.#runTransaction(this.#transfers.sendAmount(recipient, amount, options));
  }

  /**
   * Sends all locks and the account to `recipient`, so that a lost device's copy of this key is worthless. It reports that nothing
   * remains only after the ledger's open batch has ended, even if that is after `timeoutMillis`.
   */
  async sweep(recipient: string, timeoutMillis = DEFAULT_SWEEP_TIMEOUT_MILLIS): Promise<SweepResult> {
    return this.#runTransaction(sweepWallet(this.#transfers, recipient, new Deadline(timeoutMillis)));
  }

  /**
   * Destroys `amount` for the network's operator to pay out. It takes the account's money first. Coins of locks must reach the
   * account, which takes until the end of the batch. All calls with one `reference` redeem once, on any device.
   */
  redeem(reference: string, amount: bigint): Promise<Redemption> {
    return this.#runTransaction(redeemFunds(this.#transfers, reference, amount));
  }

  /**
   * Registers the key, such as the wallet provider's, that may move this wallet's money to a new key at any time. Only that key can
   * replace itself. A repetition changes nothing.
   */
  async setRecoveryKey(recoveryKey: string): Promise<void> {
    const { owner, state } = this.#context;
    const [signerLock] = [...state.locks.entries.values()].flatMap(({ lock, proof }) => (proof ? { lock, proof } : []));
    const order = await this.#context.signOperation({ kind: "setRecoveryKey", owner, recoveryKey, signerLock });
    const { outcome } = await this.ledger.submitOperation(order);
    if (outcome === "owner_frozen") throw new WalletError("frozen", "a frozen key cannot register a recovery key");
    if (outcome === "already_registered")
      throw new WalletError(outcome, "the wallet has another recovery key, and only that key can replace itself");
    if (outcome !== "applied") throw new WalletError(outcome, `the ledger refused recoveryKey=${recoveryKey}`);
  }

  /** Queues the return of each lock's unspent coins to the account at its fallback time. The locks stay spendable. */
  reclaim(): Promise<Hex[]> {
    return this.#context.runLedgerTask(() => this.#funder.reclaimLocks());
  }

  /**
   * Reads the ledger, repeats pending fundings and transfers, recovers the coins of failed taps and conflicts, and renews,
   * merges and reclaims locks.
   */
  synchronize(): Promise<Balance> {
    const context = this.#context;
    return context.runLedgerTask(async () => {
      await this.#funder.submitPending();
      // The probes come first, so that the registry is not read from a partition that is down.
      await context.partitions.probePartitions(context.knownCommittees);
      const [committees] = await Promise.all([context.readCommittees(), context.readLockLimit()]);
      committees.recheckSilentCommittees();
      const refresh = () => new Refresh(context, committees).run();
      let reading = await refresh();
      if (await releaseOverdueCoins(context, reading)) reading = await refresh();
      const canMoveFunds = context.canCreateLocks();
      if (canMoveFunds && (await lockReturns(context, committees, reading.fundsByCommittee))) reading = await refresh();
      await this.#transfers.earlier.startRead();
      await this.#transfers.submitPending();
      if (canMoveFunds && (await renewLocks(this.#transfers, committees, reading.statuses))) reading = await refresh();
      if (canMoveFunds) await this.#funder.recycleLocks(reading.statuses);
      if (this.#watcher !== undefined) await collectReturns(context, reading.fundsByCommittee);
      await recordHolds(context);
      await recordRefunds(context);
      return this.getBalance();
    });
  }

  /**
   * Synchronizes in the background until `close`, so that money can pay as soon as it arrives. From then on, refunds and
   * the coins of failed taps return to the wallet instead of its account. A second call replaces the options.
   */
  watch(options: WatchOptions = {}): void {
    this.#watcher ??= new WalletWatcher(this.#context, this, this.#funder);
    this.#watcher.options = options;
  }

  async close(): Promise<void> {
    this.#watcher?.stop();
    this.#context.gateways.router.stop();
    this.ledger.close();
    await this.#context.queues.awaitQueuedTasks();
    await this.#context.state.store.close();
  }

  #wakeWatcherAfter<T>(call: Promise<T>): Promise<T> {
    return call.finally(() => this.#watcher?.wake());
  }

  #runPayment<T>(signPayment: () => Promise<T>): Promise<T> {
    const { earlier, synchronize } = this.#transfers;
    return this.#wakeWatcherAfter(
      earlier.lacksPaidInvoices ? earlier.readPaidInvoices(synchronize).then(signPayment) : signPayment(),
    );
  }

  /** The next opening completes whatever `call` has stored before the store failed. */
  #runTransaction<T>(call: Promise<T>): Promise<T> {
    return this.#wakeWatcherAfter(call).catch((error: unknown) => {
      if (!this.#context.state.store.isFailure(error)) throw error;
      const cause = error instanceof UnknownOutcomeError ? error.cause : error;
      throw new UnknownOutcomeError("open the wallet again, and repeat the call with the same arguments", cause);
    });
  }

  #computeConfirmationTimeout(): number {
    const { confirmationDepth, batchIntervalMillis } = this.network;
    const timeoutMillis = Number((confirmationDepth + 1n) * batchIntervalMillis) + CONFIRMATION_MARGIN_MILLIS;
    return Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS);
  }
}
