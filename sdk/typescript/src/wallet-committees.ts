import type { Hex } from "./codec.js";
import { type GuarantorClient, MAX_QUERY_LOCKS } from "./guarantor.js";
import { type Registry, splitIntoChunks } from "./ledger.js";
import { computeKeyHash } from "./network.js";
import type { Committee } from "./objects.js";
import { CallError } from "./transport.js";
import { verifyEvidence } from "./verifier.js";
import type { CommitteePenalty } from "./wallet-state.js";

/** How long the other members may take once k have answered. */
const GRACE_PERIOD_MILLIS = 1_000;
/** Exceeds any number of convictions. */
const RETIRED_PENALTY = 1_000;
/** Between that of a retired committee and that of one that cannot certify. */
const SILENT_PENALTY = 1_500;

/** The stored penalties also keep the silence of a committee through a restart. */
export function listSilentCommitteeIds(penalties: readonly CommitteePenalty[]): number[] {
  return penalties
    .filter(({ penalty }) => penalty >= SILENT_PENALTY && penalty < 2 * RETIRED_PENALTY)
    .map(({ committeeId }) => committeeId);
}

/** The committees of one registry: which are fit to guard funds, and what their unconvicted members answer. */
export class Committees {
  readonly #convicted: Set<Hex | undefined>;

  constructor(
    readonly registry: Registry,
    readonly guarantors: GuarantorClient,
    /** The committees whose shard of `walletOwner` has not answered its last query with a quorum. */
    private readonly silentIds: Set<number>,
    private readonly walletOwner: Hex,
    private readonly storePenalties: () => Promise<void>,
  ) {
    this.#convicted = new Set(
      registry.convictions.map((evidence) => verifyEvidence(guarantors.network, evidence)?.operator),
    );
  }

  getCommittee(committeeId: number): Committee {
    const committee = this.registry.committees.find(({ id }) => id === committeeId);
    if (committee === undefined) throw new CallError("UNAVAILABLE", `the registry lacks committeeId=${committeeId}`);
    return committee;
  }

  /** Returns the committees that take new locks. */
  listOpenCommittees(): Committee[] {
    return this.registry.committees.filter(
      (committee) => !this.registry.retiredIds.includes(committee.id) && this.#canCertify(committee),
    );
  }

  /**
   * Returns the best committee that takes new locks and answers with a quorum. It prefers few convictions, then the
   * highest `getHeldAmount`, and spreads owners evenly among equals. `needsNoCheck` is true for one that gets no lock,
   * or only one that its own quorum certifies.
   */
  async findCommittee(
    owner: Hex,
    needsNoCheck: (committee: Committee) => boolean,
    getHeldAmount: (committee: Committee) => bigint = () => 0n,
  ): Promise<Committee | undefined> {
    const computeRank = (committee: Committee) =>
      (this.#isCompromised(committee) ? 1_000 : 0) + this.#countConvictions(committee);
    const open = this.listOpenCommittees();
    const keyHash = Number(computeKeyHash(this.guarantors.network.networkId, owner));
    for (const rank of [...new Set(open.map(computeRank))].sort((a, b) => a - b)) {
      const equals = open.filter((committee) => computeRank(committee) === rank);
      const rotated = [...equals.splice(keyHash % equals.length), ...equals];
      for (const committee of rotated.sort((a, b) => Number(getHeldAmount(b) - getHeldAmount(a)))) {
        if (needsNoCheck(committee) || (await this.#checkQuorum(committee, owner))) return committee;
      }
    }
    return undefined;
  }

  /**
   * Returns the positive penalties. Convictions cost spare votes, a retired committee may be below the gateways' floor,
   * a silent one is probably still down, and one that cannot certify is always refused.
   */
  computePenalties(): CommitteePenalty[] {
    return this.registry.committees.flatMap((committee) => {
      const retirementPenalty = this.registry.retiredIds.includes(committee.id) ? RETIRED_PENALTY : 0;
      const closurePenalty = this.silentIds.has(committee.id)
        ? SILENT_PENALTY + retirementPenalty / 4
        : retirementPenalty;
      const penalty =
        this.#countConvictions(committee) + (this.#canCertify(committee) ? closurePenalty : 2 * RETIRED_PENALTY);
      return penalty > 0 ? [{ committeeId: committee.id, penalty }] : [];
    });
  }

  /** A few convictions in a wide committee are no reason to move, since all of its wallets would do so at once. */
  shouldMove(source: Committee, target: Committee, owner: Hex, isRequested: boolean): boolean {
    const isBetter = !this.#isCompromised(target) || this.#countConvictions(target) < this.#countConvictions(source);
    const keyHash = computeKeyHash(this.guarantors.network.networkId, owner);
    const isDue = this.registry.migrations.some(
      ({ committeeId, endKeyHash }) => committeeId === source.id && keyHash < endKeyHash,
    );
    return this.#canCertify(source) && (isRequested || isDue || (this.#isCompromised(source) && isBetter));
  }

  /**
   * Returns how far each lock is signed, or nothing without a quorum. It takes the (2k - n)-th highest answer, which fewer liars
   * cannot raise; but at least the second-highest, and no lower one than leaves k members clear of the coins above it.
   * For a restored lock it takes one that covers every certified spend even if all silent members have voted for it.
   */
  async fetchOffsets(
    committee: Committee,
    owner: Hex,
    locks: readonly { lockId: Hex; nextOffset: bigint }[],
    isRestored: (lockId: Hex) => boolean,
  ): Promise<(bigint | undefined)[]> {
    const { id: committeeId, threshold, operators } = committee;
    const maxRank = Math.min(Math.max(2, 2 * threshold - operators.length), operators.length - threshold + 1);
    const fetchChunk = async (chunk: typeof locks) => {
      const lockIds = chunk.map(({ lockId }) => lockId);
      // If k members have no record above the wallet's offsets, no spend there is certified, so no slow member matters.
      const isKnown = (report: readonly bigint[] = []) =>
        report.every((offset, index) => offset <= (chunk[index]?.nextOffset ?? 0n));
      const results = await this.#askMembers(
        committee,
        (operator) => this.guarantors.getOffsets(operator, { committeeId, owner }, lockIds),
        (reports) => (reports.every(isKnown) ? 0 : GRACE_PERIOD_MILLIS),
      );
      const reports = results.filter((offsets) => offsets !== undefined);
      await this.#recordQuorum(committee, owner, reports.length >= threshold);
      return lockIds.map((lockId, index) => {
        const offsets = reports.map((report) => report[index] as bigint).sort((a, b) => Number(b - a));
        const rank = isRestored(lockId) ? Math.min(maxRank, offsets.length - (operators.length - threshold)) : maxRank;
        return offsets.length >= threshold ? offsets[rank - 1] : undefined;
      });
    };
    return (await Promise.all(splitIntoChunks(locks, MAX_QUERY_LOCKS).map(fetchChunk))).flat();
  }

  async #checkQuorum(committee: Committee, owner: Hex): Promise<boolean> {
    const results = await this.#askMembers(committee, (operator) =>
      this.guarantors.getOffsets(operator, { committeeId: committee.id, owner }, []),
    );
    const hasQuorum = results.filter((result) => result !== undefined).length >= committee.threshold;
    await this.#recordQuorum(committee, owner, hasQuorum);
    return hasQuorum;
  }

  /** Runs in the background, so that a committee that stays down delays nothing. */
  recheckSilentCommittees(): void {
    for (const committee of this.registry.committees.filter(({ id }) => this.silentIds.has(id)))
      this.#checkQuorum(committee, this.walletOwner).catch(() => {});
  }

  async #recordQuorum({ id }: Committee, owner: Hex, hasQuorum: boolean): Promise<void> {
    if (owner !== this.walletOwner || this.silentIds.has(id) !== hasQuorum) return;
    if (hasQuorum) this.silentIds.delete(id);
    else this.silentIds.add(id);
    await this.storePenalties();
  }

  /** Resolves when every member has answered or failed, or a grace period after k have answered. */
  async #askMembers<R>(
    committee: Committee,
    ask: (operator: Hex) => Promise<R>,
    getGraceMillis = (_: readonly (R | undefined)[]) => 0,
  ) {
    const operators = committee.operators.filter((operator) => !this.#convicted.has(operator));
    const results: (R | undefined)[] = operators.map(() => undefined);
    let timer: ReturnType<typeof setTimeout> | undefined;
    let answerCount = 0;
    await new Promise((resolve, reject) => {
      const askMember = async (operator: Hex, index: number) => {
        try {
          results[index] = await ask(operator);
          if (++answerCount === committee.threshold) timer = setTimeout(resolve, getGraceMillis(results));
        } catch (error) {
          if (!(error instanceof CallError)) throw error;
        }
      };
      Promise.all(operators.map(askMember)).then(resolve, reject);
    }).finally(() => clearTimeout(timer));
    return [...results];
  }

  #countConvictions({ operators }: Committee): number {
    return operators.filter((operator) => this.#convicted.has(operator)).length;
  }

  #canCertify(committee: Committee): boolean {
    return committee.operators.length - this.#countConvictions(committee) >= committee.threshold;
  }

  /** Returns whether one more conviction would reach 2k - n, or leave fewer than k members that can vote. */
  #isCompromised(committee: Committee): boolean {
    const { threshold, operators } = committee;
    const limit = Math.min(2 * threshold - operators.length - 1, operators.length - threshold);
    return this.#countConvictions(committee) >= Math.max(1, limit);
  }
}
