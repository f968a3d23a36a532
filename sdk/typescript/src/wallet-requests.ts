import { encode, type Hex, varint } from "./codec.js";
import { computeHash } from "./crypto.js";
import { computeOperationId, type SignedOperation } from "./ledger.js";
import type { Lock } from "./objects.js";
import { WalletError } from "./wallet-error.js";
import type { WalletState } from "./wallet-state.js";

const MAX_REQUEST_ID_LENGTH = 64;

export type RequestOptions = {
  /** 1 to 64 characters that the caller chooses, such as an order number. All calls with one ID have one effect. */
  requestId?: string;
};

export function createRequestKey(requestId: string | undefined): string {
  if (typeof requestId !== "string") {
    throw new TypeError(`the option requestId must be a string, such as an order number, got type=${typeof requestId}`);
  }
  if (!(requestId.length > 0 && requestId.length <= MAX_REQUEST_ID_LENGTH)) {
    throw new RangeError(`requestId must be a string of 1 to ${MAX_REQUEST_ID_LENGTH} characters, got "${requestId}"`);
  }
  return `requestId=${requestId}`;
}

export function createReuseError(requestKey: string): WalletError {
  return new WalletError("payment_id_reused", `${requestKey} was used with other arguments`);
}

/** Only an answered request expires, so that a call with an unknown outcome can be repeated at any later time. */
export async function markAnswered(state: WalletState, requestKey: string): Promise<void> {
  const request = state.requests.entries.get(requestKey);
  if (request !== undefined)
    await state.write([state.requests.set(requestKey, { ...request, answeredAtMillis: state.clock.timeMillis })]);
}

/** Returns the lock of a wallet's own funding, which has exactly one. */
export function computeFundedLock(networkId: Hex, { body }: SignedOperation): Lock {
  const order = body.operation.kind === "fund" ? body.operation.locks[0] : undefined;
  if (order === undefined) throw new TypeError(`an operation of kind=${body.operation.kind} funds no lock`);
  return {
    ...order,
    fundingId: computeHash(networkId, "ledger/funding", computeOperationId(networkId, body), encode(varint, 0n)),
  };
}
