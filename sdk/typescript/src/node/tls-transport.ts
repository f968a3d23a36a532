import { connect, type TLSSocket } from "node:tls";
import { decode, encode, enumeration, requireValid, string, struct } from "../codec.js";
import {
  CallError,
  decodeResponse,
  type Endpoint,
  ERROR_CODES,
  formatEndpoint,
  type Method,
  type Transport,
} from "../transport.js";
import { type Frame, FrameDecoder, FrameKind, HEADER_BYTES } from "./frame-decoder.js";
import { createLookupOptions, type HostLookup, lookUpHost } from "./host-lookup.js";
import { SilenceDetector } from "./silence-detector.js";

/** The partial responses of all servers of one organization. */
const MAX_PARTIAL_BYTES = 16 << 20;
/** An operator's routing table can name a new address for each call. Beyond this many, its idle connections are closed. */
const MAX_CONNECTIONS_PER_ORGANIZATION = 64;
const MAX_QUEUED_BYTES = 32 << 20;
const PING_TIMEOUT_MILLIS = 4_000;
/** Below the 30 s after which the strictest NATs forget an idle connection. */
const KEEPALIVE_IDLE_MILLIS = 15_000;
const REPLACEMENT_TIMEOUT_MILLIS = 3_000;
/** Follows a replacement that was not needed, so that the clients of a slow server add few handshakes to its load. */
const REPLACEMENT_PAUSE_MILLIS = 30_000;
const MAX_FAILED_ADDRESSES = 32;
const errorCodec = struct({ code: enumeration(1, ERROR_CODES), message: string });

type PendingCall = {
  complete(result: Buffer | CallError): void;
  writeMillis: number;
  /** The request, if it may be written once more. */
  repeatableFrame: Buffer | undefined;
};

function encodeFrame(kind: number, methodId: number, callId: number, body: Uint8Array): Buffer {
  const header = Buffer.of(1, kind, ...new Uint8Array(HEADER_BYTES - 2));
  header.writeUInt16BE(methodId, 2);
  header.writeUInt32BE(callId, 4);
  header.writeUInt32BE(body.length, 8);
  return Buffer.concat([header, body]);
}

const PING_FRAME = encodeFrame(FrameKind.ping, 0, 0, new Uint8Array());

/** Keeps one TLS connection per endpoint, and opens it on first use. */
export class TlsTransport implements Transport {
  /** The connections of each organization by endpoint, the most recently used last. */
  readonly #connections = new Map<string, Map<string, Connection>>();
  #isClosed = false;

  constructor(readonly lookUp: HostLookup = lookUpHost) {}

  async call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: NoInfer<Q>, timeoutMillis: number): Promise<R> {
    if (this.#isClosed) throw new CallError("FAILED_PRECONDITION", "the client is closed");
    const name = formatEndpoint(endpoint);
    const connections = this.#connections.get(endpoint.organization) ?? new Map<string, Connection>();
    this.#connections.set(endpoint.organization, connections);
    let connection = connections.get(name);
    if (connection?.hasOtherTrust(endpoint))
      connection.close("the organization has changed its CA or revoked a certificate");
    if (connection === undefined || connection.isClosed) {
      const countPartialBytes = () => [...connections.values()].reduce((sum, { heldBytes }) => sum + heldBytes, 0);
      connection = new Connection(endpoint, name, this.lookUp, countPartialBytes, connection?.failedAddresses ?? []);
    }
    connections.delete(name);
    closeSurplusConnections(connections);
    connections.set(name, connection);
    const isRepeatable = method.isRepeatable?.(request) ?? false;
    const response = await connection.call(method, encode(method.request, request), isRepeatable, timeoutMillis);
    return decodeResponse(endpoint, method, response);
  }

  closeIdleConnection(endpoint: Endpoint): void {
    const connection = this.#connections.get(endpoint.organization)?.get(formatEndpoint(endpoint));
    if (connection?.isIdle) connection.close("the connection is idle");
  }

  close(): void {
    this.#isClosed = true;
    for (const connections of this.#connections.values())
      for (const connection of connections.values()) connection.close("the client is closed");
  }
}

function closeSurplusConnections(connections: Map<string, Connection>): void {
  for (const [name, connection] of connections) {
    if (connections.size < MAX_CONNECTIONS_PER_ORGANIZATION) return;
    if (!connection.isIdle) continue;
    connection.close("the connection is idle");
    connections.delete(name);
  }
}

/**
 * The calls to one endpoint. When a new socket replaces one that was reset or is silent, the unanswered requests that are
 * repeatable are sent once more, and the others fail.
 */
class Connection {
  readonly #calls = new Map<number, PendingCall>();
  #socket: TLSSocket;
  #replacement: TLSSocket | undefined;
  #replacementResumeMillis = 0;
  #address: string | undefined;
  /** Undefined until the handshake of `#socket` completes. */
  #silenceDetector: SilenceDetector | undefined;
  #lastCallId = 0;
  readonly #decoder = new FrameDecoder((kind, bodyBytes) => this.#checkFrame(kind, bodyBytes));
  /** The requests and pings that the server has yet to answer. */
  #unansweredCount = 0;
  #pingTimer: NodeJS.Timeout | undefined;
  #isClosed = false;

  /** `failedAddresses` took a connection but completed no handshake. They are tried last, the most recent at the end. */
  constructor(
    readonly endpoint: Endpoint,
    readonly name: string,
    readonly lookUp: HostLookup,
    readonly countPartialBytes: () => number,
    public failedAddresses: readonly string[],
  ) {
    try {
      this.#socket = this.#openSocket();
    } catch (error) {
      // The address and the CA are an operator's own words.
      throw new CallError("UNAVAILABLE", `${name}: ${error}`);
    }
  }

  get heldBytes(): number {
    return this.#decoder.heldBytes;
  }

  hasOtherTrust({ caCertificate, revokedNames = [] }: Endpoint): boolean {
    return (
      caCertificate !== this.endpoint.caCertificate ||
      revokedNames.some((name) => !this.endpoint.revokedNames?.includes(name))
    );
  }

  get isIdle(): boolean {
    return this.#calls.size === 0;
  }

  get isClosed(): boolean {
    return this.#isClosed;
  }

  call(
    method: Pick<Method<never, unknown>, "id" | "isBackground">,
    body: Uint8Array,
    isRepeatable: boolean,
    timeoutMillis: number,
  ): Promise<Buffer> {
    if (this.#socket.writableLength > MAX_QUEUED_BYTES)
      throw new CallError("OVERLOADED", `the queue for ${this.name} is full`);
    const callId = (this.#lastCallId % 0xffff_ffff) + 1;
    this.#lastCallId = callId;
    return new Promise((resolve, reject) => {
      const completeCall = (result: Buffer | CallError) => {
        clearTimeout(timer);
        this.#calls.delete(callId);
        if (result instanceof CallError) reject(result);
        else resolve(result);
      };
      const timer = setTimeout(() => {
        completeCall(new CallError("TIMEOUT", `${this.name} did not answer in ${Math.round(timeoutMillis)} ms`));
        this.#sendPing();
      }, timeoutMillis);
      if (method.isBackground) timer.unref();
      const frame = encodeFrame(FrameKind.request, method.id, callId, body);
      const repeatableFrame = isRepeatable ? frame : undefined;
      this.#calls.set(callId, { complete: completeCall, writeMillis: performance.now(), repeatableFrame });
      this.#writeFrame(frame);
      this.#silenceDetector?.recordWrite();
    });
  }

  close(reason: string): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    const address = this.#address;
    if (address !== undefined && this.#silenceDetector === undefined) {
      const others = this.failedAddresses.filter((other) => other !== address);
      this.failedAddresses = [...others, address].slice(-MAX_FAILED_ADDRESSES);
    }
    this.#socket.destroy();
    this.#replacement?.destroy();
    this.#decoder.discardFrame();
    this.#stopTimers();
    for (const call of this.#calls.values()) call.complete(new CallError("UNAVAILABLE", `${this.name}: ${reason}`));
  }

  /** A later socket uses the address of the first, so that it does not wait for DNS. */
  #openSocket(): TLSSocket {
    const { host, port, caCertificate, revokedNames = [] } = this.endpoint;
    const getRank = ({ address }: { address: string }) => this.failedAddresses.indexOf(address);
    let startMillis = performance.now();
    // The organization's CA identifies the server. The certificate chain is verified; only the host name is not.
    const socket = connect({
      host: this.#address ?? host.replace(/^\[(.*)\]$/, "$1"),
      port,
      ...createLookupOptions(async (name) =>
        [...(await this.lookUp(name))].sort((first, second) => getRank(first) - getRank(second)),
      ),
      ca: caCertificate,
      minVersion: "TLSv1.3",
      checkServerIdentity: (_, { subject }) =>
        revokedNames.includes(String(subject?.CN))
          ? new Error(`the certificate of ${subject.CN} is revoked`)
          : undefined,
    });
    socket.unref();
    socket.on("connect", () => {
      socket.setNoDelay(true).setKeepAlive(true, KEEPALIVE_IDLE_MILLIS);
      this.#address = socket.remoteAddress;
      startMillis = performance.now();
    });
    socket.on("secureConnect", () => this.#handleHandshake(socket, performance.now() - startMillis));
    socket.on("error", (error) => {
      const causes: Error[] = error instanceof AggregateError ? error.errors : [error];
      this.#handleSocketLoss(socket, causes.map(({ message }) => message).join("; "));
    });
    socket.on("end", () => this.#handleSocketLoss(socket, "the connection was closed"));
    socket.on("close", () => this.#handleSocketLoss(socket, "the connection was closed"));
    socket.on("data", (chunk: Buffer) => {
      try {
        if (socket === this.#socket) this.#handleData(chunk);
      } catch (error) {
        this.close(String(error));
      }
    });
    return socket;
  }

  #handleHandshake(socket: TLSSocket, roundTripMillis: number): void {
    if (socket === this.#replacement) this.#switchSocket(socket, "the connection was silent and has been replaced");
    this.#silenceDetector = new SilenceDetector(
      roundTripMillis,
      () => this.#writeFrame(PING_FRAME),
      () => this.#openReplacement(),
    );
    if (!this.isIdle) this.#silenceDetector.recordWrite();
  }

  #openReplacement(): void {
    if (this.#replacement !== undefined || performance.now() < this.#replacementResumeMillis) return;
    const socket = this.#openSocket();
    this.#replacement = socket;
    // A server that has taken the TCP connection is slow, and a further attempt would add to its load.
    setTimeout(() => socket.connecting && socket.destroy(), REPLACEMENT_TIMEOUT_MILLIS).unref();
  }

  #handleSocketLoss(socket: TLSSocket, reason: string): void {
    if (this.#isClosed) return;
    if (socket === this.#replacement) {
      this.#replacement = undefined;
      // The next request starts another attempt.
      this.#silenceDetector?.reset();
    } else if (socket === this.#socket) {
      const hasRepeatableCall = [...this.#calls.values()].some((call) => call.repeatableFrame !== undefined);
      if (this.#silenceDetector === undefined || !hasRepeatableCall) this.close(reason);
      else this.#switchSocket(this.#replacement ?? this.#openSocket(), reason);
    }
  }

  #switchSocket(socket: TLSSocket, reason: string): void {
    this.#socket.destroy();
    this.#stopTimers();
    this.#socket = socket;
    this.#replacement = undefined;
    this.#silenceDetector = undefined;
    this.#decoder.discardFrame();
    this.#unansweredCount = 0;
    for (const call of this.#calls.values()) {
      if (call.repeatableFrame === undefined) call.complete(new CallError("UNAVAILABLE", `${this.name}: ${reason}`));
      else this.#writeFrame(call.repeatableFrame);
      call.repeatableFrame = undefined;
    }
  }

  #stopTimers(): void {
    this.#silenceDetector?.reset();
    clearTimeout(this.#pingTimer);
    this.#pingTimer = undefined;
  }

  #sendPing(): void {
    if (this.#pingTimer !== undefined) return;
    this.#pingTimer = setTimeout(() => this.close("a ping timed out"), PING_TIMEOUT_MILLIS).unref();
    this.#writeFrame(PING_FRAME);
  }

  #writeFrame(frame: Buffer): void {
    this.#unansweredCount++;
    this.#socket.write(frame);
  }

  #handleData(chunk: Buffer): void {
    this.#stopTimers();
    if (this.#replacement !== undefined) {
      this.#replacement.destroy();
      this.#replacement = undefined;
      this.#replacementResumeMillis = performance.now() + REPLACEMENT_PAUSE_MILLIS;
    }
    for (const frame of this.#decoder.decodeChunk(chunk)) this.#handleFrame(frame);
  }

  #checkFrame(kind: number, bodyBytes: number): void {
    // One further frame may say why the server closes the connection.
    requireValid(--this.#unansweredCount >= (kind === FrameKind.error ? -1 : 0), "a frame answers no request");
    requireValid(
      this.countPartialBytes() + bodyBytes <= MAX_PARTIAL_BYTES,
      `this organization's partial responses exceed ${MAX_PARTIAL_BYTES} bytes`,
    );
  }

  #handleFrame({ kind, callId, body }: Frame): void {
    const call = this.#calls.get(callId);
    if (call !== undefined) this.#silenceDetector?.recordLatency(performance.now() - call.writeMillis);
    if (kind === FrameKind.response) {
      call?.complete(body);
    } else if (kind === FrameKind.error) {
      const { code, message } = decode(errorCodec, body);
      if (callId === 0) this.close(`${code}: ${message}`);
      else call?.complete(new CallError(code, message));
    } else {
      requireValid(kind === FrameKind.pong, `unexpected frame kind ${kind}`);
    }
  }
}
