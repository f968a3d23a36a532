import { encode, type Hex, varint } from "./codec.js";
import { computeHash } from "./crypto.js";
import { computeOperationId, type SignedOperation } from "./ledger.js";
import { computeLockId, type Lock, type Spend, sumAmounts } from "./objects.js";
import type { Change } from "./store.js";
import { WalletError } from "./wallet-error.js";
import { findOwnNewLock, listMoveTargets, type WalletState } from "./wallet-state.js";

const MAX_REQUEST_ID_LENGTH = 64;
/** As `InvisibleCharacters` in Java: a space is visible only between words. U+2800 is the blank of Braille. */
const INVISIBLE_PATTERN = /^\p{Zs}|\p{Zs}$|[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}\u2800]/u;
/** Twice the promised 24 h, because ledger time runs fast after an outage. */
const RETENTION_MILLIS = 48n * 3_600_000n;

export type RequestOptions = {
  /** 1 to 64 characters that the caller chooses, such as an order number. All calls with one ID have one effect. */
  requestId?: string;
};

export function createRequestKey({ requests }: WalletState, requestId: string | undefined): string {
  if (typeof requestId !== "string") {
    throw new TypeError(`the option requestId must be a string, such as an order number, got type=${typeof requestId}`);
  }
  if (!(requestId.length > 0 && requestId.length <= MAX_REQUEST_ID_LENGTH)) {
    throw new RangeError(`requestId must be a string of 1 to ${MAX_REQUEST_ID_LENGTH} characters, got "${requestId}"`);
  }
  const requestKey = `requestId=${requestId}`;
  // In Node.js, version 0.3.0 stored every unpaired surrogate as U+FFFD.
  const replacedKey = requestKey.replace(/\p{Surrogate}/gu, "\uFFFD");
  const storedKey = [requestKey, replacedKey].find((key) => requests.entries.has(key));
  if (storedKey !== undefined) return storedKey;
  const invisible = INVISIBLE_PATTERN.exec(requestId);
  if (invisible !== null) {
    const codePoint = invisible[0].codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0");
    throw new RangeError(`requestId has the invisible character U+${codePoint} at index ${invisible.index}`);
  }
  if (replacedKey !== requestKey) {
    throw new RangeError(
      "requestId must be valid Unicode, but has an unpaired surrogate, as after a cut inside a character",
    );
  }
  // The prefix keeps a new ID with U+FFFD from being taken for one of version 0.3.0.
  return requestId.includes("\uFFFD") ? `literal ${requestKey}` : requestKey;
}

/** Returns the key of a funding without a request ID. */
export function createAmountKey(amount: bigint): string {
  return `funding of amount=${amount}`;
}

/** Forgets the request without an ID that has signed `signed`, so that an equal call is a new funding. */
export function deleteAmountRequest(
  networkId: Hex,
  { requests, movedLockIds }: WalletState,
  signed: SignedOperation,
): Change[] {
  const requestKey = createAmountKey(sumFunding(signed));
  const funding = requests.entries.get(requestKey)?.funding;
  return funding && computeOperationId(networkId, funding.body) === computeOperationId(networkId, signed.body)
    ? [requests.delete(requestKey), movedLockIds.delete(requestKey)]
    : [];
}

/**
 * Call this once the wallet tracks `spend`. A move takes the request of a funding without an ID along, and a payment from its
 * coins ends it. Once the coins have left through a return balance or the account, any payment may be from them.
 */
export function trackFundedCoins(networkId: Hex, state: WalletState, spend: Spend): Change[] {
  const canHoldUnsignedCoins = (lockId: Hex) => {
    const record = state.locks.entries.get(lockId);
    return record ? record.nextOffset < record.lock.amount : listMoveTargets(networkId, state).has(lockId);
  };
  const [targetId] = findOwnNewLock(networkId, spend) ?? [];
  return [...state.requests.entries].flatMap(([requestKey, { funding, answeredAtMillis }]) => {
    if (funding === undefined || answeredAtMillis !== undefined) return [];
    if (requestKey !== createAmountKey(sumFunding(funding))) return [];
    const movedIds = state.movedLockIds.entries.get(requestKey) ?? [];
    const lockIds = [...listFundedLocks(networkId, funding).map((lock) => computeLockId(networkId, lock)), ...movedIds];
    const isSource = spend.inputs.some(({ lockId }) => lockIds.includes(lockId));
    if (targetId === undefined) {
      return isSource || !lockIds.some(canHoldUnsignedCoins) ? deleteAmountRequest(networkId, state, funding) : [];
    }
    return isSource ? state.movedLockIds.set(requestKey, [...movedIds.filter(canHoldUnsignedCoins), targetId]) : [];
  });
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

/**
 * Call this before the wallet's clock takes `timeMillis`. An answer bears the time of the last synchronization, which may be any
 * amount earlier, so its retention starts at the next one: just below `timeMillis`, which tells it from later answers.
 */
export function expireRequests({ requests, clock }: WalletState, timeMillis: bigint): Change[] {
  return [...requests.entries].flatMap(([key, request]) => {
    const { answeredAtMillis } = request;
    if (answeredAtMillis === undefined) return [];
    if (answeredAtMillis >= clock.timeMillis)
      return requests.set(key, { ...request, answeredAtMillis: timeMillis - 1n });
    return answeredAtMillis < timeMillis - RETENTION_MILLIS ? requests.delete(key) : [];
  });
}

type FundingBody = Pick<SignedOperation, "body">;

function listOrders({ body: { operation } }: FundingBody) {
  if (operation.kind !== "fund") throw new TypeError(`an operation of kind=${operation.kind} funds no lock`);
  return operation.locks;
}

export function sumFunding(funding: FundingBody): bigint {
  return sumAmounts(listOrders(funding));
}

export function computeFundingId(networkId: Hex, operationId: Hex, lockIndex: number): Hex {
  return computeHash(networkId, "ledger/funding", operationId, encode(varint, BigInt(lockIndex)));
}

export function listFundedLocks(networkId: Hex, funding: FundingBody): Lock[] {
  const operationId = computeOperationId(networkId, funding.body);
  return listOrders(funding).map((order, index) => ({
    ...order,
    fundingId: computeFundingId(networkId, operationId, index),
  }));
}

/** Returns the first lock, whose ID names the funding. */
export function computeFundedLock(networkId: Hex, funding: FundingBody): Lock {
  return listFundedLocks(networkId, funding)[0] as Lock;
}
