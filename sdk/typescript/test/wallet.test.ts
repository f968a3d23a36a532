import assert from "node:assert/strict";
import { cpSync, rmSync, statSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { encode, type Hex, varint } from "../src/codec.js";
import { computeHash, generateHex } from "../src/crypto.js";
import type { PaymentRequest } from "../src/gateway.js";
import type { LockStatus } from "../src/ledger.js";
import {
  batchHeaderCodec,
  computeLockId,
  type Input,
  type Invoice,
  type LockTerms,
  type Spend,
} from "../src/objects.js";
import { CallError } from "../src/transport.js";
import { verifyPayment } from "../src/verifier.js";
import { Wallet } from "../src/wallet.js";
import { createDirectory, MockTransport, NETWORK } from "./fixtures.js";
import { ANCHORS, LEDGER_KEY } from "./vectors.js";

const [SUBMIT_OPERATIONS, GET_TIME, GET_LOCK, GET_OWNER_LOCKS, GET_SPEND_STATUSES, GET_REGISTRY, SUBMIT_PAYMENTS] = [
  301, 310, 315, 316, 318, 320, 400,
];
const { networkId } = ANCHORS;
const UNKNOWN_SPEND = { refundedAmount: 0n, confirmedHeight: 0n };
const DECISION = { outcome: "settled", height: 1n };

function createLockStatus(owner: Hex, amount: bigint, terms: Partial<LockTerms> = {}): LockStatus {
  const fallbackTimeMillis = NETWORK.genesisTimeMillis + NETWORK.lockLifetimeMillis;
  const lock = { terms: { owner, committeeId: 0, fallbackTimeMillis, ...terms }, amount, fundingId: generateHex(32) };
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
    spentEnd: 0n,
    state: "open",
    spentAmount: 0n,
  };
}

function createInvoice(amount: bigint): Invoice {
  return { payee: ANCHORS.ledgerKey, amount, paymentId: { terminalId: 7n, nonce: generateHex(16) } };
}

function createReceipt(submission: Uint8Array, outcome: string, outcomeId: number) {
  const submissionHash = computeHash(networkId, "ledger/submission", submission);
  const signature = LEDGER_KEY.sign(
    computeHash(networkId, "ledger/receipt", submissionHash, Uint8Array.of(1, outcomeId, 0)),
  );
  return { submissionHash, decisions: [{ outcome, height: 0n }], signature };
}

async function createWallet(context: TestContext, ...amounts: bigint[]) {
  const statuses: LockStatus[] = [];
  const transport = new MockTransport({
    [GET_REGISTRY]: () => ({ committees: ANCHORS.committees, retiredIds: [], operators: [], convictions: [] }),
    [GET_TIME]: (nonce: Hex) => ({
      height: 0n,
      signature: LEDGER_KEY.sign(computeHash(networkId, "ledger/time", nonce, encode(varint, 0n))),
    }),
    [GET_OWNER_LOCKS]: () => ({ locks: statuses.filter(({ state }) => state === "open") }),
    [GET_LOCK]: (lockId: Hex) =>
      statuses.find(({ lock }) => computeLockId(networkId, lock) === lockId) ??
      Promise.reject(new CallError("NOT_FOUND", lockId)),
    [GET_SPEND_STATUSES]: () => [UNKNOWN_SPEND],
  });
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

test("concurrent payments and synchronizations use each coin once", async (context) => {
  const { wallet } = await createWallet(context, 333n, 333n, 334n);
  const [, ...payments] = await Promise.all([
    wallet.synchronize(),
    ...Array.from({ length: 100 }, () => wallet.pay(createInvoice(10n))),
  ]);
  const listCoins = ({ lockId, offset, amount }: Input) =>
    Array.from({ length: Number(amount) }, (_, index) => `${lockId}:${offset + BigInt(index)}`);

  assert.equal(new Set(payments.flatMap(({ signedSpend }) => signedSpend.spend.inputs.flatMap(listCoins))).size, 1_000);
  assert.ok(payments.every((payment) => verifyPayment(ANCHORS, payment).valid));
  await assert.rejects(wallet.pay(createInvoice(1n)), { code: "insufficient_funds" });
});

test("after a crash an invoice gets the same bytes, and a new one the next range", async (context) => {
  const { wallet, openAfterCrash } = await createWallet(context, 1_000n);
  const invoice = createInvoice(280n);
  const [payment, concurrentPayment] = await Promise.all([wallet.pay(invoice), wallet.pay(invoice)]);
  const restarted = await openAfterCrash();
  await restarted.synchronize();

  assert.deepEqual([concurrentPayment, await restarted.pay(invoice)], [payment, payment]);
  assert.equal((await restarted.pay(createInvoice(1n))).signedSpend.spend.inputs[0]?.offset, 280n);
});

test("no signature is released once the store has failed", async (context) => {
  const { wallet } = await createWallet(context, 1_000n);
  const invoice = createInvoice(280n);
  await wallet.close();
  await assert.rejects(wallet.pay(invoice), /not open/);
  await assert.rejects(wallet.pay(invoice), /not open/);
});

test("a payment takes at most 8 locks of one committee, none of them near its fallback time", async (context) => {
  const { wallet, statuses } = await createWallet(context, ...Array<bigint>(9).fill(10n), 50n);
  statuses.push(
    createLockStatus(wallet.publicKey, 100n, { committeeId: 1 }),
    createLockStatus(wallet.publicKey, 500n, {
      fallbackTimeMillis: NETWORK.genesisTimeMillis + NETWORK.acceptMarginMillis,
    }),
  );
  assert.deepEqual(await wallet.synchronize(), { spendable: 240n, pending: 0n, awaitingReclaim: 500n });
  await assert.rejects(wallet.pay(createInvoice(121n)), { code: "insufficient_funds" });
  assert.equal((await wallet.pay(createInvoice(120n))).locks.length, 8);
});

test("synchronize skips coins that the ledger has settled, drops closed locks and rejects an invalid proof", async (context) => {
  const { wallet, statuses } = await createWallet(context, 100n, 1_000n);
  Object.assign(statuses[0] as LockStatus, { spentEnd: 30n });
  Object.assign(statuses[1] as LockStatus, { state: "reclaimed" });
  assert.equal((await wallet.synchronize()).spendable, 70n);

  statuses.push({ ...createLockStatus(wallet.publicKey, 5n), proof: statuses[0]?.proof });
  await assert.rejects(wallet.synchronize(), /invalid proof/);
});

test("a funding without a valid receipt is repeated with the same bytes after a crash", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context);
  transport.handlers[SUBMIT_OPERATIONS] = () => createReceipt(Uint8Array.of(0), "applied", 1);
  await assert.rejects(wallet.fund(500n), /not signed/);
  transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => createReceipt(submission, "applied", 1);
  const restarted = await openAfterCrash();
  await restarted.synchronize();

  assert.equal((await restarted.synchronize()).pending, 500n);
  const [first, ...repetitions] = transport.getCalls(SUBMIT_OPERATIONS);
  assert.deepEqual(repetitions, [first]);
});

test("a refused funding leaves nothing pending", async (context) => {
  const { wallet, transport } = await createWallet(context);
  transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) =>
    createReceipt(submission, "insufficient_funds", 41);
  await assert.rejects(wallet.fund(500n), { code: "insufficient_funds" });
  assert.equal(wallet.getBalance().pending, 0n);
});

test("a pending transfer is repeated with the same bytes after a crash, until the ledger has it", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  assert.equal((await wallet.send(ANCHORS.ledgerKey, 400n)).kind, "pending");
  const listPayments = () =>
    transport.getCalls(SUBMIT_PAYMENTS).map(({ request }) => (request as PaymentRequest[])[0]?.payment);
  const earlierCount = listPayments().length;
  const restarted = await openAfterCrash();
  await restarted.synchronize();
  const laterCount = listPayments().length;
  transport.handlers[GET_SPEND_STATUSES] = () => [
    { certificate: { outcome: "settled", height: 1n }, refundedAmount: 0n, confirmedHeight: 1n },
  ];
  await restarted.synchronize();

  assert.ok(laterCount > earlierCount);
  assert.deepEqual(listPayments(), Array(laterCount).fill(listPayments()[0]));
});

test("a refused transfer is never sent again, also by a concurrent synchronization", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  transport.handlers[SUBMIT_PAYMENTS] = async () => {
    transport.handlers[SUBMIT_PAYMENTS] = () => [{ kind: "accepted" }];
    await wallet.synchronize();
    return [{ kind: "refused", code: "lock_expired" }];
  };
  assert.equal((await wallet.send(ANCHORS.ledgerKey, 400n)).kind, "refused");
  await (await openAfterCrash()).synchronize();

  assert.equal(transport.getCalls(SUBMIT_PAYMENTS).length, 1);
});

test("a refusal by a second gateway leaves a transfer pending", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  const outcomes = [{ kind: "pending" }, { kind: "refused", code: "lock_expired" }];
  transport.handlers[SUBMIT_PAYMENTS] = () => outcomes.splice(0, 1);
  assert.equal((await wallet.send(ANCHORS.ledgerKey, 400n)).kind, "pending");
});

test("an overdue tap that the ledger does not know is spent to the own account until that settles", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  context.mock.timers.enable({ apis: ["Date"], now: Date.now() });
  transport.handlers[SUBMIT_PAYMENTS] = () => [{ kind: "accepted" }];
  const { inputs } = (await wallet.pay(createInvoice(280n))).signedSpend.spend;
  await wallet.synchronize();
  assert.equal(transport.getCalls(SUBMIT_PAYMENTS).length, 0);

  context.mock.timers.tick(10_000);
  await wallet.synchronize();
  transport.handlers[GET_SPEND_STATUSES] = () => [{ ...UNKNOWN_SPEND, reversal: DECISION }];
  const restarted = await openAfterCrash();
  await restarted.synchronize();
  transport.handlers[GET_SPEND_STATUSES] = ([{ paymentId }]: [Spend]) => [
    { ...UNKNOWN_SPEND, certificate: paymentId.terminalId === 0n ? DECISION : undefined },
  ];
  await restarted.synchronize();

  const [first, ...repetitions] = transport
    .getCalls(SUBMIT_PAYMENTS)
    .map(({ request }) => (request as [PaymentRequest])[0].payment);
  assert.ok(first !== undefined && verifyPayment(ANCHORS, first).valid);
  assert.deepEqual(first.signedSpend.spend.inputs, inputs);
  assert.deepEqual(first.signedSpend.spend.payee, { kind: "account", account: wallet.publicKey });
  assert.deepEqual(repetitions, [first]);
});

for (const field of ["certificate", "reversal"]) {
  test(`an overdue tap whose ${field} the ledger has is not spent again`, async (context) => {
    const { wallet, transport } = await createWallet(context, 1_000n);
    context.mock.timers.enable({ apis: ["Date"], now: Date.now() });
    transport.handlers[GET_SPEND_STATUSES] = () => [{ ...UNKNOWN_SPEND, [field]: DECISION }];
    await wallet.pay(createInvoice(280n));
    context.mock.timers.tick(10_000);
    await wallet.synchronize();

    assert.equal(transport.getCalls(GET_SPEND_STATUSES).length, 1);
    assert.equal(transport.getCalls(SUBMIT_PAYMENTS).length, 0);
  });
}

test("the key file is private, is never replaced, and does not open without its state", async (context) => {
  const { wallet, directory } = await createWallet(context);
  await wallet.close();
  assert.equal(statSync(join(directory, "owner.key")).mode & 0o077, 0);
  await assert.rejects(Wallet.create(NETWORK, directory), { code: "EEXIST" });
  rmSync(join(directory, "state"), { recursive: true });
  await assert.rejects(Wallet.open(NETWORK, directory), /missing/);
});
