import assert from "node:assert/strict";
import { test } from "node:test";
import type { LockStatus } from "../src/ledger.js";
import type { Balance } from "../src/wallet-balance.js";
import { createInvoice, createWallet, RELEASE_COINS, SUBMIT_OPERATIONS, WATCH_FUNDS } from "./wallet-fixtures.js";

function sumFunds({ spendable, pending, unsettled, awaitingReclaim, account }: Balance): bigint {
  return spendable + pending + unsettled + awaitingReclaim + account;
}

for (const endsBatchFirst of [true, false]) {
  test(`released coins count once if a batch ends during the release, with endsBatchFirst=${endsBatchFirst}`, async (context) => {
    const { wallet, transport } = await createWallet(context, 5_000n);
    await wallet.pay(createInvoice(1_000n));
    transport.startGateways();
    const releaseCoins = transport.handlers[RELEASE_COINS];
    transport.handlers[RELEASE_COINS] = (orders: never) => {
      if (endsBatchFirst) transport.sealBatches(1n);
      const outcomes = releaseCoins?.(orders);
      if (!endsBatchFirst) transport.sealBatches(1n);
      return outcomes;
    };
    transport.sealBatches(20n);

    const balance = await wallet.synchronize();

    assert.deepEqual([balance.unsettled, sumFunds(balance)], [0n, 5_000n]);
    transport.sealBatches(1n);
    assert.equal(sumFunds(await wallet.synchronize()), 5_000n);
  });
}

test("coins that reach the return balance during a reading count once", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context, 5_000n);
  await wallet.pay(createInvoice(1_000n));
  const status = statuses[0] as LockStatus;
  transport.handlers[WATCH_FUNDS] = ({ committeeId }: { committeeId: number }) => {
    const returnedTotal = committeeId === 0 ? status.spentAmount : 0n;
    Object.assign(status, { spentRanges: [{ start: 0n, end: 1_000n }], spentAmount: 1_000n });
    return { isCollecting: true, returnBalance: returnedTotal, returnedTotal, newLocks: [] };
  };
  transport.handlers[SUBMIT_OPERATIONS] = () => Promise.reject(new Error("the returns are not moved"));

  await Promise.allSettled([wallet.synchronize()]);

  assert.equal(sumFunds(wallet.getBalance()), 5_000n);
});
