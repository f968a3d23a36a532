import {
  bool,
  type Codec,
  count,
  empty,
  encode,
  type Hex,
  list,
  optional,
  requireValid,
  struct,
  u64,
  union,
  varint,
} from "./codec.js";
import { hashCodec, keyCodec } from "./crypto.js";
import type { Network } from "./network.js";
import {
  amountCodec,
  type Payment,
  paymentCodec,
  paymentIdCodec,
  provenLockCodec,
  type Spend,
  signedSpendCodec,
  spendCodec,
} from "./objects.js";
import { isRetryable, type RefusalCode, refusalCodeCodec } from "./refusals.js";
import { type Deadline, retryUntil } from "./retry.js";
import { CallError, type Endpoint, getOnlyElement, type Method, type Transport } from "./transport.js";
import { type Certificate, certificateCodec } from "./votes.js";

const MAX_REQUEST_TIMEOUT_MILLIS = 60_000;
const ATTEMPT_TIMEOUT_MILLIS = 5_000;
const SETTLEMENT_STATES = [
  "unknown",
  "received",
  "confirmed",
  "claimed",
  "voided",
  "refund_due",
  "refunded",
  "refund_owed",
] as const;

export type Credential = { merchant: Hex; terminalId: bigint | undefined; token: Hex };
export type Refused = { kind: "refused"; code: RefusalCode };
export type PaymentOutcome =
  { kind: "accepted"; certificate: Certificate | undefined } | Refused | { kind: "timed_out" } | { kind: "pending" };
export type SettlementAmounts = {
  /** What the ledger has credited to the payee for the spend, before refunds. */
  paidAmount: bigint;
  /** The part of `paidAmount` that the shopper has back or is certain to get back. */
  refundedAmount: bigint;
  /** What the payee must pay back as well, and is not known to have funded. */
  owedAmount: bigint;
};
type SettlementState = (typeof SETTLEMENT_STATES)[number];
type Settled<Fields, Kind = SettlementState> = Kind extends string ? { kind: Kind } & Fields : never;
export type SettlementOutcome = Refused | Settled<SettlementAmounts>;
export type PaymentRequest = {
  credential: Credential | undefined;
  payment: Payment;
  expectedAmount: bigint;
  extraVotes: number;
  includeCertificate: boolean;
};
export type Refund = { spend: Spend; refundId: bigint; amount: bigint };

const credentialCodec = struct<Credential>({ merchant: keyCodec, terminalId: optional(varint), token: hashCodec });
const refusedCodec = struct({ code: refusalCodeCodec });

export const paymentOutcomeCodec = union<PaymentOutcome | { kind: "in_progress" }>({
  accepted: [0, struct({ certificate: optional(certificateCodec) })],
  refused: [1, refusedCodec],
  timed_out: [2, struct({})],
  pending: [3, struct({})],
  in_progress: [4, struct({})],
});

const settlementAmountsCodec = struct<SettlementAmounts>({
  paidAmount: varint,
  refundedAmount: varint,
  owedAmount: varint,
});
const settlementVariants = SETTLEMENT_STATES.map((state, index) => [state, [index + 1, settlementAmountsCodec]]);
const settlementOutcomeCodec = union<SettlementOutcome>({
  refused: [0, refusedCodec],
  ...Object.fromEntries(settlementVariants),
});

type SettlementMethod<Q> = Method<readonly Q[], readonly SettlementOutcome[]>;

function defineSettlementMethod<Q>(id: number, request: Codec<Q>): SettlementMethod<Q> {
  return { id, request: list(request, 1024), response: list(settlementOutcomeCodec) };
}

const SUBMIT_PAYMENTS = {
  id: 400,
  request: list(
    struct({
      credential: optional(credentialCodec),
      payment: paymentCodec,
      expectedAmount: varint,
      timeoutMillis: count,
      extraVotes: count,
      includeCertificate: bool,
    }),
  ),
  response: list(paymentOutcomeCodec),
};
const paymentFields = { signedSpend: signedSpendCodec, locks: list(provenLockCodec) };
const REVERSE_PAYMENTS = defineSettlementMethod(
  405,
  struct({ paymentId: paymentIdCodec, credential: credentialCodec, ...paymentFields, awaitsFinality: bool }),
);
const REFUND_PAYMENTS = defineSettlementMethod(
  406,
  struct({ credential: credentialCodec, spend: spendCodec, refundId: u64, amount: amountCodec }),
);
const GET_PAYMENT_STATUS = defineSettlementMethod(407, struct({ credential: credentialCodec, spend: spendCodec }));
const COMPLETE_SPENDS = defineSettlementMethod(408, struct(paymentFields));
const GET_TIME_BOUND = { id: 404, request: empty, response: varint };

/** Parses an API key. The error does not repeat the key, which is a secret. */
export function parseCredential(apiKey: string): Credential {
  const [, merchant, terminal, token] = /^so1_([0-9a-f]{64})_(merchant|\d+)_([0-9a-f]{64})$/.exec(apiKey.trim()) ?? [];
  requireValid(
    merchant !== undefined && terminal !== undefined && token !== undefined,
    "apiKey is not so1_MERCHANT_TERMINAL_TOKEN",
  );
  const credential = { merchant, terminalId: terminal === "merchant" ? undefined : BigInt(terminal), token };
  encode(credentialCodec, credential);
  return credential;
}

export type GatewayOptions = {
  /** The organization whose gateways to use. Default: that of the first gateway group. */
  acquirer?: string;
  /** The silence after which a payment also goes to a second gateway. Default: 100. */
  hedgeDelayMillis?: number;
};

export class GatewayClient {
  readonly #endpoints: Endpoint[];

  constructor(
    readonly network: Network,
    readonly transport: Transport,
    readonly options: GatewayOptions,
  ) {
    this.#endpoints = network.getGatewayGroups(options.acquirer).flat();
  }

  /** Opens the connections, and returns the number of gateways that have a bound on ledger time. */
  async connect(): Promise<number> {
    const results = await Promise.allSettled(
      this.#endpoints.map((endpoint) =>
        this.transport.call(endpoint, GET_TIME_BOUND, undefined, ATTEMPT_TIMEOUT_MILLIS),
      ),
    );
    return results.filter(({ status }) => status === "fulfilled").length;
  }

  /**
   * Asks the preferred gateway, a second one after the hedge delay, and the next one after each retryable failure.
   * Returns `accepted` only before `deadline`. No other outcome rules out that another gateway has accepted.
   * No reversal follows a request without a credential, so after a second attempt its refusal becomes `pending`.
   */
  submitPayment(request: PaymentRequest, deadline: Deadline): Promise<PaymentOutcome> {
    const gateways = this.#getGateways(request.payment.signedSpend.spend);
    const timers: NodeJS.Timeout[] = [];
    let attemptCount = 0;
    let activeCount = 0;
    return new Promise<PaymentOutcome>((resolve, reject) => {
      const handleOutcome = (outcome: PaymentOutcome) => {
        activeCount--;
        const isFinal = outcome.kind === "accepted" || (outcome.kind === "refused" && !isRetryable(outcome.code));
        if (deadline.remainingMillis === 0) return resolve({ kind: "timed_out" });
        if (!isFinal) startAttempt();
        const isUndecided = outcome.kind === "refused" && request.credential === undefined && attemptCount > 1;
        if (isFinal || activeCount === 0) resolve(isUndecided ? { kind: "pending" } : outcome);
      };
      const startAttempt = () => {
        const gateway = gateways.shift();
        if (gateway === undefined) return;
        attemptCount++;
        activeCount++;
        this.#askGateway(gateway, request, deadline).then(handleOutcome, reject);
      };
      if (deadline.remainingMillis === 0) return resolve({ kind: "timed_out" });
      timers.push(
        setTimeout(() => resolve({ kind: "timed_out" }), deadline.remainingMillis),
        setTimeout(startAttempt, this.options.hedgeDelayMillis ?? 100),
      );
      startAttempt();
    }).finally(() => {
      gateways.length = 0;
      for (const timer of timers) clearTimeout(timer);
    });
  }

  /**
   * Makes one attempt. Successive values of `attemptIndex` select successive gateways. Requires that the terminal has
   * compared each payment's `paymentId` with the one that it issued, and never submits the payment again.
   */
  reversePayments(credential: Credential, payments: readonly Payment[], attemptIndex: number) {
    const gateway = this.#endpoints[attemptIndex % this.#endpoints.length] as Endpoint;
    const requests = payments.map((payment) => ({
      paymentId: payment.signedSpend.spend.paymentId,
      credential,
      ...payment,
      awaitsFinality: false,
    }));
    return this.transport.call(gateway, REVERSE_PAYMENTS, requests, ATTEMPT_TIMEOUT_MILLIS);
  }

  refundPayment(credential: Credential, refund: Refund, deadline: Deadline): Promise<SettlementOutcome> {
    return this.#callUntilFinal(REFUND_PAYMENTS, { credential, ...refund }, deadline);
  }

  getPaymentStatus(credential: Credential, spend: Spend, deadline: Deadline): Promise<SettlementOutcome> {
    return this.#callUntilFinal(GET_PAYMENT_STATUS, { credential, spend }, deadline);
  }

  /**
   * Asks a gateway to certify and submit a spend that the ledger has voided. `locks` may be empty. The outcome is
   * `voided` if the gateway has taken on the work.
   */
  completeSpend(payment: Payment, deadline: Deadline): Promise<SettlementOutcome> {
    return this.#callUntilFinal(COMPLETE_SPENDS, { ...payment, spend: payment.signedSpend.spend }, deadline);
  }

  #getGateways(spend: Spend): Endpoint[] {
    return this.network.getGateways(spend, this.options.acquirer);
  }

  async #askGateway(gateway: Endpoint, request: PaymentRequest, deadline: Deadline): Promise<PaymentOutcome> {
    try {
      while (deadline.remainingMillis > 0) {
        const timeoutMillis = Math.min(Math.max(1, Math.ceil(deadline.remainingMillis)), MAX_REQUEST_TIMEOUT_MILLIS);
        const outcomes = await this.transport.call(
          gateway,
          SUBMIT_PAYMENTS,
          [{ ...request, timeoutMillis }],
          timeoutMillis,
        );
        const outcome = getOnlyElement(outcomes);
        if (outcome.kind !== "in_progress") return outcome;
      }
    } catch (error) {
      if (!(error instanceof CallError)) throw error;
      if (error.code !== "TIMEOUT") return { kind: "refused", code: "unavailable" };
    }
    return { kind: "timed_out" };
  }

  #callUntilFinal<Q>(
    method: SettlementMethod<Q>,
    request: NoInfer<Q> & { spend: Spend },
    deadline: Deadline,
  ): Promise<SettlementOutcome> {
    const gateways = this.#getGateways(request.spend);
    return retryUntil(`gateway method ${method.id}`, deadline, async (attemptIndex) => {
      const gateway = gateways[attemptIndex % gateways.length] as Endpoint;
      const timeoutMillis = Math.min(deadline.remainingMillis, ATTEMPT_TIMEOUT_MILLIS);
      const outcome = getOnlyElement(await this.transport.call(gateway, method, [request], timeoutMillis));
      if (outcome.kind === "refused" && isRetryable(outcome.code))
        throw new CallError("UNAVAILABLE", `refused with ${outcome.code}`);
      return outcome;
    });
  }
}
