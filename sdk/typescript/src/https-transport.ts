import { platform } from "#platform";
import { bytes, count, decode, encode, struct } from "./codec.js";
import { computeHash, generateHex, hashCodec, signatureCodec, verifySignature } from "./crypto.js";
import type { Network } from "./network.js";
import { RepeatingPoster } from "./repeating-poster.js";
import {
  CallError,
  decodeResponse,
  type Endpoint,
  ERROR_CODES,
  type ErrorCode,
  formatEndpoint,
  type Method,
  type Transport,
} from "./transport.js";

const MAX_TIMEOUT_MILLIS = 60_000;
/** The client waits this much longer than the gateway, so that a silent node does not count against the gateway. */
const RELAY_MARGIN_MILLIS = 1_000;
const RUN_ATTESTED_CALL = {
  id: 29,
  request: struct({ nonce: hashCodec, methodId: count, body: bytes }),
  response: struct({ body: bytes, signature: signatureCodec }),
};

const SIGNED_MESSAGE = /^\w+: ([0-9a-f]{128}) (.*)$/s;
/** These say nothing about the node's state: a gateway limits the size itself, and a key proof is valid on one gateway only. */
const UNSIGNED_ERRORS: readonly ErrorCode[] = ["TOO_LARGE", "UNAUTHENTICATED"];

export type TransportOptions = {
  /** The HTTPS base URLs of gateways, through whose wallet API all calls go. Required in a browser. */
  gatewayUrls?: readonly string[];
  transport?: Transport;
};

export function createTransport(network: Network, { transport, gatewayUrls }: TransportOptions): Transport {
  return transport ?? (gatewayUrls ? new HttpsTransport(network, gatewayUrls) : platform.createDirectTransport());
}

export function parseGatewayUrl(text: string): string {
  const url = new URL(text, globalThis.location?.href);
  const isLoopback = ["localhost", "127.0.0.1", "[::1]"].includes(url.hostname);
  if (url.protocol !== "https:" && !(url.protocol === "http:" && isLoopback)) {
    throw new RangeError(`each of gatewayUrls must start with https://, got "${text}"`);
  }
  return url.origin + url.pathname.replace(/\/$/, "");
}

/** Returns `undefined` for a body that is no error of the wallet API, such as the error page of a proxy. */
function parseError(status: number, body: Uint8Array): CallError | undefined {
  try {
    const { error } = JSON.parse(new TextDecoder().decode(body));
    const code = ERROR_CODES.find((name) => name.toLowerCase() === error.code);
    // A gateway without the wallet API answers 401.
    return code && status !== 401 ? new CallError(code, String(error.message)) : undefined;
  } catch {
    return undefined;
  }
}

/**
 * Reaches every node through one gateway's wallet API, and moves to the next gateway when that one fails. It accepts a
 * response or final error of the ledger or a guarantor only with that node's signature of this very call.
 */
export class HttpsTransport implements Transport {
  readonly #urls: readonly string[];
  readonly #posters: readonly RepeatingPoster[];
  readonly #urlIndexByRequest = new Map<AbortController, number>();
  /** A gateway that cannot reach a node may be cut off itself, so that node's calls move to the next one. */
  readonly #urlIndexByNode = new Map<string, number>();
  #urlIndex: number;
  #gatewayCount = 0;
  #isClosed = false;

  constructor(
    readonly network: Pick<Network, "networkId">,
    gatewayUrls: readonly string[],
  ) {
    if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls must not be empty");
    this.#urls = gatewayUrls.map(parseGatewayUrl);
    this.#posters = this.#urls.map(() => new RepeatingPoster());
    this.#urlIndex = Math.floor(Math.random() * gatewayUrls.length);
  }

  async call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: NoInfer<Q>, timeoutMillis: number): Promise<R> {
    const { attester } = endpoint;
    if (attester === undefined || method.needsNoAttestation)
      return this.#postCall(endpoint, method, request, timeoutMillis);
    const call = { nonce: generateHex(32), methodId: method.id, body: encode(method.request, request) };
    const urlIndex = this.#selectUrlIndex(endpoint);
    const isSigned = (domain: string, answer: Uint8Array, signature: string) => {
      const parts = [encode(count, attester.partitionIndex), encode(RUN_ATTESTED_CALL.request, call), answer];
      return verifySignature(attester.key, computeHash(this.network.networkId, domain, ...parts), signature);
    };
    const { body, signature } = await this.#postCall(endpoint, RUN_ATTESTED_CALL, call, timeoutMillis).catch(
      (error) => {
        if (!(error instanceof CallError) || error.retryable || this.#isClosed) throw error;
        const [, failureSignature, message = ""] = SIGNED_MESSAGE.exec(error.message) ?? [];
        const encodedCode = Uint8Array.of(ERROR_CODES.indexOf(error.code) + 1);
        if (failureSignature && isSigned("access/failure", encodedCode, failureSignature)) {
          throw new CallError(error.code, message);
        }
        this.#urlIndexByNode.set(formatEndpoint(endpoint), (urlIndex + 1) % this.#urls.length);
        if (UNSIGNED_ERRORS.includes(error.code)) throw error;
        throw new CallError(
          "UNAVAILABLE",
          `a gateway sent an error that ${formatEndpoint(endpoint)} has not signed: ${error.message}`,
        );
      },
    );
    if (!isSigned("access/answer", body, signature)) {
      this.#selectGatewayAfter(urlIndex);
      throw new CallError("UNAVAILABLE", `a gateway sent a response that ${formatEndpoint(endpoint)} has not signed`);
    }
    return decodeResponse(endpoint, method, body);
  }

  close(): void {
    this.#isClosed = true;
    for (const controller of this.#urlIndexByRequest.keys()) controller.abort();
  }

  async #postCall<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: Q, timeoutMillis: number): Promise<R> {
    this.#requireOpen();
    const urlIndex = this.#selectUrlIndex(endpoint);
    const baseUrl = this.#urls[urlIndex];
    const relayMillis = Math.min(Math.max(1, Math.ceil(timeoutMillis)), MAX_TIMEOUT_MILLIS);
    const query = new URLSearchParams({ node: formatEndpoint(endpoint), timeout_millis: String(relayMillis) });
    const controller = new AbortController();
    const requestBody = Uint8Array.from(encode(method.request, request));
    const timer = setTimeout(() => this.#handleSilence(controller, urlIndex), relayMillis + RELAY_MARGIN_MILLIS);
    if (method.isBackground) timer.unref?.();
    this.#urlIndexByRequest.set(controller, urlIndex);
    try {
      const url = `${baseUrl}/v1/wallet/calls/${method.id}?${query}`;
      const poster = this.#posters[urlIndex] as RepeatingPoster;
      const isRepeatable = method.isRepeatable?.(request) ?? false;
      const { status, body } = await poster.post(url, requestBody, controller.signal, isRepeatable);
      if (status === 200) return decode(method.response, body);
      throw parseError(status, body) ?? new Error(`HTTP status ${status}`);
    } catch (error) {
      this.#requireOpen();
      if (!(error instanceof CallError) || error.code === "OVERLOADED") this.#selectGatewayAfter(urlIndex);
      else if (error.retryable) this.#urlIndexByNode.set(formatEndpoint(endpoint), (urlIndex + 1) % this.#urls.length);
      if (error instanceof CallError) throw error;
      const reason = (error as Error).cause ?? error;
      throw new CallError(controller.signal.aborted ? "TIMEOUT" : "UNAVAILABLE", `${baseUrl} failed: ${reason}`);
    } finally {
      clearTimeout(timer);
      this.#urlIndexByRequest.delete(controller);
    }
  }

  /** The other calls through a silent gateway fail too, so that they are repeated at the next one. */
  #handleSilence(request: AbortController, silentIndex: number): void {
    request.abort();
    if (this.#urls.length === 1) return;
    for (const [other, urlIndex] of this.#urlIndexByRequest) if (urlIndex === silentIndex) other.abort();
  }

  /** The calls to different gateways start at different URLs, so that a hedge avoids a silent one. */
  #selectUrlIndex(endpoint: Endpoint): number {
    const node = formatEndpoint(endpoint);
    if (endpoint.attester === undefined && !this.#urlIndexByNode.has(node)) {
      this.#urlIndexByNode.set(node, (this.#urlIndex + this.#gatewayCount++) % this.#urls.length);
    }
    return this.#urlIndexByNode.get(node) ?? this.#urlIndex;
  }

  #selectGatewayAfter(failedIndex: number): void {
    const nextIndex = (failedIndex + 1) % this.#urls.length;
    if (this.#urlIndex === failedIndex) this.#urlIndex = nextIndex;
    for (const [node, index] of this.#urlIndexByNode)
      if (index === failedIndex) this.#urlIndexByNode.set(node, nextIndex);
  }

  #requireOpen(): void {
    if (this.#isClosed) throw new CallError("FAILED_PRECONDITION", "the client is closed");
  }
}
