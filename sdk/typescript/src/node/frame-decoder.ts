import { requireValid } from "../codec.js";

export const HEADER_BYTES = 12;
export const FrameKind = { request: 1, response: 2, error: 3, ping: 4, pong: 5 } as const;
const MAX_BODY_BYTES = 8 << 20;
/** The code, the length and the message. */
const MAX_ERROR_BODY_BYTES = 1 + 2 + 4096;

export type Frame = { kind: number; callId: number; body: Buffer };

/** Splits a server's byte stream into frames. It copies each byte once. */
export class FrameDecoder {
  readonly #header = Buffer.alloc(HEADER_BYTES);
  #body: Buffer | undefined;
  /** Counts the bytes of `#body`, or of `#header` before that. */
  #receivedBytes = 0;

  /** `checkBody` throws if the frame is unexpected, or if there is no room for its body. */
  constructor(readonly checkBody: (kind: number, bodyBytes: number) => void) {}

  /** The size of the buffer of a partial frame. */
  get heldBytes(): number {
    return this.#body?.length ?? 0;
  }

  /** Yields the frames that `chunk` completes, and throws at an invalid header. */
  *decodeChunk(chunk: Buffer): Generator<Frame> {
    for (let offset = 0; offset < chunk.length;) {
      const copiedBytes = chunk.copy(this.#body ?? this.#header, this.#receivedBytes, offset);
      offset += copiedBytes;
      this.#receivedBytes += copiedBytes;
      if (this.#body === undefined && this.#receivedBytes === HEADER_BYTES) {
        this.#body = this.#allocateBody();
        this.#receivedBytes = 0;
      }
      const body = this.#body;
      if (body !== undefined && this.#receivedBytes === body.length) {
        this.discardFrame();
        yield { kind: this.#header.readUInt8(1), callId: this.#header.readUInt32BE(4), body };
      }
    }
  }

  discardFrame(): void {
    this.#body = undefined;
    this.#receivedBytes = 0;
  }

  #allocateBody(): Buffer {
    const [version, kind = 0] = this.#header;
    const bodyBytes = this.#header.readUInt32BE(8);
    requireValid(
      version === 1 && bodyBytes <= (kind === FrameKind.response ? MAX_BODY_BYTES : MAX_ERROR_BODY_BYTES),
      `frame version=${version} or length=${bodyBytes} is invalid`,
    );
    this.checkBody(kind, bodyBytes);
    return Buffer.alloc(bodyBytes);
  }
}
