// Runs outside the checkout, against the installed package and a running cluster.
// Usage: node cluster.mjs CLUSTER_DIRECTORY MERCHANT_API_KEY_FILE
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { cpSync, mkdtempSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import {
  CallError,
  type Endpoint,
  encode,
  Ledger,
  type Method,
  Network,
  paymentCodec,
  SigningKey,
  signOperation,
  Terminal,
  type TerminalOptions,
  TlsTransport,
  verifyCertificate,
  verifyPayment,
  Wallet,
} from "@signonce/sdk";

const [SUBMIT_PAYMENTS, REVERSE_PAYMENTS] = [400, 405];
/** A terminal also submits with the methods whose replies carry advice and weights. */
const SUBMISSION_METHODS = [SUBMIT_PAYMENTS, 430, 435];
const TIMEOUT_MILLIS = 120_000;
const TAP_OPTIONS = { timeoutMillis: 20_000, includeCertificate: true };
const [clusterDirectory = "", apiKeyFile = ""] = process.argv.slice(2);
const networkFile = join(clusterDirectory, "network.json");
const network = await Network.load(networkFile);
const issuerKey = new SigningKey(
  readFileSync(join(clusterDirectory, "organizations/ledger/issuer.key"), "utf8").trim(),
);

/** Passes each call but a probe to `intercept`, which may make it by calling `forward`. */
class InterceptingTransport extends TlsTransport {
  constructor(readonly intercept: <R>(methodId: number, forward: () => Promise<R>) => Promise<R>) {
    super();
  }

  override call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: Q, timeoutMillis: number): Promise<R> {
    const forward = () => super.call(endpoint, method, request, timeoutMillis);
    if (!SUBMISSION_METHODS.includes(method.id)) return this.intercept(method.id, forward);
    const requests = Array.isArray(request) ? request : (request as { requests: unknown[] }).requests;
    return requests.length === 0 ? forward() : this.intercept(SUBMIT_PAYMENTS, forward);
  }
}

async function waitUntil(condition: () => Promise<boolean>): Promise<void> {
  for (const startMillis = performance.now(); !(await condition()); await sleep(100)) {
    assert.ok(performance.now() - startMillis < TIMEOUT_MILLIS, `timed out waiting until ${condition}`);
  }
}

function waitForAccountBalance(wallet: Wallet, expected: bigint): Promise<void> {
  return waitUntil(async () => (await wallet.ledger.getAccount(wallet.publicKey)).balance === expected);
}

async function topUpWallet(wallet: Wallet, amount: bigint): Promise<void> {
  await wallet.ledger.submitOperation(
    signOperation(network.networkId, issuerKey, { kind: "issue", account: wallet.publicKey, amount }),
  );
  await wallet.fund(amount);
}

async function createWallet(context: TestContext, amounts: bigint[], directory = mkdtempSync("wallet-")) {
  const wallet = await Wallet.create(network, directory, { timeoutMillis: TIMEOUT_MILLIS });
  context.after(() => wallet.close());
  for (const amount of amounts) await topUpWallet(wallet, amount);
  await wallet.awaitPendingFunds();
  return wallet;
}

async function openTerminal(context: TestContext, options: TerminalOptions = {}, directory = mkdtempSync("terminal-")) {
  const terminal = await Terminal.open(network, directory, readFileSync(apiKeyFile, "utf8"), {
    terminalId: 9n,
    ...options,
  });
  context.after(() => terminal.close());
  await waitUntil(async () => (await terminal.connect()) > 0);
  return terminal;
}

async function payInvoice(wallet: Wallet, terminal: Terminal, amount: bigint) {
  const invoice = terminal.beginTap(amount);
  const payment = await wallet.pay(invoice);
  return { payment, spend: payment.signedSpend.spend, outcome: await terminal.submit(invoice, payment, TAP_OPTIONS) };
}

test("concurrent taps over several locks are accepted, verify and settle", async (context) => {
  const wallet = await createWallet(context, [333n, 333n, 334n]);
  const terminal = await openTerminal(context);
  const taps = await Promise.all(Array.from({ length: 20 }, () => payInvoice(wallet, terminal, 50n)));
  for (const { payment, spend, outcome } of taps) {
    assert.ok(
      outcome.kind === "accepted" && outcome.certificate !== undefined,
      JSON.stringify(outcome.kind === "refused" ? outcome : outcome.kind),
    );
    assert.equal(verifyPayment(network, payment).valid, true);
    assert.equal(verifyCertificate(network, outcome.certificate).valid, true);
    await waitUntil(async () => (await terminal.getPaymentStatus(spend)).kind === "confirmed");
  }
});

test("a silent gateway is hedged, and a repeated refund takes effect once", async (context) => {
  const wallet = await createWallet(context, [1_000n]);
  let submissionCount = 0;
  const transport = new InterceptingTransport((methodId, forward) =>
    methodId === SUBMIT_PAYMENTS && submissionCount++ === 0 ? new Promise(() => {}) : forward(),
  );
  const terminal = await openTerminal(context, { transport });
  const { spend, outcome } = await payInvoice(wallet, terminal, 280n);
  assert.equal(outcome.kind, "accepted");

  for (const refundId of [1n, 1n, 2n]) {
    assert.deepEqual(await terminal.refund({ spend, refundId, amount: 100n }), {
      kind: "refunded",
      paidAmount: 280n,
      refundedAmount: 100n * refundId,
      owedAmount: 0n,
    });
  }
  assert.deepEqual(await terminal.refund({ spend, refundId: 3n, amount: 81n }), {
    kind: "refused",
    code: "refund_limit_exceeded",
  });
  await waitForAccountBalance(wallet, 200n);
});

test("taps whose request or acceptance was lost are reversed after a restart", async (context) => {
  const wallet = await createWallet(context, [1_000n]);
  const directory = mkdtempSync("terminal-");
  let isRequestLost = true;
  const transport = new InterceptingTransport(async (methodId, forward) => {
    if (methodId !== SUBMIT_PAYMENTS && methodId !== REVERSE_PAYMENTS) return forward();
    if (methodId === SUBMIT_PAYMENTS && !isRequestLost) await forward();
    throw new CallError("UNAVAILABLE", "the test dropped the message");
  });
  const terminal = await openTerminal(context, { transport }, directory);
  assert.equal((await payInvoice(wallet, terminal, 100n)).outcome.kind, "refused");
  isRequestLost = false;
  assert.equal((await payInvoice(wallet, terminal, 280n)).outcome.kind, "refused");
  assert.equal(terminal.pendingReversalCount, 2);
  await terminal.close();

  await (await openTerminal(context, {}, directory)).awaitReversals(TIMEOUT_MILLIS);
  await waitForAccountBalance(wallet, 380n);
});

test("a copy of a wallet cannot spend the same range, and recovers the coins outside it", async (context) => {
  const [directory, copyDirectory] = [mkdtempSync("wallet-"), mkdtempSync("wallet-")];
  const wallet = await createWallet(context, [1_000n], directory);
  cpSync(directory, copyDirectory, { recursive: true });
  const copy = await Wallet.open(network, copyDirectory);
  context.after(() => copy.close());
  const terminal = await openTerminal(context);

  assert.equal((await payInvoice(wallet, terminal, 100n)).outcome.kind, "accepted");
  assert.deepEqual((await payInvoice(copy, terminal, 800n)).outcome, { kind: "refused", code: "conflict" });
  assert.equal((await payInvoice(copy, terminal, 50n)).outcome.kind, "accepted");
  await terminal.awaitReversals(TIMEOUT_MILLIS);

  await waitUntil(async () => (await copy.synchronize()).account === 700n);
  const { spendable, pending, unsettled, awaitingReclaim } = await copy.synchronize();
  assert.deepEqual([spendable, pending, unsettled, awaitingReclaim], [150n, 0n, 0n, 0n]);
});

test("a transfer becomes the recipient's lock, which stays spendable while its reclaim is queued", async (context) => {
  const [sender, recipient] = [await createWallet(context, [1_000n]), await createWallet(context, [])];
  assert.notEqual((await sender.send(recipient.publicKey, 400n, { requestId: crypto.randomUUID() })).kind, "refused");
  await waitUntil(
    async () => (await sender.synchronize()).spendable === 600n && (await recipient.synchronize()).spendable === 400n,
  );

  assert.deepEqual([(await recipient.reclaim()).length, (await recipient.reclaim()).length], [1, 0]);
  assert.equal((await payInvoice(recipient, await openTerminal(context), 280n)).outcome.kind, "accepted");
  await assert.rejects(recipient.fund(1n), { code: "insufficient_funds" });
});

test("a server is refused unless its own organization's CA issued its certificate", async (context) => {
  const file = JSON.parse(readFileSync(networkFile, "utf8"));
  const otherCertificate = network.getGatewayGroups()[0]?.[0]?.caCertificate;
  for (const organization of file.organizations) organization.ca_certificate = otherCertificate;
  const errors: string[] = [];
  const transport = new InterceptingTransport((_, forward) =>
    forward().catch((error) => {
      errors.push(error.message);
      throw new CallError("FORBIDDEN", "the test makes no second attempt");
    }),
  );
  const ledger = new Ledger(new Network(file), { transport });
  context.after(() => ledger.close());
  await assert.rejects(ledger.getRegistry());
  assert.match(errors.join(), /certificate/);
});

test("a watched wallet pays with merged transfers, a refund and a released tap", async (context) => {
  const [sender, rider] = [await createWallet(context, [2_000n]), await createWallet(context, [])];
  const terminal = await openTerminal(context);
  const waitForFunds = async (expected: bigint, description: string) => {
    const startMillis = performance.now();
    await waitUntil(async () => rider.getBalance().spendable === expected);
    context.diagnostic(`${description} can pay after ${Math.round(performance.now() - startMillis)} ms`);
  };
  for (const wallet of [sender, rider]) wallet.watch();
  for (let count = 1n; count <= 12n; count++) {
    await sender.send(rider.publicKey, 100n, { requestId: crypto.randomUUID() });
    await waitForFunds(100n * count, "a transfer");
  }
  const { payment, spend } = await payInvoice(rider, terminal, 1n);
  assert.ok(encode(paymentCodec, payment).length <= 320);
  await waitUntil(async () => isDeepStrictEqual(await terminal.findPayment(spend.paymentId), spend));
  await terminal.refund({ spend, refundId: 1n, amount: 1n });
  await waitForFunds(1_200n, "a refund");
  await rider.pay(terminal.beginTap(300n));
  await waitForFunds(1_200n, "a tap that no gate received");

  // A merge may be moving part of the funds.
  await waitUntil(() =>
    payInvoice(rider, terminal, 1_200n).then(
      ({ outcome }) => outcome.kind === "accepted",
      () => false,
    ),
  );
  assert.equal(rider.getHistory().filter(({ kind }) => kind === "received").length, 12);
});

test("the history agrees with the ledger after a seeded mix of operations, and a restored wallet repeats none", async (context) => {
  const [wallet, friend] = await Promise.all([createWallet(context, [100_000n]), createWallet(context, [10_000n])]);
  const terminal = await openTerminal(context);
  wallet.watch();
  const expectedRows = ["top_up completed 100000"];
  let expectedTotal = 100_000n;
  const expectRow = (kind: string, status: string, change: bigint) => {
    expectedRows.push(`${kind} ${status} ${change < 0n ? -change : change}`);
    if (status === "completed") expectedTotal += change;
  };
  const sentIdsByAmount = new Map<bigint, string>();
  const sendGift = (sender: Wallet, recipient: Wallet, amount: bigint) =>
    sender.send(recipient.publicKey, amount, { requestId: `gift-${amount}` });
  const payAndSettle = async (amount: bigint) => {
    const { spend, outcome } = await payInvoice(wallet, terminal, amount);
    assert.equal(outcome.kind, "accepted");
    await waitUntil(async () => (await wallet.ledger.getSpendStatus(spend)).certificate !== undefined);
    expectRow("payment", "completed", -amount);
    return spend;
  };
  const operations: ((amount: bigint) => Promise<unknown>)[] = [
    payAndSettle,
    async (amount) => {
      const spend = await payAndSettle(amount);
      await terminal.refund({ spend, refundId: 1n, amount: amount / 2n }, TIMEOUT_MILLIS);
      expectRow("refund", "completed", amount / 2n);
    },
    async (amount) => {
      await wallet.pay(terminal.beginTap(amount));
      expectRow("payment", "failed", -amount);
    },
    async (amount) => {
      sentIdsByAmount.set(amount, (await sendGift(wallet, friend, amount)).spendId);
      expectRow("sent", "completed", -amount);
    },
    async (amount) => {
      await sendGift(friend, wallet, amount);
      expectRow("received", "completed", amount);
    },
    async (amount) => {
      await topUpWallet(wallet, amount);
      expectRow("top_up", "completed", amount);
    },
  ];
  const computeRank = (index: number) => createHash("sha256").update(`seed 1, step ${index}`).digest().readUInt32BE();
  const stepIndexes = [...Array(3 * operations.length).keys()].sort((a, b) => computeRank(a) - computeRank(b));
  for (const index of stepIndexes) await operations[index % operations.length]?.(BigInt(100 + index));

  await waitUntil(async () => {
    const { spendable, account, pending, unsettled } = await wallet.synchronize();
    return pending + unsettled === 0n && spendable + account === expectedTotal;
  });
  await wallet.synchronize();
  const rows = wallet.getHistory().map(({ kind, status, amount }) => `${kind} ${status} ${amount}`);
  assert.deepEqual(rows.sort(), expectedRows.sort());

  await wallet.close();
  const restored = await Wallet.restore(network, mkdtempSync("wallet-"), wallet.takeRecoveryCode() as string, {
    timeoutMillis: TIMEOUT_MILLIS,
  });
  context.after(() => restored.close());
  for (const [amount, spendId] of sentIdsByAmount) {
    assert.deepEqual(await sendGift(restored, friend, amount), { spendId, kind: "accepted" });
  }
});

test("a wallet is frozen, unfrozen and then recovered to a new wallet", async (context) => {
  const [complianceKey, recoveryKey] = [new SigningKey("c0".repeat(32)), new SigningKey("c1".repeat(32))];
  const successor = await createWallet(context, []);
  const submitOrder = async (key: SigningKey, order: Parameters<typeof signOperation>[2]) =>
    (await successor.ledger.submitOperation(signOperation(network.networkId, key, order))).outcome;
  assert.equal(await submitOrder(issuerKey, { kind: "setComplianceKey", key: complianceKey.publicKey }), "applied");
  await successor.ledger.awaitCredits();
  const wallet = await createWallet(context, [900n]);
  const owner = wallet.publicKey;
  const recovery = { kind: "recoverOwner", owner, newOwner: successor.publicKey } as const;
  assert.equal(await submitOrder(recoveryKey, recovery), "no_recovery_key");
  await wallet.setRecoveryKey(recoveryKey.publicKey);
  await assert.rejects(wallet.setRecoveryKey(complianceKey.publicKey), { code: "already_registered" });
  assert.equal((await wallet.ledger.getOwnerStatus(owner)).recoveryKey, recoveryKey.publicKey);

  assert.equal(await submitOrder(complianceKey, { kind: "setFrozen", owner, isFrozen: true }), "applied");
  await waitForAccountBalance(wallet, 900n);
  const { spendable, blocked, restriction } = await wallet.synchronize();
  assert.deepEqual([spendable, blocked, restriction.isFrozen], [0n, 900n, true]);
  await assert.rejects(wallet.fund(900n), { code: "frozen" });

  assert.equal(await submitOrder(complianceKey, { kind: "setFrozen", owner, isFrozen: false }), "applied");
  await waitUntil(async () => (await wallet.synchronize()).account === 900n);
  await wallet.fund(900n);
  assert.equal(await submitOrder(recoveryKey, recovery), "applied");
  await waitForAccountBalance(successor, 900n);
  assert.equal((await wallet.synchronize()).restriction.newOwner, successor.publicKey);
  await assert.rejects(wallet.pay((await openTerminal(context)).beginTap(1n)), { code: "recovered" });
});
