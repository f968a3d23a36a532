import type { GatewayRouter } from "./gateway-router.js";
import type { Endpoint } from "./transport.js";

const AVOIDANCE_MILLIS = 1_500;
/** In an overload of the whole network, a terminal tries another gateway once in this time. */
const SUSPENSION_MILLIS = 4_000;

/**
 * Moves a terminal's next taps away from a gateway that is short of capacity, so that one slow machine does not throttle
 * them. That adds no request. If the other gateway advises against taps too, the whole network is overloaded, and the
 * terminal returns.
 */
export class OverloadFailover {
  #avoidedGateway: Endpoint | undefined;
  #nextAvoidanceMillis = Number.NEGATIVE_INFINITY;

  constructor(readonly router: GatewayRouter) {}

  /** Records the answer of the gateway that a tap went to first. `isThrottled` refers to the latest advice. */
  recordAnswer(gateway: Endpoint, isShortOfCapacity: boolean, isThrottled: boolean): void {
    const nowMillis = performance.now();
    if (nowMillis >= this.#nextAvoidanceMillis) {
      this.#avoidedGateway = undefined;
      if (isShortOfCapacity || isThrottled) {
        this.#avoidedGateway = gateway;
        this.#nextAvoidanceMillis = nowMillis + AVOIDANCE_MILLIS;
        this.router.avoidUntil(gateway, this.#nextAvoidanceMillis);
      }
    } else if (this.#avoidedGateway !== undefined && this.#avoidedGateway !== gateway && isThrottled) {
      this.router.avoidUntil(this.#avoidedGateway, nowMillis);
      this.#avoidedGateway = undefined;
      this.#nextAvoidanceMillis = nowMillis + SUSPENSION_MILLIS;
    }
  }
}
