import { bytes, count, empty, encode, type Hex, list, string, struct } from "./codec.js";
import { computeHash, hashCodec, keyCodec, signatureCodec } from "./crypto.js";
import { type Lock, lockCodec } from "./objects.js";
import type { Signer } from "./signer.js";
import { CallError, type Endpoint, type Method, type Transport } from "./transport.js";

/** Less than the 30 s for which a challenge is at least valid. */
const CHALLENGE_REUSE_MILLIS = 20_000;
const GET_CHALLENGE = { id: 10, request: empty, response: hashCodec, needsNoAttestation: true };
const RUN_SIGNED_QUERY = {
  id: 11,
  request: struct({
    readerKey: keyCodec,
    challenge: hashCodec,
    methodId: count,
    body: bytes,
    locks: list(lockCodec),
    signature: signatureCodec,
  }),
};
const signedFieldsCodec = struct({ organization: string, challenge: hashCodec, methodId: count, body: bytes });

function isUnauthenticated(error: unknown): boolean {
  return error instanceof CallError && error.code === "UNAUTHENTICATED";
}

/** Adds a proof of `key` to the queries for which a server demands one. */
export class KeyProofTransport implements Transport {
  readonly #challengesByTarget = new Map<string, { challenge: Hex; expiryMillis: number }>();
  readonly #key: Signer;

  /** `listLocks` returns the locks whose IDs a request names. A guarantor needs them, since it stores no owners. */
  constructor(
    readonly delegate: Transport,
    readonly networkId: Hex,
    key: Signer,
    readonly listLocks: (lockIds: readonly Hex[]) => Lock[] = () => [],
  ) {
    this.#key = key;
  }

  async call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: NoInfer<Q>, timeoutMillis: number): Promise<R> {
    const endMillis = performance.now() + timeoutMillis;
    const getTimeoutMillis = () => Math.max(1, endMillis - performance.now());
    const sendSigned = async (challenge: Hex) => {
      const fields = {
        organization: endpoint.organization,
        challenge,
        methodId: method.id,
        body: encode(method.request, request),
      };
      const query = {
        ...fields,
        readerKey: this.#key.publicKey,
        locks: this.listLocks(method.listLockIds?.(request) ?? []),
        signature: await this.#key.sign(computeHash(this.networkId, "access/query", encode(signedFieldsCodec, fields))),
      };
      return this.delegate.call(
        endpoint,
        { ...RUN_SIGNED_QUERY, response: method.response },
        query,
        getTimeoutMillis(),
      );
    };

    const target = `${endpoint.host}:${endpoint.port}/${method.id}`;
    const cached = this.#challengesByTarget.get(target);
    try {
      return await (cached !== undefined && performance.now() < cached.expiryMillis
        ? sendSigned(cached.challenge)
        : this.delegate.call(endpoint, method, request, timeoutMillis));
    } catch (error) {
      if (!isUnauthenticated(error)) throw error;
    }
    const challenge = await this.delegate.call(endpoint, GET_CHALLENGE, undefined, getTimeoutMillis());
    this.#challengesByTarget.set(target, { challenge, expiryMillis: performance.now() + CHALLENGE_REUSE_MILLIS });
    return sendSigned(challenge).catch((error) => {
      throw isUnauthenticated(error)
        ? new CallError("UNAVAILABLE", "the connection changed during the key proof")
        : error;
    });
  }

  close(): void {
    this.delegate.close();
  }
}
