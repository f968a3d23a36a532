import assert from "node:assert/strict";
import { test } from "node:test";
import { isHold, toHoldNonce } from "../src/holds.js";
import type { SpendDetails } from "../src/ledger.js";
import { computeSpendId, type Spend } from "../src/objects.js";
import { CallError } from "../src/transport.js";
import { Wallet } from "../src/wallet.js";
import { History } from "../src/wallet-history.js";
import { createDirectory, failCall } from "./fixtures.js";
import { ANCHORS } from "./vectors.js";
import {
  createInvoice,
  createLockStatus,
  createWallet,
  EMPTY_ACCOUNT,
  GET_ACCOUNT_DETAILS,
  GET_SPEND_DETAILS,
  NETWORK,
  READ_TRANSFERS,
  SUBMIT_OPERATIONS,
} from "./wallet-fixtures.js";

for (const topUpBatchNumber of [1, 2]) {
  test(`a sweep moves a top-up that the ledger lists only after topUpBatchNumber=${topUpBatchNumber}`, async (context) => {
    const { wallet, transport, statuses } = await createWallet(context, 100n);
    transport.startGateways();
    const sealBatches = transport.sealBatches.bind(transport);
    let sealedCount = 0;
    transport.sealBatches = (batchCount) => {
      sealBatches(batchCount);
      if (++sealedCount === topUpBatchNumber) statuses.push(createLockStatus(wallet.publicKey, 5_000n));
      if (sealedCount === topUpBatchNumber - 1) transport.movementCount++;
    };

    assert.deepEqual(await wallet.sweep(ANCHORS.ledgerKey), { sentAmount: 5_100n, remainingAmount: 0n });
  });
}

test("a sweep marks its spends as maintenance", async (context) => {
  const { wallet, transport } = await createWallet(context, 100n);
  transport.startGateways();
  const addSpend = context.mock.method(History.prototype, "addSpend");

  await wallet.sweep(ANCHORS.ledgerKey);

  assert.deepEqual(
    [...new Set(addSpend.mock.calls.map((call) => call.arguments[1].paymentId.nonce.slice(0, 10)))],
    ["5eeb5eeb5e"],
  );
});

test("a sweep moves a refund that is paid in the batch after the open one", async (context) => {
  const { wallet, transport } = await createWallet(context);
  const sealBatches = context.mock.method(transport, "sealBatches");
  const runOperation = context.mock.fn(transport.handlers[SUBMIT_OPERATIONS]);
  transport.handlers[SUBMIT_OPERATIONS] = runOperation;
  transport.handlers[GET_ACCOUNT_DETAILS] = () => ({
    ...EMPTY_ACCOUNT,
    balance: sealBatches.mock.callCount() >= 2 && runOperation.mock.callCount() === 0 ? 700n : 0n,
  });

  assert.deepEqual(await wallet.sweep(ANCHORS.ledgerKey), { sentAmount: 700n, remainingAmount: 0n });
});

test("a sweep reports a merchant's debt as remaining", async (context) => {
  const { wallet, transport } = await createWallet(context, 100n);
  transport.startGateways();
  context.mock.method(wallet.ledger, "getOwedAmount", async () => 300n);

  assert.deepEqual(await wallet.sweep(ANCHORS.ledgerKey), { sentAmount: 100n, remainingAmount: 300n });
});

test("a sweep reports what it has sent although the history evicts its entries", async (context) => {
  const { wallet, transport } = await createWallet(context, 100n);
  transport.startGateways();
  context.mock.method(History.prototype, "addEntry", () => []);

  assert.deepEqual(await wallet.sweep(ANCHORS.ledgerKey), { sentAmount: 100n, remainingAmount: 0n });
});

test("the history shows a reversed hold as canceled", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  const invoice = createInvoice(400n);
  invoice.paymentId.nonce = toHoldNonce(invoice.paymentId.nonce, 3_600);
  const payment = await wallet.pay(invoice);
  transport.voidedIds.add(computeSpendId(NETWORK.networkId, payment.signedSpend.spend));
  transport.submit(payment);
  await wallet.synchronize();

  const { status, hold } = wallet.getHistory().find(({ kind }) => kind === "payment") ?? {};
  assert.deepEqual([status, hold], ["failed", { state: "canceled", returnedAmount: 400n, durationSeconds: 3_600 }]);
});

test("a sweep is not finished while a hold is open, or a restored wallet cannot read its holds", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.startGateways();
  const invoice = createInvoice(400n);
  invoice.paymentId.nonce = toHoldNonce(invoice.paymentId.nonce, 3_600);
  transport.submit(await wallet.pay(invoice));
  const getDetails = transport.handlers[GET_SPEND_DETAILS] as (spends: Spend[]) => SpendDetails[];
  transport.handlers[GET_SPEND_DETAILS] = (spends: Spend[]) =>
    getDetails(spends).map((details, index) =>
      isHold(spends[index] as Spend) ? { ...details, lockPaidAmount: 0n } : details,
    );

  assert.deepEqual(await wallet.sweep(ANCHORS.ledgerKey), { sentAmount: 600n, remainingAmount: 400n });

  const readTransfers = transport.handlers[READ_TRANSFERS] as () => unknown;
  transport.handlers[READ_TRANSFERS] = failCall;
  const recoveryCode = wallet.takeRecoveryCode() as string;
  const restored = await Wallet.restore(NETWORK, createDirectory(), recoveryCode, { transport, timeoutMillis: 2_000 });
  context.after(() => restored.close());
  await assert.rejects(restored.sweep(ANCHORS.ledgerKey), CallError);
  transport.handlers[READ_TRANSFERS] = readTransfers;
  assert.deepEqual(await restored.sweep(ANCHORS.ledgerKey), { sentAmount: 0n, remainingAmount: 400n });
});
