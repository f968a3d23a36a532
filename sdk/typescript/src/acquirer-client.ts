import { ApiClient, type ApiOptions } from "./api-client.js";
import { type EventPage, type EventQuery, WebhookRegistry } from "./api-events.js";
import type { Hex } from "./codec.js";
import { computeOperationId, createOperationBody } from "./ledger.js";
import type { Signer } from "./signer.js";

const PATH = "/v1/acquirer";
const MAX_ITEMS = 1000;

export type AcquirerInfo = { networkId: Hex; reversalKey: Hex; partitionCount: number; name: string; scopes: string[] };

/** An absent field stays as it is, and null removes it. `replaceKey` revokes the current API key. */
type Change = { merchant: Hex; name?: string | null; status?: "active" | "revoked"; replaceKey?: boolean };

/** An account that is not bound to the acquirer yet needs the `signature` from {@link signMerchantConsent}. */
export type MerchantChange = Change & { signature?: Hex; reference?: string | null; maxAmount?: bigint | null };
export type TerminalChange = Change & { terminalId: bigint };

/** `apiKey` is only in the result of a change, and only if it is valid. */
type Entry = { merchant: Hex; name?: string; status: "active" | "revoked"; keyVersion: number; apiKey?: string };
export type MerchantEntry = Entry & { reference?: string; maxAmount?: bigint };
export type TerminalEntry = Entry & { terminalId: bigint };

/** Returns the signature with which the acquirer binds the account of `merchantKey` to itself, for ever. */
export async function signMerchantConsent(
  { networkId, reversalKey }: Pick<AcquirerInfo, "networkId" | "reversalKey">,
  merchantKey: Signer,
): Promise<Hex> {
  const body = createOperationBody(merchantKey.publicKey, { kind: "registerReversalKey", key: reversalKey }, 0n);
  return merchantKey.sign(computeOperationId(networkId, body));
}

/** The acquirer's API. `apiKey` must be one of the acquirer's keys. */
export class AcquirerClient {
  readonly webhooks: WebhookRegistry;
  readonly #api: ApiClient;

  constructor(options: ApiOptions) {
    this.#api = new ApiClient(options);
    this.webhooks = new WebhookRegistry(this.#api, `${PATH}/webhooks`);
  }

  getInfo(): Promise<AcquirerInfo> {
    return this.#api.sendRequest("GET", PATH);
  }

  /**
   * All calls with one `requestId` have one effect. More than 1,000 changes take several requests, of which a failure
   * leaves the earlier ones applied, and the later ones unsent.
   */
  changeMerchants(requestId: string, changes: readonly MerchantChange[]): Promise<MerchantEntry[]> {
    return this.#sendChanges("merchants", requestId, changes);
  }

  /** Like {@link changeMerchants}. */
  changeTerminals(requestId: string, changes: readonly TerminalChange[]): Promise<TerminalEntry[]> {
    return this.#sendChanges("terminals", requestId, changes);
  }

  listMerchants(): Promise<MerchantEntry[]> {
    return this.#api.listAll(`${PATH}/merchants`, "merchants", { limit: MAX_ITEMS });
  }

  listTerminals(merchant?: Hex): Promise<TerminalEntry[]> {
    return this.#api.listAll(`${PATH}/terminals`, "terminals", { limit: MAX_ITEMS, merchant });
  }

  /** Revokes the acquirer's own keys with `name` for ever. */
  async revokeAcquirerKey(name: string): Promise<void> {
    await this.#api.sendRequest("POST", `${PATH}/key-revocations`, { name });
  }

  /** Returns events of all merchants. With `partition`, several readers can share the feed. */
  readEvents(query: EventQuery & { partition?: number } = {}): Promise<EventPage> {
    return this.#api.sendRequest("GET", `${PATH}/events`, query);
  }

  async #sendChanges<R>(listName: string, requestId: string, changes: readonly Change[]): Promise<R[]> {
    const entries: R[] = [];
    for (let start = 0; start < changes.length; start += MAX_ITEMS) {
      const end = start + MAX_ITEMS;
      try {
        const response = await this.#api.sendRequest<Record<string, R[]>>("POST", `${PATH}/${listName}`, {
          requestId: start === 0 ? requestId : `${requestId}#${start}`,
          [listName]: changes.slice(start, end),
        });
        entries.push(...(response[listName] as R[]));
      } catch (error) {
        if (error instanceof Error && end < changes.length) {
          error.message += `. The changes from index ${end} on were not sent`;
        }
        throw error;
      }
    }
    return entries;
  }
}
