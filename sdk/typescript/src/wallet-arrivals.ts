import type { Hex } from "./codec.js";
import { type Funds, type Ledger, MAX_KNOWN_LOCKS, MAX_NEW_LOCKS } from "./ledger.js";
import type { Network } from "./network.js";
import { computeLockId, type LockProof } from "./objects.js";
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

  /** The ledger answers as soon as money arrives, and otherwise after `waitMillis`. */
  async watchFunds(committeeId: number, waitMillis: number): Promise<{ funds: Funds; hasArrival: boolean }> {
    const provenIds = [...this.state.locks.entries].flatMap(([id, { proof }]) =>
      proof && "lockNumber" in proof ? id : [],
    );
    const knownLocks = [...new Set([...provenIds, ...this.proofs.keys()])].slice(0, MAX_KNOWN_LOCKS);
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
}
