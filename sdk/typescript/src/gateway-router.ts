import type { Hex } from "./codec.js";
import type { Network, Partitioned } from "./network.js";
import type { PaymentId } from "./objects.js";
import { selectHomeGroup } from "./payment-id-home.js";
import { computeBackoffMillis, sleepInBackground } from "./retry.js";
import { CallError, type Endpoint } from "./transport.js";

export const KEPT_GATEWAYS = 3;
/** Gateways whose round trips differ by less are equally near. */
const ROUND_TRIP_TOLERANCE_MILLIS = 5;
/** The first sample includes the handshake, and any may include a queue. */
const ROUND_TRIP_SAMPLES = 5;
const STRAGGLER_TIMEOUT_MILLIS = 2_000;
const FIRST_PROBE_DELAY_MILLIS = 250;
const MAX_PROBE_DELAY_MILLIS = 4_000;
const MAX_URGENT_PROBE_DELAY_MILLIS = 1_000;
/**
 * An overloaded or paused gateway answers its probe within this time. If its clients connected to further gateways
 * sooner, their handshakes would overload those too.
 */
const MAX_SILENCE_MILLIS = 4_000;
/** A client that sends nothing for this long stops probing, and forgets which gateways have failed. */
const IDLE_MILLIS = 60_000;
/** A degraded gateway answers, but is warming up or has just refused a payment as unavailable. */
const STATE_COSTS = { ready: 0, degraded: 4, down: 8 };

type Link = {
  endpoint: Endpoint;
  group: Endpoint[];
  state: keyof typeof STATE_COSTS;
  /** The shortest one so far. */
  roundTripMillis: number;
  sampleCount: number;
  lastAnswerMillis: number;
  silenceDeadlineMillis: number;
  isRecovering: boolean;
  /** An idle period has reset the state, and the gateway has not answered since. */
  isFailureForgotten: boolean;
};

export type GatewayConnections = {
  /** Rejects with `CallError` unless the gateway is ready. */
  sendProbe(gateway: Endpoint, isBackground: boolean): Promise<unknown>;
  closeIdleConnection(gateway: Endpoint): void;
};

/**
 * Chooses a client's gateways. It keeps three near ones, and uses the others only while all three fail. Gateways that
 * are equally near divide the key space, so that each one's batches go to few shards.
 */
export class GatewayRouter {
  readonly #groups: Endpoint[][];
  readonly #links: Link[];
  /** Spreads clients evenly where more than `KEPT_GATEWAYS` are near. */
  readonly #selectionOffset = Math.random();
  /** By the list of a retry loop's failed gateways, when it was last empty. */
  readonly #startMillisByLoop = new WeakMap<Endpoint[], number>();
  #preferredLinks: Link[] = [];
  #otherLinks: Link[] = [];
  #lastUseMillis = performance.now();
  #isProbingAll = false;
  #isStopped = false;

  constructor(
    readonly network: Network,
    acquirer: string | undefined,
    readonly connections: GatewayConnections,
  ) {
    this.#groups = network.getGatewayGroups(acquirer);
    this.#links = this.#groups.flatMap((group) =>
      group.map((endpoint) => ({
        endpoint,
        group,
        state: "ready",
        roundTripMillis: Number.MAX_VALUE,
        sampleCount: 0,
        lastAnswerMillis: Number.NEGATIVE_INFINITY,
        silenceDeadlineMillis: Number.NEGATIVE_INFINITY,
        isRecovering: false,
        isFailureForgotten: false,
      })),
    );
    this.#orderLinks();
  }

  /** Returns the best gateway that is not in `excluded`. */
  selectGateway(subject: Partitioned, excluded: readonly Endpoint[]): Endpoint | undefined {
    return this.#selectAmong(this.#listEligibleLinks(), subject, excluded);
  }

  #selectAmong(candidates: Link[], subject: Partitioned, excluded: readonly Endpoint[]): Endpoint | undefined {
    this.#lastUseMillis = performance.now();
    const preferred = this.#preferredLinks;
    const links = [
      ...rotateLeft(preferred, this.network.computeRangeIndex(subject, preferred.length)),
      ...candidates.slice(preferred.length),
    ];
    // Within one state, an open connection counts most, and then a group of which no member has failed.
    return links
      .map(({ endpoint, group, state }, index) => ({
        endpoint,
        cost:
          STATE_COSTS[state] +
          (index < KEPT_GATEWAYS ? 0 : 2) +
          Number(excluded.some((other) => group.includes(other))),
      }))
      .sort((first, second) => first.cost - second.cost)
      .find(({ endpoint }) => !excluded.includes(endpoint))?.endpoint;
  }

  /** Returns the best gateway that is not in `failed`. Once all have failed, it empties `failed` and starts over. */
  selectNextGateway(subject: Partitioned, failed: Endpoint[]): Endpoint {
    const links = this.#listEligibleLinks();
    if (links.every(({ endpoint }) => failed.includes(endpoint))) {
      failed.length = 0;
      // Only payments report failures. A gateway that has answered one meanwhile is overloaded, and probes would add to that.
      const keptLinks = links.slice(0, KEPT_GATEWAYS);
      const startMillis = this.#startMillisByLoop.get(failed) ?? performance.now();
      if (keptLinks.every(({ lastAnswerMillis }) => lastAnswerMillis <= startMillis)) {
        for (const link of keptLinks) void this.#checkLink(link);
      }
    }
    if (failed.length === 0) this.#startMillisByLoop.set(failed, performance.now());
    return this.selectGateway(subject, failed) as Endpoint;
  }

  /** Like `selectNextGateway`, but continues with the distant gateways, even if the near ones still take payments. */
  selectAmongAll(subject: Partitioned, failed: Endpoint[]): Endpoint {
    if (this.#links.every(({ endpoint }) => failed.includes(endpoint))) failed.length = 0;
    return (this.selectGateway(subject, failed) ??
      this.#selectAmong([...this.#preferredLinks, ...this.#otherLinks], subject, failed)) as Endpoint;
  }

  /**
   * Returns a test for payment IDs whose home is the group of a near and healthy gateway. Without such a gateway it
   * accepts the group of the nearest healthy one, or else every group.
   */
  createHomeFilter(merchant: Hex): (paymentId: PaymentId) => boolean {
    const isHealthy = (link: Link) => link.state === "ready" && !link.isFailureForgotten;
    const nearLinks = this.#preferredLinks.filter(isHealthy);
    const links = nearLinks.length > 0 ? nearLinks : this.#otherLinks.filter(isHealthy).slice(0, 1);
    const indexes = new Set(links.map(({ group }) => this.#groups.indexOf(group)));
    const groupCount = this.#groups.length;
    if (indexes.size === 0 || indexes.size === groupCount) return () => true;
    return (paymentId) => indexes.has(selectHomeGroup(this.network.networkId, merchant, paymentId, groupCount));
  }

  hasUsableGateway(): boolean {
    this.#lastUseMillis = performance.now();
    return !this.#areAllDown();
  }

  /**
   * Measures the distance of every gateway, and returns how many take payments. Once one does, the others have
   * `STRAGGLER_TIMEOUT_MILLIS` to answer, so that a silent host or name server does not delay the client.
   */
  async probeAll(): Promise<number> {
    const startMillis = performance.now();
    this.#lastUseMillis = startMillis;
    this.#isProbingAll = true;
    const pendingLinks = new Set(this.#links);
    let timer: NodeJS.Timeout | undefined;
    await new Promise((resolve, reject) => {
      const probes = this.#links.map(async (link) => {
        await this.#probeGateway(link, false);
        pendingLinks.delete(link);
        if (link.state !== "down") timer ??= setTimeout(resolve, STRAGGLER_TIMEOUT_MILLIS);
        void this.#probeUntilReady(link, true);
      });
      Promise.all(probes).then(resolve, reject);
    }).finally(() => clearTimeout(timer));
    for (const { endpoint } of pendingLinks) this.recordSilence(endpoint, startMillis);
    this.#isProbingAll = false;
    this.#selectNearest();
    return this.#links.filter(({ state }) => state !== "down").length;
  }

  recordAnswer(gateway: Endpoint): void {
    const link = this.#getLink(gateway);
    link.lastAnswerMillis = performance.now();
    link.isFailureForgotten = false;
  }

  recordUnavailable(gateway: Endpoint): void {
    const link = this.#getLink(gateway);
    if (link.state === "ready") link.state = "degraded";
    void this.#probeUntilReady(link, true);
  }

  /** One late payment must not move all traffic away from a gateway that has answered others since `sinceMillis`. */
  recordSilence(gateway: Endpoint, sinceMillis: number): void {
    const link = this.#getLink(gateway);
    if (link.lastAnswerMillis >= sinceMillis) return;
    if (link.state === "ready") link.silenceDeadlineMillis = performance.now() + MAX_SILENCE_MILLIS;
    link.state = "down";
    // The probe waits in the socket, so a paused gateway answers it as soon as it resumes.
    void this.#probeUntilReady(link, false);
  }

  stop(): void {
    this.#isStopped = true;
  }

  async #checkLink(link: Link): Promise<void> {
    if (link.isRecovering || this.#isStopped) return;
    link.isRecovering = true;
    await this.#probeGateway(link, true);
    link.isRecovering = false;
    await this.#probeUntilReady(link, true);
  }

  async #probeUntilReady(link: Link, delaysFirstProbe: boolean): Promise<void> {
    if (link.isRecovering) return;
    link.isRecovering = true;
    for (let attemptIndex = 0; link.state !== "ready"; attemptIndex++) {
      if (delaysFirstProbe || attemptIndex > 0) {
        const maxMillis = this.#areAllDown() ? MAX_URGENT_PROBE_DELAY_MILLIS : MAX_PROBE_DELAY_MILLIS;
        await sleepInBackground(computeBackoffMillis(attemptIndex, FIRST_PROBE_DELAY_MILLIS, maxMillis));
      }
      if (this.#isStopped) return;
      if (performance.now() - this.#lastUseMillis >= IDLE_MILLIS) {
        link.isFailureForgotten = true;
        link.state = "ready";
      } else {
        await this.#probeGateway(link, true);
      }
    }
    link.isRecovering = false;
  }

  async #probeGateway(link: Link, isBackground: boolean): Promise<void> {
    try {
      do {
        const startMillis = performance.now();
        await this.connections.sendProbe(link.endpoint, isBackground);
        link.state = "ready";
        this.recordAnswer(link.endpoint);
        link.roundTripMillis = Math.min(link.roundTripMillis, link.lastAnswerMillis - startMillis);
      } while (++link.sampleCount < ROUND_TRIP_SAMPLES && link.roundTripMillis > ROUND_TRIP_TOLERANCE_MILLIS);
    } catch (error) {
      link.state = error instanceof CallError && error.code === "OVERLOADED" ? "degraded" : "down";
      return;
    } finally {
      link.silenceDeadlineMillis = Number.NEGATIVE_INFINITY;
    }
    this.#selectNearest();
  }

  /** Applies new round trips. Once all are known, it disconnects from the other gateways unless a kept one has failed. */
  #selectNearest(): void {
    this.#orderLinks();
    const links = [...this.#preferredLinks, ...this.#otherLinks];
    if (!this.#isProbingAll && links.slice(0, KEPT_GATEWAYS).every(({ state }) => state === "ready")) {
      for (const { endpoint } of links.slice(KEPT_GATEWAYS)) this.connections.closeIdleConnection(endpoint);
    }
  }

  /** A gateway that has not been measured counts as near. */
  #orderLinks(): void {
    const nearestMillis = Math.min(...this.#links.map((link) => link.roundTripMillis));
    const near = this.#links.filter(
      (link) => link.sampleCount === 0 || link.roundTripMillis - nearestMillis <= ROUND_TRIP_TOLERANCE_MILLIS,
    );
    const length = Math.min(KEPT_GATEWAYS, near.length);
    this.#preferredLinks = Array.from(
      { length },
      (_, index) => near[Math.floor(((index + this.#selectionOffset) * near.length) / length)] as Link,
    );
    this.#otherLinks = rotateLeft(this.#links, Math.floor(this.#selectionOffset * this.#links.length))
      .filter((link) => !this.#preferredLinks.includes(link))
      .sort((first, second) => first.roundTripMillis - second.roundTripMillis);
  }

  #areAllDown(): boolean {
    return this.#listEligibleLinks().every(({ state }) => state === "down");
  }

  /** Returns the kept links, or all once none of those is ready for a reason other than a short silence. */
  #listEligibleLinks(): Link[] {
    const links = [...this.#preferredLinks, ...this.#otherLinks];
    const keptLinks = links.slice(0, KEPT_GATEWAYS);
    const hasFailed = (link: Link) => link.state !== "ready" && performance.now() >= link.silenceDeadlineMillis;
    return keptLinks.every(hasFailed) ? links : keptLinks;
  }

  #getLink(gateway: Endpoint): Link {
    return this.#links.find(({ endpoint }) => endpoint === gateway) as Link;
  }
}

function rotateLeft<T>(elements: readonly T[], firstIndex: number): T[] {
  return [...elements.slice(firstIndex), ...elements.slice(0, firstIndex)];
}
