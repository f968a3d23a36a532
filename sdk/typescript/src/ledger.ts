import {
  bool,
  bytes,
  count,
  empty,
  encode,
  enumeration,
  fixedHex,
  type Hex,
  list,
  optional,
  prefixed,
  requireValid,
  string,
  struct,
  transform,
  u8,
  u64,
  union,
  VARINT_LIMIT,
  varint,
} from "./codec.js";
import { computeHash, generateHex, hashCodec, keyCodec, signatureCodec, verifySignature } from "./crypto.js";
import { createTransport, type TransportOptions } from "./https-transport.js";
import { KeyProofTransport } from "./key-proof.js";
import type { Network } from "./network.js";
import {
  amountCodec,
  committeeCodec,
  committeeIdCodec,
  type LockTerms,
  lockCodec,
  lockProofCodec,
  lockTermsCodec,
  type Payee,
  type ProvenLock,
  payeeCodec,
  paymentIdCodec,
  provenLockCodec,
  type Spend,
  signedHeaderCodec,
  spendCodec,
} from "./objects.js";
import {
  type LockRestriction,
  lockRestrictionCodec,
  NO_RESTRICTION,
  type OwnerStatus,
  ownerStatusCodec,
  type Restriction,
} from "./owner-status.js";
import { normalizePublicKey, validatePublicKey } from "./public-key.js";
import { Deadline, MAX_TIMEOUT_MILLIS, retryUntil } from "./retry.js";
import type { Signer, SigningKey } from "./signer.js";
import { CallError, type Endpoint, getOnlyElement, type Method, type Transport } from "./transport.js";
import { evidenceCodec } from "./votes.js";

/** The first rules version under which the ledger registers transfers. */
const REGISTRATION_RULES_VERSION = 5n;

const OWNER_ORDER_RULES_VERSION = 5n;

const LOCK_RESTRICTION_RULES_VERSION = 6n;
const FUND_REQUEST_RULES_VERSION = 6n;
const CURRENT_STATUS_RULES_VERSION = 6n;
const OWNER_ORDER_KINDS: readonly Operation["kind"][] = [
  "setRecoveryKey",
  "recoverOwner",
  "setComplianceKey",
  "setFrozen",
];
const ATTEMPT_TIMEOUT_MILLIS = 10_000;
const OPTIONAL_QUERY_TIMEOUT_MILLIS = 1_000;
const STATUS_POLL_MILLIS = 5_000;
export const NO_LOCK_LIMIT = VARINT_LIMIT - 1n;
export const MAX_FUNDED_LOCKS = 1024;
export const MAX_KNOWN_LOCKS = 4096;
export const MAX_NEW_LOCKS = 64;
const MAX_QUERY_SPENDS = 64;
const MAX_QUERY_LOCKS = 256;
const FIRST_REFUSAL_ID = 32;
const EFFECTS = [
  "applied",
  "settled",
  "settled_to_account",
  "returned",
  "claimed",
  "claim_voided",
  "voided",
  "refund_due",
] as const;
const REFUSALS = [
  "lock_reclaimed",
  "invalid_signature",
  "insufficient_votes",
  "unknown_committee",
  "unknown_lock",
  "lock_mismatch",
  "range_out_of_bounds",
  "wrong_partition",
  "unauthorized",
  "insufficient_funds",
  "invalid_terms",
  "already_registered",
  "unknown_operator",
  "limit_exceeded",
  "not_settled",
  "irreversible",
  "bond_frozen",
  "invalid_evidence",
  "refund_id_reused",
] as const;

const BANK_OUTCOME_IDS = { already_applied: 13, reference_reused: 85 } as const;
const OWNER_OUTCOME_IDS = { no_recovery_key: 93, owner_frozen: 94, already_recovered: 95 } as const;
const MAX_REFERENCE_LENGTH = 140;
export type LedgerOutcome =
  (typeof EFFECTS)[number] | (typeof REFUSALS)[number] | keyof typeof BANK_OUTCOME_IDS | keyof typeof OWNER_OUTCOME_IDS;
export type Decision = { outcome: LedgerOutcome; height: bigint };
export type Operation =
  | { kind: "issue"; account: Hex; amount: bigint }
  | { kind: "transfer"; payee: Hex; amount: bigint }
  | { kind: "fund"; locks: readonly { terms: LockTerms; amount: bigint }[] }
  | { kind: "fundRequest"; sharedId: Spend["paymentId"]; locks: readonly { terms: LockTerms; amount: bigint }[] }
  | { kind: "redeem"; reference: string; amount: bigint }
  | { kind: "reclaim"; committeeId: number; lockId: Hex }
  | { kind: "reverse"; spend: Spend }
  | { kind: "registerReversalKey"; key: Hex }
  | { kind: "collectReturns"; committeeId: number; lockId: Hex }
  | { kind: "moveReturns"; committeeId: number; payee: Payee; amount: bigint }
  | { kind: "registerTransfer"; spend: Spend; provenLock: ProvenLock }
  | { kind: "setRecoveryKey"; owner: Hex; recoveryKey: Hex; signerLock: ProvenLock | undefined }
  | { kind: "recoverOwner"; owner: Hex; newOwner: Hex }
  | { kind: "setComplianceKey"; key: Hex }
  | { kind: "setFrozen"; owner: Hex; isFrozen: boolean };
export type OperationBody = { signer: Hex; nonce: bigint; operation: Operation };
export type SignedOperation = { body: OperationBody; signature: Hex };

const OUTCOME_IDS = new Map<LedgerOutcome, number>([
  ...EFFECTS.map((name, index) => [name, 1 + index] as const),
  ...REFUSALS.map((name, index) => [name, FIRST_REFUSAL_ID + index] as const),
  ...(Object.entries({ ...BANK_OUTCOME_IDS, ...OWNER_OUTCOME_IDS }) as [LedgerOutcome, number][]),
]);

const outcomeCodec = transform(
  u8,
  (id): LedgerOutcome => {
    const name = [...OUTCOME_IDS].find(([, outcomeId]) => outcomeId === id)?.[0];
    requireValid(name !== undefined, `unknown ledger outcome ${id}`);
    return name;
  },
  (name) => OUTCOME_IDS.get(name) as number,
);

export const bankReferenceCodec = transform(
  string,
  (text) => text,
  (text) => {
    if (typeof text !== "string" || text.length > MAX_REFERENCE_LENGTH || !/^[!-~]([ -~]*[!-~])?$/.test(text)) {
      throw new RangeError(
        `reference must be 1 to ${MAX_REFERENCE_LENGTH} printable ASCII characters without a space at either end, got '${text}'`,
      );
    }
    return text;
  },
);
const supplyChangeCodec = struct({
  kind: enumeration(0, ["mint", "redemption", "issue", "genesis_bond"]),
  height: varint,
  operationId: hashCodec,
  signer: keyCodec,
  account: keyCodec,
  amount: varint,
  reference: optional(bankReferenceCodec),
});
export type SupplyChange = ReturnType<typeof supplyChangeCodec.read>;
const lockOrdersCodec = list(struct({ terms: lockTermsCodec, amount: amountCodec }), MAX_FUNDED_LOCKS);
const operationCodec = union<Operation>({
  issue: [1, struct({ account: keyCodec, amount: amountCodec })],
  transfer: [2, struct({ payee: keyCodec, amount: amountCodec })],
  fund: [3, struct({ locks: lockOrdersCodec })],
  reclaim: [4, struct({ committeeId: committeeIdCodec, lockId: hashCodec })],
  reverse: [5, struct({ spend: spendCodec })],
  registerReversalKey: [9, struct({ key: keyCodec })],
  collectReturns: [18, struct({ committeeId: committeeIdCodec, lockId: hashCodec })],
  moveReturns: [19, struct({ committeeId: committeeIdCodec, payee: payeeCodec, amount: amountCodec })],
  redeem: [21, struct({ reference: bankReferenceCodec, amount: amountCodec })],
  registerTransfer: [39, struct({ spend: spendCodec, provenLock: provenLockCodec })],
  fundRequest: [41, struct({ sharedId: paymentIdCodec, locks: lockOrdersCodec })],
  setRecoveryKey: [48, struct({ owner: keyCodec, recoveryKey: keyCodec, signerLock: optional(provenLockCodec) })],
  recoverOwner: [49, struct({ owner: keyCodec, newOwner: keyCodec })],
  setComplianceKey: [50, struct({ key: keyCodec })],
  setFrozen: [51, struct({ owner: keyCodec, isFrozen: bool })],
});
const operationBodyCodec = prefixed(
  1,
  struct<OperationBody>({ signer: keyCodec, nonce: u64, operation: operationCodec }),
);
export const signedOperationCodec = struct<SignedOperation>({ body: operationBodyCodec, signature: signatureCodec });
const decisionCodec = struct<Decision>({ outcome: outcomeCodec, height: varint });

export type Interval = { start: bigint; end: bigint };

/** On the wire each bound is its distance from the previous one. */
const intervalSetCodec = transform(
  list(struct({ gap: varint, length: varint })),
  (steps): readonly Interval[] => {
    let end = 0n;
    return steps.map(({ gap, length }) => {
      end += gap + length;
      return { start: end - length, end };
    });
  },
  (intervals) =>
    intervals.map(({ start, end }, index) => ({ gap: start - (intervals[index - 1]?.end ?? 0n), length: end - start })),
);

const lockStatusCodec = transform(
  struct({
    lock: lockCodec,
    proof: optional(lockProofCodec),
    spentRanges: intervalSetCodec,
    state: enumeration(0, ["open", "reclaim_queued", "fully_spent", "reclaimed"]),
    spentAmount: varint,
  }),
  (status) => ({ ...status, spentEnd: status.spentRanges.at(-1)?.end ?? 0n }),
  (status) => status,
);
export type LockStatus = ReturnType<typeof lockStatusCodec.read>;

const accountFields = { balance: varint, refundDebt: varint, reversalKey: optional(keyCodec) };
const spendStatusFields = {
  certificate: optional(decisionCodec),
  reversal: optional(decisionCodec),
  refundedAmount: varint,
  confirmedHeight: varint,
};
const spendDetailsCodec = struct({
  ...spendStatusFields,
  lockPaidAmount: varint,
  bondPaidAmount: varint,
  outstandingAmount: varint,
  isPriorityClaim: bool,
  returnedAmount: varint,
  refundReceived: varint,
  refundInTransit: varint,
  refundOwed: varint,
  reservedUntilHeight: varint,
});
export type SpendDetails = ReturnType<typeof spendDetailsCodec.read>;

const operatorRecordCodec = struct({
  key: keyCodec,
  organization: string,
  caCertificate: string,
  seedAddresses: list(string),
});

const positionCodec = struct({ height: varint, blockIndex: count, eventIndex: count });
export type Position = ReturnType<typeof positionCodec.read>;

/** An applied `fund` operation, and the batch that holds it. */
export type Funding = { operationId: Hex; nonce: bigint; amount: bigint; height: bigint };

export const fundingCodec = struct<Funding>({ operationId: hashCodec, nonce: u64, amount: varint, height: varint });
const movementQueryCodec = struct({
  account: keyCodec,
  minHeight: varint,
  maxHeight: varint,
  maxIndex: varint,
  limit: count,
});

const METHODS = {
  submitOperations: {
    id: 301,
    request: bytes,
    response: struct({ submissionHash: hashCodec, decisions: list(decisionCodec), signature: signatureCodec }),
  },
  getAnnouncements: {
    id: 12,
    request: hashCodec,
    response: list(
      prefixed(
        1,
        struct({
          serial: varint,
          operator: operatorRecordCodec,
          revokedNames: list(string),
          signature: signatureCodec,
        }),
      ),
    ),
  },
  getTime: { id: 310, request: hashCodec, response: struct({ height: varint, signature: signatureCodec }) },
  getStatus: {
    id: 311,
    request: varint,
    response: struct({
      signedHeader: signedHeaderCodec,
      confirmedHeight: varint,
      backlogBytes: varint,
      certificateCount: varint,
      liveLockCount: varint,
      queuedReclaimCount: varint,
    }),
  },
  /** Only for a query that matches no movement. */
  getMovements: {
    id: 329,
    request: movementQueryCodec,
    response: struct({ account: keyCodec, newestIndex: varint, netAmount: u64, entryCount: count }),
  },
  getAccount: {
    id: 314,
    request: keyCodec,
    response: struct(accountFields),
  },
  getLock: { id: 315, request: hashCodec, response: lockStatusCodec },
  getOwnerLocks: {
    id: 316,
    request: struct({ committeeId: committeeIdCodec, owner: keyCodec, firstLockId: optional(hashCodec) }),
    response: struct({ locks: list(lockStatusCodec), nextLockId: optional(hashCodec) }),
  },
  getSpendStatuses: { id: 318, request: list(spendCodec), response: list(struct(spendStatusFields)) },
  getOwedAmount: { id: 356, request: keyCodec, response: varint },
  getOwnerStatus: { id: 630, request: keyCodec, response: ownerStatusCodec },
  getCurrentOwnerStatus: { id: 763, request: keyCodec, response: ownerStatusCodec },
  getLockRestrictions: {
    id: 761,
    request: list(keyCodec),
    response: list(struct({ restriction: lockRestrictionCodec, signature: signatureCodec })),
  },
  getAccountDetails: {
    id: 327,
    request: keyCodec,
    response: struct({ ...accountFields, reservedAmount: varint, nextReleaseHeight: varint, creditedHeight: varint }),
  },
  getSpendDetails: { id: 328, request: list(spendCodec), response: list(spendDetailsCodec) },
  watchFunds: {
    id: 346,
    request: struct({
      committeeId: committeeIdCodec,
      owner: keyCodec,
      knownLocks: list(
        transform(
          fixedHex(8),
          (prefix) => prefix,
          (lockId) => lockId.slice(0, 16),
        ),
        MAX_KNOWN_LOCKS,
      ),
      knownReturnedTotal: varint,
      waitMillis: count,
    }),
    response: struct({
      isCollecting: bool,
      returnBalance: varint,
      returnedTotal: varint,
      newLocks: list(lockStatusCodec),
    }),
  },
  proveLocks: {
    id: 347,
    request: list(hashCodec, MAX_QUERY_LOCKS),
    response: list(optional(provenLockCodec)),
  },
  readTransfers: {
    id: 358,
    request: struct({ owner: keyCodec, start: positionCodec }),
    response: struct({ spends: list(spendCodec), next: positionCodec, hasMore: bool }),
  },
  getPolicy: {
    id: 325,
    request: empty,
    response: struct({
      rulesVersion: varint,
      rulesHeight: varint,
      minQuorumOverlap: varint,
      minBond: varint,
      reversalWindowMillis: varint,
      committees: list(struct({ committeeId: committeeIdCodec, state: varint })),
    }),
  },
  getRegisteredTransfer: {
    id: 399,
    request: struct({ owner: keyCodec, paymentId: paymentIdCodec }),
    response: spendCodec,
  },
  getLockLimit: { id: 607, request: empty, response: varint },
  getRedemption: {
    id: 605,
    request: struct({ account: keyCodec, reference: bankReferenceCodec }),
    response: supplyChangeCodec,
  },
  readFundings: {
    id: 359,
    request: movementQueryCodec,
    response: struct({ fundings: list(fundingCodec), nextMaxIndex: varint }),
  },
  getRegistry: {
    id: 339,
    request: empty,
    response: struct({
      committees: list(committeeCodec),
      retiredIds: list(committeeIdCodec),
      operators: list(operatorRecordCodec),
      convictions: list(evidenceCodec),
      migrations: list(struct({ committeeId: committeeIdCodec, endKeyHash: varint })),
    }),
  },
};

export const registryCodec = METHODS.getRegistry.response;

export type Funds = ReturnType<typeof METHODS.watchFunds.response.read>;
export type Registry = ReturnType<typeof METHODS.getRegistry.response.read>;
export type OperatorRecord = Registry["operators"][number] & Pick<Endpoint, "revokedNames">;

export function sumIntervals(intervals: readonly Interval[]): bigint {
  return intervals.reduce((sum, { start, end }) => sum + end - start, 0n);
}

export function splitIntoChunks<T>(items: readonly T[], chunkSize: number): T[][] {
  const chunkCount = Math.ceil(items.length / chunkSize);
  return Array.from({ length: chunkCount }, (_, index) => items.slice(index * chunkSize, (index + 1) * chunkSize));
}

/** Returns full locks, and then one with the rest. The caller bounds their number. */
export function splitAmount(amount: bigint, maxLockAmount: bigint): bigint[] {
  const amounts: bigint[] = [];
  for (let rest = amount; rest > 0n; rest -= maxLockAmount) amounts.push(rest < maxLockAmount ? rest : maxLockAmount);
  return amounts;
}

export function computeOperationId(networkId: Hex, body: OperationBody): Hex {
  return computeHash(networkId, "ledger/operation", encode(operationBodyCodec, body));
}

function ignoreNotFound(error: unknown): undefined {
  if (error instanceof CallError && error.code === "NOT_FOUND") return undefined;
  throw error;
}

function validateKeys(operation: Operation): Operation {
  switch (operation.kind) {
    case "issue":
      return { ...operation, account: validatePublicKey(operation.account) };
    case "transfer":
      return { ...operation, payee: validatePublicKey(operation.payee) };
    case "setRecoveryKey":
      return {
        ...operation,
        owner: normalizePublicKey(operation.owner),
        recoveryKey: validatePublicKey(operation.recoveryKey),
      };
    case "recoverOwner":
      return {
        ...operation,
        owner: normalizePublicKey(operation.owner),
        newOwner: validatePublicKey(operation.newOwner),
      };
    case "setFrozen":
      return { ...operation, owner: validatePublicKey(operation.owner) };
    case "setComplianceKey":
    case "registerReversalKey":
      return { ...operation, key: validatePublicKey(operation.key) };
    case "fund":
    case "fundRequest":
      return {
        ...operation,
        locks: operation.locks.map(({ terms, amount }) => ({
          terms: { ...terms, owner: validatePublicKey(terms.owner) },
          amount,
        })),
      };
    case "reclaim":
    case "redeem":
    case "reverse":
    case "collectReturns":
    case "moveReturns":
    case "registerTransfer":
      return operation;
  }
}

export function createOperationBody(
  signer: Hex,
  operation: Operation,
  nonce = BigInt(`0x${generateHex(8)}`),
): OperationBody {
  return { signer, nonce, operation: validateKeys(operation) };
}

/** Signs with a random nonce. To retry, submit the returned object again: the ledger runs it once. */
export function signOperation(networkId: Hex, key: SigningKey, operation: Operation): SignedOperation {
  const body = createOperationBody(key.publicKey, operation);
  return { body, signature: key.sign(computeOperationId(networkId, body)) };
}

export type LedgerOptions = TransportOptions & {
  /** The time for which each call is retried. Default: 30,000. */
  timeoutMillis?: number;
};

export type ReaderOptions = {
  /** Decides what a private network lets this client read. Without it, only public data. */
  readerKey?: Signer;
};

/** Every method is idempotent, and is retried with the same bytes until its timeout. */
export class Ledger {
  readonly #network: Network;
  readonly #transport: Transport;
  readonly #timeoutMillis: number;
  /** The newest rules version that each partition has reported. */
  readonly #rulesVersionByPartition = new Map<Endpoint, bigint>();

  constructor(network: Network, options: LedgerOptions & ReaderOptions = {}) {
    this.#network = network;
    const { readerKey } = options;
    const transport = createTransport(network, options);
    this.#transport = readerKey ? new KeyProofTransport(transport, network.networkId, readerKey) : transport;
    this.#timeoutMillis = options.timeoutMillis ?? 30_000;
  }

  /** Returns the decision of a verified receipt. */
  async submitOperation(signedOperation: SignedOperation, timeoutMillis?: number): Promise<Decision> {
    const { networkId } = this.#network;
    const submission = encode(list(signedOperationCodec), [signedOperation]);
    const partition = this.#routeOperation(signedOperation.body);
    if (OWNER_ORDER_KINDS.includes(signedOperation.body.operation.kind)) {
      // A ledger of version 0.4.0 would answer that the order is malformed.
      const { rulesVersion } = await this.#call(partition, METHODS.getPolicy, undefined, 0, timeoutMillis);
      if (rulesVersion < OWNER_ORDER_RULES_VERSION)
        throw new CallError(
          "UNAVAILABLE",
          `this needs ledger rules version ${OWNER_ORDER_RULES_VERSION}, got ${rulesVersion}`,
        );
    }
    const receipt = await this.#call(partition, METHODS.submitOperations, submission, 0, timeoutMillis);
    const submissionHash = computeHash(networkId, "ledger/submission", submission);
    const decisions = encode(list(decisionCodec), receipt.decisions);
    this.#requireSignature(computeHash(networkId, "ledger/receipt", submissionHash, decisions), receipt.signature);
    return getOnlyElement(receipt.decisions);
  }

  async getTimeMillis(timeoutMillis?: number, partition = this.#network.getRegistryPartition()): Promise<bigint> {
    const { networkId, genesisTimeMillis, batchIntervalMillis } = this.#network;
    const nonce = generateHex(32);
    const { height, signature } = await this.#call(partition, METHODS.getTime, nonce, 0, timeoutMillis);
    this.#requireSignature(computeHash(networkId, "ledger/time", nonce, encode(varint, height)), signature);
    return genesisTimeMillis + height * batchIntervalMillis;
  }

  /** Resolves when every partition shows the locks and credits of all operations so far. A refund is paid in the batch after its own. */
  async awaitCredits(): Promise<void> {
    const partitions = this.#network.listPartitions();
    const closed = await Promise.all(
      partitions.map((partition) => this.#call(partition, METHODS.getTime, generateHex(32))),
    );
    const lastHeight = BigInt(Math.max(...closed.map(({ height }) => Number(height)))) + 2n;
    const deadline = new Deadline(
      Math.min(MAX_TIMEOUT_MILLIS, 3 * Number(this.#network.batchIntervalMillis) + this.#timeoutMillis),
    );
    for (const partition of partitions) {
      await retryUntil(`the batch with height=${lastHeight}`, deadline, async () => {
        const { signedHeader } = await this.#call(partition, METHODS.getStatus, lastHeight, STATUS_POLL_MILLIS);
        return signedHeader.header.height >= lastHeight ? true : undefined;
      });
    }
  }

  /** Returns a count that every debit of the account raises, also in the open batch. */
  async getMovementCount(accountKey: string): Promise<bigint> {
    const account = normalizePublicKey(accountKey);
    const maximum = VARINT_LIMIT - 1n;
    const query = { account, minHeight: maximum, maxHeight: maximum, maxIndex: maximum, limit: 1 };
    return (await this.#call(this.#network.getAccountPartition(account), METHODS.getMovements, query)).newestIndex;
  }

  getAccount(accountKey: string) {
    const account = normalizePublicKey(accountKey);
    return this.#call(this.#network.getAccountPartition(account), METHODS.getAccount, account);
  }

  /** Adds the reserved part of the balance, and the newest batch all of whose credits the balance includes. */
  getAccountDetails(accountKey: string) {
    const account = normalizePublicKey(accountKey);
    return this.#call(this.#network.getAccountPartition(account), METHODS.getAccountDetails, account);
  }

  /** Returns what merchants owe `ownerKey` for late reversals, in the partitions that answer one short attempt. */
  async getOwedAmount(ownerKey: string): Promise<bigint> {
    const owner = normalizePublicKey(ownerKey);
    const results = await Promise.allSettled(
      this.#network
        .listPartitions()
        .map((partition) =>
          this.#transport.call(partition, METHODS.getOwedAmount, owner, OPTIONAL_QUERY_TIMEOUT_MILLIS),
        ),
    );
    return results.reduce((sum, result) => sum + (result.status === "fulfilled" ? result.value : 0n), 0n);
  }

  /** Combines the answers of all partitions. Fails with `NOT_FOUND` if the reader key may not see the status. */
  async getOwnerStatus(ownerKey: string): Promise<OwnerStatus> {
    const owner = normalizePublicKey(ownerKey);
    const status = await this.#call(this.#network.getRegistryPartition(), METHODS.getOwnerStatus, owner);
    for (const partition of this.#network.listPartitions().slice(1)) {
      // These know a recovery key only once it has ordered a recovery.
      let share = await this.#call(partition, METHODS.getOwnerStatus, owner).catch(ignoreNotFound);
      const { complianceHeight, newOwner } = share?.restriction ?? NO_RESTRICTION;
      const isOutdated =
        complianceHeight !== status.restriction.complianceHeight || newOwner !== status.restriction.newOwner;
      if (isOutdated && (await this.#hasRulesVersion(partition, CURRENT_STATUS_RULES_VERSION))) {
        share = await this.#call(partition, METHODS.getCurrentOwnerStatus, owner);
      }
      status.isKnown ||= share?.isKnown ?? false;
      status.recalledAmount += share?.recalledAmount ?? 0n;
      status.uncoveredAmount += share?.uncoveredAmount ?? 0n;
    }
    return status;
  }

  /** Asks the partition of the account. */
  async getRestriction(owner: Hex): Promise<Restriction> {
    return (await this.#call(this.#network.getAccountPartition(owner), METHODS.getOwnerStatus, owner)).restriction;
  }

  /** Returns the heights of the owner's locks that the ledger recalls, or `undefined`. Rules before version 6 have none. */
  async getLockRestriction(owner: Hex): Promise<LockRestriction | undefined> {
    const partition = this.#network.getAccountPartition(owner);
    if (!(await this.#hasRulesVersion(partition, LOCK_RESTRICTION_RULES_VERSION))) return undefined;
    return (await this.#call(partition, METHODS.getLockRestrictions, [owner]))[0]?.restriction;
  }

  /** Asks partition 0, which alone knows the orders of the open batch, unless `getLockRestriction` does. It makes one short attempt. */
  async tryGetNewestLockRestriction(owner: Hex): Promise<LockRestriction | undefined> {
    const partition = this.#network.getRegistryPartition();
    if (partition === this.#network.getAccountPartition(owner)) return undefined;
    return this.#transport.call(partition, METHODS.getLockRestrictions, [owner], OPTIONAL_QUERY_TIMEOUT_MILLIS).then(
      (found) => found[0]?.restriction,
      () => undefined,
    );
  }

  /** Returns whether the partition of the account runs the operation `fundRequest`. */
  supportsFundRequests(account: Hex): Promise<boolean> {
    return this.#hasRulesVersion(this.#network.getAccountPartition(account), FUND_REQUEST_RULES_VERSION);
  }

  /** Returns `undefined` if the lock does not exist yet. */
  getLock(terms: LockTerms, lockId: Hex): Promise<LockStatus | undefined> {
    return this.#call(this.#network.getOwnerPartition(terms), METHODS.getLock, lockId).catch(ignoreNotFound);
  }

  /** Returns the first transfer that was registered with this owner and payment ID, or `undefined`. */
  async getRegisteredTransfer(
    { owner, paymentId }: Pick<Spend, "owner" | "paymentId">,
    timeoutMillis?: number,
  ): Promise<Spend | undefined> {
    const partition = this.#network.getAccountPartition(owner);
    const { rulesVersion } = await this.#call(partition, METHODS.getPolicy, undefined, 0, timeoutMillis);
    if (rulesVersion < REGISTRATION_RULES_VERSION) return undefined;
    return this.#call(partition, METHODS.getRegisteredTransfer, { owner, paymentId }, 0, timeoutMillis).catch(
      ignoreNotFound,
    );
  }

  /** Returns the redemption of the account with this bank reference, or `undefined`. */
  getRedemption(accountKey: string, reference: string): Promise<SupplyChange | undefined> {
    const account = normalizePublicKey(accountKey);
    const partition = this.#network.getAccountPartition(account);
    return this.#call(partition, METHODS.getRedemption, { account, reference }).catch(ignoreNotFound);
  }

  /** Returns the live locks. A lock may appear twice if another one closes between two pages. */
  async getOwnerLocks(committeeId: number, ownerKey: string): Promise<LockStatus[]> {
    const owner = normalizePublicKey(ownerKey);
    const partition = this.#network.getOwnerPartition({ committeeId, owner });
    const locks: LockStatus[] = [];
    let firstLockId: Hex | undefined;
    do {
      const page = await this.#call(partition, METHODS.getOwnerLocks, { committeeId, owner, firstLockId });
      locks.push(...page.locks);
      firstLockId = page.nextLockId;
    } while (firstLockId !== undefined);
    return locks;
  }

  /** Waits up to `waitMillis` for a provable lock that is not in `knownLocks`, or for another returned total. */
  watchFunds(query: ReturnType<typeof METHODS.watchFunds.request.read>): Promise<Funds> {
    return this.#call(this.#network.getOwnerPartition(query), METHODS.watchFunds, query, query.waitMillis);
  }

  /** Returns the signed proofs that the ledger has for these locks of one owner and committee. */
  async proveLocks(terms: Pick<LockTerms, "committeeId" | "owner">, lockIds: readonly Hex[]): Promise<ProvenLock[]> {
    const provenLocks: ProvenLock[] = [];
    for (const chunk of splitIntoChunks(lockIds, MAX_QUERY_LOCKS)) {
      const answers = await this.#call(this.#network.getOwnerPartition(terms), METHODS.proveLocks, chunk);
      provenLocks.push(...answers.filter((answer) => answer !== undefined));
    }
    return provenLocks;
  }

  /** Returns a page of one partition's paid spends of `owner`, oldest first. */
  readTransfers(partition: Endpoint, owner: Hex, start: Position) {
    return this.#call(partition, METHODS.readTransfers, { owner, start });
  }

  /** Returns the fundings among 256 movements of `account` up to `maxIndex`, newest first. */
  readFundings(account: Hex, maxIndex = VARINT_LIMIT - 1n) {
    const query = { account, minHeight: 0n, maxHeight: VARINT_LIMIT - 1n, maxIndex, limit: 256 };
    return this.#call(this.#network.getAccountPartition(account), METHODS.readFundings, query);
  }

  async getSpendStatus(spend: Spend) {
    return getOnlyElement(await this.#call(this.#network.getOwnerPartition(spend), METHODS.getSpendStatuses, [spend]));
  }

  /** Returns, for each spend, its status and where its value is. */
  async getSpendDetails(spends: readonly Spend[], timeoutMillis?: number): Promise<SpendDetails[]> {
    const partitions = spends.map((spend) => this.#network.getOwnerPartition(spend));
    const details: SpendDetails[] = [];
    for (const partition of new Set(partitions)) {
      const indexes = [...partitions.keys()].filter((index) => partitions[index] === partition);
      for (const chunk of splitIntoChunks(indexes, MAX_QUERY_SPENDS)) {
        const request = chunk.map((index) => spends[index] as Spend);
        const answers = await this.#call(partition, METHODS.getSpendDetails, request, 0, timeoutMillis);
        for (const [position, index] of chunk.entries()) details[index] = answers[position] as SpendDetails;
      }
    }
    return details;
  }

  /**
   * Returns all committees, including those registered after genesis, and evidence against each convicted operator. A partition other
   * than the default one shows a change from the end of its batch.
   */
  getRegistry(timeoutMillis?: number, partition = this.#network.getRegistryPartition()) {
    return this.#call(partition, METHODS.getRegistry, undefined, 0, timeoutMillis);
  }

  /** Returns the amount of the largest new lock. */
  getMaxLockAmount(
    timeoutMillis = this.#timeoutMillis,
    partition = this.#network.getRegistryPartition(),
  ): Promise<bigint> {
    return this.#call(partition, METHODS.getLockLimit, undefined, 0, timeoutMillis);
  }

  /** Returns the current addresses, CA and revocations of each operator that has changed them. */
  async getAnnouncedOperators(
    timeoutMillis?: number,
    partition = this.#network.getRegistryPartition(),
  ): Promise<OperatorRecord[]> {
    const announcements = await this.#call(partition, METHODS.getAnnouncements, "00".repeat(32), 0, timeoutMillis);
    return announcements.map(({ operator, revokedNames }) => ({ ...operator, revokedNames }));
  }

  close(): void {
    this.#transport.close();
  }

  async #hasRulesVersion(partition: Endpoint, minVersion: bigint): Promise<boolean> {
    if ((this.#rulesVersionByPartition.get(partition) ?? 0n) >= minVersion) return true;
    const { rulesVersion } = await this.#call(partition, METHODS.getPolicy, undefined);
    this.#rulesVersionByPartition.set(partition, rulesVersion);
    return rulesVersion >= minVersion;
  }

  #routeOperation({ signer, operation }: OperationBody): Endpoint {
    switch (operation.kind) {
      case "reverse":
        return this.#network.getOwnerPartition(operation.spend);
      case "collectReturns":
      case "moveReturns":
      case "reclaim":
        return this.#network.getOwnerPartition({ committeeId: operation.committeeId, owner: signer });
      case "setRecoveryKey":
      case "recoverOwner":
      case "setComplianceKey":
      case "setFrozen":
      case "registerReversalKey":
        return this.#network.getRegistryPartition();
      default:
        return this.#network.getAccountPartition(operation.kind === "issue" ? operation.account : signer);
    }
  }

  #requireSignature(message: Hex, signature: Hex): void {
    if (!verifySignature(this.#network.ledgerKey, message, signature)) {
      throw new CallError("MALFORMED", `a response is not signed by ledgerKey=${this.#network.ledgerKey}`);
    }
  }

  #call<Q, R>(
    endpoint: Endpoint,
    method: Method<Q, R>,
    request: NoInfer<Q>,
    waitMillis = 0,
    timeoutMillis = this.#timeoutMillis,
  ): Promise<R> {
    const deadline = new Deadline(timeoutMillis);
    return retryUntil(`ledger method ${method.id}`, deadline, () =>
      this.#transport.call(
        endpoint,
        method,
        request,
        Math.min(deadline.remainingMillis, ATTEMPT_TIMEOUT_MILLIS) + waitMillis,
      ),
    );
  }
}
