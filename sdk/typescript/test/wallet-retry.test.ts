import assert from "node:assert/strict";
import { test } from "node:test";
import { ANCHORS } from "./vectors.js";
import { createReceipt, createWallet, SUBMIT_OPERATIONS } from "./wallet-fixtures.js";

for (const settlesFirst of [false, true]) {
  test(`sends with one request ID pay once, with settlesFirst=${settlesFirst}`, async (context) => {
    const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
    const request = [ANCHORS.ledgerKey, 400n, { requestId: "order-1" }] as const;
    const [first, concurrent] = await Promise.all([wallet.send(...request), wallet.send(...request)]);
    assert.deepEqual(concurrent, { spendId: first.spendId, kind: "pending" });
    const restarted = await openAfterCrash();
    transport.startGateways();
    for (let count = 0; settlesFirst && count < 3; count++) {
      await restarted.synchronize();
      transport.sealBatches(100_000n);
    }

    assert.deepEqual(await restarted.send(...request), { spendId: first.spendId, kind: "accepted" });
    await assert.rejects(restarted.send(request[0], 1n, request[2]), { code: "payment_id_reused" });
    assert.equal(restarted.getBalance().spendable, 600n);
    await restarted.send(request[0], 400n, { requestId: "order-2" });
    assert.equal(restarted.getBalance().spendable, 200n);
  });
}

for (const options of [{}, { requestId: "top-up" }]) {
  test(`a repeated funding creates one lock and the next call another, with ${JSON.stringify(options)}`, async (context) => {
    const { wallet, transport, openAfterCrash } = await createWallet(context);
    transport.handlers[SUBMIT_OPERATIONS] = () => createReceipt(Uint8Array.of(0), "applied", 1);
    await assert.rejects(wallet.fund(500n, options), { name: "CallError" });
    transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => createReceipt(submission, "applied", 1);
    const restarted = await openAfterCrash();
    await restarted.synchronize();

    await restarted.fund(500n, options);
    assert.equal(restarted.getBalance().pending, 500n);
    await restarted.fund(500n);
    assert.equal(restarted.getBalance().pending, 1_000n);
  });
}

test("a send without a request ID is refused and signs nothing", async (context) => {
  const { wallet } = await createWallet(context, 1_000n);
  for (const options of [undefined, null, {}, "order-1", { requestId: 7 }, { requestId: ["order-1"] }]) {
    await assert.rejects(wallet.send(ANCHORS.ledgerKey, 400n, options as never), /TypeError: the option requestId/);
  }
  assert.equal(wallet.getBalance().spendable, 1_000n);
});
