import { bool, type Hex, list, struct, u64, varint } from "./codec.js";
import { generateHex, keyCodec } from "./crypto.js";
import { type Credential, credentialCodec, type GatewayClient, type PaymentOutcome } from "./gateway.js";
import { committeeIdCodec } from "./objects.js";
import { CallError, type Endpoint } from "./transport.js";

const ONLINE_INTERVAL_MILLIS = 5_000;
const RETRY_INTERVAL_MILLIS = 1_000;
const CALL_TIMEOUT_MILLIS = 1_500;
const GATEWAY_COUNT = 3;
const MAX_DENIAL_COUNT = 16_384;
/** Ledger time advances at most 1.05 times as fast as real time. */
const GROWTH_FACTOR = 1.06;

const cursorCodec = struct({ epoch: u64, sequence: varint });
const GET_OFFLINE_POLICY = {
  id: 421,
  request: struct({ credential: credentialCodec, cursor: cursorCodec }),
  response: struct({
    timeBoundMillis: varint,
    committeeIds: list(committeeIdCodec),
    denials: list(struct({ owner: keyCodec, endMillis: varint })),
    cursor: cursorCodec,
    hasMore: bool,
  }),
  isBackground: true,
  isRepeatable: () => true,
};
type Policy = ReturnType<typeof GET_OFFLINE_POLICY.response.read>;
/** A bound on ledger time, and the local clocks when it was requested. */
type TimeSample = { boundMillis: bigint; monotonicMillis: number; wallMillis: number };

/** Uses both clocks, because the wall clock can step back and the monotonic one stops while the device is suspended. */
function projectBound({ boundMillis, monotonicMillis, wallMillis }: TimeSample): bigint {
  const elapsedMillis = Math.max(performance.now() - monotonicMillis, Date.now() - wallMillis);
  return boundMillis + BigInt(Math.ceil(elapsedMillis * GROWTH_FACTOR));
}

/**
 * Keeps a terminal's time bound, accepted committees and deny list current, and thereby tells whether it is offline. Nothing
 * is stored, because a bound on ledger time does not survive a restart.
 */
export class PolicyPoller {
  hasPolicy = false;
  readonly #denialEndsByOwner = new Map<Hex, bigint>();
  readonly #failedGateways: Endpoint[] = [];
  /** Spreads the terminals over the gateways, and keeps each at the one that knows its cursor. */
  readonly #subject = { committeeId: 0, owner: generateHex(32) };
  #committeeIds: readonly number[] = [];
  readonly #cursorsByGateway = new Map<Endpoint, Policy["cursor"]>();
  #sample: TimeSample | undefined;
  /** The ledger time of the last answer. Denials lapse by it, so that no step of the wall clock ends one. */
  #answerTimeMillis = 0n;
  #timer: NodeJS.Timeout | undefined;
  #failureCount = 0;
  #isOffline = false;
  #isLastTapAccepted = false;
  #isPolling = false;
  #isStopped = false;

  constructor(
    readonly gateways: GatewayClient,
    readonly credential: Credential,
  ) {
    this.#pollNow();
  }

  /** Requires `hasPolicy`. */
  get timeBoundMillis(): bigint {
    return projectBound(this.#sample as TimeSample);
  }

  /** Stays true until a gateway answers. The router alone would send a tap to each gateway that it has not tried lately. */
  get isOffline(): boolean {
    // Slow gateways whose hedges overtake each other can all count as silent, although they accept every payment.
    if (!this.#isOffline && !this.#isLastTapAccepted && !this.gateways.router.hasUsableGateway()) {
      this.#isOffline = true;
      this.#pollNow();
    }
    return this.#isOffline;
  }

  isDenied(owner: Hex): boolean {
    return (this.#denialEndsByOwner.get(owner) ?? 0n) > this.#answerTimeMillis;
  }

  acceptsCommittee(committeeId: number): boolean {
    return this.#committeeIds.includes(committeeId);
  }

  /** Notes the outcome of an online tap. */
  recordOutcome(outcome: PaymentOutcome): void {
    this.#isLastTapAccepted = outcome.kind === "accepted";
    if (this.#isLastTapAccepted) this.#isOffline = false;
    else if (!this.isOffline && outcome.kind === "refused" && outcome.code === "unavailable") this.#pollNow();
  }

  stop(): void {
    this.#isStopped = true;
    clearTimeout(this.#timer);
  }

  #pollNow(): void {
    clearTimeout(this.#timer);
    if (!this.#isPolling && !this.#isStopped) void this.#poll();
  }

  async #poll(): Promise<void> {
    const { gateways, credential } = this;
    this.#isPolling = true;
    const clocks = { monotonicMillis: performance.now(), wallMillis: Date.now() };
    const gateway = gateways.router.selectNextGateway(this.#subject, this.#failedGateways);
    const cursor = this.#cursorsByGateway.get(gateway) ?? { epoch: 0n, sequence: 0n };
    const delayMillis = await gateways.transport
      .call(gateway, GET_OFFLINE_POLICY, { credential, cursor }, CALL_TIMEOUT_MILLIS)
      .then(
        (policy) => this.#applyPolicy(gateway, policy, { ...clocks, boundMillis: policy.timeBoundMillis }),
        (error) => this.#applyFailure(gateway, error),
      );
    this.#isPolling = false;
    if (this.#isStopped) return;
    this.#timer = setTimeout(() => this.#pollNow(), delayMillis * (0.5 + Math.random() / 2));
    this.#timer.unref?.();
  }

  /** Returns the longest delay until the next poll. */
  #applyPolicy(gateway: Endpoint, { committeeIds, denials, cursor, hasMore }: Policy, sample: TimeSample): number {
    if (this.#sample === undefined || projectBound(sample) <= projectBound(this.#sample)) this.#sample = sample;
    this.#answerTimeMillis = this.timeBoundMillis;
    this.#committeeIds = committeeIds;
    const ends = this.#denialEndsByOwner;
    for (const { owner, endMillis } of denials) {
      const knownEndMillis = ends.get(owner) ?? 0n;
      ends.delete(owner);
      ends.set(owner, endMillis > knownEndMillis ? endMillis : knownEndMillis);
      if (ends.size > MAX_DENIAL_COUNT) ends.delete(ends.keys().next().value as Hex);
    }
    this.#cursorsByGateway.set(gateway, cursor);
    this.hasPolicy ||= !hasMore;
    const delayMillis = this.#recordAnswer();
    return hasMore ? 0 : delayMillis;
  }

  #recordAnswer(): number {
    this.#failureCount = 0;
    this.#isOffline &&= !this.gateways.router.hasUsableGateway();
    return this.#isOffline ? RETRY_INTERVAL_MILLIS : ONLINE_INTERVAL_MILLIS;
  }

  #applyFailure(gateway: Endpoint, error: unknown): number {
    if (!(error instanceof CallError)) throw error;
    this.#failedGateways.push(gateway);
    // A terminal whose key is revoked could collect nothing.
    if (error.code === "UNAUTHENTICATED") this.hasPolicy = false;
    if (error.code !== "TIMEOUT" && error.code !== "UNAVAILABLE") return this.#recordAnswer();
    if (++this.#failureCount < GATEWAY_COUNT) return 0;
    this.#isOffline = true;
    this.#isLastTapAccepted = false;
    return RETRY_INTERVAL_MILLIS;
  }
}
