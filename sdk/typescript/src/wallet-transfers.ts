import { encode, type Hex } from "./codec.js";
import { generateHex } from "./crypto.js";
import type { Refused } from "./gateway.js";
import {
  amountCodec,
  type Committee,
  computeSpendId,
  type LockTerms,
  type Payee,
  type Payment,
  type ProvenLock,
  type Spend,
  sumAmounts,
} from "./objects.js";
import { validatePublicKey } from "./public-key.js";
import { isRetryable, type RefusalCode } from "./refusals.js";
import { Deadline } from "./retry.js";
import type { Change } from "./store.js";
import { CallError } from "./transport.js";
import { verifyCertificate } from "./verifier.js";
import type { Certificate } from "./votes.js";
import { isConsumed } from "./wallet-balance.js";
import type { WalletContext } from "./wallet-context.js";
import type { EarlierTransfers } from "./wallet-earlier-transfers.js";
import { WalletError } from "./wallet-error.js";
import { observeOffset } from "./wallet-offsets.js";
import { reachesPayee } from "./wallet-refresh.js";
import { createRequestKey, createReuseError, markAnswered, type RequestOptions } from "./wallet-requests.js";
import type { Selection } from "./wallet-selection.js";
import type { SpendSigner } from "./wallet-spends.js";
import { getPayeeKey, getSpend, paysOwner } from "./wallet-state.js";

/** The first digits of the nonce of a renewal, merge or sweep. Its conflict with a deferred tap puts nobody on a deny list. */
const MAINTENANCE_MARKER = "5eeb5eeb5e";

const TRANSFER_TIMEOUT_MILLIS = 10_000;
const REGISTRATION_TIMEOUT_MILLIS = 2_000;

export type TransferOutcome = { spendId: Hex } & ({ kind: "accepted" } | { kind: "pending" } | Refused);

function isTransferOf(spend: Spend, recipient: Hex, amount: bigint): boolean {
  return getPayeeKey(spend) === recipient && sumAmounts(spend.inputs) === amount;
}

function ignoreCallError(error: unknown): undefined {
  if (error instanceof CallError) return undefined;
  throw error;
}

/** Signs spends to new locks, and submits them until the ledger has them or a gateway refuses them. */
export class TransferSender {
  /** `submitPending` skips these transfers, whose first submission is running. */
  readonly #sendingRecordKeys = new Set<string>();

  constructor(
    readonly context: WalletContext,
    readonly spends: SpendSigner,
    readonly earlier: EarlierTransfers,
    readonly synchronize: () => Promise<unknown>,
  ) {}

  async sendAmount(recipient: string, amount: bigint, options: RequestOptions | undefined): Promise<TransferOutcome> {
    const { context } = this;
    encode(amountCodec, amount);
    const owner = validatePublicKey(recipient);
    const requestKey = createRequestKey(context.state, options?.requestId);
    const select = () => {
      this.earlier.requireComplete();
      return this.spends.selectInputs(amount);
    };
    const recordRequest = (transfer: Spend) => [
      context.state.requests.set(requestKey, { transfer, funding: undefined, answeredAtMillis: undefined }),
    ];
    const isEqual = (spend: Spend | undefined) => spend !== undefined && isTransferOf(spend, owner, amount);
    const startTransfer = async (): Promise<TransferOutcome> => {
      const [paid, registeredNonce] = await Promise.all([
        this.earlier.findTransfer(requestKey, this.synchronize),
        this.#findRegisteredJavaNonce(requestKey),
      ]);
      const nonce = registeredNonce ?? (await this.earlier.selectNonce(requestKey));
      if (paid !== undefined && !isEqual(paid)) throw createReuseError(requestKey);
      if (paid !== undefined) return { spendId: computeSpendId(context.network.networkId, paid), kind: "accepted" };
      if (await this.earlier.fundings.findFunding(nonce)) throw createReuseError(requestKey);
      const [committees, timeMillis] = await context.readRecentCommittees();
      if (this.spends.maySelectExpiredLock(amount, timeMillis)) await this.synchronize();
      const isSource = ({ id }: Committee) => select()[0]?.provenLock.lock.terms.committeeId === id;
      const terms = await context.createTerms(
        owner,
        await context.requireCommittee(committees, owner, isSource),
        timeMillis,
      );
      const answer = (await this.sendInputs(select, terms, recordRequest, nonce)) as TransferOutcome;
      const spend = context.state.requests.entries.get(requestKey)?.transfer as Spend;
      return answer.kind === "refused" ? this.#readOutcome(spend, answer.code) : answer;
    };
    return context.queues.runInOrder(requestKey, async () => {
      const request = context.state.requests.entries.get(requestKey);
      const spend = request?.transfer;
      if (request !== undefined && !isEqual(spend)) throw createReuseError(requestKey);
      const outcome = await (spend === undefined
        ? startTransfer()
        : this.#repeatTransfer(spend, request?.answeredAtMillis !== undefined));
      if (outcome.kind !== "pending") await markAnswered(context.state, requestKey);
      return outcome;
    });
  }

  /**
   * Returns `undefined` if `select`, which runs when no other spend is being signed, finds no inputs. A refusal is a gateway's and
   * proves nothing, because that gateway holds the signed spend. The result of `listOtherChanges` is stored with the spend.
   * Without `nonce`, it is a maintenance spend.
   */
  sendInputs(
    select: () => readonly Selection[] | undefined,
    terms: LockTerms,
    listOtherChanges?: (spend: Spend) => Change[],
    nonce = MAINTENANCE_MARKER + generateHex(11),
  ) {
    return this.sendToPayee(select, { kind: "lock", terms }, listOtherChanges, nonce);
  }

  /** Like `sendInputs`, also to the owner's account. */
  async sendToPayee(
    select: () => readonly Selection[] | undefined,
    payee: Payee,
    listOtherChanges = (_: Spend): Change[] => [],
    nonce = generateHex(16),
  ) {
    const { state } = this.context;
    this.#sendingRecordKeys.add(nonce);
    try {
      const payment = await this.spends.signTransfer(select, payee, nonce, (signed) => [
        ...state.trackPayment(nonce, signed, "transfer"),
        ...listOtherChanges(signed.signedSpend.spend),
      ]);
      return payment && (await this.#submitTransfer(nonce, payment, false));
    } finally {
      this.#sendingRecordKeys.delete(nonce);
    }
  }

  listPending() {
    const { state } = this.context;
    return [...state.payments.entries].filter(
      ([key, record]) =>
        record.state === "transfer" && !this.#sendingRecordKeys.has(key) && !isConsumed(state, getSpend(record)),
    );
  }

  async submitPending(): Promise<void> {
    const transfers = this.listPending();
    await this.context.state.awaitDurability();
    await Promise.all(transfers.map(([key, { payment }]) => this.#submitTransfer(key, payment, true)));
  }

  /** The Java SDK may have registered the request under its own nonce. A transfer must then compete for that one. */
  async #findRegisteredJavaNonce(requestKey: string): Promise<Hex | undefined> {
    const { ledger, owner } = this.context;
    const nonce = this.earlier.deriveJavaNonces(requestKey).requestNonce;
    if (nonce === undefined) return undefined;
    const query = { owner, paymentId: { terminalId: 0n, nonce } };
    return (await ledger.getRegisteredTransfer(query, REGISTRATION_TIMEOUT_MILLIS).catch(ignoreCallError))?.paymentId
      .nonce;
  }

  async #repeatTransfer(spend: Spend, wasAnswered: boolean): Promise<TransferOutcome> {
    const { state } = this.context;
    await state.awaitDurability();
    const record = state.payments.entries.get(spend.paymentId.nonce);
    if (record === undefined || isConsumed(state, spend)) return this.#readOutcome(spend, "conflict");
    const answer = await this.#submitTransfer(spend.paymentId.nonce, record.payment, true, wasAnswered);
    return answer.kind === "refused" ? this.#readOutcome(spend, answer.code) : answer;
  }

  /** The coins are read before the decision, so consumed coins without a decision belong to another spend. */
  async #readOutcome(spend: Spend, code: RefusalCode): Promise<TransferOutcome> {
    const { ledger, network, state } = this.context;
    const spendId = computeSpendId(network.networkId, spend);
    let paid: Spend | undefined;
    try {
      await this.synchronize();
      const wasConsumed = isConsumed(state, spend);
      if (reachesPayee(await ledger.getSpendStatus(spend))) return { spendId, kind: "accepted" };
      // Another store of the key may have a spend of the same request: the registered one, or one that it sent without the ledger.
      paid = await this.earlier.findKnownTransfer(spend.paymentId.nonce);
      const registered = paid === undefined ? await this.#readRegisteredTransfer(spend) : { paid, maySettle: false };
      paid = registered.paid;
      if (paid === undefined && wasConsumed && !registered.maySettle) {
        paid = await this.earlier.fetchTransfer(spend.paymentId.nonce);
        if (paid === undefined) return { spendId, kind: "refused", code };
      }
    } catch (error) {
      // A `WalletError` of the synchronization concerns another operation.
      if (!(error instanceof CallError || error instanceof WalletError)) throw error;
    }
    if (paid === undefined) return { spendId, kind: "pending" };
    const paidId = computeSpendId(network.networkId, paid);
    if (!isTransferOf(paid, getPayeeKey(spend), sumAmounts(spend.inputs))) {
      throw createReuseError(`the request ID of transfer ${paidId}`);
    }
    return { spendId: paidId, kind: "accepted" };
  }

  /** Ignores `spend` itself. The store of the registered transfer may be lost, so this wallet has its coins released if they stay unsettled. */
  async #readRegisteredTransfer(spend: Spend): Promise<{ paid?: Spend; maySettle: boolean }> {
    const { ledger, network, state } = this.context;
    const registered = (await ledger.getRegisteredTransfer(spend)) ?? spend;
    if (computeSpendId(network.networkId, registered) === computeSpendId(network.networkId, spend)) {
      return { maySettle: false };
    }
    await this.synchronize();
    const maySettle = !isConsumed(state, registered);
    if (reachesPayee(await ledger.getSpendStatus(registered))) return { paid: registered, maySettle: false };
    await state.write(
      registered.inputs.flatMap(({ lockId, offset, amount }) => observeOffset(state, lockId, offset + amount)),
    );
    return { maySettle };
  }

  /** Lets the ledger decide which spend pays a request, among those that any stores of the key have created for it. */
  async #registerTransfer({ signedSpend: { spend }, locks }: Payment) {
    const { context } = this;
    const provenLock = locks[0] as ProvenLock;
    const operation = await context.signOperation({ kind: "registerTransfer", spend, provenLock }, 0n);
    // A required registration gets the ledger's own timeout, or a slow link would never complete one.
    const timeoutMillis = context.isOnlyCopy ? REGISTRATION_TIMEOUT_MILLIS : undefined;
    return (await context.ledger.submitOperation(operation, timeoutMillis).catch(ignoreCallError))?.outcome;
  }

  /**
   * Like `#registerTransfer`, for a spend that was signed earlier. Another store may since have paid its request without a
   * registration, as a supposed only copy or with an earlier release, so this also reads the key's transfers. The result is
   * `unverified` if the ledger registers the spend and does not answer that read.
   */
  async #verifyRegistration(payment: Payment) {
    const { ledger, network } = this.context;
    const { spend } = payment.signedSpend;
    const isRead = this.earlier.fetchTransfer(spend.paymentId.nonce).then(() => true, ignoreCallError);
    const [registration] = await Promise.all([this.#registerTransfer(payment), this.earlier.awaitPages(isRead)]);
    // The submission of a paid spend only fetches its certificate.
    const isUnverified =
      registration === "applied" &&
      !(await isRead) &&
      !(await ledger.getSpendStatus(spend).then(reachesPayee, ignoreCallError));
    const paid = (await this.earlier.findKnownTransfer(spend.paymentId.nonce)) ?? spend;
    if (computeSpendId(network.networkId, paid) !== computeSpendId(network.networkId, spend))
      return "already_registered";
    return isUnverified ? "unverified" : registration;
  }

  /** Only a wallet without copies submits an unregistered transfer, and not one that it has given up, which may have lost its registration. */
  async #registerAndSubmit(recordKey: string, payment: Payment, isRepeated: boolean, wasAnswered: boolean) {
    const { gateways, isOnlyCopy, state } = this.context;
    const { spend } = payment.signedSpend;
    const isAbandoned = () => state.payments.entries.get(recordKey)?.state !== "transfer";
    const registration =
      paysOwner(spend) || (wasAnswered && !isAbandoned())
        ? "applied"
        : await (isRepeated ? this.#verifyRegistration(payment) : this.#registerTransfer(payment));
    if (registration === "already_registered") return { kind: "refused", code: "conflict" } as const;
    if (registration === "unverified" || (registration !== "applied" && (!isOnlyCopy || isAbandoned()))) {
      return { kind: "pending" } as const;
    }
    const expectedAmount = sumAmounts(spend.inputs);
    const request = { credential: undefined, payment, expectedAmount, extraVotes: 0, includeCertificate: true };
    return gateways.submitPayment(request, new Deadline(TRANSFER_TIMEOUT_MILLIS));
  }

  /** `wasAnswered` means that its request has had a final result, so a transfer that is not given up was accepted. */
  async #submitTransfer(
    recordKey: string,
    payment: Payment,
    isRepeated: boolean,
    wasAnswered = false,
  ): Promise<TransferOutcome> {
    const { network, state } = this.context;
    const { spend } = payment.signedSpend;
    const outcome = await this.#registerAndSubmit(recordKey, payment, isRepeated, wasAnswered);
    const spendId = computeSpendId(network.networkId, spend);
    if (outcome.kind === "refused" && !isRetryable(outcome.code)) {
      await state.write([
        ...state.abandonTransfer(recordKey),
        ...(outcome.code === "conflict" ? state.recordForeignOffset() : []),
      ]);
      return { spendId, ...outcome };
    }
    const isAccepted = outcome.kind === "accepted" && this.#certifies(outcome.certificate, spendId);
    return { spendId, kind: isAccepted ? "accepted" : "pending" };
  }

  #certifies(certificate: Certificate | undefined, spendId: Hex): boolean {
    const { network, knownCommittees: committees } = this.context;
    const verdict = certificate && verifyCertificate({ ...network, committees }, certificate);
    return verdict?.valid === true && verdict.spendId === spendId;
  }
}
