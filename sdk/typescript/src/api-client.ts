import { parseGatewayUrl } from "./https-transport.js";
import { Deadline, sleep } from "./retry.js";

const DEFAULT_TIMEOUT_MILLIS = 30_000;
const ATTEMPT_TIMEOUT_MILLIS = 15_000;
const RETRY_DELAY_MILLIS = 500;
const BIGINT_FIELD = /(^amount|Amount|^terminalId)$/;

export type ApiOptions = {
  /** The HTTPS base URLs of the acquirer's gateways. */
  gatewayUrls: readonly string[];
  apiKey: string;
  /** The time for which each request is retried. Default: 30,000. */
  timeoutMillis?: number;
};

/** A request of the HTTP API has failed. After a retryable error it may have had its effect, so repeat it with the same IDs. */
export class ApiError extends Error {
  override readonly name = "ApiError";

  constructor(
    readonly code: string,
    message: string,
    readonly retryable: boolean,
    readonly param: string | null = null,
  ) {
    super(message);
  }
}

function toSnakeCase(name: string): string {
  return name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
}

/** The API takes a number that JSON would round as a decimal string. */
function toWireFormat(value: unknown): unknown {
  if (typeof value === "bigint") return Number.isSafeInteger(Number(value)) ? Number(value) : String(value);
  if (Array.isArray(value)) return value.map(toWireFormat);
  if (value === null || typeof value !== "object") return value;
  return Object.fromEntries(Object.entries(value).map(([name, field]) => [toSnakeCase(name), toWireFormat(field)]));
}

function fromWireFormat(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(fromWireFormat);
  if (value === null || typeof value !== "object") return value;
  const result: Record<string, unknown> = {};
  for (const [wireName, field] of Object.entries(value)) {
    const name = wireName.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
    result[name] = BIGINT_FIELD.test(name) ? BigInt(field as number | string) : fromWireFormat(field);
  }
  return result;
}

/** Calls the HTTP API, and tries the gateways in turn while they are unavailable. Fields are in camel case, and amounts are bigints. */
export class ApiClient {
  readonly #urls: readonly string[];
  readonly #apiKey: string;
  readonly #timeoutMillis: number;
  #urlIndex = 0;

  constructor({ gatewayUrls, apiKey, timeoutMillis = DEFAULT_TIMEOUT_MILLIS }: ApiOptions) {
    if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls must not be empty");
    this.#urls = gatewayUrls.map(parseGatewayUrl);
    this.#apiKey = apiKey;
    this.#timeoutMillis = timeoutMillis;
  }

  /** `fields` are the body of a POST, and otherwise the query. */
  async sendRequest<R>(method: "GET" | "POST" | "DELETE", path: string, fields: object = {}): Promise<R> {
    const entries = Object.entries(toWireFormat(fields) as object).filter(([, value]) => value !== undefined);
    const body = method === "POST" ? JSON.stringify(Object.fromEntries(entries)) : null;
    const query = body === null && entries.length > 0 ? `?${new URLSearchParams(entries)}` : "";
    const deadline = new Deadline(this.#timeoutMillis);
    for (;;) {
      const urlIndex = this.#urlIndex;
      const url = this.#urls[urlIndex] as string;
      let failure: unknown;
      try {
        const response = await fetch(url + path + query, {
          method,
          body,
          headers: { Authorization: `Bearer ${this.#apiKey}`, "Content-Type": "application/json" },
          redirect: "error",
          signal: AbortSignal.timeout(Math.ceil(Math.min(ATTEMPT_TIMEOUT_MILLIS, deadline.remainingMillis))),
        });
        const json = await response.json();
        if (response.status === 200) return fromWireFormat(json) as R;
        const { code, message, retryable, param } = json.error;
        failure = new ApiError(code, message, retryable, param);
        if (response.status < 500 && typeof code === "string") throw failure;
      } catch (error) {
        if (error instanceof ApiError) throw error;
        failure = (error as Error).cause ?? error;
      }
      if (deadline.remainingMillis <= RETRY_DELAY_MILLIS) throw new ApiError("unavailable", `${url}: ${failure}`, true);
      this.#urlIndex = (urlIndex + 1) % this.#urls.length;
      await sleep(RETRY_DELAY_MILLIS);
    }
  }

  /** Returns the items in the field `listName` of all pages. */
  async listAll<T>(path: string, listName: string, query: object): Promise<T[]> {
    const items: T[] = [];
    let cursor: unknown;
    do {
      const page = await this.sendRequest<Record<string, unknown>>("GET", path, { ...query, cursor });
      items.push(...(page[listName] as T[]));
      cursor = page.nextCursor;
    } while (cursor !== undefined);
    return items;
  }
}
