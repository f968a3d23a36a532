import assert from "node:assert/strict";
import { test } from "node:test";
import { isHold, toHoldNonce } from "../src/holds.js";
import type { SpendDetails } from "../src/ledger.js";
import type { Spend } from "../src/objects.js";
import { ANCHORS } from "./vectors.js";
import {
  createInvoice,
  createLockStatus,
  createWallet,
  EMPTY_ACCOUNT,
  GET_ACCOUNT_DETAILS,
  GET_SPEND_DETAILS,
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

test("a sweep is not finished while a hold is open", async (context) => {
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
});
