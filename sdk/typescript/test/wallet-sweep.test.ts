import assert from "node:assert/strict";
import { test } from "node:test";
import { ANCHORS } from "./vectors.js";
import {
  createLockStatus,
  createWallet,
  EMPTY_ACCOUNT,
  GET_ACCOUNT_DETAILS,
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
