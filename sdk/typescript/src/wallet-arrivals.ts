import type { Hex } from "./codec.js";
import { type Funds, type Ledger, MAX_KNOWN_LOCKS, MAX_NEW_LOCKS } from "./ledger.js";
import type { Network } from "./network.js";
import { computeLockId, type Lock, type LockProof } from "./objects.js";
import type { WalletState } from "./wallet-state.js";

/** Reads the signed proofs of an owner's new locks, and its return balances. */
export class ArrivalReader {
  /** By lock ID, the signed proofs that the ledger has sent. They are not verified yet. */
  readonly proofs = new Map<Hex, LockProof>();
  readonly #returnedTotalsByCommittee = new Map<number, bigint>();

  constructor(
    readonly network: Network,
    readonly ledger: Ledger,
    readonly state: WalletState,
    readonly owner: Hex,
  ) {}

  async readFunds(committeeId: number): Promise<Funds> {
    for (let lockCount = MAX_NEW_LOCKS; ; lockCount += MAX_NEW_LOCKS) {
      const { funds } = await this.watchFunds(committeeId, 0);
      if (funds.newLocks.length < MAX_NEW_LOCKS || lockCount >= MAX_KNOWN_LOCKS) return funds;
    }
  }

  /** If true, a query may not name every known lock, so the ledger can answer at once and leave out new locks. */
  get isAtLockLimit(): boolean {
    return this.#listKnownLockIds().size >= MAX_KNOWN_LOCKS;
  }

  /** Reads the signed proofs of those of `locks` that `readFunds` can have left out. */
  async readRemainingProofs(locks: readonly Lock[]): Promise<void> {
    if (!this.isAtLockLimit) return;
    const { networkId } = this.network;
    const knownIds = this.#listKnownLockIds();
    for (const committeeId of new Set(locks.map(({ terms }) => terms.committeeId))) {
      const lockIds = locks
        .filter(({ terms }) => terms.committeeId === committeeId)
        .map((lock) => computeLockId(networkId, lock))
        .filter((lockId) => !knownIds.has(lockId));
      for (const { lock, proof } of await this.ledger.proveLocks({ committeeId, owner: this.owner }, lockIds)) {
        this.proofs.set(computeLockId(networkId, lock), proof);
      }
    }
  }

  /** The ledger answers as soon as money arrives, and otherwise after `waitMillis`. */
  async watchFunds(committeeId: number, waitMillis: number): Promise<{ funds: Funds; hasArrival: boolean }> {
    const knownLocks = [...this.#listKnownLockIds()].slice(0, MAX_KNOWN_LOCKS);
    const knownReturnedTotal = this.#returnedTotalsByCommittee.get(committeeId) ?? 0n;
    const funds = await this.ledger.watchFunds({
      committeeId,
      owner: this.owner,
      knownLocks,
      knownReturnedTotal,
      waitMillis,
    });
    this.#returnedTotalsByCommittee.set(committeeId, funds.returnedTotal);
    for (const { lock, proof } of funds.newLocks) {
      if (proof !== undefined) this.proofs.set(computeLockId(this.network.networkId, lock), proof);
    }
    return { funds, hasArrival: funds.newLocks.length > 0 || funds.returnedTotal !== knownReturnedTotal };
  }

  #listKnownLockIds(): Set<Hex> {
    const provenIds = [...this.state.locks.entries].flatMap(([id, { proof }]) =>
      proof && "lockNumber" in proof ? id : [],
    );
    return new Set([...provenIds, ...this.proofs.keys()]);
  }
}
