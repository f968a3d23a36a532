// What a wallet does while one ledger partition or one committee is down.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { decode } from "../src/codec.js";
import { generateHex } from "../src/crypto.js";
import { type Operation, signedOperationCodec } from "../src/ledger.js";
import { computeKeyHash, Network } from "../src/network.js";
import { NO_RESTRICTION } from "../src/owner-status.js";
import { SigningKey } from "../src/signer.js";
import { CallError, type Endpoint, type Method } from "../src/transport.js";
import { Wallet } from "../src/wallet.js";
import { createDirectory } from "./fixtures.js";
import {
  createInvoice,
  createLockStatus,
  createOwnerStatus,
  createWallet,
  GET_OWNER_STATUS,
  GET_REGISTRY,
  MockNetwork,
  NETWORK,
  SUBMIT_OPERATIONS,
  SUBMIT_PAYMENTS,
  WATCH_FUNDS,
  WIDE_NETWORK_FILE,
} from "./wallet-fixtures.js";

const [GET_POLICY, GET_LOCK_RESTRICTIONS, GET_CURRENT_OWNER_STATUS] = [325, 761, 763];
const [FIRST_PARTITION_PORT, SECOND_PARTITION_PORT] = [50, 51];

class PartitionedNetwork extends MockNetwork {
  stoppedPort: number | undefined;
  /** Whether committee 1 is registered in the open batch, which only partition 0 knows. */
  hasNewCommittee = false;

  override async call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: Q): Promise<R> {
    // The client would repeat a retryable failure for seconds.
    if (endpoint.port === this.stoppedPort) throw new CallError("FORBIDDEN", "the mock partition is down");
    const response = await super.call(endpoint, method, request);
    const hidesCommittee = this.hasNewCommittee && method.id === GET_REGISTRY && endpoint.port !== FIRST_PARTITION_PORT;
    return hidesCommittee ? { ...response, committees: NETWORK.committees.slice(0, 1) } : response;
  }
}

/** The account is in partition 1, and the key prefers committee 1. With two genesis committees, committee 0 is in partition 0. */
async function createPartitionedWallet(context: TestContext, genesisCommitteeCount: number) {
  const network = new Network({
    ...WIDE_NETWORK_FILE,
    committees: WIDE_NETWORK_FILE.committees.slice(0, genesisCommitteeCount),
    ledger_partitions: [FIRST_PARTITION_PORT, SECOND_PARTITION_PORT].map((port) => ({
      primary: `test@127.0.0.1:${port}`,
    })),
  });
  let signer: SigningKey;
  let keyHash: bigint;
  do {
    signer = new SigningKey(generateHex(32));
    keyHash = computeKeyHash(network.networkId, signer.publicKey);
  } while (keyHash < 1n << 31n || keyHash % 2n === 0n);
  const transport = new PartitionedNetwork();
  const wallet = await Wallet.create(network, createDirectory(), { transport, signer });
  context.after(() => wallet.close());
  return { wallet, transport };
}

/** Returns a list that receives each submitted operation. */
function recordOperations(transport: MockNetwork): Operation[] {
  const operations: Operation[] = [];
  const runOperation = transport.handlers[SUBMIT_OPERATIONS] as (submission: Uint8Array) => unknown;
  transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => {
    operations.push(decode(signedOperationCodec, submission.subarray(1)).body.operation);
    return runOperation(submission);
  };
  return operations;
}

for (const [genesisCommitteeCount, holdsLockThere] of [
  [1, false],
  [2, false],
  [2, true],
] as const) {
  test(`a lock arrives while partition 0 is down, with genesisCommitteeCount=${genesisCommitteeCount} and holdsLockThere=${holdsLockThere}`, async (context) => {
    const { wallet, transport } = await createPartitionedWallet(context, genesisCommitteeCount);
    if (holdsLockThere) transport.statuses.push(createLockStatus(wallet.publicKey, 10n));
    await wallet.synchronize();
    transport.stoppedPort = FIRST_PARTITION_PORT;
    transport.statuses.push(createLockStatus(wallet.publicKey, 500n, { committeeId: 1 }));

    await (holdsLockThere ? assert.rejects(wallet.synchronize(), { code: "UNAVAILABLE" }) : wallet.synchronize());

    assert.equal((await wallet.pay(createInvoice(500n))).signedSpend.spend.committeeId, 1);
  });
}

test("a wallet pays from no lock whose recall only partition 0 knows, also once that is down", async (context) => {
  const { wallet, transport } = await createPartitionedWallet(context, 1);
  transport.statuses.push(createLockStatus(wallet.publicKey, 500n, { committeeId: 1 }));
  assert.equal((await wallet.synchronize()).spendable, 500n);
  const restriction = { owner: wallet.publicKey, minHeight: 1n, maxHeight: 1n, expiryTimeMillis: 2n ** 60n };
  // The account's partition reports rules version 5, so it is not asked.
  transport.handlers[GET_LOCK_RESTRICTIONS] = () => [{ restriction, signature: "00".repeat(64) }];

  assert.equal((await wallet.synchronize()).spendable, 0n);
  transport.stoppedPort = FIRST_PARTITION_PORT;
  await wallet.synchronize();
  await assert.rejects(wallet.pay(createInvoice(1n)), { code: "insufficient_funds" });
});

test("an owner's status counts the locks of a partition that has not seen the order", async (context) => {
  const { wallet, transport } = await createPartitionedWallet(context, 1);
  const frozen = createOwnerStatus(wallet.publicKey, { isFrozen: true, complianceHeight: 1n, newOwner: undefined });
  const statuses = [{ ...frozen, recalledAmount: 100n }, createOwnerStatus(wallet.publicKey, NO_RESTRICTION)];
  const readPolicy = transport.handlers[GET_POLICY] as () => object;
  transport.handlers[GET_POLICY] = () => ({ ...readPolicy(), rulesVersion: 6n });
  transport.handlers[GET_OWNER_STATUS] = () => statuses.shift();
  transport.handlers[GET_CURRENT_OWNER_STATUS] = () => ({ ...frozen, recalledAmount: 700n });

  assert.equal((await wallet.ledger.getOwnerStatus(wallet.publicKey)).recalledAmount, 800n);
});

test("a redemption reports no shortage while the partition of an unseen lock is down", async (context) => {
  const { wallet, transport } = await createPartitionedWallet(context, 2);
  context.mock.method(wallet.ledger, "getRedemption", async () => undefined);
  await wallet.synchronize();
  await assert.rejects(wallet.redeem("rent", 500n), { code: "insufficient_funds" });
  transport.statuses.push(createLockStatus(wallet.publicKey, 1_000n));
  transport.stoppedPort = FIRST_PARTITION_PORT;

  await assert.rejects(wallet.redeem("rent", 500n), { code: "UNAVAILABLE" });
});

test("new locks go to no committee that their deciding partition does not know yet", async (context) => {
  const { wallet, transport } = await createPartitionedWallet(context, 1);
  transport.hasNewCommittee = true;
  transport.startGateways();
  const operations = recordOperations(transport);
  await wallet.fund(100n);
  transport.statuses.push(createLockStatus(wallet.publicKey, 1_000n));
  await wallet.synchronize();
  await wallet.send(wallet.publicKey, 100n, { requestId: "order-1" });

  assert.deepEqual(
    operations.flatMap((operation) =>
      operation.kind === "fund" ? operation.locks.map(({ terms }) => terms.committeeId) : [],
    ),
    [0],
  );
  assert.deepEqual(
    transport.statuses.map(({ lock }) => lock.terms.committeeId),
    [0, 0],
  );
});

test("returns and payments avoid a committee without a quorum, until it answers again", async (context) => {
  const { wallet, transport, statuses, openAfterCrash } = await createWallet(context, 1_000n);
  const members = transport.operators.slice(0, 3);
  for (const operator of members) operator.isDown = true;
  const operations = recordOperations(transport);
  transport.handlers[WATCH_FUNDS] = ({ committeeId }: { committeeId: number }) => {
    const returnBalance = committeeId === 0 && operations.length === 0 ? 400n : 0n;
    return { isCollecting: true, returnBalance, returnedTotal: 0n, newLocks: [] };
  };
  // No move between the committees completes.
  transport.handlers[SUBMIT_PAYMENTS] = () => [{ kind: "refused", code: "conflict" }];
  await wallet.synchronize();
  const [move] = operations;
  assert.equal(move?.kind === "moveReturns" && move.payee.kind === "lock" && move.payee.terms.committeeId, 1);

  const fallbackTimeMillis = NETWORK.genesisTimeMillis + NETWORK.lockLifetimeMillis + 1n;
  statuses.push(createLockStatus(wallet.publicKey, 100n, { committeeId: 1, fallbackTimeMillis }));
  await wallet.synchronize();
  const restarted = await openAfterCrash();
  const payFromCommittee = async () => (await restarted.pay(createInvoice(1n))).signedSpend.spend.committeeId;
  assert.equal(await payFromCommittee(), 1);

  for (const operator of members) operator.isDown = false;
  await restarted.synchronize();
  assert.equal(await payFromCommittee(), 0);
});
