import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { type TestContext, test } from "node:test";
import type { Hex } from "../src/codec.js";
import { generateHex } from "../src/crypto.js";
import type { OfflineLimits } from "../src/deferred-gate.js";
import { computeConsentDigest, type DeferredOutcome, type OfflinePayment } from "../src/deferred-objects.js";
import { RECORD_ACCEPTANCE } from "../src/gateway.js";
import { computeLockId, computeSpendId, type Invoice, type PaymentId, type ProvenLock } from "../src/objects.js";
import { SigningKey } from "../src/signer.js";
import { UnknownOutcomeError } from "../src/store-errors.js";
import { Terminal } from "../src/terminal.js";
import { CallError } from "../src/transport.js";
import { createDirectory, createRandom, failCall, MockTransport, PROBE, waitUntil } from "./fixtures.js";
import { IoFailures } from "./io-failures.js";
import { ANCHORS } from "./vectors.js";
import { createLockStatus, NETWORK } from "./wallet-fixtures.js";

const [SUBMIT, REVERSE, GET_POLICY, COLLECT] = [400, 405, 421, 429];
const API_KEY = `so1_${ANCHORS.ledgerKey}_7_${"00".repeat(32)}`;
const LIMITS = { maxTapAmount: 100n, maxTotalAmount: 250n };
const COLLECTED: DeferredOutcome = { status: "collected", code: undefined, proof: undefined };
const LOST: DeferredOutcome = { status: "lost", code: "conflict", proof: undefined };
const BLOCKED: DeferredOutcome = { ...LOST, status: "pending" };
const VOIDED = { kind: "voided", paidAmount: 0n, refundedAmount: 0n, owedAmount: 0n };
const HOUR_MILLIS = 3_600_000n;

/** Signs whatever a test asks for. */
class Owner {
  readonly key = new SigningKey(generateHex(32));
  readonly provenLock: ProvenLock;
  nextOffset = 0n;

  constructor(terms = {}) {
    const { lock, proof } = createLockStatus(this.key.publicKey, 10_000_000n, terms);
    this.provenLock = { lock, proof } as ProvenLock;
  }

  pay({ payee, amount, paymentId, consentEndMillis = 1n }: Invoice, offset = this.nextOffset): OfflinePayment {
    const { networkId } = NETWORK;
    const { lock } = this.provenLock;
    const spend = {
      owner: this.key.publicKey,
      committeeId: lock.terms.committeeId,
      inputs: [{ lockId: computeLockId(networkId, lock), offset, amount }],
      payee: { kind: "account", account: payee } as const,
      paymentId,
    };
    if (offset === this.nextOffset) this.nextOffset += amount;
    const signedSpend = { spend, signature: this.key.sign(computeSpendId(networkId, spend)) };
    const payment = { signedSpend, locks: [this.provenLock] };
    const consentSignature = this.key.sign(computeConsentDigest(networkId, payment, consentEndMillis));
    return { payment, consentEndMillis, consentSignature };
  }
}

/** Gateways that serve the policy and take no payments, so that a terminal is offline and still has its policy. */
async function openGate(context: TestContext, offlineLimits: OfflineLimits = LIMITS, directory = createDirectory()) {
  const denials: { owner: Hex; endMillis: bigint }[] = [];
  const transport = new MockTransport({
    [GET_POLICY]: () => ({
      timeBoundMillis: NETWORK.genesisTimeMillis,
      committeeIds: [0],
      denials,
      cursor: { epoch: 1n, sequence: 0n },
      hasMore: false,
    }),
    [REVERSE]: (requests: unknown[]) => requests.map(() => VOIDED),
  });
  const terminal = await Terminal.open(NETWORK, directory, API_KEY, { transport, offlineLimits });
  context.after(() => terminal.close());
  await terminal.connect();
  await waitUntil(() => terminal.getOfflineStatus().hasPolicy && terminal.getOfflineStatus().isOffline);
  return { terminal, transport, directory, denials };
}

async function deferTap(terminal: Terminal, amount: bigint, pay: (invoice: Invoice) => OfflinePayment) {
  const invoice = terminal.beginTap(amount);
  const outcome = await terminal.defer(invoice, pay(invoice));
  return outcome.kind === "deferred" ? outcome.kind : outcome.code;
}

/** Returns what a restart would find if the process were killed now. */
function copyDirectory(directory: string): string {
  const copy = createDirectory();
  cpSync(directory, copy, { recursive: true });
  return copy;
}

test("a terminal without limits issues online invoices and asks for no policy", async (context) => {
  const transport = new MockTransport({});
  const terminal = await Terminal.open(NETWORK, createDirectory(), API_KEY, { transport });
  context.after(() => terminal.close());
  await terminal.connect();

  assert.equal(terminal.hasCapacity(), false);
  assert.deepEqual(Object.keys(terminal.beginTap(1n)), ["payee", "amount", "paymentId"]);
  assert.deepEqual(transport.getCalls(GET_POLICY), []);
});

for (const methodName of ["submit", "defer"] as const) {
  test(`after a failure of any I/O call, ${methodName} throws only for an uncharged tap or an unknown outcome`, async (context) => {
    const failures = await IoFailures.install(context);
    const owner = new Owner();
    const unknownCallNames = new Set<string>();
    for (let callIndex = 0; ; callIndex++) {
      const { terminal, transport, directory } = await openGate(context);
      transport.handlers[SUBMIT] = () => [{ kind: "accepted", certificate: undefined }];
      // An amount above the limit gets an online invoice.
      const invoice = terminal.beginTap(methodName === "defer" ? 10n : 1_000n);
      const offline = owner.pay(invoice);
      failures.failCall(callIndex);
      const call =
        methodName === "defer"
          ? terminal.defer(invoice, offline)
          : terminal.submit(invoice, offline.payment, { timeoutMillis: 30_000 });
      const outcome = await call.then(
        ({ kind }) => kind,
        (error: Error) => error,
      );
      const { failedCallName } = failures;
      failures.failCall(-1);
      transport.handlers[RECORD_ACCEPTANCE.id] = () => undefined;
      await terminal.close();
      const reopened = await Terminal.open(NETWORK, directory, API_KEY, { transport });
      const state = (await reopened.getTap(invoice.paymentId))?.state;
      await reopened.close();
      if (outcome instanceof UnknownOutcomeError) unknownCallNames.add(failedCallName as string);
      else if (outcome instanceof Error) assert.ok(state !== "accepted" && state !== "deferred", outcome.message);
      else assert.deepEqual([outcome, state], Array(2).fill(methodName === "defer" ? "deferred" : "accepted"));
      if (failedCallName === undefined) break;
    }
    assert.ok(unknownCallNames.has("batch"));
    // Only these need a descriptor.
    assert.ok(!unknownCallNames.has("open") && !unknownCallNames.has("readdir"));
  });
}

test("invalid limits name their field", async () => {
  const open = (limits: object) =>
    Terminal.open(NETWORK, createDirectory(), API_KEY, { offlineLimits: { ...LIMITS, ...limits } });
  await assert.rejects(open({ maxTapAmount: 0n }), /maxTapAmount/);
  await assert.rejects(open({ maxTotalAmount: 99n }), /maxTotalAmount/);
  await assert.rejects(open({ consentDurationMillis: Number.NaN }), /consentDurationMillis/);
});

test("each refusal has its code, and only a valid payment of new coins is reversed", async (context) => {
  const { terminal, transport, denials } = await openGate(context);
  const [owner, denied] = [new Owner(), new Owner()];
  denials.push({ owner: denied.key.publicKey, endMillis: NETWORK.genesisTimeMillis + HOUR_MILLIS });
  const pollCount = transport.getCalls(GET_POLICY).length;
  await waitUntil(() => transport.getCalls(GET_POLICY).length > pollCount + 1);
  const forge = (invoice: Invoice) => {
    const offline = owner.pay(invoice);
    offline.payment.signedSpend.signature = offline.consentSignature;
    return offline;
  };
  const expiring = new Owner({ fallbackTimeMillis: NETWORK.genesisTimeMillis + 36n * HOUR_MILLIS });
  const shortEndMillis = NETWORK.genesisTimeMillis + 6n * HOUR_MILLIS - 1n;
  const payers: [string, (invoice: Invoice) => OfflinePayment][] = [
    ["deferred", (invoice) => owner.pay(invoice)],
    ["coins_seen", (invoice) => owner.pay(invoice, 9n)],
    ["wrong_invoice", (invoice) => owner.pay({ ...invoice, amount: 9n })],
    ["invalid_payment", forge],
    ["invalid_consent", (invoice) => ({ ...owner.pay(invoice), consentEndMillis: shortEndMillis * 2n })],
    ["consent_too_short", (invoice) => owner.pay({ ...invoice, consentEndMillis: shortEndMillis })],
    ["owner_denied", (invoice) => denied.pay(invoice)],
    ["committee_not_accepted", (invoice) => new Owner({ committeeId: 1 }).pay(invoice)],
    ["lock_expires", (invoice) => expiring.pay(invoice)],
  ];

  for (const [expected, pay] of payers) assert.equal(await deferTap(terminal, 10n, pay), expected);

  await terminal.awaitReversals();
  assert.equal(transport.getCalls(REVERSE).flatMap(({ request }) => request).length, 5);
});

test("concurrent taps stay within the total", async (context) => {
  const { terminal } = await openGate(context);
  const owner = new Owner();
  const invoices = [100n, 100n, 100n].map((amount) => terminal.beginTap(amount));
  const outcomes = await Promise.all(invoices.map((invoice) => terminal.defer(invoice, owner.pay(invoice))));

  assert.deepEqual(outcomes, [{ kind: "deferred" }, { kind: "deferred" }, { kind: "refused", code: "total_limit" }]);
  assert.equal(terminal.beginTap(51n).consentEndMillis, undefined);
});

test("the coins of an online tap are seen, and an answer ends the offline state", async (context) => {
  const { terminal, transport } = await openGate(context);
  const owner = new Owner();
  const invoice = terminal.beginTap(101n);
  await terminal.submit(invoice, owner.pay(invoice).payment);
  assert.equal(await deferTap(terminal, 10n, (next) => owner.pay(next, 100n)), "coins_seen");

  transport.handlers[PROBE] = () => [];
  transport.handlers[SUBMIT] = () => [{ kind: "accepted", certificate: undefined }];
  await waitUntil(() => !terminal.getOfflineStatus().isOffline);
  assert.equal(terminal.beginTap(10n).consentEndMillis, undefined);
});

test("a hold is never deferred", async (context) => {
  const { terminal } = await openGate(context);
  const invoice = terminal.beginHold(10n, 3_600);

  assert.equal(invoice.consentEndMillis, undefined);
  assert.deepEqual(await terminal.defer(invoice, new Owner().pay(invoice)), { kind: "refused", code: "wrong_invoice" });
});

test("a forged online tap does not block the owner's coins", async (context) => {
  const { terminal } = await openGate(context);
  const owner = new Owner();
  const invoice = terminal.beginTap(101n);
  const { payment, consentSignature } = owner.pay(invoice);
  payment.signedSpend.signature = consentSignature;
  await terminal.submit(invoice, payment);

  assert.equal(await deferTap(terminal, 10n, (next) => owner.pay(next, 0n)), "deferred");
});

test("a terminal is online once a gateway answers that it serves no policy", async (context) => {
  const { terminal, transport } = await openGate(context);
  transport.handlers[GET_POLICY] = () => Promise.reject(new CallError("FAILED_PRECONDITION", "not upgraded"));
  const pollCount = transport.getCalls(GET_POLICY).length;
  await waitUntil(() => transport.getCalls(GET_POLICY).length > pollCount);
  transport.handlers[PROBE] = () => [];

  await waitUntil(() => !terminal.getOfflineStatus().isOffline);
  assert.equal(terminal.beginTap(10n).consentEndMillis, undefined);
});

test("a terminal defers nothing after a restart without a network, or once its key is revoked", async (context) => {
  const { terminal, transport, directory } = await openGate(context);
  const options = { transport: new MockTransport({}), offlineLimits: LIMITS };
  const restarted = await Terminal.open(NETWORK, copyDirectory(directory), API_KEY, options);
  context.after(() => restarted.close());
  await waitUntil(() => restarted.getOfflineStatus().isOffline);
  assert.equal(restarted.beginTap(10n).consentEndMillis, undefined);

  transport.handlers[GET_POLICY] = () => Promise.reject(new CallError("UNAUTHENTICATED", "the key is revoked"));
  await waitUntil(() => !terminal.getOfflineStatus().hasPolicy);
  assert.equal(terminal.hasCapacity(), false);
});

test("a blocked tap stays stored, and no longer counts towards the total", async (context) => {
  const { terminal, transport } = await openGate(context, { maxTapAmount: 100n, maxTotalAmount: 100n });
  const owner = new Owner();
  assert.equal(await deferTap(terminal, 100n, (invoice) => owner.pay(invoice)), "deferred");
  transport.handlers[COLLECT] = ({ payments }: { payments: unknown[] }) => payments.map(() => BLOCKED);
  await terminal.awaitCollections();

  assert.deepEqual(
    (await terminal.listDeferredTaps()).map(({ outcome }) => outcome),
    [BLOCKED],
  );
  assert.equal(await deferTap(terminal, 100n, (invoice) => owner.pay(invoice)), "deferred");
});

test("the coins of online, refused and collected taps stay seen after a crash", async (context) => {
  const { terminal, transport, directory } = await openGate(context);
  const owner = new Owner();
  const invoice = terminal.beginTap(101n);
  await terminal.submit(invoice, owner.pay(invoice).payment);
  assert.equal(
    await deferTap(terminal, 10n, (next) => owner.pay({ ...next, consentEndMillis: 1n })),
    "consent_too_short",
  );
  assert.equal(await deferTap(terminal, 10n, (next) => owner.pay(next, 200n)), "deferred");
  transport.handlers[COLLECT] = () => [COLLECTED];
  await terminal.awaitCollections();
  await terminal.awaitReversals();

  const { terminal: restarted } = await openGate(context, LIMITS, copyDirectory(directory));

  for (const offset of [0n, 100n, 110n, 200n, 209n])
    assert.equal(await deferTap(restarted, 1n, (next) => owner.pay(next, offset)), "coins_seen");
  for (const offset of [111n, 199n, 210n])
    assert.equal(await deferTap(restarted, 1n, (next) => owner.pay(next, offset)), "deferred");
});

test("a tap with split votes is reversed, and stays lost", async (context) => {
  const { terminal, transport } = await openGate(context);
  const invoice = terminal.beginTap(10n);
  await terminal.defer(invoice, new Owner().pay(invoice));
  transport.handlers[COLLECT] = () => [{ ...BLOCKED, code: "hold_expired" }];
  await terminal.awaitCollections();
  assert.equal((await terminal.getTap(invoice.paymentId))?.state, "lost");
  await terminal.awaitReversals();

  assert.equal(transport.getCalls(REVERSE).flatMap(({ request }) => request).length, 1);
  assert.deepEqual(
    (await terminal.listDeferredTaps()).map(({ outcome }) => outcome),
    [LOST],
  );
  assert.equal((await terminal.getTap(invoice.paymentId))?.state, "lost");
});

for (const hasGatewayAnswered of [false, true]) {
  test(`taps are collected oldest first after failed rounds, with hasGatewayAnswered=${hasGatewayAnswered}`, async (context) => {
    const { terminal, transport } = await openGate(context);
    const owner = new Owner();
    const invoices = Array.from({ length: 60 }, () => terminal.beginTap(1n));
    for (const invoice of invoices) await terminal.defer(invoice, owner.pay(invoice));
    let roundCount = 0;
    const offsets: number[] = [];
    transport.handlers[COLLECT] = ({ payments }: { payments: OfflinePayment[] }) => {
      if (++roundCount > 2)
        offsets.push(...payments.map(({ payment }) => Number(payment.signedSpend.spend.inputs[0]?.offset)));
      else if (!hasGatewayAnswered) throw new CallError("UNAVAILABLE", "the link is cut");
      return payments.map(() => (roundCount > 2 ? COLLECTED : { ...BLOCKED, code: "overloaded" }));
    };
    await terminal.awaitCollections(60_000);

    // The rest of the round whose probe has succeeded.
    if (hasGatewayAnswered) offsets.splice(1, 7);
    assert.equal(offsets[0], 0);
    assert.deepEqual(
      offsets,
      offsets.toSorted((a, b) => a - b),
    );
  });
}

for (const seed of [1, 2]) {
  test(`the store matches a plain model through crashes, with seed ${seed}`, async (context) => {
    const drawBelow = createRandom(seed);
    const limits = { maxTapAmount: 100n, maxTotalAmount: 30_000n };
    const owners = [new Owner(), new Owner()];
    const pending = new Map<Hex, { paymentId: PaymentId; amount: bigint }>();
    const finalStates = new Map<PaymentId, string>();
    const lostNonces: Hex[] = [];
    let [pendingAmount, lostAmount] = [0n, 0n];
    let gate = await openGate(context, limits);
    // The rounds cross the size of a request, the total, and the 1,000 losses that are kept.
    for (const tapCount of [7, 33, 700, 700, 9]) {
      const taps = Array.from({ length: tapCount }, () => {
        const amount = BigInt(1 + drawBelow(104));
        const isExpected = amount <= limits.maxTapAmount && pendingAmount + amount <= limits.maxTotalAmount;
        const invoice = gate.terminal.beginTap(amount);
        assert.equal(invoice.consentEndMillis !== undefined, isExpected);
        if (!isExpected) return undefined;
        pending.set(invoice.paymentId.nonce, invoice);
        pendingAmount += amount;
        return gate.terminal.defer(invoice, (owners[drawBelow(2)] as Owner).pay(invoice));
      });
      for (const outcome of await Promise.all(taps)) assert.equal(outcome?.kind ?? "deferred", "deferred");
      gate = await openGate(context, limits, copyDirectory(gate.directory));
      assert.equal(gate.terminal.getOfflineStatus().pendingAmount, pendingAmount);

      const remainingCount = drawBelow(5);
      gate.transport.handlers[COLLECT] = ({ payments }: { payments: OfflinePayment[] }) =>
        payments.map(({ payment }) => {
          const { nonce } = payment.signedSpend.spend.paymentId;
          const tap = pending.get(nonce);
          assert.ok(tap !== undefined, "a finished tap is sent again");
          if (pending.size <= remainingCount) return { status: "pending", code: "overloaded", proof: undefined };
          const isLost = drawBelow(20) > 0;
          pending.delete(nonce);
          pendingAmount -= tap.amount;
          lostAmount += isLost ? tap.amount : 0n;
          if (isLost) lostNonces.push(nonce);
          finalStates.set(tap.paymentId, isLost ? "lost" : "accepted");
          return isLost ? LOST : COLLECTED;
        });
      await waitUntil(() => gate.terminal.getOfflineStatus().pendingCount === remainingCount);
      gate.transport.handlers[COLLECT] = failCall;
      await gate.terminal.listDeferredTaps();
      gate = await openGate(context, limits, copyDirectory(gate.directory));

      const { isOffline: _, hasPolicy: _hasPolicy, ...counts } = gate.terminal.getOfflineStatus();
      const lostCount = lostNonces.length;
      assert.deepEqual(counts, { pendingCount: pending.size, pendingAmount, blockedCount: 0, lostCount, lostAmount });
      const listed = await gate.terminal.listDeferredTaps();
      assert.deepEqual(
        listed.map(({ payment }) => payment.payment.signedSpend.spend.paymentId.nonce),
        [...lostNonces.slice(-1_000), ...[...pending.keys()].sort()],
      );
    }
    assert.ok(lostNonces.length > 1_000);
    for (const { paymentId } of pending.values()) finalStates.set(paymentId, "deferred");
    for (const [paymentId, state] of finalStates) assert.equal((await gate.terminal.getTap(paymentId))?.state, state);
  });
}
