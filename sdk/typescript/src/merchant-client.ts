import { ApiClient, type ApiOptions } from "./api-client.js";
import { type EventPage, type EventQuery, type Period, WebhookRegistry } from "./api-events.js";
import type { Hex } from "./codec.js";
import type { PaymentId } from "./objects.js";

const PAGE_SIZE = 100;

/** `amount` includes `tipAmount`. */
export type ListedPayment = {
  id: string;
  spendId: Hex;
  paymentId: string;
  amount: bigint;
  status: string;
  paidAmount: bigint;
  refundedAmount: bigint;
  owedAmount: bigint;
  orderReference?: string;
  tipAmount?: bigint;
  ledgerTime?: string;
};

/** `netAmount` is what remains after refunds and reversals. Those reduce a tip only once the rest of its payment is paid back. */
export type PaymentList = { payments: ListedPayment[]; amount: bigint; netAmount: bigint; tipAmount: bigint };

function formatPaymentId(id: PaymentId | string): string {
  return typeof id === "string" ? id : `${id.terminalId}-${id.nonce}`;
}

/** The requests of a till and of its merchant's back office. A terminal's key reaches only that terminal's payments. */
export class MerchantClient {
  /** Its methods need the merchant's key. */
  readonly webhooks: WebhookRegistry;
  readonly #api: ApiClient;

  constructor(options: ApiOptions) {
    this.#api = new ApiClient(options);
    this.webhooks = new WebhookRegistry(this.#api, "/v1/webhooks");
  }

  /** Stores the reference of a tap, before or after it. It cannot be changed. */
  async addOrderReference(id: PaymentId | string, orderReference: string): Promise<void> {
    await this.#api.sendRequest("POST", "/v1/order-references", { paymentId: formatPaymentId(id), orderReference });
  }

  /** Records that `tipAmount` of the tap's whole `amount` is a tip. It cannot be changed. */
  async addTip(id: PaymentId | string, amount: bigint, tipAmount: bigint): Promise<void> {
    await this.#api.sendRequest("POST", "/v1/tips", { paymentId: formatPaymentId(id), amount, tipAmount });
  }

  /** Returns all payments of a period, newest first, with their totals. For one day, set `from` and `to` to it. */
  async listPayments(query: Period & { terminalId?: bigint } = {}): Promise<PaymentList> {
    const payments = await this.#api.listAll<ListedPayment>("/v1/payments", "payments", { ...query, limit: PAGE_SIZE });
    const list = { payments, amount: 0n, netAmount: 0n, tipAmount: 0n };
    for (const { amount, paidAmount, refundedAmount, owedAmount, tipAmount = 0n } of payments) {
      const remainder = paidAmount - refundedAmount - owedAmount;
      const netAmount = remainder > 0n ? remainder : 0n;
      list.amount += amount;
      list.netAmount += netAmount;
      list.tipAmount += tipAmount < netAmount ? tipAmount : netAmount;
    }
    return list;
  }

  /** It needs the merchant's key. */
  readEvents(query: EventQuery = {}): Promise<EventPage> {
    return this.#api.sendRequest("GET", "/v1/events", query);
  }
}
