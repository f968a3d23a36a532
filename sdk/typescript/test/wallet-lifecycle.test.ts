import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { platform } from "#platform";
import { decode } from "../src/codec.js";
import { generateHex } from "../src/crypto.js";
import type { PaymentRequest } from "../src/gateway.js";
import {
  type LockStatus,
  MAX_KNOWN_LOCKS,
  MAX_NEW_LOCKS,
  type SignedOperation,
  signedOperationCodec,
} from "../src/ledger.js";
import { computeLockId, sumAmounts } from "../src/objects.js";
import { type Signer, SigningKey, WebCryptoSigner } from "../src/signer.js";
import { verifyPayment } from "../src/verifier.js";
import { Wallet } from "../src/wallet.js";
import { generateRecoveryCode } from "../src/wallet-keys.js";
import { computeFundedLock } from "../src/wallet-requests.js";
import { createDirectory } from "./fixtures.js";
import {
  createInvoice,
  createLockStatus,
  createReceipt,
  createWallet,
  EMPTY_ACCOUNT,
  GET_ACCOUNT_DETAILS,
  GET_ANNOUNCEMENTS,
  GET_REGISTRY,
  GET_TIME,
  MockNetwork,
  NETWORK,
  PROVE_LOCKS,
  SUBMIT_OPERATIONS,
  SUBMIT_PAYMENTS,
  WATCH_FUNDS,
} from "./wallet-fixtures.js";

const HOUR_BATCHES = 3_600n;

test("a restored wallet pays only once a quorum has told how far its lock is signed", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.recordAt(await wallet.pay(createInvoice(300n)), 0, 1, 2, 3, 4);
  const restored = await Wallet.restore(NETWORK, createDirectory(), wallet.takeRecoveryCode() as string, { transport });
  context.after(() => restored.close());
  for (const operator of transport.operators.slice(0, 3)) operator.isDown = true;
  assert.equal((await restored.synchronize()).spendable, 0n);

  for (const operator of transport.operators) operator.isDown = false;
  await restored.synchronize();
  assert.equal((await restored.pay(createInvoice(1n))).signedSpend.spend.inputs[0]?.offset, 300n);
});

test("without persistent storage a wallet is created only from a recovery code", async (context) => {
  platform.persistence = { isGranted: async () => false, request: async () => false };
  context.after(() => delete platform.persistence);
  const directory = createDirectory();

  await assert.rejects(Wallet.create(NETWORK, directory), { code: "ENOTPERSISTENT", message: /generateRecoveryCode/ });
  await (await Wallet.restore(NETWORK, directory, generateRecoveryCode())).close();
});

test("a signer whose key is invalid or not its own creates no wallet", async () => {
  const key = new SigningKey(generateHex(32));
  const sign = key.sign.bind(key);
  const invalidKeys = [
    `01${key.publicKey}`,
    key.publicKey.slice(2),
    key.publicKey.toUpperCase(),
    "00".repeat(32),
    `02${"00".repeat(31)}`,
    Buffer.from(key.publicKey, "hex"),
    undefined,
    NETWORK.ledgerKey,
  ];
  const signers = [
    ...invalidKeys.map((publicKey) => ({ publicKey, sign })),
    { publicKey: key.publicKey, sign: () => "00" },
  ];
  const directory = createDirectory();
  for (const signer of signers as Signer[]) {
    await assert.rejects(Wallet.create(NETWORK, directory, { signer }), { name: "EncodingError", message: /key/i });
  }
  assert.deepEqual(readdirSync(directory), []);
});

test("concurrent payments with an asynchronous signer do not overlap", async (context) => {
  const [signer, transport] = [await WebCryptoSigner.importSeed(generateHex(32)), new MockNetwork()];
  const wallet = await Wallet.create(NETWORK, createDirectory(), { signer, transport });
  context.after(() => wallet.close());
  transport.statuses.push(createLockStatus(signer.publicKey, 1_000n));
  await wallet.synchronize();

  const payments = await Promise.all([1n, 2n, 3n].map((amount) => wallet.pay(createInvoice(amount))));
  assert.ok(payments.every((payment) => verifyPayment(NETWORK, payment).valid && transport.submit(payment)));
});

test("a lock is renewed in the last quarter of its life", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.startGateways();
  transport.sealBatches(25n * 24n * HOUR_BATCHES);
  await wallet.awaitPendingFunds();
  transport.sealBatches(10n * 24n * HOUR_BATCHES);
  assert.equal((await wallet.synchronize()).spendable, 1_000n);
});

test("a wallet that comes online 23 h before its fallback time says so, and locks the reclaim again", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context, 1_000n);
  transport.sealBatches((30n * 24n - 23n) * HOUR_BATCHES);
  await wallet.synchronize();
  await assert.rejects(wallet.pay(createInvoice(1n)), /1000 more has expired and returns by itself within 2[34] h/);

  transport.sealBatches(24n * HOUR_BATCHES);
  Object.assign(statuses[0] as LockStatus, { state: "reclaimed" });
  transport.handlers[GET_ACCOUNT_DETAILS] = () => ({ ...EMPTY_ACCOUNT, balance: 1_500n });
  const { pending, account } = await wallet.synchronize();
  assert.deepEqual([pending, account], [1_000n, 500n]);
});

test("a lock that the user has reclaimed is neither renewed nor locked again", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context, 1_000n);
  transport.startGateways();
  await wallet.reclaim();
  const status = Object.assign(statuses[0] as LockStatus, { state: "reclaim_queued" });
  transport.sealBatches(25n * 24n * HOUR_BATCHES);
  await wallet.synchronize();
  assert.deepEqual(transport.getCalls(SUBMIT_PAYMENTS), []);

  transport.sealBatches(6n * 24n * HOUR_BATCHES);
  Object.assign(status, { state: "reclaimed" });
  transport.handlers[GET_ACCOUNT_DETAILS] = () => ({ ...EMPTY_ACCOUNT, balance: 1_000n });
  assert.equal((await wallet.synchronize()).account, 1_000n);
});

test("a restarted wallet that has synchronized sends without the ledger, and not into a retired committee", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  transport.startGateways();
  transport.retiredIds.push(0);
  transport.migrationEndKeyHash = 0n;
  await wallet.synchronize();
  const restarted = await openAfterCrash();
  const startMillis = performance.now();
  await restarted.synchronize();
  for (const methodId of [GET_REGISTRY, GET_TIME]) delete transport.handlers[methodId];

  const { kind } = await restarted.send(NETWORK.ledgerKey, 400n, { requestId: "order-1" });

  const [request] = transport.getCalls(SUBMIT_PAYMENTS).flatMap((call) => call.request as PaymentRequest[]);
  const payee = request?.payment.signedSpend.spend.payee;
  assert.equal(kind, "accepted");
  assert.ok(payee?.kind === "lock");
  const { fallbackTimeMillis, ...terms } = payee.terms;
  assert.deepEqual(terms, { owner: NETWORK.ledgerKey, committeeId: 1 });
  const estimateMillis = Number(fallbackTimeMillis - NETWORK.lockLifetimeMillis - NETWORK.genesisTimeMillis);
  assert.ok(estimateMillis >= 0 && estimateMillis <= Math.ceil(performance.now() - startMillis), `${estimateMillis}`);
});

test("a send signs nothing with a lock that has expired since the last synchronization", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.startGateways();
  transport.sealBatches(31n * 24n * HOUR_BATCHES);

  await assert.rejects(wallet.send(NETWORK.ledgerKey, 400n, { requestId: "order-1" }), /1000 more has expired/);
});

test("a late reclaim is pending until its credit arrives, and is then locked again", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context, 1_000n);
  transport.sealBatches(40n * 24n * HOUR_BATCHES);
  await wallet.synchronize();
  Object.assign(statuses[0] as LockStatus, { state: "reclaimed" });
  for (let count = 0; count < 2; count++) assert.equal((await wallet.synchronize()).pending, 1_000n);

  transport.handlers[GET_ACCOUNT_DETAILS] = () => ({ ...EMPTY_ACCOUNT, balance: 1_000n, creditedHeight: 1n << 40n });
  const { pending, account } = await wallet.synchronize();
  assert.deepEqual([pending, account], [1_000n, 0n]);
});

test("merges leave half of the balance spendable while their locks have no proof", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context);
  transport.startGateways();
  statuses.push(...Array.from({ length: 100 }, () => createLockStatus(wallet.publicKey, 10n)));
  for (let count = 0; count < 3; count++) {
    assert.equal((await wallet.synchronize()).spendable, 500n);
    for (const status of statuses.slice(100)) status.proof = undefined;
  }
});

test("a transfer can pay at once in a wallet with more locks than a query can name", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context);
  const { networkId } = NETWORK;
  const proven = Array.from({ length: MAX_KNOWN_LOCKS + 1 }, () => createLockStatus(wallet.publicKey, 1n));
  const lockIds = proven.map(({ lock }) => computeLockId(networkId, lock));
  statuses.push({ ...(proven.at(-1) as LockStatus), proof: undefined });
  transport.handlers[WATCH_FUNDS] = ({ knownLocks }: { knownLocks: string[] }) => {
    const knownIds = new Set(knownLocks);
    const newLocks = proven.filter((_, index) => !knownIds.has(lockIds[index] as string)).slice(0, MAX_NEW_LOCKS);
    return { isCollecting: false, returnBalance: 0n, returnedTotal: 0n, newLocks };
  };
  transport.handlers[PROVE_LOCKS] = (ids: string[]) => ids.map((id) => proven[lockIds.indexOf(id)]);

  assert.equal((await wallet.synchronize()).spendable, 1n);
});

/** Each lock has an earlier fallback time than a new one would get. */
async function createReclaimedWallet(context: TestContext, lockCount: number) {
  const created = await createWallet(context);
  const { wallet, transport, statuses } = created;
  transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => {
    const { operation } = decode(signedOperationCodec, submission.subarray(1)).body;
    for (const status of statuses) {
      const lockId = computeLockId(NETWORK.networkId, status.lock);
      if (operation.kind === "reclaim" && operation.lockId === lockId) status.state = "reclaim_queued";
    }
    return createReceipt(submission, "applied", 1);
  };
  statuses.push(...Array.from({ length: lockCount }, () => createLockStatus(wallet.publicKey, 100n)));
  await wallet.synchronize();
  await wallet.reclaim();
  transport.sealBatches(HOUR_BATCHES);
  transport.startGateways();
  const sumReclaimed = (committeeId: number) =>
    sumAmounts(
      statuses
        .filter(({ state, lock }) => state === "reclaim_queued" && lock.terms.committeeId === committeeId)
        .filter(({ lock }) => lock.terms.fallbackTimeMillis === NETWORK.genesisTimeMillis + NETWORK.lockLifetimeMillis)
        .map(({ lock, spentAmount }) => ({ amount: lock.amount - spentAmount })),
    );
  return { ...created, sumReclaimed };
}

test("reclaimed locks are merged apart from others, and keep their fallback time and their reclaim", async (context) => {
  const { wallet, statuses, sumReclaimed } = await createReclaimedWallet(context, 6);
  statuses.push(...Array.from({ length: 6 }, () => createLockStatus(wallet.publicKey, 100n)));
  for (let count = 0; count < 5; count++) {
    await wallet.synchronize();
    assert.equal(sumReclaimed(0), 600n);
  }

  assert.equal(sumAmounts((await wallet.pay(createInvoice(1_200n))).signedSpend.spend.inputs), 1_200n);
});

test("reclaimed locks leave a compromised committee", async (context) => {
  const { wallet, transport, sumReclaimed } = await createReclaimedWallet(context, 2);
  transport.convictOperators(0, 1);
  for (let count = 0; count < 3; count++) await wallet.synchronize();

  assert.deepEqual([sumReclaimed(0), sumReclaimed(1)], [0n, 200n]);
});

test("a wallet sends from a newer lock when another expires while the ledger is unreachable", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context, 10n);
  const fallbackTimeMillis = NETWORK.genesisTimeMillis + 2n * NETWORK.lockLifetimeMillis;
  statuses.push(createLockStatus(wallet.publicKey, 1_000n, { fallbackTimeMillis }));
  await wallet.synchronize();
  transport.startGateways();
  transport.sealBatches(31n * 24n * HOUR_BATCHES);
  delete transport.handlers[GET_TIME];

  assert.equal((await wallet.send(NETWORK.ledgerKey, 400n, { requestId: "order-1" })).kind, "accepted");
});

test("each call to an operator names its revoked certificates, also while the ledger is down", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  transport.startGateways();
  transport.retiredIds.push(0);
  transport.migrationEndKeyHash = 0n;
  const operator = {
    key: NETWORK.operators[7]?.key,
    organization: "announced",
    caCertificate: "unused",
    seedAddresses: ["127.0.0.1:107"],
  };
  transport.handlers[GET_ANNOUNCEMENTS] = () => [
    { serial: 1n, operator, revokedNames: ["node-0"], signature: "00".repeat(64) },
  ];
  await wallet.synchronize();
  const restarted = await openAfterCrash();
  await restarted.synchronize();
  delete transport.handlers[GET_ANNOUNCEMENTS];
  const call = context.mock.method(transport, "call");

  await restarted.send(NETWORK.ledgerKey, 400n, { requestId: "order-1" });

  const endpoints = call.mock.calls
    .map(({ arguments: [endpoint] }) => endpoint)
    .filter(({ organization }) => organization === "announced");
  assert.deepEqual(
    endpoints.map(({ revokedNames }) => revokedNames),
    [["node-0"], ["node-0"]],
  );
});

test("a reclaim covers a top-up that the ledger does not list yet", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context);
  await wallet.fund(300n);
  await wallet.reclaim();
  const listOperations = () =>
    transport
      .getCalls(SUBMIT_OPERATIONS)
      .map(({ request }) => decode(signedOperationCodec, (request as Uint8Array).subarray(1)));
  const { terms, fundingId } = computeFundedLock(NETWORK.networkId, listOperations()[0] as SignedOperation);
  statuses.push(createLockStatus(wallet.publicKey, 300n, terms, fundingId));
  await wallet.synchronize();

  assert.deepEqual(
    listOperations().map(({ body }) => body.operation.kind),
    ["fund", "reclaim"],
  );
});

test("one synchronization renews all of a lock that is about to expire", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context, 1_000n);
  transport.startGateways();
  transport.sealBatches((NETWORK.lockLifetimeMillis - NETWORK.acceptMarginMillis) / NETWORK.batchIntervalMillis - 4n);
  await wallet.synchronize();

  assert.equal(statuses[0]?.spentAmount, 1_000n);
});
