import type { Hex } from "./codec.js";
import { MAX_CONSENT_MILLIS } from "./deferred-objects.js";
import { GatewayClient, type GatewayOptions } from "./gateway.js";
import { GuarantorClient } from "./guarantor.js";
import { createTransport } from "./https-transport.js";
import { KeyProofTransport } from "./key-proof.js";
import {
  computeOperationId,
  createOperationBody,
  Ledger,
  type LedgerOptions,
  NO_LOCK_LIMIT,
  type Operation,
  type Registry,
  type SignedOperation,
} from "./ledger.js";
import type { Network } from "./network.js";
import { type Committee, type LockTerms, sumAmounts } from "./objects.js";
import { isRestricted } from "./owner-status.js";
import type { Signer } from "./signer.js";
import { TaskQueues } from "./task-queues.js";
import { CallError, type Endpoint } from "./transport.js";
import { ArrivalReader } from "./wallet-arrivals.js";
import { type Balance, computeBalance, listDeferredPayments, type Wait } from "./wallet-balance.js";
import { Committees, listSilentCommitteeIds } from "./wallet-committees.js";
import { WalletError } from "./wallet-error.js";
import { PartitionMonitor } from "./wallet-partitions.js";
import { listSpendableRanges, sumRanges } from "./wallet-selection.js";
import { getMaximum, getMinimum, type WalletState } from "./wallet-state.js";

const DEFAULT_MAX_CONSENT_MILLIS = 24 * 3_600_000;
const REGISTRY_KEY = "ledger";
const REGISTRY_TIMEOUT_MILLIS = 3_000;

export type WalletOptions = LedgerOptions &
  GatewayOptions & {
    /** A key that the application keeps, for `create` and every later `open`. By default the wallet stores its own. */
    signer?: Signer;
    /** In Node.js, `create` and `restore` store the key only encrypted with it, and `open` needs it. At least 12 characters. */
    passphrase?: string;
    /** How long a terminal has to submit a payment before the wallet takes its coins back. Default: 7,000. */
    releaseDelayMillis?: number;
    /** The longest time for which the wallet keeps coins for an offline terminal. 0 refuses every offline invoice. Default: 24 hours. */
    maxConsentMillis?: number;
    /**
     * Lets a transfer proceed after 2 s without its registration on the ledger, and so during an outage. Off by default, because another
     * copy of the wallet could then pay the same request ID; set it only if none is ever used. See
     * journal/bugs/unregistered-transfer-paid-twice.md.
     */
    isOnlyCopy?: boolean;
  };

/** The key, state and clients that the parts of one wallet share. */
export class WalletContext {
  readonly owner: Hex;
  readonly ledger: Ledger;
  readonly gateways: GatewayClient;
  readonly arrivals: ArrivalReader;
  readonly partitions: PartitionMonitor;
  readonly usesWalletApi: boolean;
  readonly maxConsentMillis: number;
  readonly isOnlyCopy: boolean;
  readonly queues = new TaskQueues();
  /** The amount of the redemption in progress. No automatic funding takes the account's money meanwhile. */
  redeemingAmount = 0n;
  /** The largest new lock, as of the last synchronization or funding. */
  maxLockAmount = NO_LOCK_LIMIT;
  /** The committees of the registry that was read last. */
  knownCommittees: readonly Committee[];
  /** Whether the last synchronization has left out a ledger partition, which may hold a lock that the wallet does not know. */
  hasSkippedPartition = false;
  /** The committees that have not answered their last query with a quorum. */
  readonly #silentCommitteeIds: Set<number>;
  readonly #guarantors: GuarantorClient;
  readonly #releaseDelayMillis: number;
  readonly #openedMillis = performance.now();

  constructor(
    readonly network: Network,
    readonly signer: Signer,
    readonly state: WalletState,
    options: WalletOptions,
  ) {
    const transport = createTransport(network, options);
    const listLocks = (lockIds: readonly Hex[]) => lockIds.flatMap((id) => state.locks.entries.get(id)?.lock ?? []);
    this.owner = signer.publicKey;
    this.isOnlyCopy = options.isOnlyCopy === true;
    this.usesWalletApi = options.gatewayUrls !== undefined;
    this.ledger = new Ledger(network, { ...options, transport, readerKey: signer });
    this.gateways = new GatewayClient(network, transport, options);
    this.arrivals = new ArrivalReader(network, this.ledger, state, this.owner);
    this.partitions = new PartitionMonitor(network, this.ledger, this.owner);
    this.#silentCommitteeIds = new Set(listSilentCommitteeIds(state.getSummary().committeePenalties));
    this.#releaseDelayMillis = options.releaseDelayMillis ?? 7_000;
    if (!(this.#releaseDelayMillis > 0))
      throw new RangeError(`releaseDelayMillis must be positive, got ${options.releaseDelayMillis}`);
    this.maxConsentMillis = options.maxConsentMillis ?? DEFAULT_MAX_CONSENT_MILLIS;
    if (
      !Number.isInteger(this.maxConsentMillis) ||
      this.maxConsentMillis < 0 ||
      this.maxConsentMillis > MAX_CONSENT_MILLIS
    )
      throw new RangeError(
        `maxConsentMillis must be an integer in [0, ${MAX_CONSENT_MILLIS}], got ${this.maxConsentMillis}`,
      );
    this.knownCommittees = (state.registries.entries.get(REGISTRY_KEY) ?? network).committees;
    this.#guarantors = new GuarantorClient(
      network,
      new KeyProofTransport(transport, network.networkId, signer, listLocks),
    );
  }

  /** Tasks run one at a time, so that a stale list of locks cannot bring back a closed lock with offset 0. */
  runLedgerTask<T>(task: () => Promise<T>): Promise<T> {
    return this.queues.runInOrder("ledger", task);
  }

  /** The three intervals cover the gateway's upper bound on ledger time. */
  computeMinFallbackTime(timeMillis = this.state.clock.timeMillis): bigint {
    return timeMillis + this.network.acceptMarginMillis + 3n * this.network.batchIntervalMillis;
  }

  get retiredCommitteeIds(): readonly number[] {
    return this.state.registries.entries.get(REGISTRY_KEY)?.retiredIds ?? [];
  }

  getBalance(): Balance {
    return computeBalance(this.state, this.computeMinFallbackTime());
  }

  listWaits(): Wait[] {
    const { batchIntervalMillis, confirmationDepth } = this.network;
    const { pending, unsettled, awaitingReclaim } = this.getBalance();
    const confirmationMillis = Number((confirmationDepth + 1n) * batchIntervalMillis);
    const timeMillis = this.state.clock.estimateTimeMillis();
    const reclaimTimeMillis = [...this.state.locks.entries.values()]
      .map(({ lock }) => lock.terms.fallbackTimeMillis)
      .filter((fallbackTimeMillis) => fallbackTimeMillis <= this.computeMinFallbackTime())
      .reduce(getMaximum, timeMillis);
    const reclaimMillis = Number(reclaimTimeMillis - timeMillis + 2n * batchIntervalMillis);
    const deferred = [...listDeferredPayments(this.network.networkId, this.state).values()];
    const deferredAmount = getMinimum(sumAmounts(deferred), unsettled);
    const consentEndMillis = deferred.map(({ endMillis }) => endMillis).reduce(getMaximum, timeMillis);
    const waits: Wait[] = [
      { reason: "confirmation", amount: pending, expectedMillis: confirmationMillis },
      { reason: "settlement", amount: unsettled - deferredAmount },
      { reason: "deferred_tap", amount: deferredAmount, expectedMillis: Number(consentEndMillis - timeMillis) },
      { reason: "fallback_time", amount: awaitingReclaim, expectedMillis: reclaimMillis + confirmationMillis },
    ];
    return waits.filter(({ amount }) => amount > 0n);
  }

  /** Returns false while the key is restricted, and after an early unfreeze until the ledger would not recall a new lock. */
  canCreateLocks(): boolean {
    const { restriction, lockRestriction, clock } = this.state;
    const { genesisTimeMillis, batchIntervalMillis } = this.network;
    return (
      !isRestricted(restriction) &&
      (lockRestriction === undefined ||
        clock.timeMillis >= genesisTimeMillis + lockRestriction.maxHeight * batchIntervalMillis)
    );
  }

  sumSpendableIn(committeeId: number): bigint {
    const ranges = listSpendableRanges(this.state.listUnrecalledLocks(), this.computeMinFallbackTime());
    return sumRanges(ranges.filter(({ provenLock }) => provenLock.lock.terms.committeeId === committeeId));
  }

  /** Ledger time, which advances in batches, also ends the delay of what an earlier process has signed. */
  isOverdue(timerKey: string, startLedgerMillis: bigint): boolean {
    if (this.state.findConsentEnd(timerKey) !== undefined) return false;
    const startMillis = this.state.releaseTimers.get(timerKey);
    if (startMillis !== undefined) return performance.now() - startMillis >= this.#releaseDelayMillis;
    const ledgerMillis = Number(this.state.clock.timeMillis - startLedgerMillis - this.network.batchIntervalMillis);
    return Math.max(performance.now() - this.#openedMillis, ledgerMillis) >= this.#releaseDelayMillis;
  }

  async signOperation(operation: Operation, nonce?: bigint): Promise<SignedOperation> {
    const body = createOperationBody(this.owner, operation, nonce);
    return { body, signature: await this.signer.sign(computeOperationId(this.network.networkId, body)) };
  }

  /** Decides the wallet's fundings, and tells its time. */
  get accountPartition(): Endpoint {
    return this.network.getAccountPartition(this.owner);
  }

  /** Returns one that decides the wallet's spends. The registry's partition comes last, because it alone shows a new committee at once. */
  #selectSpendPartition(): Endpoint {
    const partitions = [...this.state.locks.entries.values()]
      .map(({ lock }) => this.network.getOwnerPartition(lock.terms))
      .filter((partition) => partition !== this.network.getRegistryPartition() && !this.partitions.isSilent(partition));
    return partitions[0] ?? this.accountPartition;
  }

  /** A new lock's committee must be open in the `partition` that decides on it. */
  async readCommittees(timeoutMillis?: number, partition = this.#selectSpendPartition()): Promise<Committees> {
    const { ledger, state } = this;
    const [listed, announced] = await Promise.all([
      ledger.getRegistry(timeoutMillis, partition),
      ledger.getAnnouncedOperators(timeoutMillis, partition),
    ]);
    const registry = { ...listed, operators: [...listed.operators, ...announced] };
    const revocations = announced.flatMap(({ key, revokedNames = [] }) => state.revocations.update(key, revokedNames));
    const committees = this.#applyRegistry(registry);
    await state.write([
      ...revocations,
      ...state.registries.update(REGISTRY_KEY, registry),
      ...state.updateSummary({ committeePenalties: committees.computePenalties() }),
    ]);
    return committees;
  }

  async readLockLimit(): Promise<void> {
    this.maxLockAmount = await this.ledger.getMaxLockAmount(undefined, this.accountPartition);
  }

  /** Returns the registry that was read last, or the committees of the network file. */
  getStoredCommittees(): Committees {
    const { committees } = this.network;
    const initial = { committees, retiredIds: [], operators: [], convictions: [], migrations: [] };
    return this.#applyRegistry(this.state.registries.entries.get(REGISTRY_KEY) ?? initial);
  }

  #applyRegistry(registry: Registry): Committees {
    this.#guarantors.updateOperators(
      registry.operators.map((operator) => ({
        ...operator,
        revokedNames: this.state.revocations.entries.get(operator.key),
      })),
    );
    this.knownCommittees = registry.committees;
    const committees: Committees = new Committees(
      registry,
      this.#guarantors,
      this.#silentCommitteeIds,
      this.owner,
      () => this.state.write(this.state.updateSummary({ committeePenalties: committees.computePenalties() })),
    );
    return committees;
  }

  async chooseTerms(
    owner: Hex,
    needsNoCheck: (committee: Committee) => boolean,
    partition?: Endpoint,
  ): Promise<LockTerms> {
    return this.createTerms(
      owner,
      await this.requireCommittee(await this.readCommittees(undefined, partition), owner, needsNoCheck),
    );
  }

  /** A transfer is also signed while the ledger is down, so without a prompt answer this returns the stored registry and an estimate. */
  async readRecentCommittees(): Promise<[Committees, timeMillis: bigint]> {
    const stored = this.state.registries.entries.get(REGISTRY_KEY);
    const timeoutMillis = stored && REGISTRY_TIMEOUT_MILLIS;
    try {
      return [
        await this.readCommittees(timeoutMillis),
        await this.ledger.getTimeMillis(timeoutMillis, this.accountPartition),
      ];
    } catch (error) {
      if (!(error instanceof CallError && error.retryable) || stored === undefined) throw error;
      return [this.#applyRegistry(stored), this.state.clock.estimateWithoutWallClock()];
    }
  }

  async requireCommittee(
    committees: Committees,
    owner: Hex,
    needsNoCheck: (committee: Committee) => boolean,
  ): Promise<Committee> {
    const { registry } = committees;
    if (registry.committees.every(({ id }) => registry.retiredIds.includes(id))) {
      throw new WalletError(
        "unknown_committee",
        "every committee is retired, below the floor or without its bonds; contact the network's issuer",
      );
    }
    const committee = await committees.findCommittee(owner, needsNoCheck);
    if (committee === undefined) {
      throw new WalletError(
        "no_committee",
        "too few of the network's operators answer; nothing has moved, so try again later",
      );
    }
    return committee;
  }

  async createTerms(owner: Hex, { id: committeeId }: Committee, timeMillis?: bigint): Promise<LockTerms> {
    const fallbackTimeMillis =
      (timeMillis ?? (await this.ledger.getTimeMillis(undefined, this.accountPartition))) +
      this.network.lockLifetimeMillis;
    return { owner, committeeId, fallbackTimeMillis };
  }
}
