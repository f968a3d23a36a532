import { bool, encode, type Hex } from "./codec.js";
import { getHoldSeconds } from "./holds.js";
import type { Change, Store } from "./store.js";
import { formatNoncePrefix } from "./successor-nonces.js";

/** The nonce of a hold does not start with the time, so these keys order the outcomes of holds by their expiry. */
const INDEX_PREFIX = "hold-expiry/";
const TIME_DIGITS = formatNoncePrefix(0).length;

/** Returns no change for a purchase. */
export function indexHoldOutcome(nonce: Hex, timeMillis: number): Change[] {
  const seconds = getHoldSeconds({ nonce });
  const key = INDEX_PREFIX + formatNoncePrefix(timeMillis + 1_000 * seconds) + nonce;
  return seconds === 0 ? [] : [{ key, value: encode(bool, true) }];
}

/** Deletes the outcomes of up to `maxCount` holds that expired before `endMillis`, and returns their number. */
export async function pruneHoldOutcomes(
  store: Store,
  outcomePrefix: string,
  endMillis: number,
  maxCount: number,
): Promise<number> {
  const oldest = await store.readAll(INDEX_PREFIX, bool, "", maxCount);
  const suffixes = [...oldest.keys()].filter((suffix) => suffix < formatNoncePrefix(endMillis));
  if (suffixes.length > 0)
    await store.write(
      ...suffixes.flatMap((suffix) => [
        { key: INDEX_PREFIX + suffix },
        { key: outcomePrefix + suffix.slice(TIME_DIGITS) },
      ]),
    );
  return suffixes.length;
}
