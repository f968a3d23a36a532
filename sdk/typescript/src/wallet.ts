import { encode, type Hex } from "./codec.js";
import { computeHash, generateHex, type SigningKey } from "./crypto.js";
import { GatewayClient, type GatewayOptions, type Refused } from "./gateway.js";
import { GuarantorClient } from "./guarantor.js";
import { KeyProofTransport } from "./key-proof.js";
import {
  isRefusal,
  Ledger,
  type LedgerOptions,
  type LedgerOutcome,
  type SignedOperation,
  signOperation,
} from "./ledger.js";
import type { Network } from "./network.js";
import {
  amountCodec,
  type Committee,
  computeLockId,
  computeSpendId,
  type Invoice,
  invoiceCodec,
  type LockTerms,
  type Payee,
  type Payment,
  type PaymentId,
  type ProvenLock,
  type Spend,
  sumAmounts,
} from "./objects.js";
import { normalizePublicKey, validatePublicKey } from "./public-key.js";
import { isRetryable } from "./refusals.js";
import { Deadline, MAX_TIMEOUT_MILLIS, retryUntil } from "./retry.js";
import type { Store } from "./store.js";
import { CallError, TlsTransport } from "./transport.js";
import { type Balance, computeBalance, sumUnspentCoins } from "./wallet-balance.js";
import { Committees } from "./wallet-committees.js";
import { createWalletFiles, openWalletFiles, type WalletFiles } from "./wallet-directory.js";
import { WalletError } from "./wallet-error.js";
import { computeInvoiceDigest, PaidInvoices } from "./wallet-invoices.js";
import { isRecovery, RangeRecovery } from "./wallet-recovery.js";
import { Refresh } from "./wallet-refresh.js";
import {
  computeFundedLock,
  createRequestKey,
  createReuseError,
  markAnswered,
  type RequestOptions,
} from "./wallet-requests.js";
import {
  getMaximum,
  getSpend,
  listSpendableRanges,
  planMoveStep,
  type Selection,
  selectInputs,
  WalletState,
} from "./wallet-state.js";
import { upgradeRecords } from "./wallet-upgrade.js";

const COMPLETION_TIMEOUT_MILLIS = 3_000;
const TRANSFER_TIMEOUT_MILLIS = 10_000;
const CONFIRMATION_MARGIN_MILLIS = 120_000;

export type WalletOptions = LedgerOptions & GatewayOptions;
export type TransferOutcome = { spendId: Hex } & ({ kind: "accepted" } | { kind: "pending" } | Refused);

/** Holds one owner's locks. Any methods may run concurrently; a range is durable as used before its signature is released. */
export class Wallet {
  readonly publicKey: Hex;
  readonly ledger: Ledger;
  readonly #key: SigningKey;
  readonly #store: Store;
  readonly #state: WalletState;
  readonly #invoices: PaidInvoices;
  readonly #gateways: GatewayClient;
  readonly #guarantors: GuarantorClient;
  /** `synchronize` skips these transfers, because a refusal is final only if nobody else has sent the spend. */
  readonly #sendingRecordKeys = new Set<string>();
  readonly #lastTasksByQueue = new Map<string, Promise<unknown>>();

  private constructor(
    readonly network: Network,
    key: SigningKey,
    state: WalletState,
    invoices: PaidInvoices,
    options: WalletOptions,
  ) {
    const transport = options.transport ?? new TlsTransport();
    this.publicKey = key.publicKey;
    this.ledger = new Ledger(network, { ...options, transport, readerKey: key });
    this.#gateways = new GatewayClient(network, transport, options);
    this.#key = key;
    const listLocks = (lockIds: readonly Hex[]) => lockIds.flatMap((id) => state.locks.entries.get(id)?.lock ?? []);
    this.#guarantors = new GuarantorClient(
      network,
      new KeyProofTransport(transport, network.networkId, key, listLocks),
    );
    this.#store = state.store;
    this.#invoices = invoices;
    this.#state = state;
  }

  /** Generates a key in `directory`. An existing key is never adopted, because its signed ranges would be unknown. */
  static async create(network: Network, directory: string, options: WalletOptions = {}): Promise<Wallet> {
    return Wallet.#load(network, await createWalletFiles(network.networkId, directory), options);
  }

  static async open(network: Network, directory: string, options: WalletOptions = {}): Promise<Wallet> {
    return Wallet.#load(network, await openWalletFiles(network.networkId, directory), options);
  }

  static async #load(network: Network, { key, store }: WalletFiles, options: WalletOptions): Promise<Wallet> {
    const [state, invoices] = [await WalletState.load(store), await PaidInvoices.load(store)];
    const wallet = new Wallet(network, key, state, invoices, options);
    await state.write(upgradeRecords(network.networkId, state, invoices, (spend) => wallet.#signSpend(spend)));
    return wallet;
  }

  /** Reads no network. */
  getBalance(): Balance {
    return computeBalance(this.#state, this.#computeMinFallbackTime());
  }

  /**
   * Signs the next ranges, without the network. The same invoice gets the same bytes for at least 24 hours, also after a
   * restart. Later, or with another amount, its payment ID is refused with `payment_id_reused`.
   */
  async pay(invoice: Invoice): Promise<Payment> {
    const { amount, paymentId } = invoice;
    const payee = normalizePublicKey(invoice.payee);
    const recordKey = computeHash(
      this.network.networkId,
      "wallet/invoice",
      encode(invoiceCodec, { ...invoice, payee }),
    );
    let payment = this.#state.payments.entries.get(recordKey)?.payment;
    if (payment === undefined) {
      const digest = computeInvoiceDigest(this.network.networkId, this.publicKey, payee, paymentId);
      if (this.#invoices.has(digest)) {
        const name = `paymentId=${paymentId.terminalId}-${paymentId.nonce} of payee=${payee}`;
        throw new WalletError("payment_id_reused", `${name} is already paid; a new payment needs a new invoice`);
      }
      payment = this.#createPayment(this.#selectInputs(amount), { kind: "account", account: payee }, { ...paymentId });
      await this.#state.write([...this.#state.trackPayment(recordKey, payment, "tap"), ...this.#invoices.add(digest)]);
    } else {
      await this.#requireDurableState();
    }
    return structuredClone(payment);
  }

  /**
   * Moves `amount` from the ledger account into a new lock, and returns its ID once the ledger has accepted it. After a
   * `CallError`, a call with the same `requestId` completes that funding. So does one without an ID and with the same amount,
   * unless the wallet has paid from the lock.
   */
  async fund(amount: bigint, options: RequestOptions = {}): Promise<Hex> {
    encode(amountCodec, amount);
    const explicitKey = createRequestKey(options);
    const requestKey = explicitKey ?? `amount=${amount}`;
    const { networkId } = this.network;
    const getLockId = (funding: SignedOperation) => computeLockId(networkId, computeFundedLock(networkId, funding));
    return this.#runLedgerTask(async () => {
      const { fundings, locks, requests } = this.#state;
      const request = requests.entries.get(requestKey);
      let funding = request?.funding;
      if (request !== undefined && (funding === undefined || computeFundedLock(networkId, funding).amount !== amount)) {
        throw createReuseError(requestKey);
      }
      if (
        funding === undefined ||
        (explicitKey === undefined && locks.entries.get(getLockId(funding))?.nextOffset !== 0n)
      ) {
        const terms = await this.#chooseTerms(this.publicKey, () => false);
        funding = signOperation(networkId, this.#key, { kind: "fund", locks: [{ terms, amount }] });
        await this.#store.write(
          fundings.set(getLockId(funding), funding),
          locks.set(getLockId(funding), {
            lock: computeFundedLock(networkId, funding),
            proof: undefined,
            nextOffset: 0n,
          }),
          requests.set(requestKey, { transfer: undefined, funding, answeredAtMillis: undefined }),
        );
      }
      await this.#requireDurableState();
      const outcome = await this.#submitFunding(getLockId(funding), funding);
      await (explicitKey === undefined
        ? this.#store.write(requests.delete(requestKey))
        : markAnswered(this.#state, requestKey));
      if (outcome !== "applied") throw new WalletError(outcome, `the ledger refused to lock amount=${amount}`);
      return getLockId(funding);
    });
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
   * `pending`, `synchronize` sends the same bytes, and only a call with the same `requestId` may repeat it.
   */
  async send(recipient: string, amount: bigint, options: RequestOptions = {}): Promise<TransferOutcome> {
    encode(amountCodec, amount);
    const owner = validatePublicKey(recipient);
    const requestKey = createRequestKey(options);
    const startTransfer = async () => {
      const terms = await this.#chooseTerms(
        owner,
        ({ id }) => this.#selectInputs(amount)[0]?.provenLock.lock.terms.committeeId === id,
      );
      return this.#sendTransfer(this.#selectInputs(amount), terms, requestKey);
    };
    if (requestKey === undefined) return startTransfer();
    return this.#runInOrder(requestKey, async () => {
      const request = this.#state.requests.entries.get(requestKey);
      const spend = request?.transfer;
      const isEqual =
        spend?.payee.kind === "lock" && spend.payee.terms.owner === owner && sumAmounts(spend.inputs) === amount;
      if (request !== undefined && !isEqual) throw createReuseError(requestKey);
      const outcome = await (spend === undefined ? startTransfer() : this.#repeatTransfer(spend));
      if (outcome.kind !== "pending") await markAnswered(this.#state, requestKey);
      return outcome;
    });
  }

  /** Queues the return of each lock's unspent coins to the account at its fallback time. The locks stay spendable. */
  reclaim(): Promise<Hex[]> {
    return this.#runLedgerTask(async () => {
      const queuedLockIds: Hex[] = [];
      for (const [lockId, { lock }] of [...this.#state.locks.entries]) {
        const status = await this.ledger.getLock(lock.terms, lockId);
        if (status?.state !== "open") continue;
        const operation = { kind: "reclaim", committeeId: lock.terms.committeeId, lockId } as const;
        const { outcome } = await this.ledger.submitOperation(
          signOperation(this.network.networkId, this.#key, operation),
        );
        if (outcome === "applied") queuedLockIds.push(lockId);
        else if ((await this.ledger.getLock(lock.terms, lockId))?.state === "open") {
          throw new WalletError(outcome, `the ledger refused to reclaim lockId=${lockId}`);
        }
      }
      return queuedLockIds;
    });
  }

  /**
   * Reads the ledger, repeats pending fundings and transfers, recovers the coins of failed taps and conflicts, merges
   * locks, and moves funds out of a retired or compromised committee.
   */
  synchronize(): Promise<Balance> {
    return this.#runLedgerTask(async () => {
      for (const [lockId, funding] of [...this.#state.fundings.entries]) await this.#submitFunding(lockId, funding);
      const committees = await this.#readCommittees();
      const context = [this.network, this.ledger, committees, this.#state, this.publicKey] as const;
      await new Refresh(...context).run();
      await this.#recoverRanges(new RangeRecovery(...context));
      await this.#moveFunds(committees);
      return this.getBalance();
    });
  }

  async close(): Promise<void> {
    this.ledger.close();
    await Promise.all(this.#lastTasksByQueue.values());
    await this.#store.close();
  }

  /** Tasks run one at a time, so that a stale list of locks cannot bring back a closed lock with offset 0. */
  #runLedgerTask<T>(task: () => Promise<T>): Promise<T> {
    return this.#runInOrder("ledger", task);
  }

  /** Rejects if the store has failed, in which case an earlier record may not be durable. */
  #requireDurableState(): Promise<void> {
    return this.#store.write();
  }

  #runInOrder<T>(queueName: string, task: () => Promise<T>): Promise<T> {
    const tasks = this.#lastTasksByQueue;
    const result = Promise.resolve(tasks.get(queueName)).then(task);
    const lastTask: Promise<unknown> = Promise.allSettled([result]).then(
      () => tasks.get(queueName) === lastTask && tasks.delete(queueName),
    );
    tasks.set(queueName, lastTask);
    return result;
  }

  /** The three intervals cover the gateway's upper bound on ledger time. */
  #computeMinFallbackTime(timeMillis = this.#state.clock.timeMillis): bigint {
    return timeMillis + this.network.acceptMarginMillis + 3n * this.network.batchIntervalMillis;
  }

  #computeConfirmationTimeout(): number {
    const { confirmationDepth, batchIntervalMillis } = this.network;
    const timeoutMillis = Number((confirmationDepth + 1n) * batchIntervalMillis) + CONFIRMATION_MARGIN_MILLIS;
    return Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS);
  }

  /** Nothing may be awaited between this and `trackPayment`, so that concurrent calls cannot overlap. */
  #selectInputs(amount: bigint): Selection[] {
    const { clock, locks } = this.#state;
    // If the wall clock has stepped forward, only the last ledger time finds the locks that are still spendable.
    for (const timeMillis of [clock.estimateTimeMillis(), clock.timeMillis]) {
      const ranges = listSpendableRanges(locks.entries, this.#computeMinFallbackTime(timeMillis));
      const selections = selectInputs(ranges, amount, this.#state.getSummary().committeePenalties);
      if (selections !== undefined) return selections;
    }
    const { spendable, pending, awaitingReclaim } = this.getBalance();
    throw new WalletError(
      "insufficient_funds",
      `no 8 locks of one committee cover amount=${amount}; spendable=${spendable}, pending=${pending} can pay once confirmed, ` +
        `and awaitingReclaim=${awaitingReclaim} after its fallback time`,
    );
  }

  #createPayment(selections: readonly Selection[], payee: Payee, paymentId: PaymentId): Payment {
    const locks = selections.map(({ provenLock }) => provenLock);
    const { committeeId } = (selections[0] as Selection).provenLock.lock.terms;
    const inputs = selections.map(({ input }) => input);
    return { signedSpend: this.#signSpend({ owner: this.publicKey, committeeId, inputs, payee, paymentId }), locks };
  }

  async #readCommittees(): Promise<Committees> {
    const committees = new Committees(await this.ledger.getRegistry(), this.#guarantors);
    await this.#state.write(this.#state.updateSummary({ committeePenalties: committees.computePenalties() }));
    return committees;
  }

  async #chooseTerms(owner: Hex, needsNoCheck: (committee: Committee) => boolean): Promise<LockTerms> {
    const committees = await this.#readCommittees();
    const { registry } = committees;
    if (registry.committees.every(({ id }) => registry.retiredIds.includes(id))) {
      throw new WalletError("unknown_committee", "every committee is retired, below the floor or without its bonds");
    }
    const committee = await committees.findCommittee(owner, needsNoCheck);
    if (committee === undefined) {
      throw new WalletError("no_committee", "no committee that takes new locks answers with a quorum");
    }
    return this.#createTerms(owner, committee);
  }

  async #createTerms(owner: Hex, { id: committeeId }: Committee): Promise<LockTerms> {
    const fallbackTimeMillis = (await this.ledger.getTimeMillis()) + this.network.lockLifetimeMillis;
    return { owner, committeeId, fallbackTimeMillis };
  }

  async #submitFunding(lockId: Hex, funding: SignedOperation): Promise<LedgerOutcome> {
    const { outcome } = await this.ledger.submitOperation(funding);
    const state = this.#state;
    if (!state.fundings.entries.has(lockId)) return outcome;
    const { available } = state.getSummary();
    const amount = state.locks.entries.get(lockId)?.lock.amount ?? 0n;
    await state.write([
      state.fundings.delete(lockId),
      ...(outcome === "applied"
        ? state.updateSummary({ available: getMaximum(available - amount, 0n) })
        : [state.locks.delete(lockId)]),
    ]);
    return outcome;
  }

  async #sendTransfer(
    selections: readonly Selection[],
    terms: LockTerms,
    requestKey?: string,
  ): Promise<TransferOutcome> {
    const nonce = generateHex(16);
    const payment = this.#createPayment(selections, { kind: "lock", terms }, { terminalId: 0n, nonce });
    this.#sendingRecordKeys.add(nonce);
    try {
      const changes = this.#state.trackPayment(nonce, payment, "transfer");
      const request = { transfer: payment.signedSpend.spend, funding: undefined, answeredAtMillis: undefined };
      if (requestKey !== undefined) changes.push(this.#state.requests.set(requestKey, request));
      await this.#state.write(changes);
      return await this.#submitTransfer(nonce, payment);
    } finally {
      this.#sendingRecordKeys.delete(nonce);
    }
  }

  /** The coins are read before the decision, so consumed coins without a decision belong to another spend. */
  async #repeatTransfer(spend: Spend): Promise<TransferOutcome> {
    const spendId = computeSpendId(this.network.networkId, spend);
    await this.#requireDurableState();
    const record = this.#state.payments.entries.get(spend.paymentId.nonce);
    if (record?.state === "transfer") {
      // A refusal is not final, because an earlier attempt may still settle.
      const { kind } = await this.#submitTransfer(spend.paymentId.nonce, record.payment);
      if (kind !== "refused") return { spendId, kind };
    }
    await this.synchronize();
    const isConsumed = sumUnspentCoins(this.#state, spend) < sumAmounts(spend.inputs);
    const { certificate } = await this.ledger.getSpendStatus(spend);
    if (certificate !== undefined && !isRefusal(certificate.outcome)) return { spendId, kind: "accepted" };
    return isConsumed ? { spendId, kind: "refused", code: "conflict" } : { spendId, kind: "pending" };
  }

  async #submitTransfer(recordKey: string, payment: Payment): Promise<TransferOutcome> {
    const { spend } = payment.signedSpend;
    const request = {
      credential: undefined,
      payment,
      expectedAmount: sumAmounts(spend.inputs),
      extraVotes: 0,
      includeCertificate: false,
    };
    const outcome = await this.#gateways.submitPayment(request, new Deadline(TRANSFER_TIMEOUT_MILLIS));
    const spendId = computeSpendId(this.network.networkId, spend);
    if (outcome.kind !== "refused" || isRetryable(outcome.code)) {
      return { spendId, kind: outcome.kind === "accepted" ? "accepted" : "pending" };
    }
    await this.#state.write(this.#state.abandonTransfer(recordKey));
    return { spendId, ...outcome };
  }

  /** Sends the new recovery spends together with the pending transfers. The next call repeats what fails. */
  async #recoverRanges(recovery: RangeRecovery): Promise<void> {
    const state = this.#state;
    const { recoveries, reversedPayments, waitingRanges } = await recovery.planActions(this.#computeMinFallbackTime());
    const listTransfers = () =>
      [...state.payments.entries].filter(
        ([key, record]) =>
          record.state === "transfer" &&
          !this.#sendingRecordKeys.has(key) &&
          sumUnspentCoins(state, getSpend(record)) === sumAmounts(getSpend(record).inputs),
      );
    // An unsettled recovery spend is sent again only if this round derives it again: its tap may have been reversed since.
    const changes = listTransfers()
      .filter(([, record]) => isRecovery(this.network.networkId, record))
      .map(([key]) => state.payments.delete(key));
    for (const spend of recoveries) {
      const locks = spend.inputs.map(({ lockId }) => state.locks.entries.get(lockId) as ProvenLock);
      changes.push(
        ...this.#state.trackPayment(spend.paymentId.nonce, { signedSpend: this.#signSpend(spend), locks }, "transfer"),
      );
    }
    const transfers = listTransfers();
    await state.write([...changes, ...state.updateSummary({ waitingRanges })]);
    await this.#requireDurableState();
    await Promise.all([
      ...transfers.map(([key, { payment }]) => this.#submitTransfer(key, payment)),
      ...reversedPayments.map((payment) =>
        this.#gateways.completeSpend(payment, new Deadline(COMPLETION_TIMEOUT_MILLIS)).catch((error) => {
          if (!(error instanceof CallError)) throw error;
        }),
      ),
    ]);
  }

  async #moveFunds(committees: Committees): Promise<void> {
    const planMoves = (target: Committee) =>
      planMoveStep(this.#state, this.#computeMinFallbackTime(), this.getBalance().pending, (sourceId) =>
        committees.shouldMove(committees.getCommittee(sourceId), target, this.publicKey),
      );
    const ranges = listSpendableRanges(this.#state.locks.entries, this.#computeMinFallbackTime());
    const target = await committees.findCommittee(
      this.publicKey,
      (committee) => planMoves(committee).length === 0,
      ({ id }) =>
        sumAmounts(ranges.flatMap(({ input, provenLock }) => (provenLock.lock.terms.committeeId === id ? input : []))),
    );
    if (target === undefined || planMoves(target).length === 0) return;
    const terms = await this.#createTerms(this.publicKey, target);
    await Promise.all(planMoves(target).map((selections) => this.#sendTransfer(selections, terms)));
  }

  #signSpend(spend: Spend): Payment["signedSpend"] {
    return { spend, signature: this.#key.sign(computeSpendId(this.network.networkId, spend)) };
  }
}
