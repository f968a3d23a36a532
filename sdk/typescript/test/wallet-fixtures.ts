import { cpSync } from "node:fs";
import type { TestContext } from "node:test";
import { decode, encode, type Hex, varint } from "../src/codec.js";
import { computeHash, generateHex } from "../src/crypto.js";
import type { PaymentRequest, ReleaseOrder } from "../src/gateway.js";
import {
  type Decision,
  type LockStatus,
  NO_LOCK_LIMIT,
  type Position,
  type SpendDetails,
  signedOperationCodec,
} from "../src/ledger.js";
import { Network, type NetworkFile } from "../src/network.js";
import {
  batchHeaderCodec,
  computeLockId,
  computeSpendId,
  type Input,
  type Invoice,
  type LockTerms,
  type Payment,
  type Spend,
  sumAmounts,
} from "../src/objects.js";
import { NO_RESTRICTION, type OwnerStatus, type Restriction } from "../src/owner-status.js";
import { SigningKey } from "../src/signer.js";
import { CallError, type Endpoint, type Method } from "../src/transport.js";
import { type Certificate, computeVoteRoot, type Evidence, type SignedRoot } from "../src/votes.js";
import { Wallet } from "../src/wallet.js";
import { getMaximum } from "../src/wallet-state.js";
import { createDirectory, failCall, MockTransport, NETWORK_FILE } from "./fixtures.js";
import { ANCHORS, LEDGER_KEY } from "./vectors.js";

const GET_PENDING_REASONS = 485;
export const [SUBMIT_OPERATIONS, GET_SPEND_STATUSES, SUBMIT_PAYMENTS, RELEASE_COINS] = [301, 318, 400, 409];
export const [GET_ACCOUNT_DETAILS, GET_SPEND_DETAILS] = [327, 328];
export const [GET_ROUTING_TABLE, GET_OFFSETS, WATCH_FUNDS] = [101, 102, 346];
export const [GET_TIME, GET_ACCOUNT, GET_LOCK, GET_OWNER_LOCKS, GET_REGISTRY] = [310, 314, 315, 316, 339];
export const [GET_STATUS, GET_MOVEMENTS] = [311, 329];
export const [GET_ANNOUNCEMENTS, GET_OWNER_STATUS] = [12, 630];
const [GET_POLICY, GET_REGISTERED_TRANSFER, GET_LOCK_LIMIT] = [325, 399, 607];
export const [PROVE_LOCKS, READ_TRANSFERS, READ_FUNDINGS] = [347, 358, 359];
const FIRST_OPERATOR_PORT = 100;
const { networkId } = ANCHORS;
const OPERATOR_SIGNERS = Array.from({ length: 14 }, () => new SigningKey(generateHex(32)));
const OPERATOR_KEYS = OPERATOR_SIGNERS.map(({ publicKey }) => publicKey);

const getRealMillis = performance.now.bind(performance);
let skippedMillis = 0;
performance.now = () => getRealMillis() + skippedMillis;

/** Two disjoint committees of 5-of-7. */
export const WIDE_NETWORK_FILE: NetworkFile = {
  ...NETWORK_FILE,
  operators: OPERATOR_KEYS.map((key, index) => ({
    key,
    seed_endpoints: [`test@127.0.0.1:${FIRST_OPERATOR_PORT + index}`],
  })),
  committees: [0, 1].map((id) => ({ id, operators: OPERATOR_KEYS.slice(7 * id, 7 * id + 7), threshold: 5 })),
};
export const NETWORK = new Network(WIDE_NETWORK_FILE);

export const EMPTY_ACCOUNT = {
  balance: 0n,
  refundDebt: 0n,
  reservedAmount: 0n,
  nextReleaseHeight: 0n,
  creditedHeight: 1n,
};

export function createLockStatus(
  owner: Hex,
  amount: bigint,
  terms: Partial<LockTerms> = {},
  fundingId = generateHex(32),
): LockStatus {
  const fallbackTimeMillis = NETWORK.genesisTimeMillis + NETWORK.lockLifetimeMillis;
  const lock = { terms: { owner, committeeId: 0, fallbackTimeMillis, ...terms }, amount, fundingId };
  const lockRoot = computeHash(networkId, "leaf", computeLockId(networkId, lock));
  const header = { height: 1n, timeMillis: 1n, previousHash: networkId, lockRoot, contentRoot: networkId };
  const headerHash = computeHash(networkId, "header", encode(batchHeaderCodec, header));
  const signedHeader = {
    header,
    confirmed: true,
    signature: LEDGER_KEY.sign(computeHash(networkId, "header/confirmed", headerHash)),
  };
  return {
    lock,
    proof: { path: { directions: 0n, siblings: [] }, signedHeader },
    spentRanges: [],
    spentEnd: 0n,
    state: "open",
    spentAmount: 0n,
  };
}

export function createOwnerStatus(owner: Hex, restriction: Restriction): OwnerStatus {
  return {
    owner,
    restriction,
    isKnown: true,
    recoveryKey: undefined,
    complianceKey: undefined,
    recalledAmount: 0n,
    uncoveredAmount: 0n,
  };
}

export function createInvoice(amount: bigint): Invoice {
  return { payee: ANCHORS.ledgerKey, amount, paymentId: { terminalId: 7n, nonce: generateHex(16) } };
}

export function createReceipt(submission: Uint8Array, outcome: string, outcomeId: number) {
  const submissionHash = computeHash(networkId, "ledger/submission", submission);
  const signature = LEDGER_KEY.sign(
    computeHash(networkId, "ledger/receipt", submissionHash, Uint8Array.of(1, outcomeId, 0)),
  );
  return { submissionHash, decisions: [{ outcome, height: 0n }], signature };
}

export function createDetails(fields: Partial<SpendDetails>): SpendDetails {
  const amounts = { lockPaidAmount: 0n, bondPaidAmount: 0n, outstandingAmount: 0n, returnedAmount: 0n };
  const refunds = { refundedAmount: 0n, refundReceived: 0n, refundInTransit: 0n, refundOwed: 0n };
  const status = { certificate: undefined, reversal: undefined, confirmedHeight: 1n };
  return { ...status, ...amounts, ...refunds, isPriorityClaim: false, reservedUntilHeight: 0n, ...fields };
}

function signVote(signer: SigningKey, spendIds: readonly Hex[], spendIndex: number): SignedRoot {
  const tree = { kind: "vote", spendIndex } as const;
  const message = computeHash(networkId, "vote", computeVoteRoot(networkId, tree, spendIds));
  return { operator: signer.publicKey, signature: signer.sign(message), tree };
}

function createCertificate({ signedSpend }: Payment): Certificate {
  const { spend } = signedSpend;
  const signers = OPERATOR_SIGNERS.slice(7 * spend.committeeId, 7 * spend.committeeId + 5);
  return {
    spends: [signedSpend],
    roots: signers.map((signer) => signVote(signer, [computeSpendId(networkId, spend)], 0)),
  };
}

class MockOperator {
  readonly records: { lockId: Hex; start: bigint; end: bigint; spendId: Hex }[] = [];
  readonly releasedRanges: Input[] = [];
  isDown = false;

  findRecords({ lockId, offset, amount }: Input) {
    return this.records.filter(
      (record) => record.lockId === lockId && record.start < offset + amount && offset < record.end,
    );
  }

  vote(spend: Spend): boolean {
    const spendId = computeSpendId(networkId, spend);
    const records = spend.inputs.flatMap((input) => this.findRecords(input));
    const isReleased = ({ lockId, offset, amount }: Input) =>
      this.releasedRanges.some(
        (range) => range.lockId === lockId && range.offset < offset + amount && offset < range.offset + range.amount,
      );
    if (records.length === 0 && spend.inputs.some(isReleased)) return false;
    if (this.isDown || records.some((record) => record.spendId !== spendId)) return false;
    for (const { lockId, offset, amount } of records.length === 0 ? spend.inputs : []) {
      this.records.push({ lockId, start: offset, end: offset + amount, spendId });
    }
    return true;
  }

  answer(port: number, methodId: number, request: { items: never[] }) {
    if (this.isDown) throw new CallError("FORBIDDEN", "the mock operator is down, and a retry would only cost time");
    const getOffset = (lockId: Hex) =>
      this.records
        .filter((record) => record.lockId === lockId)
        .map(({ end }) => end)
        .reduce(getMaximum, 0n);
    const handlers: Record<number, () => unknown> = {
      [GET_ROUTING_TABLE]: () => ({
        version: 1n,
        addresses: ["127.0.0.1:1", `127.0.0.1:${port}`],
        routes: [{ startKey: 0n, addressIndex: 1 }],
      }),
      [GET_OFFSETS]: () => request.items.map(getOffset),
    };
    return (handlers[methodId] ?? failCall)();
  }
}

/** Guarantors that sign once, a ledger, and gateways that are down until `startGateways`. */
export class MockNetwork extends MockTransport {
  readonly operators = OPERATOR_KEYS.map(() => new MockOperator());
  readonly statuses: LockStatus[] = [];
  readonly retiredIds: number[] = [];
  readonly convictions: Evidence[] = [];
  readonly voidedIds = new Set<Hex>();
  readonly #decisions = new Map<Hex, Decision>();
  readonly #transfers: Spend[] = [];
  readonly #registeredTransfersByNonce = new Map<Hex, Spend>();
  #height = 0n;
  #accountBalance = 0n;
  #creditInTransit = 0n;

  migrationEndKeyHash = 1n << 32n;
  movementCount = 0n;
  hidesOffsets = false;
  isLedgerUpgraded = true;
  maxLockAmount = NO_LOCK_LIMIT;

  constructor() {
    super({});
    Object.assign(this.handlers, {
      [GET_REGISTRY]: () => ({
        committees: NETWORK.committees,
        retiredIds: this.retiredIds,
        operators: [],
        convictions: this.convictions,
        migrations: this.retiredIds.map((committeeId) => ({ committeeId, endKeyHash: this.migrationEndKeyHash })),
      }),
      [GET_TIME]: (nonce: Hex) => ({
        height: this.#height,
        signature: LEDGER_KEY.sign(computeHash(networkId, "ledger/time", nonce, encode(varint, this.#height))),
      }),
      [SUBMIT_OPERATIONS]: (submission: Uint8Array) => this.#runOperation(submission),
      [WATCH_FUNDS]: () => ({ isCollecting: false, returnBalance: 0n, returnedTotal: 0n, newLocks: [] }),
      [GET_STATUS]: (minSealedHeight: bigint) => {
        if (this.#height < minSealedHeight) this.sealBatches(1n);
        const header = {
          height: this.#height,
          timeMillis: 1n,
          previousHash: networkId,
          lockRoot: networkId,
          contentRoot: networkId,
        };
        const counts = { backlogBytes: 0n, certificateCount: 0n, liveLockCount: 0n, queuedReclaimCount: 0n };
        return {
          signedHeader: { header, confirmed: false, signature: "00".repeat(64) },
          confirmedHeight: 0n,
          ...counts,
        };
      },
      [GET_MOVEMENTS]: ({ account }: { account: Hex }) => ({
        account,
        newestIndex: this.movementCount,
        netAmount: 0n,
        entryCount: 0,
      }),
      [READ_TRANSFERS]: ({ start }: { start: Position }) => {
        const spends = this.#transfers.slice(start.eventIndex, start.eventIndex + 1);
        return { spends, next: { ...start, eventIndex: start.eventIndex + spends.length }, hasMore: spends.length > 0 };
      },
      [GET_POLICY]: () => ({
        rulesVersion: this.isLedgerUpgraded ? 5n : 4n,
        rulesHeight: 1n,
        minQuorumOverlap: 1n,
        minBond: 0n,
        reversalWindowMillis: 0n,
        committees: [],
      }),
      [GET_REGISTERED_TRANSFER]: ({ paymentId: { nonce } }: Spend) => {
        if (!this.isLedgerUpgraded) throw new CallError("UNKNOWN_METHOD", "unknown method get_registered_transfer");
        return this.#registeredTransfersByNonce.get(nonce) ?? Promise.reject(new CallError("NOT_FOUND", nonce));
      },
      [GET_LOCK_LIMIT]: () => {
        return this.maxLockAmount;
      },
      [READ_FUNDINGS]: () => ({ fundings: [], nextMaxIndex: 0n }),
      [GET_OWNER_STATUS]: (owner: Hex) => createOwnerStatus(owner, NO_RESTRICTION),
      [GET_ANNOUNCEMENTS]: () => [],
      [GET_ACCOUNT]: () => ({ balance: this.#accountBalance, refundDebt: 0n }),
      [GET_OWNER_LOCKS]: ({ committeeId }: { committeeId: number }) => ({
        locks: this.statuses.filter(({ state, lock }) => state === "open" && lock.terms.committeeId === committeeId),
      }),
      [GET_LOCK]: (lockId: Hex) => this.#findLock(lockId) ?? Promise.reject(new CallError("NOT_FOUND", lockId)),
      [GET_SPEND_STATUSES]: (spends: Spend[]) => spends.map((spend) => this.#getSpendDetails(spend)),
      [GET_SPEND_DETAILS]: (spends: Spend[]) => spends.map((spend) => this.#getSpendDetails(spend)),
      [GET_ACCOUNT_DETAILS]: () => ({
        balance: this.#accountBalance,
        refundDebt: 0n,
        reservedAmount: 0n,
        nextReleaseHeight: 0n,
        creditedHeight: this.#height,
      }),
    });
  }

  override async call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: Q): Promise<R> {
    const operator = this.operators[endpoint.port - FIRST_OPERATOR_PORT];
    if (operator === undefined) return super.call(endpoint, method, request);
    if (this.hidesOffsets && method.id === GET_OFFSETS) throw new CallError("FORBIDDEN", "the mock hides the offsets");
    const response = operator.answer(endpoint.port, method.id, request as never);
    return decode(method.response, encode(method.response, response as R));
  }

  #getSpendDetails(spend: Spend) {
    const spendId = computeSpendId(networkId, spend);
    const certificate = this.#decisions.get(spendId);
    const amount = sumAmounts(spend.inputs);
    return createDetails({
      certificate,
      reversal: this.voidedIds.has(spendId) ? { outcome: "voided", height: 1n } : undefined,
      confirmedHeight: this.#height,
      lockPaidAmount: certificate?.outcome.startsWith("settled") ? amount : 0n,
      returnedAmount: certificate?.outcome === "returned" ? amount : 0n,
    });
  }

  startGateways(): void {
    this.handlers[SUBMIT_PAYMENTS] = ([{ payment }]: [PaymentRequest]) => [
      this.submit(payment) ? { kind: "accepted", certificate: createCertificate(payment) } : { kind: "pending" },
    ];
    this.handlers[GET_PENDING_REASONS] = () => ["conflict"];
    this.handlers[RELEASE_COINS] = (orders: ReleaseOrder[]) => orders.map((order) => this.#releaseCoins(order));
  }

  /** Releases the whole range if five members deny every unvoided spend of it. */
  #releaseCoins({ provenLock: { lock }, offset, amount }: ReleaseOrder): string {
    const range = { lockId: computeLockId(networkId, lock), offset, amount };
    const members = this.operators
      .slice(7 * lock.terms.committeeId)
      .filter(({ isDown }, index) => index < 7 && !isDown);
    if (members.length < 5) return "unavailable";
    const heldIds = members.flatMap((member) => member.findRecords(range).map(({ spendId }) => spendId));
    const countDenials = (spendId: Hex) => members.length - heldIds.filter((id) => id === spendId).length;
    if (heldIds.some((spendId) => !this.voidedIds.has(spendId) && countDenials(spendId) < 5)) return "held";
    for (const member of members) member.releasedRanges.push(range);
    this.#consumeRanges([range]);
    this.#creditInTransit += amount;
    return "consumed";
  }

  #runOperation(submission: Uint8Array) {
    const { operation } = decode(signedOperationCodec, submission.subarray(1)).body;
    if (operation.kind === "registerTransfer" && !this.isLedgerUpgraded)
      throw new CallError("MALFORMED", "unknown operation tag");
    if (operation.kind === "registerTransfer" && !this.#registerTransfer(operation.spend)) {
      return createReceipt(submission, "already_registered", 43);
    }
    if (operation.kind !== "reverse") return createReceipt(submission, "applied", 1);
    this.voidedIds.add(computeSpendId(networkId, operation.spend));
    return createReceipt(submission, "voided", 7);
  }

  #registerTransfer(spend: Spend): boolean {
    const first = this.#registeredTransfersByNonce.get(spend.paymentId.nonce) ?? spend;
    this.#registeredTransfersByNonce.set(spend.paymentId.nonce, first);
    return computeSpendId(networkId, first) === computeSpendId(networkId, spend);
  }

  /** Publishes evidence that each of these operators has voted for two spends of one coin. */
  convictOperators(...operatorIndexes: number[]): void {
    const { payee: account, paymentId } = createInvoice(1n);
    const createSpend = (amount: bigint): Spend => ({
      owner: account,
      committeeId: 0,
      inputs: [{ lockId: networkId, offset: 0n, amount }],
      payee: { kind: "account", account },
      paymentId,
    });
    const [first, second] = [createSpend(1n), createSpend(2n)];
    const spendIds = [first, second].map((spend) => computeSpendId(networkId, spend));
    for (const signer of operatorIndexes.map((index) => OPERATOR_SIGNERS[index] as SigningKey)) {
      const roots = [0, 1].map((spendIndex) => signVote(signer, spendIds, spendIndex));
      this.convictions.push({ first, second, roots });
    }
  }

  /** Has exactly these operators record the payment. */
  recordAt({ signedSpend }: Payment, ...operatorIndexes: number[]): void {
    for (const index of operatorIndexes) this.operators[index]?.vote(signedSpend.spend);
  }

  /** Asks the whole committee, and returns whether five members vote. */
  certify({ signedSpend: { spend } }: Payment): boolean {
    const members = this.operators.slice(7 * spend.committeeId, 7 * spend.committeeId + 7);
    return members.filter((operator) => operator.vote(spend)).length >= 5;
  }

  /** Settles the payment if it is certified. */
  submit(payment: Payment): boolean {
    if (!this.certify(payment)) return false;
    const { spend } = payment.signedSpend;
    const spendId = computeSpendId(networkId, spend);
    if (!this.#decisions.has(spendId)) this.#settle(spend, spendId);
    return true;
  }

  /** Each batch advances ledger time by a second, and by default the monotonic clock too. */
  sealBatches(batchCount: bigint, elapsedMillis = 1_000 * Number(batchCount)): void {
    skippedMillis += elapsedMillis;
    this.#height += batchCount;
    this.#accountBalance += this.#creditInTransit;
    this.#creditInTransit = 0n;
  }

  #settle(spend: Spend, spendId: Hex): void {
    const { payee, inputs, owner } = spend;
    const isVoided = this.voidedIds.has(spendId);
    this.#decisions.set(spendId, { outcome: isVoided ? "returned" : "settled", height: this.#height + 1n });
    this.#consumeRanges(inputs);
    if (payee.kind === "account" && (isVoided || payee.account === owner)) this.#creditInTransit += sumAmounts(inputs);
    if (!isVoided) this.#transfers.push(spend);
    if (payee.kind === "lock" && payee.terms.owner === owner) {
      this.statuses.push(createLockStatus(owner, sumAmounts(inputs), payee.terms, spendId));
    }
  }

  #consumeRanges(inputs: readonly Input[]): void {
    for (const { lockId, offset, amount } of inputs) {
      const status = this.#findLock(lockId) as LockStatus;
      status.spentRanges = [...status.spentRanges, { start: offset, end: offset + amount }].sort((a, b) =>
        Number(a.start - b.start),
      );
      status.spentAmount += amount;
      if (status.spentAmount === status.lock.amount) status.state = "fully_spent";
    }
  }

  #findLock(lockId: Hex): LockStatus | undefined {
    return this.statuses.find(({ lock }) => computeLockId(networkId, lock) === lockId);
  }
}

export async function createWallet(context: TestContext, ...amounts: bigint[]) {
  const transport = new MockNetwork();
  const { statuses } = transport;
  const directory = createDirectory();
  const wallet = await Wallet.create(NETWORK, directory, { transport, hedgeDelayMillis: 60_000 });
  context.after(() => wallet.close());
  statuses.push(...amounts.map((amount) => createLockStatus(wallet.publicKey, amount)));
  await wallet.synchronize();
  /** Opens a copy of the files, which is what a restart would find if the process were killed now. */
  const openAfterCrash = async () => {
    const copy = createDirectory();
    cpSync(directory, copy, { recursive: true });
    const restarted = await Wallet.open(NETWORK, copy, { transport });
    context.after(() => restarted.close());
    return restarted;
  };
  return { wallet, transport, statuses, directory, openAfterCrash };
}
