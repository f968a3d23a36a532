import { encode } from "./codec.js";
import { computeHash } from "./crypto.js";
import { computeConsentDigest, type OfflinePayment } from "./deferred-objects.js";
import {
  computeSpendId,
  type Invoice,
  invoiceCodec,
  MAX_INPUT_COUNT,
  type Payee,
  type Payment,
  type PaymentId,
} from "./objects.js";
import { normalizePublicKey } from "./public-key.js";
import type { Change } from "./store.js";
import { describeShortage } from "./wallet-balance.js";
import type { WalletContext } from "./wallet-context.js";
import { requireUnrestricted, WalletError } from "./wallet-error.js";
import { computeInvoiceDigest, type PaidInvoices } from "./wallet-invoices.js";
import { trackFundedCoins } from "./wallet-requests.js";
import { listSpendableRanges, type Selection, selectInputs } from "./wallet-selection.js";
import { getMaximum, getMinimum } from "./wallet-state.js";

/** After its merges, a wallet can pay as much at once as this many full locks hold. */
const MIN_MERGED_CAPACITY_LOCKS = 3n;

/** Signs one spend at a time, so that no two overlap. A range is durable as used before its signature is returned. */
export class SpendSigner {
  constructor(
    readonly context: WalletContext,
    readonly invoices: PaidInvoices,
  ) {}

  async payInvoice(invoice: Invoice): Promise<Payment> {
    return (await this.#signInvoice(invoice, undefined)).payment;
  }

  /** The consent is durable before it is signed. */
  async payOfflineInvoice(invoice: Invoice): Promise<OfflinePayment> {
    if (invoice.consentEndMillis === undefined) throw new RangeError("the invoice has no consentEndMillis; use pay");
    encode(invoiceCodec, { ...invoice, payee: normalizePublicKey(invoice.payee) });
    const { network, signer } = this.context;
    const { payment, consentEndMillis = 0n } = await this.#signInvoice(invoice, invoice.consentEndMillis);
    const consentSignature = await signer.sign(computeConsentDigest(network.networkId, payment, consentEndMillis));
    return { payment, consentEndMillis, consentSignature };
  }

  #signInvoice(
    { amount, payee: payeeText, paymentId: { terminalId, nonce } }: Invoice,
    requestedEndMillis: bigint | undefined,
  ): Promise<{ payment: Payment; consentEndMillis: bigint | undefined }> {
    const { network, owner, state } = this.context;
    const payee = normalizePublicKey(payeeText);
    const paymentId = { terminalId, nonce };
    const recordKey = computeHash(
      network.networkId,
      "wallet/invoice",
      encode(invoiceCodec, { payee, amount, paymentId }),
    );
    return this.#runExclusively(async () => {
      const record = state.payments.entries.get(recordKey);
      const givenEndMillis = state.consents.entries.get(recordKey)?.endMillis;
      // The coins of a payment without a consent may already be released.
      if (record !== undefined && (requestedEndMillis === undefined || givenEndMillis !== undefined)) {
        state.releaseTimers.set(recordKey, performance.now());
        return { payment: record.payment, consentEndMillis: givenEndMillis };
      }
      const digest = computeInvoiceDigest(network.networkId, owner, payee, paymentId);
      if (this.invoices.has(digest)) {
        throw new WalletError("payment_id_reused", "this invoice is already paid; ask for a new one to pay again");
      }
      const endMillis = requestedEndMillis === undefined ? undefined : this.#computeConsentEnd(requestedEndMillis);
      const inputs = endMillis === undefined ? this.selectInputs(amount) : this.#selectLastingInputs(amount, endMillis);
      const payment = await this.#signPayment(inputs, { kind: "account", account: payee }, paymentId, (signed) => [
        ...state.trackPayment(recordKey, signed, "tap"),
        ...(endMillis === undefined ? [] : [state.consents.set(recordKey, { endMillis, isDecided: false })]),
        ...this.invoices.add(digest),
      ]);
      return { payment, consentEndMillis: endMillis };
    });
  }

  /** A consent that ends before the last ledger time promises nothing, but must still select unexpired locks. */
  #computeConsentEnd(requestedEndMillis: bigint): bigint {
    const { maxConsentMillis, state } = this.context;
    if (maxConsentMillis === 0)
      throw new WalletError("consent_refused", "the wallet pays no offline invoice: maxConsentMillis is 0");
    const maxEndMillis = state.clock.estimateTimeMillis() + BigInt(maxConsentMillis);
    return getMaximum(state.clock.timeMillis, getMinimum(requestedEndMillis, maxEndMillis));
  }

  /** Like `selectInputs`, from the locks that gateways still accept at the ledger time `endMillis`. */
  #selectLastingInputs(amount: bigint, endMillis: bigint): Selection[] {
    const selections = this.#findInputs(amount, [endMillis]);
    if (selections !== undefined) return selections;
    // This throws if the funds are short at any time.
    this.selectInputs(amount);
    const { state } = this.context;
    // A failed write also fails the next call.
    state.write(state.recordRefusedConsent(endMillis - state.clock.estimateTimeMillis())).catch(() => {});
    throw new WalletError(
      "consent_refused",
      `the wallet's locks expire before an offline terminal could collect ${amount}; go online and synchronize it`,
    );
  }

  /** Returns `undefined` if `select` finds no inputs. `track` returns the changes that record the payment. */
  signTransfer(
    select: () => readonly Selection[] | undefined,
    payee: Payee,
    nonce: string,
    track: (payment: Payment) => Change[],
  ): Promise<Payment | undefined> {
    return this.#runExclusively(async () => {
      const selections = select();
      return selections && this.#signPayment(selections, payee, { terminalId: 0n, nonce }, track);
    });
  }

  selectInputs(amount: bigint): Selection[] {
    const { context } = this;
    const selections = this.#findInputs(amount);
    if (selections !== undefined) return selections;
    requireUnrestricted(context.state.restriction);
    const { spendable } = context.getBalance();
    if (spendable >= amount && amount > MIN_MERGED_CAPACITY_LOCKS * context.maxLockAmount) {
      throw new WalletError(
        "insufficient_funds",
        `the wallet has ${spendable}, but one payment takes at most ${MAX_INPUT_COUNT} locks, and this network's largest lock is ${context.maxLockAmount}; pay ${amount} in parts`,
      );
    }
    throw new WalletError("insufficient_funds", describeShortage(context.getBalance(), context.listWaits(), amount));
  }

  maySelectExpiredLock(amount: bigint, timeMillis: bigint): boolean {
    const minFallbackTimeMillis = this.context.computeMinFallbackTime(timeMillis);
    return (this.#findInputs(amount) ?? []).some(
      ({ provenLock }) => provenLock.lock.terms.fallbackTimeMillis <= minFallbackTimeMillis,
    );
  }

  #findInputs(amount: bigint, timesMillis?: readonly bigint[]): Selection[] | undefined {
    const { context } = this;
    const { clock } = context.state;
    const locks = context.state.listUnrecalledLocks();
    // If the wall clock has stepped forward, only the last ledger time finds the locks that are still spendable.
    for (const timeMillis of timesMillis ?? [clock.estimateTimeMillis(), clock.timeMillis]) {
      const ranges = listSpendableRanges(locks, context.computeMinFallbackTime(timeMillis));
      const selections = selectInputs(ranges, amount, context.state.getSummary().committeePenalties);
      if (selections !== undefined) return selections;
    }
    return undefined;
  }

  /** Waits for the disk after `task` has left the queue, so that concurrent calls share a commit. */
  async #runExclusively<T>(task: () => Promise<T>): Promise<T> {
    const result = await this.context.queues.runInOrder("signing", task);
    await this.context.state.awaitDurability();
    return structuredClone(result);
  }

  async #signPayment(
    selections: readonly Selection[],
    payee: Payee,
    paymentId: PaymentId,
    track: (payment: Payment) => Change[],
  ): Promise<Payment> {
    const { network, owner, signer, state } = this.context;
    const { committeeId } = (selections[0] as Selection).provenLock.lock.terms;
    const spend = { owner, committeeId, inputs: selections.map(({ input }) => input), payee, paymentId };
    const id = computeSpendId(network.networkId, spend);
    const signedSpend = { spend, signature: await signer.sign(id) };
    const payment = { signedSpend, locks: selections.map(({ provenLock }) => provenLock) };
    const changes = [
      ...track(payment),
      ...state.history.addSpend(id, spend, "pending"),
      ...trackFundedCoins(network.networkId, state, spend),
    ];
    // A failed write also fails every later wait for durability.
    state.write(changes).catch(() => {});
    return payment;
  }
}
