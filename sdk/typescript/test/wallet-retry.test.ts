import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { decode } from "../src/codec.js";
import type { PaymentRequest } from "../src/gateway.js";
import { computeOperationId, type LockStatus, signedOperationCodec } from "../src/ledger.js";
import { Network } from "../src/network.js";
import type { Payment } from "../src/objects.js";
import { sleep } from "../src/retry.js";
import { Store } from "../src/store.js";
import { CallError } from "../src/transport.js";
import { Wallet } from "../src/wallet.js";
import { computeFundedLock } from "../src/wallet-requests.js";
import { createDirectory } from "./fixtures.js";
import { ANCHORS } from "./vectors.js";
import {
  createInvoice,
  createLockStatus,
  createReceipt,
  createWallet,
  NETWORK,
  READ_FUNDINGS,
  READ_TRANSFERS,
  SUBMIT_OPERATIONS,
  SUBMIT_PAYMENTS,
  WIDE_NETWORK_FILE,
} from "./wallet-fixtures.js";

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

const ORDER = [ANCHORS.ledgerKey, 400n, { requestId: "order-1" }] as const;
const BATCHES_PER_HOUR = 3_600n;

test("request IDs last 24 h from their result, however old the last synchronization was, and a transfer's then lasts on the ledger", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  transport.startGateways();
  transport.sealBatches(100n * BATCHES_PER_HOUR);
  const results = [await wallet.send(...ORDER), await wallet.fund(500n, { requestId: "top-up" })];
  const restarted = await openAfterCrash();
  for (const hourCount of [0n, 12n, 12n]) {
    transport.sealBatches(hourCount * BATCHES_PER_HOUR);
    await restarted.synchronize();
  }
  assert.deepEqual([await restarted.send(...ORDER), await restarted.fund(500n, { requestId: "top-up" })], results);

  for (const hourCount of [1n, 25n, 25n]) {
    transport.sealBatches(hourCount * BATCHES_PER_HOUR);
    await restarted.synchronize();
  }
  assert.deepEqual(await restarted.send(...ORDER), results[0]);
  assert.notDeepEqual(await restarted.fund(500n, { requestId: "top-up" }), results[1]);
});

test("a funding that the store has failed to write is never submitted", async (context) => {
  const { wallet, transport } = await createWallet(context);
  const write = context.mock.method(Store.prototype, "write", () => Promise.reject(new Error("ENOSPC")));
  await assert.rejects(wallet.fund(500n, { requestId: "top-up" }), /ENOSPC/);
  await assert.rejects(wallet.synchronize(), /ENOSPC/);
  write.mock.restore();

  assert.deepEqual(transport.getCalls(SUBMIT_OPERATIONS), []);
});

test("a request ID keeps its identity or is refused", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  transport.startGateways();
  for (const requestId of [
    "gift \uD83C",
    "\uDF81 gift",
    "\uDF81\uD83C",
    "gift\u00A0",
    " gift",
    "gi\u200Bft",
    "gift\uFE0F",
    "gi\u200Dft",
    "gi\u180Bft",
    "gi\uDB40\uDD00ft",
  ]) {
    await assert.rejects(
      wallet.send(ANCHORS.ledgerKey, 10n, { requestId }),
      /RangeError.*(unpaired surrogate|invisible character)/,
    );
    await assert.rejects(wallet.fund(10n, { requestId }), /RangeError.*(unpaired surrogate|invisible character)/);
  }
  const requestIds = ["", "?", "1 ", "\u00E9", "e\u0301", "\uFFFD", "\u{1F381}"].map((prefix) => `${prefix}gift`);
  for (const requestId of requestIds) await wallet.send(ANCHORS.ledgerKey, 10n, { requestId });
  const restarted = await openAfterCrash();
  for (const requestId of requestIds) await restarted.send(ANCHORS.ledgerKey, 10n, { requestId });

  await assert.rejects(restarted.send(ANCHORS.ledgerKey, 10n, { requestId: "\uD83Cgift" }), /unpaired surrogate/);
  assert.equal(restarted.getBalance().spendable, 930n);
});

for (const answer of [{ kind: "refused", code: "conflict" }, { kind: "accepted" }]) {
  test(`a transfer is pending after a gateway's unproven answer ${answer.kind}, until the ledger has it`, async (context) => {
    const { wallet, transport } = await createWallet(context, 1_000n);
    transport.handlers[SUBMIT_PAYMENTS] = () => [answer];
    assert.equal((await wallet.send(...ORDER)).kind, "pending");

    transport.handlers[SUBMIT_PAYMENTS] = ([{ payment }]: [PaymentRequest]) => {
      transport.submit(payment);
      return [{ kind: "refused", code: "conflict" }];
    };
    assert.equal((await wallet.send(...ORDER)).kind, "accepted");
  });
}

test("a transfer is refused once another spend has consumed its coins, which merged gaps do not show", async (context) => {
  const { wallet, transport, statuses } = await createWallet(context, 1_000n);
  transport.handlers[SUBMIT_PAYMENTS] = () => [{ kind: "refused", code: "conflict" }];
  const status = Object.assign(statuses[0] as LockStatus, { spentRanges: [{ start: 0n, end: 500n }] });
  status.spentAmount = 100n;
  const { spendId, kind } = await wallet.send(...ORDER);
  assert.deepEqual([kind, (await wallet.send(...ORDER)).kind], ["pending", "pending"]);

  status.spentAmount = 500n;
  assert.deepEqual(await wallet.send(...ORDER), { spendId, kind: "refused", code: "conflict" });
});

for (const paidAmount of [0n, 100n, 2_140n]) {
  test(`a funding without an ID is forgotten only after a payment from its merged coins, with paidAmount=${paidAmount}`, async (context) => {
    const { wallet, transport, statuses } = await createWallet(context, 900n, 900n, 10n, 10n, 10n, 10n);
    transport.startGateways();
    transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => {
      const lock = computeFundedLock(ANCHORS.networkId, decode(signedOperationCodec, submission.subarray(1)));
      statuses.push(createLockStatus(wallet.publicKey, lock.amount, lock.terms, lock.fundingId));
      return createReceipt(Uint8Array.of(0), "applied", 1);
    };
    await assert.rejects(wallet.fund(300n), { name: "CallError" });
    transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => createReceipt(submission, "applied", 1);
    await wallet.awaitPendingFunds();
    if (paidAmount > 0n) await wallet.pay(createInvoice(paidAmount));

    await wallet.fund(300n);

    assert.equal(wallet.getBalance().pending, paidAmount === 2_140n ? 300n : 0n);
  });
}

test("a reopened wallet verifies the certificate of a committee that was registered after genesis", async (context) => {
  const { wallet, transport, directory } = await createWallet(context, 1_000n);
  transport.startGateways();
  const outcome = await wallet.send(...ORDER);
  await wallet.close();
  const network = new Network({ ...WIDE_NETWORK_FILE, committees: WIDE_NETWORK_FILE.committees.slice(1) });
  const reopened = await Wallet.open(network, directory, { transport });
  context.after(() => reopened.close());

  assert.deepEqual(await reopened.send(...ORDER), outcome);
});

async function restoreAfterTransfers(context: TestContext) {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.startGateways();
  await wallet.send(ANCHORS.ledgerKey, 100n, { requestId: "order-0" });
  const outcome = await wallet.send(...ORDER);
  const directory = createDirectory();
  await (await Wallet.restore(NETWORK, directory, wallet.takeRecoveryCode() as string, { transport })).close();
  const restored = await Wallet.open(NETWORK, directory, { transport });
  context.after(() => restored.close());
  return { restored, transport, outcome };
}

test("a restored wallet sends only once it knows its earlier request IDs", async (context) => {
  const { restored, transport, outcome } = await restoreAfterTransfers(context);
  const { handlers } = transport;
  const workingHandlers = { ...handlers };
  const failRead = () => Promise.reject(new CallError("FORBIDDEN", "the mock fails, and a retry would only cost time"));
  handlers[READ_TRANSFERS] = failRead;
  await assert.rejects(restored.send(...ORDER), { name: "CallError" });

  Object.assign(handlers, workingHandlers);
  assert.deepEqual(await restored.send(...ORDER), outcome);
  handlers[READ_TRANSFERS] = failRead;
  await assert.rejects(restored.send(ORDER[0], 1n, ORDER[2]), { code: "payment_id_reused" });
  await restored.send(ANCHORS.ledgerKey, 400n, { requestId: "order-2" });
  assert.equal(restored.getBalance().spendable, 100n);
});

test("a restored wallet signs no transfer while an earlier one has not reached the ledger", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.startGateways();
  const settlement = context.mock.method(transport, "submit", (payment: Payment) => {
    transport.recordAt(payment, 0, 1, 2, 3, 4);
    return true;
  });
  const outcome = await wallet.send(...ORDER);
  const options = { transport, releaseDelayMillis: 1_000 };
  const restored = await Wallet.restore(NETWORK, createDirectory(), wallet.takeRecoveryCode() as string, options);
  context.after(() => restored.close());
  const synchronize = restored.synchronize.bind(restored);
  context.mock.method(restored, "synchronize", () => synchronize().finally(() => transport.sealBatches(4n)));

  await assert.rejects(restored.send(...ORDER), { name: "CallError", retryable: true });
  settlement.mock.restore();
  transport.submit(settlement.mock.calls[0]?.arguments[0] as Payment);

  assert.deepEqual(await restored.send(...ORDER), outcome);
  assert.equal(restored.getBalance().spendable, 600n);
  assert.equal((await restored.send(ANCHORS.ledgerKey, 1n, { requestId: "order-2" })).kind, "accepted");
});

for (const amount of [400n, 1_000n]) {
  for (const mode of ["stale", "synchronized", "synchronized without the index", "stale without the index"]) {
    test(`an older copy pays a request ID once, with amount=${amount} and mode=${mode}`, async (context) => {
      const { wallet: original, directory, transport, openAfterCrash } = await createWallet(context, 1_000n, 1_000n);
      transport.startGateways();
      // Both are reopened, and so take equal locks in the same order.
      const copy = await openAfterCrash();
      await original.close();
      const wallet = await Wallet.open(NETWORK, directory, { transport, isOnlyCopy: true });
      context.after(() => wallet.close());
      // This copy has been open beside the original, so only the conflict shows it the transfer.
      if (mode === "stale without the index") await copy.synchronize();
      const request = [ANCHORS.ledgerKey, amount, { requestId: "order-1" }] as const;
      const workingHandlers = { ...transport.handlers };
      // The original's transfer is not registered.
      transport.handlers[SUBMIT_OPERATIONS] = () => Promise.reject(new CallError("FORBIDDEN", "the mock fails"));
      const outcome = await wallet.send(...request);
      Object.assign(transport.handlers, workingHandlers);
      // The copy's transfer has a later fallback time, and so is another spend.
      transport.sealBatches(3n);
      if (mode.endsWith("index")) {
        transport.handlers[READ_TRANSFERS] = () => Promise.reject(new CallError("FORBIDDEN", "the mock fails"));
      }
      if (mode.startsWith("synchronized")) await copy.synchronize();
      if (mode === "stale without the index") transport.hidesOffsets = true;

      if (mode === "synchronized without the index") await assert.rejects(copy.send(...request), { name: "CallError" });
      if (mode === "stale without the index") assert.equal((await copy.send(...request)).kind, "pending");
      Object.assign(transport.handlers, workingHandlers);

      assert.deepEqual(await copy.send(...request), outcome);
      assert.equal((await copy.send(ANCHORS.ledgerKey, 1n, { requestId: "order-2" })).kind, "accepted");
      assert.equal(copy.getBalance().spendable, 1_999n - amount);
    });
  }
}

test("an older copy reads slow pages to the end before it sends", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  transport.startGateways();
  const copy = await openAfterCrash();
  const outcome = await wallet.send(...ORDER);
  const readPage = transport.handlers[READ_TRANSFERS] as (request: unknown) => unknown;
  let emptyPageCount = 3;
  transport.handlers[READ_TRANSFERS] = (request: { start: unknown }) =>
    emptyPageCount-- > 0
      ? sleep(800).then(() => ({ spends: [], next: request.start, hasMore: true }))
      : readPage(request);
  transport.sealBatches(3n);
  const submissionCount = transport.getCalls(SUBMIT_PAYMENTS).length;

  assert.deepEqual(await copy.send(...ORDER), outcome);
  assert.equal(transport.getCalls(SUBMIT_PAYMENTS).length, submissionCount);
});

test("an older copy whose transfer got a conflict sends nothing until it has read the transfers", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
  transport.startGateways();
  const copy = await openAfterCrash();
  await copy.synchronize();
  const outcome = await wallet.send(...ORDER);
  const workingHandlers = { ...transport.handlers };
  transport.handlers[READ_TRANSFERS] = () => Promise.reject(new CallError("FORBIDDEN", "the mock fails"));
  transport.hidesOffsets = true;

  assert.equal((await copy.send(ORDER[0], ORDER[1], { requestId: "order-2" })).kind, "pending");
  await assert.rejects(copy.send(...ORDER), { name: "CallError" });
  Object.assign(transport.handlers, workingHandlers);
  assert.deepEqual(await copy.send(...ORDER), outcome);
});

test("a restored wallet recognizes the request ID of a funding", async (context) => {
  const { wallet, transport } = await createWallet(context);
  transport.sealBatches(5n);
  const lockId = await wallet.fund(300n, { requestId: "top-up" });
  const submission = transport.getCalls(SUBMIT_OPERATIONS)[0]?.request as Uint8Array;
  const { body } = decode(signedOperationCodec, submission.subarray(1));
  const funding = {
    operationId: computeOperationId(NETWORK.networkId, body),
    nonce: body.nonce,
    amount: 300n,
    height: 90n,
  };
  transport.handlers[READ_FUNDINGS] = ({ maxIndex }: { maxIndex: bigint }) =>
    maxIndex === 1n ? { fundings: [funding], nextMaxIndex: 0n } : { fundings: [], nextMaxIndex: 1n };
  const restored = await Wallet.restore(NETWORK, createDirectory(), wallet.takeRecoveryCode() as string, { transport });
  context.after(() => restored.close());

  assert.equal(await restored.fund(300n, { requestId: "top-up" }), lockId);
  await assert.rejects(restored.fund(1n, { requestId: "top-up" }), { code: "payment_id_reused" });
  await assert.rejects(restored.send(ANCHORS.ledgerKey, 1n, { requestId: "top-up" }), { code: "payment_id_reused" });
  assert.equal(transport.getCalls(SUBMIT_OPERATIONS).length, 1);
});

test("a reopened wallet funds no request ID until it has read the key's fundings", async (context) => {
  const { transport, openAfterCrash } = await createWallet(context);
  const copy = await openAfterCrash();
  transport.handlers[READ_FUNDINGS] = () => Promise.reject(new CallError("FORBIDDEN", "the mock fails"));

  await assert.rejects(copy.fund(300n, { requestId: "top-up" }), { name: "CallError" });
  assert.deepEqual(transport.getCalls(SUBMIT_OPERATIONS), []);
});

test("a restored wallet refuses a paid invoice, and a funding with the ID of a transfer", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  const invoice = createInvoice(100n);
  transport.startGateways();
  transport.submit(await wallet.pay(invoice));
  await wallet.send(...ORDER);
  const restored = await Wallet.restore(NETWORK, createDirectory(), wallet.takeRecoveryCode() as string, { transport });
  context.after(() => restored.close());
  await restored.synchronize();

  await assert.rejects(restored.pay(invoice), { code: "payment_id_reused" });
  await assert.rejects(restored.fund(400n, ORDER[2]), { code: "payment_id_reused" });
});
