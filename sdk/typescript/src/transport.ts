import { type Codec, decode, type Hex } from "./codec.js";

export const ERROR_CODES = [
  "MALFORMED",
  "TOO_LARGE",
  "UNSUPPORTED_VERSION",
  "UNKNOWN_METHOD",
  "UNAUTHENTICATED",
  "FORBIDDEN",
  "INVALID_ARGUMENT",
  "NOT_FOUND",
  "FAILED_PRECONDITION",
  "OVERLOADED",
  "UNAVAILABLE",
  "TIMEOUT",
  "INTERNAL",
] as const;
const RETRYABLE_ERRORS: readonly ErrorCode[] = ["UNKNOWN_METHOD", "OVERLOADED", "UNAVAILABLE", "TIMEOUT", "INTERNAL"];

export type ErrorCode = (typeof ERROR_CODES)[number];
export type Endpoint = {
  organization: string;
  host: string;
  port: number;
  caCertificate: string;
  /** The common names of the certificates that the organization has revoked. */
  revokedNames?: readonly string[];
  /** What identifies the node's responses when a gateway relays them. A gateway itself has none. */
  attester?: { key: Hex; partitionIndex: number };
};
export type Method<Request, Response> = {
  id: number;
  request: Codec<Request>;
  response: Codec<Response>;
  /** Whether a forged response is harmless, or fails a check of its own. */
  needsNoAttestation?: boolean;
  /** Whether a Node.js process may exit during the call. */
  isBackground?: boolean;
  /**
   * Returns whether `request` may be sent once more after a lost connection. The caller then sees only the second
   * response, and must not conclude from a refusal that the request had no effect.
   */
  isRepeatable?(request: Request): boolean;
  /** Returns the IDs of the locks that a key proof for `request` must enclose. */
  listLockIds?(request: Request): readonly Hex[];
};

/** A call failed. After `UNAVAILABLE` or `TIMEOUT` its effect is unknown. */
export class CallError extends Error {
  override readonly name = "CallError";
  readonly retryable: boolean;

  constructor(
    readonly code: ErrorCode,
    message: string,
  ) {
    super(`${code}: ${message}`);
    this.retryable = RETRYABLE_ERRORS.includes(code);
  }
}

export interface Transport {
  /** Sends one request, and repeats it only as `Method.isRepeatable` allows. Rejects with `CallError`. */
  call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: NoInfer<Q>, timeoutMillis: number): Promise<R>;
  /** Closes the connection to `endpoint` unless a call uses it. A later call opens a new one. */
  closeIdleConnection?(endpoint: Endpoint): void;
  close(): void;
}

export function formatEndpoint({ organization, host, port }: Endpoint): string {
  return `${organization}@${host}:${port}`;
}

export function decodeResponse<R>(
  endpoint: Endpoint,
  { id, response }: Pick<Method<never, R>, "id" | "response">,
  body: Uint8Array,
): R {
  try {
    return decode(response, body);
  } catch (error) {
    throw new CallError(
      "MALFORMED",
      `the response of ${formatEndpoint(endpoint)} to method ${id} is invalid: ${error}`,
    );
  }
}

/** Returns the answer in the response to a list of one request. */
export function getOnlyElement<T>(response: readonly T[]): T {
  if (response.length !== 1) throw new CallError("MALFORMED", `expected 1 answer, got ${response.length}`);
  return response[0] as T;
}
