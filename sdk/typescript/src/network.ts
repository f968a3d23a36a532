import { platform } from "#platform";
import { encode, type Hex, requireValid } from "./codec.js";
import { computeHash, keyCodec } from "./crypto.js";
import { type Committee, committeeCodec } from "./objects.js";
import { registerNetworkId } from "./payment-codec.js";
import type { Endpoint } from "./transport.js";
import type { TrustAnchors } from "./verifier.js";

const BYTE_ORDER_MARK = /^\uFEFF/;

/** The fields of `network.json` that this SDK reads. */
export type NetworkFile = {
  parameters: {
    network_id: Hex;
    ledger_key: Hex;
    genesis_time_millis: number;
    batch_interval_millis: number;
    confirmation_depth: number;
    accept_margin_millis: number;
    lock_lifetime_millis: number;
  };
  organizations: { name: string; ca_certificate: string }[];
  operators?: { key: Hex; seed_endpoints: string[] }[];
  committees: readonly Committee[];
  ledger_partitions: { primary: string }[];
  gateway_groups: { members: string[] }[];
};

/** The fields of a spend or a lock that select its nodes. */
export type Partitioned = { committeeId: number; owner: Hex };

export function computeKeyHash(networkId: Hex, key: Hex): bigint {
  return BigInt(`0x${computeHash(networkId, "partition", key).slice(0, 8)}`);
}

/** Returns the server of `organization` at `host:port`, or `undefined` if `address` is malformed. */
export function parseAddress(
  { organization, caCertificate, revokedNames, attester }: Omit<Endpoint, "host" | "port">,
  address: string,
): Endpoint | undefined {
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(address) ?? [];
  return host === undefined || Number(port) > 65_535
    ? undefined
    : {
        organization,
        host,
        port: Number(port),
        caCertificate,
        ...(revokedNames && { revokedNames }),
        ...(attester && { attester }),
      };
}

function parseEndpoint(file: NetworkFile, text: string): Endpoint {
  const [, organization = "", address = ""] = /^([^@]+)@(.+)$/.exec(text) ?? [];
  const endpoint = parseAddress({ organization, caCertificate: "" }, address);
  requireValid(endpoint !== undefined, `endpoint "${text}" is not organization@host:port`);
  const caCertificate = file.organizations.find(({ name }) => name === organization)?.ca_certificate;
  requireValid(
    caCertificate !== undefined && caCertificate !== "",
    `organization "${organization}" has no ca_certificate`,
  );
  return { ...endpoint, caCertificate };
}

/** A network's public parameters, and the routing to its nodes. */
export class Network implements TrustAnchors {
  readonly networkId: Hex;
  readonly ledgerKey: Hex;
  /** The genesis committees. `Ledger.getRegistry` also returns later ones. */
  readonly committees: readonly Committee[];
  /** The genesis operators, and the nodes that serve their routing tables. */
  readonly operators: readonly { key: Hex; seeds: readonly Endpoint[] }[];
  readonly genesisTimeMillis: bigint;
  readonly batchIntervalMillis: bigint;
  readonly confirmationDepth: bigint;
  readonly acceptMarginMillis: bigint;
  readonly lockLifetimeMillis: bigint;
  readonly #partitions: Endpoint[];
  readonly #gatewayGroups: Endpoint[][];

  constructor(file: NetworkFile) {
    const { parameters } = file;
    registerNetworkId(parameters.network_id);
    encode(keyCodec, parameters.ledger_key);
    for (const committee of file.committees) encode(committeeCodec, committee);
    this.networkId = parameters.network_id;
    this.ledgerKey = parameters.ledger_key;
    this.committees = file.committees;
    this.operators = (file.operators ?? []).map(({ key, seed_endpoints }) => ({
      key,
      seeds: seed_endpoints.map((seed) => ({ ...parseEndpoint(file, seed), attester: { key, partitionIndex: 0 } })),
    }));
    this.genesisTimeMillis = BigInt(parameters.genesis_time_millis);
    this.batchIntervalMillis = BigInt(parameters.batch_interval_millis);
    this.confirmationDepth = BigInt(parameters.confirmation_depth);
    this.acceptMarginMillis = BigInt(parameters.accept_margin_millis);
    this.lockLifetimeMillis = BigInt(parameters.lock_lifetime_millis);
    this.#partitions = file.ledger_partitions.map(({ primary }, partitionIndex) => ({
      ...parseEndpoint(file, primary),
      attester: { key: this.ledgerKey, partitionIndex },
    }));
    this.#gatewayGroups = file.gateway_groups.map(({ members }) =>
      members.map((member) => parseEndpoint(file, member)),
    );
    requireValid(this.committees.length > 0 && this.#partitions.length > 0, "committees or ledger_partitions is empty");
  }

  /** In a browser, `path` is a URL. */
  static async load(path: string): Promise<Network> {
    const text = await platform.readText(path);
    try {
      return new Network(JSON.parse(text.replace(BYTE_ORDER_MARK, "")));
    } catch (cause) {
      throw new Error(`${path} is not a valid network.json: ${cause}`, { cause });
    }
  }

  listPartitions(): readonly Endpoint[] {
    return this.#partitions;
  }

  getRegistryPartition(): Endpoint {
    return this.#partitions[0] as Endpoint;
  }

  getAccountPartition(account: Hex): Endpoint {
    const index = (computeKeyHash(this.networkId, account) * BigInt(this.#partitions.length)) >> 32n;
    return this.#partitions[Number(index)] as Endpoint;
  }

  getOwnerPartition(subject: Partitioned): Endpoint {
    return this.#partitions[this.computeRangeIndex(subject, this.#partitions.length)] as Endpoint;
  }

  /** An API key does not name its acquirer, and any other that received it could reverse the merchant's payments. */
  getOnlyAcquirer(): string | undefined {
    const acquirers = [...new Set(this.#gatewayGroups.flat().map(({ organization }) => organization))];
    if (acquirers.length > 1) {
      throw new RangeError(`acquirer must name the issuer of the API key, one of: ${acquirers.join(", ")}`);
    }
    return acquirers[0];
  }

  /** Returns the gateway groups of `acquirer`, by default those of all acquirers. */
  getGatewayGroups(acquirer?: string): Endpoint[][] {
    const groups = this.#gatewayGroups.filter(([first]) => acquirer === undefined || first?.organization === acquirer);
    if (groups.length === 0) throw new RangeError(`acquirer=${acquirer} has no gateway group`);
    return groups;
  }

  computeRangeIndex({ committeeId, owner }: Partitioned, targetCount: number): number {
    const committeeCount = BigInt(this.committees.length);
    const position = ((BigInt(committeeId) % committeeCount) << 32n) + computeKeyHash(this.networkId, owner);
    return Number((position * BigInt(targetCount)) / (committeeCount << 32n));
  }
}
