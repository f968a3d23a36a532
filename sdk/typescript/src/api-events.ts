import type { ApiClient } from "./api-client.js";
import type { Hex } from "./codec.js";

export type PaymentEvent = {
  eventId: string;
  type: string;
  height: number;
  ledgerTime: string;
  merchant: Hex;
  amount: bigint;
  spendId: Hex;
  paymentId: string;
  orderReference?: string;
  tipAmount?: bigint;
  refundId?: string;
};

/** Ask for `nextCursor` at once while `hasMore`, and otherwise after a pause. */
export type EventPage = { events: PaymentEvent[]; nextCursor: string; hasMore: boolean; confirmedHeight: number };

/** `from` and `to` are days such as `2027-01-31`, both included, or RFC 3339 times. */
export type Period = { from?: string; to?: string; timeZone?: string };
export type EventQuery = Period & { cursor?: string | undefined; limit?: number; type?: string };

/** Without `cursor`, it starts with the ledger's current batch. */
export type NewWebhook = { webhookId: string; url: string; maxBatchSize?: number; cursor?: string };

/** The endpoint has acknowledged every event before `cursor`. */
export type WebhookStatus = Required<NewWebhook> & { failureCount: number; lastError?: string };

/** The webhooks of a merchant or of the acquirer. */
export class WebhookRegistry {
  constructor(
    private readonly api: ApiClient,
    private readonly path: string,
  ) {}

  /** An equal call returns the same webhook. It has `secret` only for 10 minutes, and until a list has shown the webhook. */
  createWebhook(webhook: NewWebhook): Promise<WebhookStatus & { secret: string }> {
    return this.api.sendRequest("POST", this.path, webhook);
  }

  listWebhooks(): Promise<WebhookStatus[]> {
    return this.api.listAll(this.path, "webhooks", {});
  }

  async deleteWebhook(webhookId: string): Promise<void> {
    await this.api.sendRequest("DELETE", `${this.path}/${encodeURIComponent(webhookId)}`);
  }
}
