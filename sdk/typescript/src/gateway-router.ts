import type { Hex } from "./codec.js";
import {
  computeGatewayId,
  FULL_PERCENT,
  type GatewayWeight,
  SILENT_PERCENT,
  WEIGHT_VALIDITY_MILLIS,
} from "./gateway-weights.js";
import type { RoundTrips } from "./hedge-policy.js";
import type { Network, Partitioned } from "./network.js";
import type { PaymentId } from "./objects.js";
import { selectHomeGroup } from "./payment-id-home.js";
import { computeBackoffMillis, sleepInBackground } from "./retry.js";
import { CallError, type Endpoint } from "./transport.js";

/** The most gateways to which one payment is sent. */
export const KEPT_GATEWAYS = 3;
const STANDBY_COUNT = 2;
/** Standbys whose round trips differ by less share the traffic of a failed gateway, so that no single site gets all of it. */
const STANDBY_TOLERANCE_MILLIS = 25;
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
/** A gateway that is reported silent for longer may restart, so it must answer a probe before it gets payments again. */
const MAX_REPORTED_SILENCE_MILLIS = 1_000;
const MIN_PROBED_PERCENT = 10;
/** Spreads the handshakes of a gateway's terminals over its warm-up. */
const WARM_UP_PROBE_PROBABILITY = 0.15;
/** A gateway with a lower weight would delay the payment IDs that it decides. */
const MIN_HOME_PERCENT = 50;
/** The least delay of the first repeated measurement. It doubles for each further one. */
const REMEASUREMENT_DELAY_MILLIS = 10_000;
/** A lane may really have no gateway in this site. */
const MAX_REMEASUREMENTS = 4;
/** A degraded gateway answers, but is warming up or has just refused a payment as unavailable. */
const STATE_COSTS = { ready: 0, degraded: 4, down: 8 };

type Link = {
  endpoint: Endpoint;
  gatewayId: Hex;
  group: Endpoint[];
  state: keyof typeof STATE_COSTS;
  /** The shortest one so far. */
  roundTripMillis: number;
  sampleCount: number;
  lastAnswerMillis: number;
  silenceDeadlineMillis: number;
  weightPercent: number;
  reportedSilentSinceMillis: number;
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
 * Chooses a client's gateways. Each gateway group of an acquirer serves one lane, which is an equal part of the key space. The client
 * keeps the nearest member of every group, and a further member of two groups as standbys, which forward a payment to its
 * lane within their own site. It uses further gateways only while all kept ones fail. With a single group, the members
 * that are equally near divide the key space.
 */
export class GatewayRouter {
  readonly #groups: Endpoint[][];
  readonly #links: Link[];
  readonly #linksByGroup: Link[][];
  /** The groups of one acquirer, in the order of their lanes. */
  readonly #laneGroups: Link[][];
  /** The members of each are in a random order. */
  readonly #standbyGroups: Link[][];
  /** Spreads clients evenly over gateways that are equally near. */
  readonly #selectionOffset = Math.random();
  /** By the list of a retry loop's failed gateways, when it was last empty. */
  readonly #startMillisByLoop = new WeakMap<Endpoint[], number>();
  /** One link for each equal part of the key space. */
  #laneLinks: Link[] = [];
  #standbyLinks: Link[] = [];
  #furtherLinks: Link[] = [];
  #lastUseMillis = performance.now();
  #weightExpiryMillis = Number.NEGATIVE_INFINITY;
  #isProbingAll = false;
  #isStopped = false;

  constructor(
    readonly network: Network,
    acquirer: string | undefined,
    readonly connections: GatewayConnections,
  ) {
    this.#groups = network.getGatewayGroups(acquirer);
    this.#linksByGroup = this.#groups.map((group) =>
      group.map((endpoint) => ({
        endpoint,
        gatewayId: computeGatewayId(endpoint),
        group,
        state: "ready",
        roundTripMillis: Number.MAX_VALUE,
        sampleCount: 0,
        lastAnswerMillis: Number.NEGATIVE_INFINITY,
        silenceDeadlineMillis: Number.NEGATIVE_INFINITY,
        weightPercent: FULL_PERCENT,
        reportedSilentSinceMillis: 0,
        isRecovering: false,
        isFailureForgotten: false,
      })),
    );
    this.#links = this.#linksByGroup.flat();
    const getAcquirer = (links: Link[] | undefined) => links?.[0]?.endpoint.organization;
    const laneAcquirer = getAcquirer(shuffle(this.#linksByGroup)[0]);
    this.#laneGroups = this.#linksByGroup.filter((links) => getAcquirer(links) === laneAcquirer);
    // A client that may use several acquirers prefers standbys of another one than that of its lanes.
    this.#standbyGroups = shuffle(this.#linksByGroup)
      .sort((first, second) => Number(this.#laneGroups.includes(first)) - Number(this.#laneGroups.includes(second)))
      .slice(0, STANDBY_COUNT)
      .map(shuffle);
    this.#orderLinks();
  }

  /** Returns the best gateway that is not in `excluded`. */
  selectGateway(subject: Partitioned, excluded: readonly Endpoint[], drawnPercent?: number): Endpoint | undefined {
    return this.#selectAmong(this.#haveKeptLinksFailed() ? this.#furtherLinks : [], subject, excluded, drawnPercent);
  }

  #selectAmong(
    furtherLinks: Link[],
    subject: Partitioned,
    excluded: readonly Endpoint[],
    drawnPercent = Math.floor(Math.random() * FULL_PERCENT),
  ): Endpoint | undefined {
    this.#lastUseMillis = performance.now();
    const keptLinks = this.#sortKeptLinks(subject);
    // Within one state, an open connection counts most, and then a group of which no member has failed.
    return [...keptLinks, ...furtherLinks]
      .map((link, index) => ({
        endpoint: link.endpoint,
        cost:
          STATE_COSTS[this.#getState(link, drawnPercent)] +
          (index < keptLinks.length ? 0 : 2 + Number(excluded.some((other) => link.group.includes(other)))),
      }))
      .sort((first, second) => first.cost - second.cost)
      .find(({ endpoint }) => !excluded.includes(endpoint))?.endpoint;
  }

  /** Returns the state for a payment that has drawn `drawnPercent`, which is below the full weight. */
  #getState(link: Link, drawnPercent: number): Link["state"] {
    const percent = this.#getWeightPercent(link);
    if (drawnPercent < percent || link.state === "down") return link.state;
    return percent === SILENT_PERCENT ? "down" : "degraded";
  }

  #getWeightPercent(link: Link): number {
    return performance.now() < this.#weightExpiryMillis ? link.weightPercent : FULL_PERCENT;
  }

  /** With several groups the lanes' links alternate with the standbys, so that the second attempt has another site and another group. */
  #sortKeptLinks(subject: Partitioned): Link[] {
    const links = rotateLeft(this.#laneLinks, this.network.computeRangeIndex(subject, this.#laneLinks.length));
    const standbys = [...this.#standbyLinks];
    if (this.#groups.length > 1 && standbys[0]?.group === links[0]?.group) standbys.reverse();
    for (const [index, standby] of standbys.entries()) {
      links.splice(this.#groups.length === 1 ? links.length : 2 * index + 1, 0, standby);
    }
    return links;
  }

  /** Returns the best gateway that is not in `failed`. Once all have failed, it empties `failed` and starts over. */
  selectNextGateway(subject: Partitioned, failed: Endpoint[]): Endpoint {
    const links = this.#listEligibleLinks();
    if (links.every(({ endpoint }) => failed.includes(endpoint))) {
      failed.length = 0;
      // Only payments report failures. A gateway that has answered one meanwhile is overloaded, and probes would add to that.
      const keptLinks = this.#listKeptLinks();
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
    return (this.selectGateway(subject, failed) ?? this.#selectAmong(this.#furtherLinks, subject, failed)) as Endpoint;
  }

  /**
   * Returns a test for payment IDs whose home is the group of a near and healthy gateway. Without such a gateway it
   * accepts the group of one healthy gateway, or else every group.
   */
  createHomeFilter(merchant: Hex): (paymentId: PaymentId) => boolean {
    const isSlow = (link: Link) => this.#getWeightPercent(link) < MIN_HOME_PERCENT;
    // A decision needs the gateway and one of its peers.
    const isHealthy = (link: Link) =>
      link.state === "ready" &&
      !link.isFailureForgotten &&
      !isSlow(link) &&
      this.#links.filter((other) => other.group === link.group && isSlow(other)).length < 2;
    const nearLinks = listNearLinks(this.#laneLinks).filter(isHealthy);
    const links =
      nearLinks.length > 0
        ? nearLinks
        : [...this.#listKeptLinks(), ...this.#furtherLinks].filter(isHealthy).slice(0, 1);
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
    void this.#remeasureDistantLanes();
    return this.#links.filter(({ state }) => state !== "down").length;
  }

  /** A gateway that was slow during `probeAll` seems distant, and one in another site would get its payments for good. */
  async #remeasureDistantLanes(): Promise<void> {
    const listDistantLinks = () => {
      const nearLinks = listNearLinks(this.#links);
      const isDistant = (link: Link) => this.#laneLinks.includes(link) && !nearLinks.includes(link);
      return this.#laneGroups.filter((members) => members.some(isDistant)).flat();
    };
    for (let index = 0; index < MAX_REMEASUREMENTS && !this.#isStopped && listDistantLinks().length > 0; index++) {
      await sleepInBackground((1 + this.#selectionOffset) * (REMEASUREMENT_DELAY_MILLIS << index));
      if (performance.now() - this.#lastUseMillis >= IDLE_MILLIS) continue;
      for (const link of listDistantLinks()) {
        link.sampleCount = Math.min(link.sampleCount, 1);
        void this.#checkLink(link);
      }
    }
  }

  getRoundTrips(firstGateway: Endpoint | undefined): RoundTrips {
    const getKnownMillis = (link: Link) => (link.sampleCount === 0 ? 0 : link.roundTripMillis);
    return {
      firstMillis: firstGateway === undefined ? 0 : getKnownMillis(this.#getLink(firstGateway)),
      maxMillis: Math.max(...this.#listKeptLinks().map(getKnownMillis)),
    };
  }

  getWeightPercent(gateway: Endpoint): number {
    return this.#getWeightPercent(this.#getLink(gateway));
  }

  /** Replaces the earlier weights, and returns whether a gateway has fallen silent. It ignores unknown gateways. */
  recordWeights(weights: readonly GatewayWeight[]): boolean {
    const nowMillis = performance.now();
    let hasFallenSilent = false;
    for (const link of this.#links) {
      const wasSilent = this.#getWeightPercent(link) === SILENT_PERCENT;
      link.weightPercent = weights.find(({ gatewayId }) => gatewayId === link.gatewayId)?.percent ?? FULL_PERCENT;
      if (link.weightPercent !== SILENT_PERCENT) continue;
      const downMillis = link.reportedSilentSinceMillis + MAX_REPORTED_SILENCE_MILLIS;
      if (!wasSilent) {
        link.reportedSilentSinceMillis = nowMillis;
        hasFallenSilent = true;
      } else if (link.state === "ready" && nowMillis >= downMillis && this.#listKeptLinks().includes(link)) {
        this.recordSilence(link.endpoint, downMillis);
      }
    }
    this.#weightExpiryMillis = nowMillis + WEIGHT_VALIDITY_MILLIS;
    return hasFallenSilent;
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
    if (link.isRecovering || this.#isStopped || this.#isProbeUseless(link)) return;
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
      } else if (!this.#isProbeUseless(link)) {
        await this.#probeGateway(link, true);
      }
    }
    link.isRecovering = false;
  }

  /**
   * A probe of a paused gateway would time out and close the connection. One that is warming up has a low weight, and gets
   * only the probe that opens the connection, at a random time.
   */
  #isProbeUseless(link: Link): boolean {
    const percent = this.#getWeightPercent(link);
    if (percent >= MIN_PROBED_PERCENT || this.#areAllDown()) return false;
    if (percent === SILENT_PERCENT || link.state === "degraded") return true;
    return link.state === "down" && Math.random() >= WARM_UP_PROBE_PROBABILITY;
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
    if (!this.#isProbingAll && this.#listKeptLinks().every(({ state }) => state === "ready")) {
      for (const { endpoint } of this.#furtherLinks) this.connections.closeIdleConnection(endpoint);
    }
  }

  #orderLinks(): void {
    const hasOneGroup = this.#groups.length === 1;
    this.#laneLinks = hasOneGroup
      ? listNearLinks(this.#links)
      : this.#laneGroups.map((members) => this.#selectLaneLink(members));
    const others = rotateLeft(this.#links, Math.floor(this.#selectionOffset * this.#links.length))
      .filter((link) => !this.#laneLinks.includes(link))
      .sort((first, second) => first.roundTripMillis - second.roundTripMillis);
    this.#standbyLinks = hasOneGroup
      ? this.#spreadNearLinks(others)
      : this.#standbyGroups.flatMap((members) =>
          listNearLinks(
            members.filter((link) => others.includes(link)),
            STANDBY_TOLERANCE_MILLIS,
          ).slice(0, 1),
        );
    this.#furtherLinks = others.filter((link) => !this.#standbyLinks.includes(link));
  }

  /** Rotates the equally near ones of `sorted`, so that they share the clients of a gateway that stalls. */
  #spreadNearLinks(sorted: Link[]): Link[] {
    const near = listNearLinks(this.#links.filter((link) => sorted.includes(link)));
    return [...new Set([...rotateLeft(near, Math.floor(this.#selectionOffset * near.length)), ...sorted])];
  }

  /** Of equally near members a client takes the same index in every group, so that its standbys forward to other members. */
  #selectLaneLink(members: Link[]): Link {
    const near = listNearLinks(rotateLeft(members, Math.floor(this.#selectionOffset * members.length)));
    return near.find((link) => link.sampleCount > 0 || link.state === "ready") ?? (near[0] as Link);
  }

  #listKeptLinks(): Link[] {
    return [...this.#standbyLinks, ...this.#laneLinks];
  }

  #areAllDown(): boolean {
    return this.#listEligibleLinks().every(({ state }) => state === "down");
  }

  #listEligibleLinks(): Link[] {
    return this.#haveKeptLinksFailed() ? this.#links : this.#listKeptLinks();
  }

  /** Returns whether each kept link is not ready for a reason other than a short silence. */
  #haveKeptLinksFailed(): boolean {
    return this.#listKeptLinks().every(
      (link) => link.state !== "ready" && performance.now() >= link.silenceDeadlineMillis,
    );
  }

  #getLink(gateway: Endpoint): Link {
    return this.#links.find(({ endpoint }) => endpoint === gateway) as Link;
  }
}

/** A gateway that has not been measured counts as near. */
function listNearLinks(links: Link[], toleranceMillis = ROUND_TRIP_TOLERANCE_MILLIS): Link[] {
  const maxMillis = Math.min(...links.map((link) => link.roundTripMillis)) + toleranceMillis;
  return links.filter((link) => link.sampleCount === 0 || link.roundTripMillis <= maxMillis);
}

function shuffle<T>(elements: readonly T[]): T[] {
  return elements
    .map((element) => ({ element, rank: Math.random() }))
    .sort((first, second) => first.rank - second.rank)
    .map(({ element }) => element);
}

function rotateLeft<T>(elements: readonly T[], firstIndex: number): T[] {
  return [...elements.slice(firstIndex), ...elements.slice(0, firstIndex)];
}
