import { count, empty, type Hex, list, string, struct, varint } from "./codec.js";
import { hashCodec } from "./crypto.js";
import type { OperatorRecord } from "./ledger.js";
import { computeKeyHash, type Network, type Partitioned, parseAddress } from "./network.js";
import { Deadline, retryUntil } from "./retry.js";
import { CallError, type Endpoint, type Method, type Transport } from "./transport.js";

export const MAX_QUERY_LOCKS = 1024;
const MAX_NODES = 1024;
const MAX_SHARDS = 4096;
const TIMEOUT_MILLIS = 3_000;
const ATTEMPT_TIMEOUT_MILLIS = 1_500;

const GET_ROUTING_TABLE = {
  id: 101,
  needsNoAttestation: true,
  request: empty,
  response: struct({
    version: varint,
    addresses: list(string, MAX_NODES),
    routes: list(struct({ startKey: varint, addressIndex: count }), MAX_SHARDS),
  }),
};
const GET_OFFSETS = {
  id: 102,
  request: struct({ partitionKey: varint, items: list(hashCodec, MAX_QUERY_LOCKS) }),
  response: list(varint, MAX_QUERY_LOCKS),
  listLockIds: ({ items }: { items: readonly Hex[] }) => items,
};

/** Asks guarantors read-only questions. Any one of them may lie. */
export class GuarantorClient {
  readonly #seedsByOperator: Map<Hex, readonly Endpoint[]>;

  constructor(
    readonly network: Network,
    readonly transport: Transport,
  ) {
    this.#seedsByOperator = new Map(network.operators.map(({ key, seeds }) => [key, seeds]));
  }

  /** Adds operators or replaces their addresses. One without a valid address counts as unreachable. */
  updateOperators(operators: readonly OperatorRecord[]): void {
    for (const operator of operators) {
      const server = { ...operator, attester: { key: operator.key, partitionIndex: 0 } };
      const seeds = operator.seedAddresses.flatMap((address) => parseAddress(server, address) ?? []);
      this.#seedsByOperator.set(operator.key, seeds);
    }
  }

  getOffsets(operator: Hex, subject: Partitioned, lockIds: readonly Hex[]): Promise<readonly bigint[]> {
    return this.#queryPrimary(operator, subject, GET_OFFSETS, lockIds);
  }

  /** Each attempt takes the routing table from the next seed. Questions are rare, so the table is not cached. */
  async #queryPrimary<Item, Answer>(
    operator: Hex,
    { committeeId, owner }: Partitioned,
    method: Method<{ partitionKey: bigint; items: readonly Item[] }, readonly Answer[]>,
    items: readonly Item[],
  ): Promise<readonly Answer[]> {
    const seeds = this.#seedsByOperator.get(operator) ?? [];
    if (seeds.length === 0) throw new CallError("NOT_FOUND", `operator=${operator} has no known address`);
    const partitionKey = (BigInt(committeeId) << 32n) + computeKeyHash(this.network.networkId, owner);
    const deadline = new Deadline(TIMEOUT_MILLIS);
    const getTimeoutMillis = () => Math.min(deadline.remainingMillis, ATTEMPT_TIMEOUT_MILLIS);
    const answers = await retryUntil(`guarantor method ${method.id}`, deadline, async (attemptIndex) => {
      const seed = seeds[attemptIndex % seeds.length] as Endpoint;
      const { addresses, routes } = await this.transport.call(seed, GET_ROUTING_TABLE, undefined, getTimeoutMillis());
      const route = routes.findLast(({ startKey }) => startKey <= partitionKey);
      const primary = parseAddress(seed, addresses[route?.addressIndex ?? -1] ?? "");
      return primary && this.transport.call(primary, method, { partitionKey, items }, getTimeoutMillis());
    });
    if (answers.length !== items.length) {
      throw new CallError("MALFORMED", `expected ${items.length} answers, got ${answers.length}`);
    }
    return answers;
  }
}
