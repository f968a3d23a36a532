import { boundedVarint, fixedHex, type Hex, list, struct } from "./codec.js";
import type { PaymentId } from "./objects.js";
import type { Endpoint } from "./transport.js";

export const FULL_PERCENT = 100;
/** The weight of a gateway that its peers do not hear. Every running gateway has more. */
export const SILENT_PERCENT = 0;
/** Every reply renews the weights, so an outdated one costs one payment a detour. */
export const WEIGHT_VALIDITY_MILLIS = 10_000;
const MAX_WEIGHTS = 256;
const CRC_POLYNOMIAL = 0xedb88320;

/** The share of its usual payments that a client should send to one gateway. The lane's other gateways take the rest. */
export type GatewayWeight = { gatewayId: Hex; percent: number };

export const gatewayWeightsCodec = list(
  struct<GatewayWeight>({ gatewayId: fixedHex(4), percent: boundedVarint(FULL_PERCENT) }),
  MAX_WEIGHTS,
);

/**
 * Returns the number from 0 to 99 that a gateway's weight must exceed to get the payment. Terminals and gateways derive
 * the same one, so a payment that has avoided a gateway is not forwarded to it.
 */
export function computeDrawnPercent({ nonce }: Pick<PaymentId, "nonce">): number {
  return Number.parseInt(nonce.slice(-6), 16) % FULL_PERCENT;
}

/** Returns the CRC-32 of `host:port`. Browsers have no implementation of it. */
export function computeGatewayId({ host, port }: Pick<Endpoint, "host" | "port">): Hex {
  const address = host.includes(":") ? `[${host}]:${port}` : `${host}:${port}`;
  let checksum = ~0;
  for (const byte of new TextEncoder().encode(address)) {
    checksum ^= byte;
    for (let bit = 0; bit < 8; bit++) checksum = (checksum >>> 1) ^ (checksum & 1 ? CRC_POLYNOMIAL : 0);
  }
  return (~checksum >>> 0).toString(16).padStart(8, "0");
}
