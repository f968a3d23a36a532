import assert from "node:assert/strict";
import { renameSync, rmSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { generateHex } from "../src/crypto.js";
import type { PaymentRequest } from "../src/gateway.js";
import type { LockStatus } from "../src/ledger.js";
import { Network } from "../src/network.js";
import type { Input } from "../src/objects.js";
import { Store } from "../src/store.js";
import { verifyPayment } from "../src/verifier.js";
import { Wallet } from "../src/wallet.js";
import { MAX_DIGEST_COUNT, PaidInvoices } from "../src/wallet-invoices.js";
import { createDirectory } from "./fixtures.js";
import { ANCHORS } from "./vectors.js";
import {
  createDetails,
  createInvoice,
  createLockStatus,
  createReceipt,
  createWallet,
  EMPTY_ACCOUNT,
  GET_ACCOUNT_DETAILS,
  GET_SPEND_DETAILS,
  MockNetwork,
  NETWORK,
  SUBMIT_OPERATIONS,
  SUBMIT_PAYMENTS,
  WIDE_NETWORK_FILE,
} from "./wallet-fixtures.js";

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
  const { wallet, transport, statuses } = await createWallet(context);
  // Without an open committee the wallet cannot merge its locks.
  transport.retiredIds.push(0, 1);
  statuses.push(
    ...[...Array<bigint>(9).fill(10n), 50n].map((amount) => createLockStatus(wallet.publicKey, amount)),
    createLockStatus(wallet.publicKey, 100n, { committeeId: 1 }),
    createLockStatus(wallet.publicKey, 500n, {
      fallbackTimeMillis: NETWORK.genesisTimeMillis + NETWORK.acceptMarginMillis,
    }),
  );
  const { spendable, pending, awaitingReclaim } = await wallet.synchronize();
  assert.deepEqual([spendable, pending, awaitingReclaim], [240n, 0n, 500n]);
  await assert.rejects(wallet.pay(createInvoice(121n)), { code: "insufficient_funds" });
  assert.equal((await wallet.pay(createInvoice(120n))).locks.length, 8);
});

test("synchronize skips coins that the ledger has settled, drops closed locks and rejects an invalid proof", async (context) => {
  const { wallet, statuses } = await createWallet(context, 100n, 1_000n);
  Object.assign(statuses[0] as LockStatus, { spentRanges: [{ start: 0n, end: 30n }], spentAmount: 30n });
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
  assert.equal((await wallet.send(ANCHORS.ledgerKey, 400n, { requestId: "order-1" })).kind, "pending");
  const listPayments = () =>
    transport.getCalls(SUBMIT_PAYMENTS).map(({ request }) => (request as PaymentRequest[])[0]?.payment);
  const earlierCount = listPayments().length;
  const restarted = await openAfterCrash();
  await restarted.synchronize();
  const laterCount = listPayments().length;
  transport.handlers[GET_SPEND_DETAILS] = () => [createDetails({ certificate: { outcome: "settled", height: 1n } })];
  await restarted.synchronize();

  assert.ok(laterCount > earlierCount);
  assert.deepEqual(listPayments(), Array(laterCount).fill(listPayments()[0]));
});

test("a transfer that a gateway refuses is sent by no later or concurrent synchronization", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  transport.handlers[SUBMIT_PAYMENTS] = async () => {
    transport.handlers[SUBMIT_PAYMENTS] = () => [{ kind: "accepted" }];
    await wallet.synchronize();
    return [{ kind: "refused", code: "lock_expired" }];
  };
  assert.equal((await wallet.send(ANCHORS.ledgerKey, 400n, { requestId: "order-1" })).kind, "pending");
  await (await openAfterCrash()).synchronize();

  assert.equal(transport.getCalls(SUBMIT_PAYMENTS).length, 1);
});

test("a refusal by a second gateway leaves a transfer pending", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  const outcomes = [{ kind: "pending" }, { kind: "refused", code: "lock_expired" }];
  transport.handlers[SUBMIT_PAYMENTS] = () => outcomes.splice(0, 1);
  assert.equal((await wallet.send(ANCHORS.ledgerKey, 400n, { requestId: "order-1" })).kind, "pending");
});

test("a payment ID is paid once: with another amount, after pruning, and after a restart", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  const invoice = createInvoice(280n);
  transport.submit(await wallet.pay(invoice));
  await assert.rejects(wallet.pay({ ...invoice, amount: 281n }), { code: "payment_id_reused" });

  transport.sealBatches(25n * 3_600n);
  await wallet.synchronize();
  const restarted = await openAfterCrash();
  await assert.rejects(restarted.pay(invoice), { code: "payment_id_reused" });
  assert.equal(restarted.getBalance().spendable, 720n);
  await restarted.pay({ ...invoice, payee: restarted.publicKey });
});

test("paid invoices stay known when their digests move into the filter", async (context) => {
  const store = await Store.open(createDirectory(), "test", true);
  context.after(() => store.close());
  const invoices = await PaidInvoices.load(store);
  const digests = Array.from({ length: MAX_DIGEST_COUNT + 10 }, () => generateHex(8));
  await Promise.all(digests.map((digest) => store.write(...invoices.add(digest))));
  const reloaded = await PaidInvoices.load(store);

  assert.equal(reloaded.digests.entries.size, 9);
  assert.ok(digests.every((digest) => reloaded.has(digest)));
  assert.ok(!digests.some(() => reloaded.has(generateHex(8))));
});

test("reserved money of the account is not available", async (context) => {
  const { wallet, transport } = await createWallet(context);
  const details = { ...EMPTY_ACCOUNT, balance: 500n, reservedAmount: 200n, nextReleaseHeight: 9n };
  transport.handlers[GET_ACCOUNT_DETAILS] = () => details;
  const { account, reserved } = await wallet.synchronize();
  assert.deepEqual([account, reserved], [300n, 200n]);
});

test("by default the wait for pending funds outlasts a confirmation depth of 20", async (context) => {
  const parameters = { ...WIDE_NETWORK_FILE.parameters, batch_interval_millis: 30_000, confirmation_depth: 20 };
  const transport = new MockNetwork();
  const wallet = await Wallet.create(new Network({ ...WIDE_NETWORK_FILE, parameters }), createDirectory(), {
    transport,
  });
  context.after(() => wallet.close());
  const confirmed = createLockStatus(wallet.publicKey, 500n);
  transport.statuses.push({ ...confirmed, proof: undefined });
  let nowMillis = 0;
  context.mock.method(performance, "now", () => nowMillis);
  transport.handlers[GET_ACCOUNT_DETAILS] = () => {
    nowMillis += 210_000;
    if (nowMillis > 20 * 30_000) transport.statuses[0] = confirmed;
    return EMPTY_ACCOUNT;
  };
  await wallet.awaitPendingFunds();
  assert.equal(wallet.getBalance().spendable, 500n);
});

test("the key file is private, is never replaced, and does not open without its state", async (context) => {
  const { wallet, directory } = await createWallet(context);
  await wallet.close();
  assert.equal(statSync(join(directory, "owner.key")).mode & 0o077, 0);
  await assert.rejects(Wallet.create(NETWORK, directory), { code: "EEXIST" });
  rmSync(join(directory, "state"), { recursive: true });
  await assert.rejects(Wallet.open(NETWORK, directory), /missing/);
});

test("a creation that failed at any of its writes can be repeated", async (context) => {
  for (const emptyFileName of ["owner.key", "owner.key.partial"]) {
    const directory = createDirectory();
    writeFileSync(join(directory, emptyFileName), "", { mode: 0o600 });
    await (await Wallet.create(NETWORK, directory)).close();
    await (await Wallet.open(NETWORK, directory)).close();
  }
  const directory = createDirectory();
  context.mock.method(Store, "open", () => Promise.reject(new Error("ENOSPC")), { times: 1 });
  await assert.rejects(Wallet.create(NETWORK, directory), /ENOSPC/);
  const wallet = await Wallet.create(NETWORK, directory);
  await wallet.close();

  renameSync(join(directory, "owner.key"), join(directory, "owner.key.partial"));
  const resumed = await Wallet.create(NETWORK, directory);
  await resumed.close();
  assert.equal(resumed.publicKey, wallet.publicKey);
});

test("twelve top-ups are merged, so that one payment can take them all", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context);
  transport.startGateways();
  statuses.push(...Array.from({ length: 12 }, () => createLockStatus(wallet.publicKey, 100n)));
  await wallet.awaitPendingFunds();
  assert.ok(transport.submit(await wallet.pay(createInvoice(1_200n))));
});
