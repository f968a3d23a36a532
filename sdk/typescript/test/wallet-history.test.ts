import assert from "node:assert/strict";
import { test } from "node:test";
import { decode } from "../src/codec.js";
import { computeHash, generateHex } from "../src/crypto.js";
import type { ReleaseOrder } from "../src/gateway.js";
import { computeOperationId, type LockStatus, signedOperationCodec } from "../src/ledger.js";
import { computeSpendId, type Spend } from "../src/objects.js";
import { Wallet } from "../src/wallet.js";
import { History } from "../src/wallet-history.js";
import { openStorage } from "../src/wallet-keys.js";
import {
  createDetails,
  createInvoice,
  createLockStatus,
  createWallet,
  EMPTY_ACCOUNT,
  GET_ACCOUNT_DETAILS,
  GET_SPEND_DETAILS,
  NETWORK,
  RELEASE_COINS,
  SUBMIT_OPERATIONS,
  WATCH_FUNDS,
} from "./wallet-fixtures.js";

function listEntries(wallet: Wallet, kind: string): string[] {
  return wallet
    .getHistory({ limit: 1_000 })
    .flatMap((entry) => (entry.kind === kind ? `${entry.amount} ${entry.status}` : []));
}

for (const fundsFirst of [false, true]) {
  test(`a refund is listed after a week and 70 later payments, with fundsFirst=${fundsFirst}`, async (context) => {
    const { wallet, transport, openAfterCrash } = await createWallet(context, 10_000n);
    for (const amount of [5_000n, ...Array(70).fill(1n)]) transport.submit(await wallet.pay(createInvoice(amount)));
    for (const batchCount of [60n, 7n * 86_400n]) {
      transport.sealBatches(batchCount);
      await wallet.synchronize();
    }
    const restarted = await openAfterCrash();
    transport.handlers[GET_SPEND_DETAILS] = (spends: Spend[]) =>
      spends.map(({ inputs }) =>
        createDetails({
          certificate: { outcome: "settled", height: 1n },
          refundedAmount: inputs[0]?.offset === 0n ? 3_000n : 0n,
        }),
      );
    transport.handlers[GET_ACCOUNT_DETAILS] = () => ({ ...EMPTY_ACCOUNT, balance: fundsFirst ? 0n : 3_000n });
    if (fundsFirst) await restarted.fund(3_000n);
    await restarted.synchronize();

    assert.deepEqual(listEntries(restarted, "refund"), ["3000 completed"]);
  });
}

test("a tap in a gap that the ledger has merged is pending until its release", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context, 1_000n);
  await wallet.pay(createInvoice(100n));
  const status = Object.assign(statuses[0] as LockStatus, { spentRanges: [{ start: 0n, end: 100n }] });
  await wallet.synchronize();
  assert.deepEqual(listEntries(wallet, "payment"), ["100 pending"]);

  transport.handlers[RELEASE_COINS] = ([{ amount }]: [ReleaseOrder]) => {
    status.spentAmount += amount;
    return ["consumed"];
  };
  transport.sealBatches(20n);
  assert.equal((await wallet.synchronize()).awaitingReclaim, 0n);
  assert.deepEqual(listEntries(wallet, "payment"), ["100 failed"]);
});

test("returned coins are no received transfer after a crash while they are locked", async (context) => {
  const { wallet, transport, statuses, openAfterCrash } = await createWallet(context);
  const funds = { isCollecting: true, returnBalance: 280n, returnedTotal: 280n, newLocks: [] };
  transport.handlers[WATCH_FUNDS] = () => funds;
  transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => {
    const { body } = decode(signedOperationCodec, submission.subarray(1));
    assert.ok(body.operation.kind === "moveReturns" && body.operation.payee.kind === "lock");
    statuses.push(
      createLockStatus(wallet.publicKey, 280n, body.operation.payee.terms, computeOperationId(NETWORK.networkId, body)),
    );
    funds.returnBalance = 0n;
    throw new Error("the process has crashed");
  };
  await assert.rejects(wallet.synchronize(), /crashed/);
  const restarted = await openAfterCrash();

  assert.equal((await restarted.synchronize()).spendable, 280n);
  assert.deepEqual(listEntries(restarted, "received"), []);
});

test("the reversal of a partly refunded tap fails its refund too", async (context) => {
  const { wallet, transport } = await createWallet(context, 5_000n);
  transport.submit(await wallet.pay(createInvoice(1_000n)));
  const details = createDetails({ certificate: { outcome: "settled", height: 1n }, refundedAmount: 720n });
  transport.handlers[GET_SPEND_DETAILS] = (spends: Spend[]) => spends.map(() => details);
  transport.handlers[GET_ACCOUNT_DETAILS] = () => ({ ...EMPTY_ACCOUNT, balance: details.refundedAmount });
  await wallet.synchronize();
  assert.deepEqual(listEntries(wallet, "refund"), ["720 completed"]);

  Object.assign(details, { reversal: { outcome: "applied", height: 2n }, refundedAmount: 1_000n });
  await wallet.synchronize();

  assert.deepEqual(
    [...listEntries(wallet, "payment"), ...listEntries(wallet, "refund")],
    ["1000 failed", "720 failed"],
  );
});

test("the refund row that version 0.3.0 kept for a reversed tap is failed", async (context) => {
  const { wallet, transport, directory } = await createWallet(context);
  await wallet.close();
  const { store } = await openStorage(NETWORK.networkId, directory);
  const history = await History.load(store);
  for (const status of ["completed", "failed"] as const) {
    const id = generateHex(32);
    const refundId = computeHash(NETWORK.networkId, "wallet/refund", id);
    await store.write(
      ...history.addEntry({ id, kind: "payment", status, amount: 1_000n }),
      ...history.addEntry({ id: refundId, kind: "refund", status: "completed", amount: 720n }),
    );
  }
  await store.close();

  const upgraded = await Wallet.open(NETWORK, directory, { transport });
  context.after(() => upgraded.close());

  assert.deepEqual(listEntries(upgraded, "refund"), ["720 failed", "720 completed"]);
});

test("the payments and the sweep of another device are listed once, also after a restart", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  transport.startGateways();
  transport.submit(await wallet.pay(createInvoice(100n)));
  const other = await openAfterCrash();
  const invoice = createInvoice(200n);
  transport.submit(await other.pay(invoice));
  await other.sweep(NETWORK.ledgerKey);

  await wallet.synchronize();
  const restarted = await openAfterCrash();
  await restarted.synchronize();

  const entries = restarted.getHistory();
  assert.deepEqual(
    entries.map(({ kind, amount, isFromOtherDevice }) => `${kind} ${amount} ${isFromOtherDevice}`),
    ["sent 700 true", "payment 200 true", "payment 100 false", "received 1000 false"],
  );
  assert.deepEqual(entries[1]?.paymentId, invoice.paymentId);
});

test("a voided tap is returning while its coins are unsettled", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  const payment = await wallet.pay(createInvoice(100n));
  transport.voidedIds.add(computeSpendId(NETWORK.networkId, payment.signedSpend.spend));
  const readState = async () => {
    const { unsettled } = await wallet.synchronize();
    const [entry] = wallet.getHistory();
    return [entry?.status, entry?.isReturning, unsettled];
  };
  assert.deepEqual(await readState(), ["failed", true, 100n]);

  transport.submit(payment);
  assert.deepEqual(await readState(), ["failed", false, 0n]);
});
