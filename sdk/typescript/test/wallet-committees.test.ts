import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { computeKeyHash } from "../src/network.js";
import type { Wallet } from "../src/wallet.js";
import { ANCHORS } from "./vectors.js";
import {
  createInvoice,
  createLockStatus,
  createReceipt,
  createWallet,
  NETWORK,
  SUBMIT_OPERATIONS,
} from "./wallet-fixtures.js";

/** Returns a wallet with 1,000 in each committee. The lock of committee 0 expires first, and no quorum can merge them. */
async function createSplitWallet(context: TestContext) {
  const fixture = await createWallet(context, 1_000n);
  const fallbackTimeMillis = NETWORK.genesisTimeMillis + NETWORK.lockLifetimeMillis + 1n;
  fixture.statuses.push(createLockStatus(fixture.wallet.publicKey, 1_000n, { committeeId: 1, fallbackTimeMillis }));
  for (const operator of fixture.transport.operators) operator.isDown = true;
  await fixture.wallet.synchronize();
  return fixture;
}

async function payAndGetCommitteeId(wallet: Wallet, amount: bigint): Promise<number> {
  return (await wallet.pay(createInvoice(amount))).signedSpend.spend.committeeId;
}

test("funds go only to a committee that takes locks and answers with a quorum", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => createReceipt(submission, "applied", 1);
  transport.retiredIds.push(0);
  for (const operator of transport.operators.slice(7, 10)) operator.isDown = true;

  await assert.rejects(wallet.fund(500n), { code: "no_committee" });
  await assert.rejects(wallet.send(ANCHORS.ledgerKey, 500n, { requestId: "order-1" }), { code: "no_committee" });
  assert.equal((await wallet.synchronize()).spendable, 1_000n);
  transport.retiredIds.pop();
  await wallet.fund(500n);
});

test("funds leave a retired committee, half at a time", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.startGateways();
  transport.retiredIds.push(0);
  for (const expected of [500n, 500n, 1_000n]) {
    const { spendable, pending } = await wallet.synchronize();
    assert.deepEqual([spendable, pending], [expected, 1_000n - expected]);
  }
  assert.equal((await wallet.pay(createInvoice(1_000n))).signedSpend.spend.committeeId, 1);
});

test("funds stay in a retired committee until the migration reaches the owner's key hash", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.startGateways();
  transport.retiredIds.push(0);
  transport.migrationEndKeyHash = computeKeyHash(NETWORK.networkId, wallet.publicKey);
  assert.equal((await wallet.synchronize()).pending, 0n);
  transport.migrationEndKeyHash++;
  assert.equal((await wallet.synchronize()).pending, 500n);
});

test("without any open committee, funding fails with the code of version 0.1.0", async (context) => {
  const { wallet, transport } = await createWallet(context);
  transport.retiredIds.push(0, 1);
  await assert.rejects(wallet.fund(500n), { code: "unknown_committee" });
});

test("a payment prefers an open committee, also after a restart, and falls back to a retired one", async (context) => {
  const { wallet, transport, openAfterCrash } = await createSplitWallet(context);
  assert.equal(await payAndGetCommitteeId(wallet, 1n), 0);
  transport.retiredIds.push(0);
  await wallet.synchronize();
  const restarted = await openAfterCrash();

  assert.equal(await payAndGetCommitteeId(restarted, 900n), 1);
  assert.equal(await payAndGetCommitteeId(restarted, 900n), 0);
});

test("a payment prefers fewer convictions, and a retired committee to one that cannot certify", async (context) => {
  const { wallet, transport } = await createSplitWallet(context);
  transport.convictOperators(0);
  await wallet.synchronize();
  assert.equal(await payAndGetCommitteeId(wallet, 1n), 1);

  transport.convictOperators(1, 2);
  transport.retiredIds.push(1);
  await wallet.synchronize();
  assert.equal(await payAndGetCommitteeId(wallet, 1n), 1);
});

test("funds stay in a committee with one conviction, and leave it at two", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.startGateways();
  transport.convictOperators(0);
  assert.equal((await wallet.synchronize()).spendable, 1_000n);

  transport.convictOperators(1);
  for (const expected of [500n, 500n, 1_000n]) assert.equal((await wallet.synchronize()).spendable, expected);
  assert.equal(await payAndGetCommitteeId(wallet, 1_000n), 1);
});

test("evidence with an invalid signature convicts nobody", async (context) => {
  const { wallet, transport } = await createSplitWallet(context);
  transport.convictOperators(0, 1);
  for (const { roots } of transport.convictions) Object.assign(roots[0] ?? {}, { signature: roots[1]?.signature });
  assert.equal((await wallet.synchronize()).spendable, 2_000n);
  assert.equal(await payAndGetCommitteeId(wallet, 1n), 0);
});

test("locks of two committees are merged, so that one payment can take both", async (context) => {
  const { wallet, transport } = await createSplitWallet(context);
  for (const operator of transport.operators) operator.isDown = false;
  transport.startGateways();
  await wallet.awaitPendingFunds();
  assert.ok(transport.submit(await wallet.pay(createInvoice(2_000n))));
});
