import { count, encode, type Hex } from "./codec.js";
import { computeHash, generateHex } from "./crypto.js";
import { getHoldSeconds, toHoldNonce } from "./holds.js";
import type { UptimeClock } from "./terminal-clock.js";

const TIME_DIGITS = 12;
const RANDOM_BYTES = 10;
const SUCCESSOR_COUNT = 8;
const MAX_PROOF_COUNT = 1024;
/** A successor has the time of its seed, so a nonce's time precedes its tap by at most this much. */
export const MAX_SEED_AGE_MILLIS = 7 * 24 * 3_600_000;

/** A seed has the form of a nonce. */
export type Seeds = { groupSeed: Hex; tapSeed: Hex };
/** Must accept the nonces of at least one gateway group. */
export type NonceFilter = (nonce: Hex) => boolean;
/** A seed whose taps are all accepted, and of which no successor has been accepted yet. */
type Proof = { holdSeconds: number; seed: Hex; groupSeed: Hex; issuedNonces: Hex[]; acceptedNonces: Hex[] };

/** A nonce starts with the uptime, so that old outcomes form one key range. Its other 80 bits are unpredictable. */
export function formatNoncePrefix(timeMillis: number): Hex {
  return Math.max(0, timeMillis).toString(16).padStart(TIME_DIGITS, "0");
}

/** The nonce of a hold has no time. */
export function parseNonceTime(nonce: Hex): number {
  return getHoldSeconds({ nonce }) > 0 ? 0 : Number.parseInt(nonce.slice(0, TIME_DIGITS), 16);
}

function applyDuration(nonce: Hex, holdSeconds: number): Hex {
  return holdSeconds === 0 ? nonce : toHoldNonce(nonce, holdSeconds);
}

/**
 * Lets the network prove that a terminal accepted a tap. An intent is stored with random seeds, and after its acceptance
 * the next nonces are derived from one of them. An outdated copy of the store, in which the tap is still undecided, finds
 * such a successor on the ledger and does not reverse the tap. Only the process that drew a seed issues its successors,
 * so no copy or restart can issue a nonce twice.
 *
 * Overlapping taps share a group seed, so that one later tap proves them all. A tap's own seed is used while another of
 * its group is undecided, or if one has failed. The nonce of a hold states its duration, so a successor has the duration
 * of the taps that it proves.
 */
export class SuccessorNonces {
  #proofs: Proof[] = [];
  #group: { seed: Hex; holdSeconds: number; undecidedCount: number } | undefined;

  constructor(
    readonly networkId: Hex,
    readonly clock: UptimeClock,
  ) {}

  /** Skips the successors that fail `homeFilter`. If none passes, the `AcceptanceRecorder` notes the taps of the seed. */
  createNonce(homeFilter: NonceFilter, holdSeconds = 0): Hex {
    this.#proofs = this.#proofs.filter(
      ({ seed }) => this.clock.timeMillis - parseNonceTime(seed) < MAX_SEED_AGE_MILLIS,
    );
    const proof = this.#proofs.find((candidate) => candidate.holdSeconds === holdSeconds);
    this.#proofs = this.#proofs.filter((other) => other !== proof);
    while (proof !== undefined && proof.issuedNonces.length < SUCCESSOR_COUNT) {
      const nonce = this.#deriveSuccessor(proof.seed, proof.issuedNonces.length, holdSeconds);
      proof.issuedNonces.push(nonce);
      if (!homeFilter(nonce)) continue;
      if (proof.issuedNonces.length < SUCCESSOR_COUNT) this.#proofs.push(proof);
      return nonce;
    }
    return applyDuration(
      this.#generateNonce((nonce) => homeFilter(applyDuration(nonce, holdSeconds))),
      holdSeconds,
    );
  }

  /** Returns the seeds to store with the tap's intent. The first successor of a new seed passes `homeFilter`. */
  recordSubmission(homeFilter: NonceFilter, holdSeconds = 0): Seeds {
    const generateSeed = () => this.#generateNonce((seed) => homeFilter(this.#deriveSuccessor(seed, 0, holdSeconds)));
    if (this.#group?.holdSeconds !== holdSeconds)
      this.#group = { seed: generateSeed(), holdSeconds, undecidedCount: 0 };
    this.#group.undecidedCount++;
    return { groupSeed: this.#group.seed, tapSeed: generateSeed() };
  }

  /** Returns the nonces of the taps whose acceptance the payment with `nonce` proves. */
  listProvenNonces(nonce: Hex): Hex[] {
    return this.#proofs.flatMap((proof) => (proof.issuedNonces.includes(nonce) ? proof.acceptedNonces : []));
  }

  /** Requires that the acceptance is durable. */
  recordAcceptance(nonce: Hex, { groupSeed, tapSeed }: Seeds): void {
    const isGroupAccepted = this.#group?.seed === groupSeed && --this.#group.undecidedCount === 0;
    if (isGroupAccepted) this.#group = undefined;
    const isMerged = (proof: Proof) => isGroupAccepted && proof.groupSeed === groupSeed;
    const acceptedNonces = [nonce, ...this.#proofs.filter(isMerged).flatMap((proof) => proof.acceptedNonces)];
    this.#proofs = this.#proofs
      .filter((proof) => !proof.issuedNonces.includes(nonce) && !isMerged(proof))
      .slice(1 - MAX_PROOF_COUNT);
    this.#proofs.push({
      holdSeconds: getHoldSeconds({ nonce }),
      seed: isGroupAccepted ? groupSeed : tapSeed,
      groupSeed,
      issuedNonces: [],
      acceptedNonces,
    });
  }

  recordFailure({ groupSeed }: Seeds): void {
    if (this.#group?.seed === groupSeed) this.#group = undefined;
  }

  /** Returns the nonces of which each would prove the acceptance, the likeliest first. */
  listSuccessors({ groupSeed, tapSeed }: Seeds, holdSeconds = 0): Hex[] {
    return Array.from({ length: SUCCESSOR_COUNT }, (_, index) =>
      [groupSeed, tapSeed].map((seed) => this.#deriveSuccessor(seed, index, holdSeconds)),
    ).flat();
  }

  #generateNonce(filter: NonceFilter): Hex {
    for (;;) {
      const nonce = formatNoncePrefix(this.clock.timeMillis) + generateHex(RANDOM_BYTES);
      if (filter(nonce)) return nonce;
    }
  }

  #deriveSuccessor(seed: Hex, index: number, holdSeconds: number): Hex {
    const hash = computeHash(this.networkId, "terminal/successor", seed, encode(count, index));
    return applyDuration(seed.slice(0, TIME_DIGITS) + hash.slice(0, 2 * RANDOM_BYTES), holdSeconds);
  }
}
