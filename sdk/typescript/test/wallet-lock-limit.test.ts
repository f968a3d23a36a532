import assert from "node:assert/strict";
import { test } from "node:test";
import { decode } from "../src/codec.js";
import { signedOperationCodec } from "../src/ledger.js";
import {
  createInvoice,
  createLockStatus,
  createReceipt,
  createWallet,
  SUBMIT_OPERATIONS,
  WATCH_FUNDS,
} from "./wallet-fixtures.js";

test("a funding is split, and a refusal removes all its locks", async (context) => {
  const { wallet, transport } = await createWallet(context);
  transport.maxLockAmount = 100n;
  const amounts: bigint[][] = [];
  transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => {
    const { operation } = decode(signedOperationCodec, submission.subarray(1)).body;
    amounts.push(operation.kind === "fund" ? operation.locks.map(({ amount }) => amount) : []);
    return amounts.length === 1
      ? createReceipt(submission, "insufficient_funds", 41)
      : createReceipt(submission, "applied", 1);
  };

  await assert.rejects(wallet.fund(300n), { code: "insufficient_funds" });
  assert.equal(wallet.getBalance().pending, 0n);
  assert.equal(await wallet.fund(250n, { requestId: "a" }), await wallet.fund(250n, { requestId: "a" }));
  await assert.rejects(wallet.fund(100n, { requestId: "a" }), { code: "payment_id_reused" });
  await assert.rejects(wallet.fund(102_401n), /at most 102400/);

  assert.deepEqual(amounts.slice(0, 2), [
    [100n, 100n, 100n],
    [100n, 100n, 50n],
  ]);
  assert.equal(wallet.getBalance().pending, 250n);
});

test("a return balance is split", async (context) => {
  const { wallet, transport } = await createWallet(context, 10n);
  transport.maxLockAmount = 100n;
  const amounts: bigint[] = [];
  transport.handlers[WATCH_FUNDS] = ({ committeeId }: { committeeId: number }) => {
    const returnBalance = committeeId === 0 && amounts.length === 0 ? 201n : 0n;
    return { isCollecting: true, returnBalance, returnedTotal: 201n, newLocks: [] };
  };
  transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => {
    const { operation } = decode(signedOperationCodec, submission.subarray(1)).body;
    if (operation.kind === "moveReturns") amounts.push(operation.amount);
    return createReceipt(submission, "applied", 1);
  };

  await wallet.synchronize();

  assert.deepEqual(amounts, [100n, 100n, 1n]);
});

test("merges end without exceeding the limit, and a payment above eight locks names it", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context);
  transport.maxLockAmount = 100n;
  transport.startGateways();
  for (let amount = 31n; amount <= 60n; amount++) statuses.push(createLockStatus(wallet.publicKey, amount));
  const synchronizeRepeatedly = async (count: number) => {
    for (let index = 0; index < count; index++) await wallet.synchronize();
    return statuses.length;
  };

  assert.equal(await synchronizeRepeatedly(20), await synchronizeRepeatedly(3));

  assert.ok(statuses.every(({ lock }) => lock.amount <= 100n));
  assert.ok(statuses.filter(({ state }) => state === "open").length < 24);
  assert.equal(wallet.getBalance().spendable, 1_365n);
  await assert.rejects(wallet.pay(createInvoice(801n)), /largest lock is 100/);
});
