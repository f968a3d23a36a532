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

const HEADER_BYTES = 12;
const MAX_BODY_BYTES = 8 << 20;
const MAX_QUEUED_BYTES = 32 << 20;
const PING_TIMEOUT_MILLIS = 4_000;
const FrameKind = { request: 1, response: 2, error: 3, ping: 4, pong: 5 } as const;
const errorCodec = struct({ code: enumeration(1, ERROR_CODES), message: string });

/** Keeps one TLS connection per endpoint, and opens it on first use. */
export class TlsTransport implements Transport {
  readonly #connections = new Map<string, Connection>();
  #isClosed = false;

  async call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: NoInfer<Q>, timeoutMillis: number): Promise<R> {
    if (this.#isClosed) throw new CallError("FAILED_PRECONDITION", "the client is closed");
    const name = formatEndpoint(endpoint);
    let connection = this.#connections.get(name);
    if (connection?.hasOtherTrust(endpoint))
      connection.close("the organization has changed its CA or revoked a certificate");
    if (connection === undefined || connection.isClosed) {
      connection = new Connection(endpoint, name);
      this.#connections.set(name, connection);
    }
    const response = await connection.call(method, encode(method.request, request), timeoutMillis);
    return decodeResponse(endpoint, method, response);
  }

  closeIdleConnection(endpoint: Endpoint): void {
    const connection = this.#connections.get(formatEndpoint(endpoint));
    if (connection?.isIdle) connection.close("the connection is idle");
  }

  close(): void {
    this.#isClosed = true;
    for (const connection of this.#connections.values()) connection.close("the client is closed");
  }
}

class Connection {
  readonly #socket: TLSSocket;
  readonly #calls = new Map<number, (result: Buffer | CallError) => void>();
  #lastCallId = 0;
  #input: Buffer = Buffer.alloc(0);
  #pingTimer: NodeJS.Timeout | undefined;

  constructor(
    readonly endpoint: Endpoint,
    readonly name: string,
  ) {
    const { host, port, caCertificate, revokedNames = [] } = endpoint;
    // The organization's CA identifies the server. The certificate chain is verified; only the host name is not.
    this.#socket = connect({
      host,
      port,
      ca: caCertificate,
      minVersion: "TLSv1.3",
      checkServerIdentity: (_, { subject }) =>
        revokedNames.includes(String(subject?.CN))
          ? new Error(`the certificate of ${subject.CN} is revoked`)
          : undefined,
    });
    this.#socket.setNoDelay(true).unref();
    this.#socket.on("error", (error) => this.close(error.message));
    this.#socket.on("close", () => this.close("the connection was closed"));
    this.#socket.on("data", (chunk: Buffer) => {
      try {
        this.#handleData(chunk);
      } catch (error) {
        this.close(String(error));
      }
    });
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
    return this.#socket.destroyed;
  }

  call(
    method: Pick<Method<never, unknown>, "id" | "isBackground">,
    body: Uint8Array,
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
      this.#calls.set(callId, completeCall);
      this.#writeFrame(FrameKind.request, method.id, callId, body);
    });
  }

  close(reason: string): void {
    this.#socket.destroy();
    clearTimeout(this.#pingTimer);
    for (const completeCall of this.#calls.values())
      completeCall(new CallError("UNAVAILABLE", `${this.name}: ${reason}`));
  }

  #sendPing(): void {
    if (this.#pingTimer !== undefined) return;
    this.#pingTimer = setTimeout(() => this.close("a ping timed out"), PING_TIMEOUT_MILLIS).unref();
    this.#writeFrame(FrameKind.ping, 0, 0, new Uint8Array());
  }

  #writeFrame(kind: number, methodId: number, callId: number, body: Uint8Array): void {
    const header = Buffer.of(1, kind, ...new Uint8Array(HEADER_BYTES - 2));
    header.writeUInt16BE(methodId, 2);
    header.writeUInt32BE(callId, 4);
    header.writeUInt32BE(body.length, 8);
    this.#socket.write(Buffer.concat([header, body]));
  }

  #handleData(chunk: Buffer): void {
    clearTimeout(this.#pingTimer);
    this.#pingTimer = undefined;
    this.#input = Buffer.concat([this.#input, chunk]);
    while (this.#input.length >= HEADER_BYTES) {
      const frame = this.#input;
      const bodyBytes = frame.readUInt32BE(8);
      requireValid(
        frame[0] === 1 && bodyBytes <= MAX_BODY_BYTES,
        `frame version=${frame[0]} or length=${bodyBytes} is invalid`,
      );
      if (frame.length < HEADER_BYTES + bodyBytes) return;
      this.#input = frame.subarray(HEADER_BYTES + bodyBytes);
      this.#handleFrame(
        frame.readUInt8(1),
        frame.readUInt32BE(4),
        frame.subarray(HEADER_BYTES, HEADER_BYTES + bodyBytes),
      );
    }
  }

  #handleFrame(kind: number, callId: number, body: Buffer): void {
    if (kind === FrameKind.response) {
      this.#calls.get(callId)?.(body);
    } else if (kind === FrameKind.error) {
      const { code, message } = decode(errorCodec, body);
      if (callId === 0) this.close(`${code}: ${message}`);
      else this.#calls.get(callId)?.(new CallError(code, message));
    } else {
      requireValid(kind === FrameKind.pong, `unexpected frame kind ${kind}`);
    }
  }
}
