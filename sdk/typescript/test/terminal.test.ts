import assert from "node:assert/strict";
import { cpSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Invoice, type Payment, paymentCodec } from "../src/objects.js";
import { CorruptStoreError } from "../src/store.js";
import { Terminal } from "../src/terminal.js";
import { CallError } from "../src/transport.js";
import { createDirectory, failCall, MockTransport, NETWORK, waitUntil } from "./fixtures.js";
import { ANCHORS, decodeVector } from "./vectors.js";

const [SUBMIT, REVERSE] = [400, 405];
const API_KEY = `so1_${ANCHORS.ledgerKey}_7_${"00".repeat(32)}`;
const ACCEPTED = { kind: "accepted", certificate: undefined };
const VOIDED = { kind: "voided", paidAmount: 0n, refundedAmount: 0n, owedAmount: 0n };
const LONG_TIMEOUT = { timeoutMillis: 60_000 };

function createPayment({ payee, amount, paymentId }: Invoice): Payment {
  const payment = decodeVector(paymentCodec, "payment");
  const { spend } = payment.signedSpend;
  Object.assign(spend, {
    payee: { kind: "account", account: payee },
    paymentId,
    inputs: [{ ...spend.inputs[0], amount }],
  });
  return payment;
}

/** Returns a handler that gives one answer per call. A function is called for its answer. */
function answerInOrder(...answers: unknown[]) {
  return async () => {
    const answer = answers.shift();
    return [typeof answer === "function" ? await answer() : answer];
  };
}

async function openTerminal(
  context: TestContext,
  handlers: MockTransport["handlers"],
  directory = createDirectory(),
  hedgeDelayMillis = 60_000,
) {
  const transport = new MockTransport({ [REVERSE]: (requests: unknown[]) => requests.map(() => VOIDED), ...handlers });
  const terminal = await Terminal.open(NETWORK, directory, API_KEY, { transport, hedgeDelayMillis });
  context.after(() => terminal.close());
  const invoice = terminal.beginTap(280n);
  return { terminal, transport, directory, invoice, payment: createPayment(invoice) };
}

/** Returns what a restart would find if the process were killed now. */
function copyDirectory(directory: string): string {
  const copy = createDirectory();
  cpSync(directory, copy, { recursive: true });
  return copy;
}

test("an acceptance is stored before it is reported, and is not reversed after a restart", async (context) => {
  const { terminal, directory, invoice, payment } = await openTerminal(context, { [SUBMIT]: () => [ACCEPTED] });
  assert.deepEqual(await terminal.submit(invoice, payment, LONG_TIMEOUT), ACCEPTED);

  const restarted = await openTerminal(context, {}, copyDirectory(directory));
  assert.equal((await restarted.terminal.getTap(invoice.paymentId))?.state, "accepted");
  assert.deepEqual(restarted.transport.getCalls(REVERSE), []);
});

test("an intent is stored before it is sent, and is reversed after a crash", async (context) => {
  let crashDirectory = "";
  const first = await openTerminal(context, {
    [SUBMIT]: () => {
      crashDirectory = copyDirectory(first.directory);
      return [ACCEPTED];
    },
  });
  await first.terminal.submit(first.invoice, first.payment, LONG_TIMEOUT);

  const { terminal, transport } = await openTerminal(context, {}, crashDirectory);
  await terminal.awaitReversals();
  assert.equal(transport.getCalls(REVERSE).length, 1);
  assert.equal((await terminal.getTap(first.invoice.paymentId))?.state, "reversed");
});

test("an acceptance after the deadline is reversed, even if it arrives before the timer fires", async (context) => {
  const acceptLate = () => {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 250);
    return [ACCEPTED];
  };
  const { terminal, invoice, payment } = await openTerminal(context, { [SUBMIT]: acceptLate });
  assert.deepEqual(await terminal.submit(invoice, payment, { timeoutMillis: 200 }), { kind: "timed_out" });
  await terminal.awaitReversals();
  assert.equal((await terminal.getTap(invoice.paymentId))?.state, "reversed");
});

test("a refused tap is reversed at one gateway after another until the outcome is final", async (context) => {
  const { terminal, transport, invoice, payment } = await openTerminal(context, {
    [SUBMIT]: () => [{ kind: "refused", code: "conflict" }],
    [REVERSE]: answerInOrder(
      failCall,
      { kind: "refused", code: "reversal_key_unregistered" },
      { kind: "refused", code: "unauthenticated" },
      VOIDED,
    ),
  });
  assert.deepEqual(await terminal.submit(invoice, payment, LONG_TIMEOUT), { kind: "refused", code: "conflict" });
  await terminal.awaitReversals();
  assert.equal(transport.getCalls(SUBMIT).length, 1);
  assert.equal(transport.getCalls(REVERSE).length, 4);
  assert.equal(new Set(transport.getCalls(REVERSE).map(({ port }) => port)).size, 3);
});

for (const [name, answers, hedgeDelayMillis, gatewayCount] of [
  ["is silent", [() => new Promise(() => {})], 1, 2],
  ["is down", [failCall], 60_000, 2],
  [
    "and the second one refuse with retryable codes",
    [
      { kind: "refused", code: "overloaded" },
      { kind: "refused", code: "no_time_bound" },
    ],
    60_000,
    3,
  ],
  ["answers IN_PROGRESS", [{ kind: "in_progress" }], 60_000, 1],
] as const) {
  test(`a tap is accepted through ${gatewayCount} gateways if the first one ${name}`, async (context) => {
    const handlers = { [SUBMIT]: answerInOrder(...answers, ACCEPTED) };
    const { terminal, transport, invoice, payment } = await openTerminal(
      context,
      handlers,
      createDirectory(),
      hedgeDelayMillis,
    );
    assert.deepEqual(await terminal.submit(invoice, payment, LONG_TIMEOUT), ACCEPTED);
    assert.equal(new Set(transport.getCalls(SUBMIT).map(({ port }) => port)).size, gatewayCount);
    assert.equal(terminal.pendingReversalCount, 0);
  });
}

test("a payment that differs from its invoice is not sent", async (context) => {
  const { terminal, transport, payment } = await openTerminal(context, {});
  for (const [code, change] of [
    ["wrong_amount", { amount: 1n }],
    ["wrong_payee", { payee: payment.signedSpend.spend.owner }],
    ["wrong_payment_id", { paymentId: payment.signedSpend.spend.paymentId }],
  ] as const) {
    const invoice = terminal.beginTap(280n);
    assert.deepEqual(await terminal.submit(invoice, createPayment({ ...invoice, ...change })), {
      kind: "refused",
      code,
    });
  }
  assert.deepEqual(transport.getCalls(SUBMIT), []);
});

test("a replay is refused, and does not reverse the accepted tap", async (context) => {
  const { terminal, transport, invoice, payment } = await openTerminal(context, { [SUBMIT]: () => [ACCEPTED] });
  const outcomes = await Promise.all([1, 2].map(() => terminal.submit(invoice, payment, LONG_TIMEOUT)));
  assert.deepEqual(outcomes, [ACCEPTED, { kind: "refused", code: "wrong_payment_id" }]);
  assert.deepEqual(transport.getCalls(REVERSE), []);
});

test("close waits for a tap in flight", async (context) => {
  const { terminal, transport, invoice, payment } = await openTerminal(context, {
    [SUBMIT]: () => sleep(50, [ACCEPTED]),
  });
  const outcome = terminal.submit(invoice, payment, LONG_TIMEOUT);
  await waitUntil(() => transport.getCalls(SUBMIT).length > 0);
  await terminal.close();
  assert.deepEqual(await outcome, ACCEPTED);
});

test("a flipped bit in the log does not reverse an accepted payment", async (context) => {
  const { terminal, directory } = await openTerminal(context, { [SUBMIT]: () => [ACCEPTED] });
  for (let tapIndex = 0; tapIndex < 5; tapIndex++) {
    const invoice = terminal.beginTap(280n);
    await terminal.submit(invoice, createPayment(invoice), LONG_TIMEOUT);
  }
  await terminal.close();
  const logName = readdirSync(join(directory, "state")).find((name) => name.endsWith(".log")) as string;
  const log = readFileSync(join(directory, "state", logName));
  const offset = log.indexOf("outcome/");
  log.writeUInt8(log.readUInt8(offset) ^ 1, offset);
  writeFileSync(join(directory, "state", logName), log);
  await assert.rejects(openTerminal(context, {}, directory), CorruptStoreError);
});

test("a reversal stays pending while the gateways lack the method", async (context) => {
  const unknownMethod = new CallError("UNKNOWN_METHOD", "the mock server lacks the method");
  let attemptCount = 0;
  const { terminal, invoice, payment } = await openTerminal(context, {
    [SUBMIT]: () => [{ kind: "refused", code: "conflict" }],
    [REVERSE]: () =>
      ++attemptCount < 3
        ? Promise.reject(unknownMethod)
        : [{ kind: "voided", paidAmount: 0n, refundedAmount: 0n, owedAmount: 0n }],
  });
  await terminal.submit(invoice, payment, LONG_TIMEOUT);
  await terminal.awaitReversals();
  assert.equal(attemptCount, 3);
  assert.ok(unknownMethod.retryable);
});

test("a directory opens once at a time, and only for its terminal", async (context) => {
  const { terminal, directory } = await openTerminal(context, {});
  await assert.rejects(Terminal.open(NETWORK, directory, API_KEY), /in use/);
  await terminal.close();
  await assert.rejects(Terminal.open(NETWORK, directory, API_KEY.replace("_7_", "_8_")), /belongs to/);
});

test("an outcome is kept for 30 days of uptime, whatever the wall clock says", async (context) => {
  const dayMillis = 86_400_000;
  let monotonicMillis = 0;
  context.mock.method(performance, "now", () => monotonicMillis);
  context.mock.timers.enable({ apis: ["Date"], now: 0 });
  const handlers = { [SUBMIT]: () => [ACCEPTED] };
  const first = await openTerminal(context, handlers);
  await first.terminal.submit(first.invoice, first.payment, LONG_TIMEOUT);
  await first.terminal.close();

  for (const expectedState of ["accepted", undefined]) {
    context.mock.timers.tick(400 * dayMillis);
    const { terminal, invoice, payment } = await openTerminal(context, handlers, first.directory);
    monotonicMillis += 20 * dayMillis;
    await terminal.submit(invoice, payment, LONG_TIMEOUT);
    assert.equal((await terminal.getTap(first.invoice.paymentId))?.state, expectedState);
    await terminal.close();
  }
});
