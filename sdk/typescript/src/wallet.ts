import { mkdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { decode, encode, type Hex, varint } from "./codec.js";
import { computeHash, generateHex, SigningKey } from "./crypto.js";
import { GatewayClient, type GatewayOptions, type Refused } from "./gateway.js";
import {
  computeOperationId,
  Ledger,
  type LedgerOptions,
  type LedgerOutcome,
  type LockStatus,
  type SignedOperation,
  signOperation,
} from "./ledger.js";
import { computeKeyHash, type Network } from "./network.js";
import {
  amountCodec,
  computeLockId,
  computeSpendId,
  type Invoice,
  invoiceCodec,
  type LockTerms,
  type Payee,
  type Payment,
  type PaymentId,
  paymentCodec,
  type Spend,
  sumAmounts,
} from "./objects.js";
import { isRetryable } from "./refusals.js";
import { Deadline, retryUntil } from "./retry.js";
import { Store } from "./store.js";
import { TlsTransport } from "./transport.js";
import { verifyEvidence, verifyLockProof } from "./verifier.js";
import {
  listSpendableRanges,
  loadWalletState,
  type PaymentRecord,
  selectInputs,
  type WalletState,
} from "./wallet-state.js";

const KEY_FILE_NAME = "owner.key";
const PAYMENT_RETENTION_MILLIS = 24n * 3_600_000n;
const MIN_RECOVERY_DELAY_MILLIS = 10_000n;
const TRANSFER_TIMEOUT_MILLIS = 10_000;

export type WalletOptions = LedgerOptions & GatewayOptions;
export type TransferOutcome = { spendId: Hex } & ({ kind: "accepted" } | { kind: "pending" } | Refused);
export type Balance = {
  /** Can be paid now. */
  spendable: bigint;
  /** In locks that are not confirmed yet. */
  pending: bigint;
  /** In locks that are too close to their fallback time to pay. */
  awaitingReclaim: bigint;
};

export class WalletError extends Error {
  override readonly name = "WalletError";

  constructor(
    readonly code: LedgerOutcome,
    message: string,
  ) {
    super(`${code}: ${message}`);
  }
}

/** Holds one owner's locks. Any methods may run concurrently; a range is durable as used before its signature is released. */
export class Wallet {
  readonly publicKey: Hex;
  readonly ledger: Ledger;
  readonly #key: SigningKey;
  readonly #store: Store;
  readonly #state: WalletState;
  readonly #gateways: GatewayClient;
  /** `synchronize` skips these transfers, because a refusal is final only if nobody else has sent the spend. */
  readonly #sendingRecordKeys = new Set<string>();
  #lastLedgerTask: Promise<unknown> = Promise.resolve();

  private constructor(
    readonly network: Network,
    key: SigningKey,
    store: Store,
    state: WalletState,
    options: WalletOptions,
  ) {
    const transport = options.transport ?? new TlsTransport();
    this.publicKey = key.publicKey;
    this.ledger = new Ledger(network, { ...options, transport });
    this.#gateways = new GatewayClient(network, transport, options);
    this.#key = key;
    this.#store = store;
    this.#state = state;
  }

  /** Generates a key in `directory`. An existing key is never adopted, because its signed ranges would be unknown. */
  static async create(network: Network, directory: string, options: WalletOptions = {}): Promise<Wallet> {
    await mkdir(directory, { recursive: true, mode: 0o700 });
    const seed = generateHex(32);
    await writeFile(join(directory, KEY_FILE_NAME), `${seed}\n`, { flag: "wx", mode: 0o600, flush: true });
    return Wallet.#load(network, directory, options, true);
  }

  static open(network: Network, directory: string, options: WalletOptions = {}): Promise<Wallet> {
    return Wallet.#load(network, directory, options, false);
  }

  static async #load(network: Network, directory: string, options: WalletOptions, isNew: boolean): Promise<Wallet> {
    const key = new SigningKey((await readFile(join(directory, KEY_FILE_NAME), "utf8")).trim());
    const store = await Store.open(
      directory,
      `format 1, wallet ${key.publicKey} on network ${network.networkId}`,
      isNew,
    );
    return new Wallet(network, key, store, await loadWalletState(store), options);
  }

  /** Reads no network. */
  getBalance(): Balance {
    const balance = { spendable: 0n, pending: 0n, awaitingReclaim: 0n };
    const minFallbackTimeMillis = this.#computeMinFallbackTime();
    for (const { lock, proof, nextOffset } of this.#state.locks.entries.values()) {
      const usableField = proof === undefined ? "pending" : "spendable";
      balance[lock.terms.fallbackTimeMillis > minFallbackTimeMillis ? usableField : "awaitingReclaim"] +=
        lock.amount - nextOffset;
    }
    return balance;
  }

  /** Signs the next ranges, without the network. The same invoice gets the same bytes, also after a restart. */
  async pay(invoice: Invoice): Promise<Payment> {
    const recordKey = computeHash(this.network.networkId, "wallet/invoice", encode(invoiceCodec, invoice));
    return this.#signPayment(recordKey, { kind: "account", account: invoice.payee }, invoice.amount, invoice.paymentId);
  }

  /**
   * Moves `amount` from the ledger account into a new lock, and returns its ID once the ledger has accepted it. After a
   * `CallError` the operation stays stored, and `synchronize` submits the same bytes.
   */
  async fund(amount: bigint): Promise<Hex> {
    const { networkId } = this.network;
    const terms = await this.#chooseTerms(this.publicKey);
    const funding = signOperation(networkId, this.#key, { kind: "fund", locks: [{ terms, amount }] });
    const fundingId = computeHash(
      networkId,
      "ledger/funding",
      computeOperationId(networkId, funding.body),
      encode(varint, 0n),
    );
    const lock = { terms, amount, fundingId };
    const lockId = computeLockId(networkId, lock);
    const outcome = await this.#runLedgerTask(async () => {
      const { fundings, locks } = this.#state;
      await this.#store.write(
        fundings.set(lockId, funding),
        locks.set(lockId, { lock, proof: undefined, nextOffset: 0n }),
      );
      return this.#submitFunding(lockId, funding);
    });
    if (outcome !== "applied") throw new WalletError(outcome, `the ledger refused to lock amount=${amount}`);
    return lockId;
  }

  /** Synchronizes until no lock is pending, which takes `confirmation_depth` batches. */
  async awaitPendingFunds(timeoutMillis = 120_000): Promise<void> {
    await retryUntil("the confirmation of the pending locks", new Deadline(timeoutMillis), async () =>
      (await this.synchronize()).pending === 0n ? true : undefined,
    );
  }

  /**
   * Pays `recipient` with a new lock; with the wallet's own key this renews funds. The transfer is irreversible. After
   * `pending`, `synchronize` sends the same bytes, so do not call `send` again for it.
   */
  async send(recipient: Hex, amount: bigint): Promise<TransferOutcome> {
    encode(amountCodec, amount);
    const terms = await this.#chooseTerms(recipient);
    const nonce = generateHex(16);
    this.#sendingRecordKeys.add(nonce);
    try {
      const payment = await this.#signPayment(nonce, { kind: "lock", terms }, amount, { terminalId: 0n, nonce });
      const outcome = await this.#submitTransfer(payment);
      if (outcome.kind === "refused") await this.#store.write(this.#state.payments.delete(nonce));
      return outcome;
    } finally {
      this.#sendingRecordKeys.delete(nonce);
    }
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

  /** Repeats pending fundings and transfers, refreshes the locks, and recovers the ranges of taps that no gateway saw. */
  synchronize(): Promise<Balance> {
    return this.#runLedgerTask(async () => {
      for (const [lockId, funding] of [...this.#state.fundings.entries]) await this.#submitFunding(lockId, funding);
      await this.#refreshLocks();
      await this.#resolvePayments();
      return this.getBalance();
    });
  }

  async close(): Promise<void> {
    this.ledger.close();
    await this.#lastLedgerTask;
    await this.#store.close();
  }

  /** Tasks run one at a time, so that a stale list of locks cannot bring back a closed lock with offset 0. */
  #runLedgerTask<T>(task: () => Promise<T>): Promise<T> {
    const result = this.#lastLedgerTask.then(task);
    this.#lastLedgerTask = Promise.allSettled([result]).then(() => {});
    return result;
  }

  /** The wall clock only steers the choice of locks. The three intervals cover the gateway's upper bound on ledger time. */
  #computeMinFallbackTime(): bigint {
    return BigInt(Date.now()) + this.network.acceptMarginMillis + 3n * this.network.batchIntervalMillis;
  }

  /** Nothing is awaited between the selection of the ranges and their reservation, so concurrent calls cannot overlap. */
  async #signPayment(recordKey: string, payee: Payee, amount: bigint, paymentId: PaymentId): Promise<Payment> {
    const { locks, payments } = this.#state;
    const earlierRecord = payments.entries.get(recordKey);
    if (earlierRecord !== undefined) {
      await this.#store.write();
      return decode(paymentCodec, earlierRecord.paymentBytes);
    }
    const selections = selectInputs(listSpendableRanges(locks.entries, this.#computeMinFallbackTime()), amount);
    const committeeId = selections?.[0]?.provenLock.lock.terms.committeeId;
    if (selections === undefined || committeeId === undefined) {
      const { spendable } = this.getBalance();
      throw new WalletError(
        "insufficient_funds",
        `no 8 locks of one committee cover amount=${amount}; spendable=${spendable}`,
      );
    }
    const spend = {
      owner: this.publicKey,
      committeeId,
      inputs: selections.map(({ input }) => input),
      payee,
      paymentId,
    };
    const signedSpend = this.#signSpend(spend);
    const paymentBytes = encode(paymentCodec, { signedSpend, locks: selections.map(({ provenLock }) => provenLock) });
    await this.#store.write(
      ...selections.map(({ input, provenLock }) =>
        locks.set(input.lockId, { ...provenLock, nextOffset: input.offset + input.amount }),
      ),
      payments.set(recordKey, {
        paymentBytes,
        signedAtMillis: BigInt(Date.now()),
        state: payee.kind === "lock" ? "transfer" : "tap",
      }),
    );
    return decode(paymentCodec, paymentBytes);
  }

  /** Spreads owners over the active committees that have the fewest convicted operators. */
  async #chooseTerms(owner: Hex): Promise<LockTerms> {
    const [registry, timeMillis] = await Promise.all([this.ledger.getRegistry(), this.ledger.getTimeMillis()]);
    const convicted = new Set(registry.convictions.map((evidence) => verifyEvidence(this.network, evidence)?.operator));
    const active = registry.committees
      .filter(({ id }) => !registry.retiredIds.includes(id))
      .map(({ id, operators }) => ({
        id,
        convictedCount: operators.filter((operator) => convicted.has(operator)).length,
      }));
    const best = active.filter(({ convictedCount }) => active.every((other) => convictedCount <= other.convictedCount));
    const committee = best[Number(computeKeyHash(this.network.networkId, owner)) % best.length];
    if (committee === undefined) throw new WalletError("unknown_committee", "every committee is retired");
    return { owner, committeeId: committee.id, fallbackTimeMillis: timeMillis + this.network.lockLifetimeMillis };
  }

  async #submitFunding(lockId: Hex, funding: SignedOperation): Promise<LedgerOutcome> {
    const { outcome } = await this.ledger.submitOperation(funding);
    await this.#store.write(
      this.#state.fundings.delete(lockId),
      ...(outcome === "applied" ? [] : [this.#state.locks.delete(lockId)]),
    );
    return outcome;
  }

  async #submitTransfer(payment: Payment): Promise<TransferOutcome> {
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
    if (outcome.kind === "refused" && !isRetryable(outcome.code)) return { spendId, ...outcome };
    return { spendId, kind: outcome.kind === "accepted" ? "accepted" : "pending" };
  }

  async #refreshLocks(): Promise<void> {
    const { committees } = await this.ledger.getRegistry();
    const pages = await Promise.all(committees.map(({ id }) => this.ledger.getOwnerLocks(id, this.publicKey)));
    const liveLockIds = new Set(await Promise.all(pages.flat().map((status) => this.#mergeLock(status))));
    for (const [lockId, { lock }] of [...this.#state.locks.entries]) {
      const status = liveLockIds.has(lockId) ? undefined : await this.ledger.getLock(lock.terms, lockId);
      if (status !== undefined) await this.#mergeLock(status);
    }
  }

  async #mergeLock({ lock, proof, spentEnd, state }: LockStatus): Promise<Hex> {
    const { locks } = this.#state;
    const lockId = computeLockId(this.network.networkId, lock);
    const record = locks.entries.get(lockId);
    if (state === "fully_spent" || state === "reclaimed") {
      await this.#store.write(locks.delete(lockId));
    } else if (record?.proof === undefined || record.nextOffset < spentEnd) {
      if (proof !== undefined && !verifyLockProof(this.network, lockId, proof)) {
        throw new WalletError("lock_mismatch", `the ledger sent an invalid proof of lockId=${lockId}`);
      }
      const nextOffset = record !== undefined && record.nextOffset > spentEnd ? record.nextOffset : spentEnd;
      await this.#store.write(locks.set(lockId, { lock, proof: proof ?? record?.proof, nextOffset }));
    }
    return lockId;
  }

  /** Follows each payment until the ledger has a spend of its ranges or one of its locks is closed, and deletes old records. */
  async #resolvePayments(): Promise<void> {
    const { payments } = this.#state;
    const { confirmationDepth, batchIntervalMillis } = this.network;
    for (const [recordKey, record] of [...payments.entries].filter(([key]) => !this.#sendingRecordKeys.has(key))) {
      const ageMillis = BigInt(Date.now()) - record.signedAtMillis;
      if (record.state === "resolved") {
        if (ageMillis > PAYMENT_RETENTION_MILLIS) await this.#store.write(payments.delete(recordKey));
      } else if (
        record.state !== "tap" ||
        (ageMillis >= MIN_RECOVERY_DELAY_MILLIS && ageMillis >= (confirmationDepth + 1n) * batchIntervalMillis)
      ) {
        await this.#resolvePayment(recordKey, record);
      }
    }
  }

  async #resolvePayment(recordKey: string, record: PaymentRecord): Promise<void> {
    const { locks, payments } = this.#state;
    const payment = decode(paymentCodec, record.paymentBytes);
    const { spend } = payment.signedSpend;
    const hasLiveLocks = spend.inputs.every(({ lockId }) => locks.entries.has(lockId));
    const status = hasLiveLocks ? await this.ledger.getSpendStatus(spend) : undefined;
    if (
      status === undefined ||
      status.certificate !== undefined ||
      (record.state === "recovering" &&
        (await this.ledger.getSpendStatus(createRecoverySpend(spend))).certificate !== undefined)
    ) {
      await this.#store.write(payments.set(recordKey, { ...record, state: "resolved" }));
    } else if (record.state === "transfer") {
      // This rejects if the store has failed, in which case the record may not be durable.
      await this.#store.write();
      await this.#submitTransfer(payment);
    } else if (record.state === "recovering" || status.reversal === undefined) {
      // A reversed tap is left to its gateway, because two spends of one range could split the votes.
      await this.#store.write(payments.set(recordKey, { ...record, state: "recovering" }));
      await this.#submitTransfer({ signedSpend: this.#signSpend(createRecoverySpend(spend)), locks: payment.locks });
    }
  }

  #signSpend(spend: Spend): Payment["signedSpend"] {
    return { spend, signature: this.#key.sign(computeSpendId(this.network.networkId, spend)) };
  }
}

/** Returns the spend of the ranges of `spend` to their owner's account. It is deterministic, so it needs no record. */
function createRecoverySpend(spend: Spend): Spend {
  return {
    ...spend,
    payee: { kind: "account", account: spend.owner },
    paymentId: { terminalId: 0n, nonce: spend.paymentId.nonce },
  };
}
