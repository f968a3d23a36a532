import assert from "node:assert/strict";
import { cpSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { platform } from "#platform";
import { encode } from "../src/codec.js";
import { KEPT_GATEWAYS } from "../src/gateway-router.js";
import { Network } from "../src/network.js";
import { StoreSeal } from "../src/node/store-seal.js";
import type { Invoice, Payment, ProvenLock } from "../src/objects.js";
import { paymentCodec } from "../src/payment-codec.js";
import { CorruptStoreError } from "../src/store-errors.js";
import { Terminal } from "../src/terminal.js";
import { CallError } from "../src/transport.js";
import { createDirectory, failCall, MockTransport, NETWORK, NETWORK_FILE, PROBE, waitUntil } from "./fixtures.js";
import { ANCHORS, decodeVector } from "./vectors.js";

const [SUBMIT, REVERSE, SUBMIT_WITH_ADVICE, FIND_PAYMENT] = [400, 405, 430, 441];
const [RECORD_ACCEPTANCE, FIND_ACCEPTANCE] = [460, 461];
const CAPTURE = 428;
const NOT_FOUND = new CallError("NOT_FOUND", "the mock ledger holds no such payment");
const OVERLOADED = { kind: "refused", code: "overloaded" };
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

/** Pays with eight inputs, each with a Merkle proof. */
function createLargePayment(invoice: Invoice): Payment {
  const { signedSpend, locks } = createPayment(invoice);
  const spend = {
    ...signedSpend.spend,
    inputs: Array.from({ length: 8 }, (_, index) => ({
      lockId: `0${index}`.repeat(32),
      offset: 0n,
      amount: invoice.amount / 8n,
    })),
  };
  const { lock, proof } = locks[0] as ProvenLock;
  const path = { directions: 0n, siblings: Array(12).fill("00".repeat(32)) };
  return { signedSpend: { ...signedSpend, spend }, locks: Array(8).fill({ lock, proof: { ...proof, path } }) };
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
  const transport = new MockTransport({
    [REVERSE]: (requests: unknown[]) => requests.map(() => VOIDED),
    [FIND_PAYMENT]: () => Promise.reject(NOT_FOUND),
    [FIND_ACCEPTANCE]: () => Promise.reject(NOT_FOUND),
    [RECORD_ACCEPTANCE]: () => ({}),
    ...handlers,
  });
  const terminal = await Terminal.open(NETWORK, directory, API_KEY, { transport, hedgeDelayMillis });
  context.after(() => terminal.close());
  const invoice = terminal.beginTap(280n);
  return { terminal, transport, directory, invoice, payment: createPayment(invoice) };
}

function submitTap(terminal: Terminal, options = LONG_TIMEOUT, holdSeconds = 0) {
  const invoice = holdSeconds > 0 ? terminal.beginHold(280n, holdSeconds) : terminal.beginTap(280n);
  return terminal.submit(invoice, createPayment(invoice), options);
}

function countAdmittedOfThousand(terminal: Terminal): number {
  return Array.from({ length: 1_000 }).filter(() => terminal.hasCapacity()).length;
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
    "and the second one are unavailable",
    [
      { kind: "refused", code: "unavailable" },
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

test("a refusal for overload is repeated once, and advice then throttles taps until it is lifted", async (context) => {
  let nowMillis = 0;
  context.mock.method(performance, "now", () => nowMillis);
  let admitPercent = 20;
  const followedPercents: number[] = [];
  const { terminal, transport } = await openTerminal(context, {
    [SUBMIT]: () => [OVERLOADED],
    [SUBMIT_WITH_ADVICE]: ({ requests, followedPercent }: { requests: unknown[]; followedPercent: number }) => {
      followedPercents.push(followedPercent);
      return { outcomes: requests.map(() => ACCEPTED), admitPercent };
    },
  });
  assert.deepEqual(await submitTap(terminal), OVERLOADED);
  assert.equal(new Set(transport.getCalls(SUBMIT).map(({ port }) => port)).size, 2);
  assert.equal(transport.getCalls(SUBMIT).length, 2);
  assert.equal(countAdmittedOfThousand(terminal), 1_000);

  assert.deepEqual(await submitTap(terminal), ACCEPTED);
  nowMillis += 1_500;
  admitPercent = 100;
  assert.ok(Math.abs(countAdmittedOfThousand(terminal) - 200) < 100);
  await sleep(0);
  assert.deepEqual(followedPercents, [100, 20]);
  assert.equal(countAdmittedOfThousand(terminal), 1_000);
});

test("paused gateways get one hedge per tap, and the terminal has no capacity until they resume", async (context) => {
  const resumeCallbacks: ((outcomes: []) => void)[] = [];
  const handlers = {
    [SUBMIT]: () => new Promise(() => {}),
    [PROBE]: () => new Promise((resolve) => resumeCallbacks.push(resolve)),
  };
  const { terminal, transport } = await openTerminal(context, handlers, createDirectory(), 1);
  // With a stopped clock, a slow log write does not use up the timeout.
  const nowMillis = performance.now();
  context.mock.method(performance, "now", () => nowMillis);
  for (const expectedCallCount of [2, 4]) {
    assert.ok(terminal.hasCapacity());
    assert.deepEqual(await submitTap(terminal, { timeoutMillis: 200 }), { kind: "timed_out" });
    assert.equal(transport.getCalls(SUBMIT).length, expectedCallCount);
  }
  assert.ok(!terminal.hasCapacity());
  assert.equal(resumeCallbacks.length, 3);

  for (const resumeGateway of resumeCallbacks) resumeGateway([]);
  await waitUntil(() => terminal.hasCapacity());
});

test("after an acceptance, taps are admitted however long the probes are unanswered", async (context) => {
  let isPaused = true;
  const handlePayment = () => (isPaused ? new Promise(() => {}) : [ACCEPTED]);
  const handlers = { [SUBMIT]: handlePayment, [PROBE]: () => new Promise(() => {}) };
  const { terminal } = await openTerminal(context, handlers, createDirectory(), 1);
  let nowMillis = performance.now();
  context.mock.method(performance, "now", () => nowMillis);
  while (terminal.hasCapacity()) await submitTap(terminal, { timeoutMillis: 200 });
  isPaused = false;
  assert.equal((await submitTap(terminal, { timeoutMillis: 10_000 })).kind, "accepted");

  nowMillis += 10_000;

  assert.ok(terminal.hasCapacity());
});

test("a tap after repeated refusals for overload is not hedged", async (context) => {
  const replies = [() => OVERLOADED, () => sleep(200, ACCEPTED)];
  const handlers = {
    [SUBMIT]: () => [OVERLOADED],
    [SUBMIT_WITH_ADVICE]: async () => ({ outcomes: [(await replies.shift()?.()) ?? ACCEPTED], admitPercent: 100 }),
  };
  const { terminal, transport } = await openTerminal(context, handlers, createDirectory(), 1);
  const nowMillis = performance.now();
  context.mock.method(performance, "now", () => nowMillis);

  for (let count = 0; count < 3; count++) await submitTap(terminal, { timeoutMillis: 10_000 });

  assert.equal(transport.getCalls(SUBMIT_WITH_ADVICE).length, 2);
});

test("hedging resumes once an overload has ended", async (context) => {
  const replies = [() => [OVERLOADED], () => [OVERLOADED], () => new Promise(() => {}), () => [ACCEPTED]];
  const handlers = {
    [SUBMIT]: () => replies.shift()?.(),
    [SUBMIT_WITH_ADVICE]: () => ({ outcomes: [OVERLOADED], admitPercent: 100 }),
  };
  const { terminal } = await openTerminal(context, handlers, createDirectory(), 1);
  let nowMillis = performance.now();
  context.mock.method(performance, "now", () => nowMillis);
  for (let count = 0; count < 2; count++) await submitTap(terminal);

  nowMillis += 10_000;

  assert.deepEqual(await submitTap(terminal, { timeoutMillis: 10_000 }), ACCEPTED);
});

test("a gateway that is slower than the others does not end hedging", async (context) => {
  const replies: (() => unknown)[] = [];
  const { terminal } = await openTerminal(context, { [SUBMIT]: () => replies.shift()?.() }, createDirectory(), 1);
  let nowMillis = performance.now();
  context.mock.method(performance, "now", () => nowMillis);
  const acceptSlowly = () => {
    nowMillis += 20_000;
    return [ACCEPTED];
  };
  replies.push(
    acceptSlowly,
    () => new Promise(() => {}),
    () => [ACCEPTED],
  );
  await submitTap(terminal, { timeoutMillis: 50_000 });

  assert.deepEqual(await submitTap(terminal, { timeoutMillis: 10_000 }), ACCEPTED);
});

test("the late answer of an overtaken gateway does not end hedging", async (context) => {
  const replies: (() => unknown)[] = [];
  const { terminal } = await openTerminal(context, { [SUBMIT]: () => replies.shift()?.() }, createDirectory(), 1);
  let nowMillis = performance.now();
  context.mock.method(performance, "now", () => nowMillis);
  const tap = submitTap(terminal);
  const acceptAfterHedge = async () => {
    await tap;
    nowMillis += 20_000;
    return [ACCEPTED];
  };
  const accept = () => [ACCEPTED];
  replies.push(acceptAfterHedge, accept, () => new Promise(() => {}), accept);
  await tap;
  await sleep(0);

  assert.deepEqual(await submitTap(terminal, { timeoutMillis: 10_000 }), ACCEPTED);
});

for (const [reason, submissionCount] of [
  ["conflict", 1],
  ["lock_expired", 3],
] as const) {
  test(`a pending outcome with reason=${reason} is shown as a refusal, is reversed and is no overload`, async (context) => {
    const getPendingReasonsId = 485;
    const { terminal, transport } = await openTerminal(context, {
      [SUBMIT]: () => [{ kind: "pending" }],
      [getPendingReasonsId]: () => [reason],
    });

    assert.deepEqual(await submitTap(terminal), { kind: "refused", code: reason });
    assert.equal(transport.getCalls(getPendingReasonsId).length, submissionCount);
    await terminal.awaitReversals();
    assert.equal(transport.getCalls(REVERSE).length, 1);
    await submitTap(terminal);
    assert.equal(transport.getCalls(SUBMIT_WITH_ADVICE).length, 0);
  });
}

test("a failed attempt of an accepted tap does not start throttling", async (context) => {
  const { terminal } = await openTerminal(context, {
    [SUBMIT]: answerInOrder({ kind: "pending" }, ACCEPTED, ACCEPTED),
    [SUBMIT_WITH_ADVICE]: () => ({ outcomes: [ACCEPTED], admitPercent: 5 }),
  });

  for (let count = 0; count < 2; count++) assert.deepEqual(await submitTap(terminal), ACCEPTED);

  assert.equal(countAdmittedOfThousand(terminal), 1_000);
});

test("a gateway at which every payment times out neither ends hedging nor throttles taps", async (context) => {
  let nowMillis = 0;
  context.mock.method(performance, "now", () => nowMillis);
  const replies: (() => Promise<{ outcomes: unknown[] }> | { outcomes: unknown[] })[] = [];
  const { terminal } = await openTerminal(
    context,
    {
      // The first accepted hedge ends the overload, after which the terminal asks for no advice.
      [SUBMIT]: async () => (await replies.shift()?.())?.outcomes ?? [OVERLOADED],
      [SUBMIT_WITH_ADVICE]: () => replies.shift()?.(),
    },
    createDirectory(),
    1,
  );

  await submitTap(terminal);
  for (let tapIndex = 0; tapIndex < 2; tapIndex++) {
    const tap = submitTap(terminal, { timeoutMillis: 3_000 });
    const timeOutAfterHedge = async () => {
      await tap;
      nowMillis += 2_990;
      return { outcomes: [{ kind: "timed_out" }], admitPercent: 5 };
    };
    replies.push(timeOutAfterHedge, () => ({ outcomes: [ACCEPTED], admitPercent: 100 }));
    assert.deepEqual(await tap, ACCEPTED);
    await sleep(0);
    assert.equal(countAdmittedOfThousand(terminal), 1_000);
  }
});

test("new failed taps neither reset the reversals' backoff nor wait for reversals that keep failing", async (context) => {
  let acceptedNonce = "";
  const { terminal, transport, invoice, payment } = await openTerminal(context, {
    [SUBMIT]: () => [{ kind: "refused", code: "conflict" }],
    [REVERSE]: (requests: Invoice[]) =>
      requests.map(({ paymentId }) => (paymentId.nonce === acceptedNonce ? VOIDED : OVERLOADED)),
  });
  const startMillis = performance.now();
  while (transport.getCalls(REVERSE).length < 3) await Promise.all([submitTap(terminal), sleep(20)]);
  assert.ok(performance.now() - startMillis > 800);
  assert.deepEqual(
    transport
      .getCalls(REVERSE)
      .slice(1, 3)
      .map(({ request }) => (request as unknown[]).length),
    [1, 1],
  );

  acceptedNonce = invoice.paymentId.nonce;
  await terminal.submit(invoice, payment, LONG_TIMEOUT);
  const [pendingCount, callCount] = [terminal.pendingReversalCount, transport.getCalls(REVERSE).length];
  await waitUntil(() => terminal.pendingReversalCount < pendingCount);
  assert.ok(transport.getCalls(REVERSE).length <= callCount + 2);
});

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

test("the outcome of a hold is kept for 30 days after its expiry", async (context) => {
  const daySeconds = 86_400;
  let monotonicMillis = 0;
  context.mock.method(performance, "now", () => monotonicMillis);
  const { terminal } = await openTerminal(context, { [SUBMIT]: () => [ACCEPTED] });
  const invoice = terminal.beginHold(500n, 20 * daySeconds);
  await terminal.submit(invoice, createPayment(invoice), LONG_TIMEOUT);

  for (const expectedState of ["accepted", "accepted", undefined]) {
    monotonicMillis += 20_000 * daySeconds;
    await submitTap(terminal);
    assert.equal((await terminal.getTap(invoice.paymentId))?.state, expectedState);
  }
});

test("only the request for a hold has the hold flag, and only its wallet pays an increment", async (context) => {
  const { terminal, transport } = await openTerminal(context, { [SUBMIT]: () => [ACCEPTED] });
  await submitTap(terminal);
  const holdInvoice = terminal.beginHold(500n, 60);
  const holdPayment = createPayment(holdInvoice);
  await terminal.submit(holdInvoice, holdPayment, LONG_TIMEOUT);
  const invoice = terminal.beginIncrement(holdPayment.signedSpend.spend, 300n);
  const payment = createPayment(invoice);
  payment.signedSpend.spend.owner = "11".repeat(32);

  assert.deepEqual(await terminal.submit(invoice, payment, LONG_TIMEOUT), { kind: "refused", code: "wrong_wallet" });
  assert.deepEqual(
    transport.getCalls(SUBMIT).map(({ request }) => (request as [{ flags: number }])[0].flags),
    [0, 2],
  );
});

test("only the captures without a final outcome are repeated, at another gateway", async (context) => {
  const captured = { ...VOIDED, kind: "captured", paidAmount: 280n };
  const expired = { kind: "refused", code: "hold_expired" };
  const replies = [[{ kind: "refused", code: "not_settled" }, expired], [captured]];
  const { terminal, transport } = await openTerminal(context, { [CAPTURE]: () => replies.shift() });
  const captures = [1, 2].map(() => {
    const hold = createPayment(terminal.beginHold(500n, 60)).signedSpend.spend;
    return { hold, captureId: "exit", amount: 280n };
  });

  assert.deepEqual(await terminal.captureAll(captures), [captured, expired]);
  const calls = transport.getCalls(CAPTURE);
  assert.deepEqual(
    calls.map(({ request }) => (request as unknown[]).length),
    [2, 1],
  );
  assert.notEqual(calls[0]?.port, calls[1]?.port);
});

for (const [tapCount, failedCount, laterCount, holdSeconds] of [
  [1, 0, 1, 0],
  [20, 0, 1, 0],
  [3, 1, 2, 0],
  [3, 1, 2, 60],
] as const) {
  test(`a copy taken during ${tapCount} ${holdSeconds > 0 ? "holds" : "taps"} reverses only the ${failedCount} that failed`, async (context) => {
    const replies: ((outcomes: unknown[]) => void)[] = [];
    const paymentsByNonce = new Map<string, Payment>();
    const original = await openTerminal(context, {
      [SUBMIT]: ([{ payment }]: [{ payment: Payment }]) => {
        paymentsByNonce.set(payment.signedSpend.spend.paymentId.nonce, payment);
        return replies.length < tapCount ? new Promise((resolve) => replies.push(resolve)) : [ACCEPTED];
      },
    });
    const taps = Array.from({ length: tapCount }, () => submitTap(original.terminal, LONG_TIMEOUT, holdSeconds));
    await waitUntil(() => replies.length === tapCount);
    const [directory, nonces] = [copyDirectory(original.directory), [...paymentsByNonce.keys()]];
    for (const [index, reply] of replies.entries())
      reply([index < failedCount ? { kind: "refused", code: "conflict" } : ACCEPTED]);
    await Promise.all(taps);
    for (let index = 0; index < laterCount; index++) await submitTap(original.terminal, LONG_TIMEOUT, holdSeconds);

    let lookupCount = 0;
    const findPayment = ({ paymentId }: Invoice) => {
      if (lookupCount++ === 0) throw new CallError("UNAUTHENTICATED", "the mock gateway lacks the new key");
      return paymentsByNonce.get(paymentId.nonce)?.signedSpend.spend ?? Promise.reject(NOT_FOUND);
    };
    const { terminal } = await openTerminal(context, { [FIND_PAYMENT]: findPayment }, directory);
    await terminal.awaitReversals();
    for (const [index, nonce] of nonces.entries()) {
      assert.equal(
        (await terminal.getTap({ terminalId: 7n, nonce }))?.state,
        index < failedCount ? "reversed" : "accepted",
      );
    }
  });
}

for (const ending of ["idles", "closes", "restarts"]) {
  test(`a copy taken during the last tap keeps it paid after the original ${ending}`, async (context) => {
    const recordedNonces = new Set<string>();
    let directory = "";
    const handlers = {
      [SUBMIT]: () => {
        directory = copyDirectory(original.directory);
        return [ACCEPTED];
      },
      [RECORD_ACCEPTANCE]: ({ paymentId }: Invoice) => recordedNonces.add(paymentId.nonce),
      [FIND_ACCEPTANCE]: ({ paymentId }: Invoice) =>
        recordedNonces.has(paymentId.nonce) ? {} : Promise.reject(NOT_FOUND),
    };
    const original = await openTerminal(context, handlers);
    await original.terminal.submit(original.invoice, original.payment, LONG_TIMEOUT);
    if (ending === "idles") await waitUntil(() => recordedNonces.size > 0);
    if (ending === "closes") await original.terminal.close();
    if (ending === "restarts") {
      original.transport.handlers[RECORD_ACCEPTANCE] = () => ({});
      await (await openTerminal(context, handlers, copyDirectory(original.directory))).terminal.close();
    }

    const { terminal } = await openTerminal(context, handlers, directory);
    await terminal.awaitReversals();

    assert.equal((await terminal.getTap(original.invoice.paymentId))?.state, "accepted");
  });
}

test("a reopened terminal reverses a backlog without lookups, in batches that the wallet API relays", async (context) => {
  const first = await openTerminal(context, {
    [SUBMIT]: () => [{ kind: "refused", code: "conflict" }],
    [REVERSE]: failCall,
  });
  await Promise.all(
    Array.from({ length: 128 }, () => {
      const invoice = first.terminal.beginTap(8n);
      return first.terminal.submit(invoice, createLargePayment(invoice), LONG_TIMEOUT);
    }),
  );
  await first.terminal.close();

  const { terminal, transport } = await openTerminal(context, { [FIND_PAYMENT]: failCall }, first.directory);
  await terminal.awaitReversals();
  const byteCounts = transport
    .getCalls(REVERSE)
    .map(({ request }) =>
      (request as Payment[]).reduce((sum, payment) => sum + encode(paymentCodec, payment).length, 0),
    );
  assert.ok(byteCounts.reduce((sum, count) => sum + count) > 256 << 10);
  assert.ok(Math.max(...byteCounts) < 200 << 10);
});

test("an acceptance that is stored is reported although its seal cannot be written", async (context) => {
  const { terminal, directory, invoice, payment } = await openTerminal(context, {
    [SUBMIT]: () => {
      context.mock.method(StoreSeal.prototype, "writeCommitCount", () => Promise.reject(new Error("ENOSPC")));
      return [ACCEPTED];
    },
  });
  assert.deepEqual(await terminal.submit(invoice, payment, LONG_TIMEOUT), ACCEPTED);
  await assert.rejects(submitTap(terminal), /ENOSPC/);
  await terminal.close();
  const reopened = await openTerminal(context, {}, directory);
  assert.equal((await reopened.terminal.getTap(invoice.paymentId))?.state, "accepted");
});

test("a terminal does not guess which of several acquirers issued its API key", async () => {
  const network = new Network({
    ...NETWORK_FILE,
    organizations: [...NETWORK_FILE.organizations, { name: "other", ca_certificate: "unused" }],
    gateway_groups: [{ members: [5, 6, 7].map((port) => `other@127.0.0.1:${port}`) }, ...NETWORK_FILE.gateway_groups],
  });
  const transport = new MockTransport({});
  await assert.rejects(Terminal.open(network, createDirectory(), API_KEY, { transport }), /one of: other, test/);
  await (await Terminal.open(network, createDirectory(), API_KEY, { transport, acquirer: "test" })).close();
});

test("a reversal reaches a distant gateway if all near ones lack the reversal key", async (context) => {
  const network = new Network({
    ...NETWORK_FILE,
    gateway_groups: [...NETWORK_FILE.gateway_groups, { members: [5, 6, 7].map((port) => `test@127.0.0.1:${port}`) }],
  });
  const countGateways = () => new Set(transport.getCalls(REVERSE).map(({ port }) => port)).size;
  const outdated = Array(KEPT_GATEWAYS).fill({ kind: "refused", code: "reversal_key_unregistered" });
  const transport: MockTransport = new MockTransport({
    [SUBMIT]: () => [{ kind: "refused", code: "conflict" }],
    [REVERSE]: answerInOrder(...outdated, VOIDED),
  });
  const terminal = await Terminal.open(network, createDirectory(), API_KEY, { transport, hedgeDelayMillis: 60_000 });
  context.after(() => terminal.close());

  await submitTap(terminal);
  await terminal.awaitReversals();

  assert.equal(countGateways(), KEPT_GATEWAYS + 1);
});

test("an evicted terminal restores its recent outcomes, and does not call an older tap unsent", async (context) => {
  const values = new Map<string, Uint8Array>();
  platform.openOutcomeBackup = () => ({
    readAll: () => [...values.values()],
    set: (key, value) => values.set(key, value),
  });
  context.after(() => delete platform.openOutcomeBackup);
  const original = await openTerminal(context, { [SUBMIT]: () => [ACCEPTED] });
  const recent = original.invoice;
  await original.terminal.submit(recent, original.payment, LONG_TIMEOUT);

  const evicted = await openTerminal(context, {});
  await evicted.terminal.close();
  const { terminal } = await openTerminal(context, {}, evicted.directory);

  assert.equal((await terminal.getTap(recent.paymentId))?.state, "accepted");
  await assert.rejects(terminal.getTap({ terminalId: 7n, nonce: "00".repeat(16) }), CorruptStoreError);
  assert.equal(await terminal.getTap(terminal.beginTap(1n).paymentId), undefined);
});

test("without persistent storage a terminal takes no taps and finishes its reversals", async (context) => {
  const original = await openTerminal(context, { [SUBMIT]: () => [OVERLOADED], [REVERSE]: failCall });
  await original.terminal.submit(original.invoice, original.payment, LONG_TIMEOUT);
  await original.terminal.close();
  let isGranted = false;
  platform.persistence = { isGranted: async () => isGranted, request: async () => isGranted };
  context.after(() => delete platform.persistence);
  const transport = new MockTransport({ [REVERSE]: () => [VOIDED], [SUBMIT]: () => [ACCEPTED], [PROBE]: () => [] });

  const terminal = await Terminal.open(NETWORK, original.directory, API_KEY, { transport });
  context.after(() => terminal.close());
  assert.equal(terminal.hasCapacity(), false);
  assert.throws(() => terminal.beginTap(280n), { code: "ENOTPERSISTENT", message: /allow the site's notifications/ });
  await terminal.awaitReversals();
  assert.equal((await terminal.getTap(original.invoice.paymentId))?.state, "reversed");

  isGranted = true;
  assert.equal(await terminal.requestPersistentStorage(), true);
  assert.equal((await submitTap(terminal)).kind, "accepted");
  const submissionCount = transport.getCalls(SUBMIT).length;
  isGranted = false;
  assert.deepEqual(await submitTap(terminal), { kind: "refused", code: "unavailable" });
  assert.equal(transport.getCalls(SUBMIT).length, submissionCount);
});
