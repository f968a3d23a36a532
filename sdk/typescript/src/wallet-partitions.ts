import type { Hex } from "./codec.js";
import type { Ledger } from "./ledger.js";
import type { Network } from "./network.js";
import type { Committee } from "./objects.js";
import { sleepInBackground } from "./retry.js";
import type { Endpoint } from "./transport.js";

const SILENCE_TIMEOUT_MILLIS = 5_000;
const RECOVERY_TIMEOUT_MILLIS = 500;

/** Finds the ledger partitions that are down, so that a synchronization can read the others. */
export class PartitionMonitor {
  readonly #silentPartitions = new Set<Endpoint>();

  constructor(
    readonly network: Network,
    readonly ledger: Ledger,
    readonly owner: Hex,
  ) {}

  /** The partition of the account is never probed, because a synchronization needs it anyway. */
  async probePartitions(committees: readonly Committee[]): Promise<void> {
    const { network, owner } = this;
    const getPartition = ({ id }: Committee) => network.getOwnerPartition({ committeeId: id, owner });
    const partitions = new Set(committees.map(getPartition));
    partitions.delete(network.getAccountPartition(owner));
    await Promise.all([...partitions].map((partition) => this.#probePartition(partition)));
  }

  isSilent(partition: Endpoint): boolean {
    return this.#silentPartitions.has(partition);
  }

  async #probePartition(partition: Endpoint): Promise<void> {
    const answer = this.ledger.getTimeMillis(SILENCE_TIMEOUT_MILLIS, partition).then(
      () => this.#silentPartitions.delete(partition),
      () => this.#silentPartitions.add(partition),
    );
    // A later answer counts for the next synchronization.
    await (this.isSilent(partition) ? Promise.race([answer, sleepInBackground(RECOVERY_TIMEOUT_MILLIS)]) : answer);
  }
}
