import { type Codec, constrain, type Hex, list, string, struct, varint } from "./codec.js";
import type { SpendDetails } from "./ledger.js";
import { type PaymentId, type Spend, spendCodec } from "./objects.js";

export const MAX_HOLD_SECONDS = 2 ** 24 - 1;
const MAX_TAPS = 16;
/** The first digits of the nonce of a hold. The next six are its duration in seconds. */
const HOLD_MARKER = "401d401d40";
const PREFIX_DIGITS = 16;

/** An order to close a hold: the merchant receives `amount`, and the shopper the rest. An amount of 0 cancels the hold. */
export type Capture = {
  hold: Spend;
  /** They pay in this order, after the hold. */
  increments?: readonly Spend[];
  /** 1 to 64 printable ASCII characters without spaces, so that a repetition succeeds and another capture fails. */
  captureId: string;
  amount: bigint;
};
export type HoldState = "open" | "captured" | "canceled" | "expired";

/** Returns the duration of the hold that the ID names, or 0 if it names a purchase. */
export function getHoldSeconds({ nonce }: Pick<PaymentId, "nonce">): number {
  return nonce.startsWith(HOLD_MARKER) ? Number.parseInt(nonce.slice(HOLD_MARKER.length, PREFIX_DIGITS), 16) : 0;
}

export function requireHoldSeconds(seconds: number): void {
  if (!(Number.isInteger(seconds) && seconds >= 1 && seconds <= MAX_HOLD_SECONDS))
    throw new RangeError(`durationSeconds must be an integer from 1 to ${MAX_HOLD_SECONDS}, got ${seconds}`);
}

/** Returns the nonce of a hold that lasts `seconds`, with the last 64 bits of `nonce`. */
export function toHoldNonce(nonce: Hex, seconds: number): Hex {
  return HOLD_MARKER + seconds.toString(16).padStart(6, "0") + nonce.slice(PREFIX_DIGITS);
}

export function isHold({ owner, payee, paymentId }: Spend): boolean {
  return getHoldSeconds(paymentId) > 0 && payee.kind === "account" && payee.account !== owner;
}

/** Returns whether one ledger partition can close both spends together, for one owner and one payee. */
export function isIncrement(hold: Spend, increment: Spend): boolean {
  const getPayee = ({ payee }: Spend) => payee.kind === "account" && payee.account;
  const hasSameWallet = increment.owner === hold.owner && increment.committeeId === hold.committeeId;
  return isHold(increment) && hasSameWallet && getPayee(increment) === getPayee(hold);
}

/** Returns `undefined` unless `spend` is a hold whose certificate has consumed its coins for the payee. */
export function findHoldState(spend: Spend, details: SpendDetails): HoldState | undefined {
  if (!isHold(spend) || details.certificate?.outcome !== "settled") return undefined;
  if (details.lockPaidAmount > 0n) return "captured";
  if (details.returnedAmount === 0n) return "open";
  return details.reservedUntilHeight > 0n ? "expired" : "canceled";
}

export type EncodedCapture = { taps: readonly Spend[]; captureId: string; amount: bigint };

export const captureCodec: Codec<EncodedCapture> = constrain(
  struct<EncodedCapture>({
    taps: constrain(
      list(spendCodec, MAX_TAPS),
      (taps) =>
        taps.every((tap) => isIncrement(taps[0] as Spend, tap)) &&
        new Set(taps.map(({ paymentId }) => `${paymentId.terminalId}-${paymentId.nonce}`)).size === taps.length,
      "hold must be a hold, and increments must list holds of the same wallet and merchant, each once",
    ),
    captureId: string,
    amount: varint,
  }),
  ({ captureId, amount }) => /^[!-~]{1,64}$/.test(captureId) || (captureId === "" && amount === 0n),
  "captureId must be 1 to 64 printable ASCII characters, without spaces",
);
