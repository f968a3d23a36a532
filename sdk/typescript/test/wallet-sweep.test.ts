import assert from "node:assert/strict";
import { test } from "node:test";
import { ANCHORS } from "./vectors.js";
import { createLockStatus, createWallet } from "./wallet-fixtures.js";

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
