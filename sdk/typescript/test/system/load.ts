// Taps and transfers against a cluster with faults. The process may be killed at any time, and resumes from DIRECTORY.
// Usage: node load.js prepare|run|finish CLUSTER_DIRECTORY TERMINAL_API_KEY_FILE DIRECTORY
// Each line of DIRECTORY/events is "EVENT SPEND_HEX TIME_MILLIS". After "finish", every "begun" tap has an outcome.
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { appendFileSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { generateHex } from "../../src/crypto.js";
import type { PaymentRequest } from "../../src/gateway.js";
import {
  CallError,
  computeSpendId,
  decode,
  type Endpoint,
  encode,
  formatHex,
  type Hex,
  type Method,
  Network,
  parseHex,
  SigningKey,
  type Spend,
  signOperation,
  spendCodec,
  Terminal,
  TlsTransport,
  Wallet,
} from "../../src/index.js";
import { Deadline, retryUntil } from "../../src/retry.js";
import { paysOwner } from "../../src/wallet-state.js";

const WALLET_COUNT = 4;
const LOCK_AMOUNT = 1_000_000_000n;
const SUBMIT_PAYMENTS = 400;
const TAP_TIMEOUTS_MILLIS = [1, 10, 300, 300, 300, 10_000];
const TIMEOUT_MILLIS = 300_000;

const [mode, clusterDirectory = "", apiKeyFile = "", directory = ""] = process.argv.slice(2);
const network = await Network.load(join(clusterDirectory, "network.json"));
const issuerKey = new SigningKey(
  readFileSync(join(clusterDirectory, "organizations/ledger/issuer.key"), "utf8").trim(),
);
const eventFile = join(directory, "events");
const walletDirectories = Array.from({ length: WALLET_COUNT }, (_, index) => join(directory, `wallet-${index}`));
const transfersById = new Map<Hex, Spend>();

/** A wallet does not return the spends that it submits itself, so they are taken from its requests. */
class RecordingTransport extends TlsTransport {
  override call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: Q, timeoutMillis: number): Promise<R> {
    for (const { payment } of method.id === SUBMIT_PAYMENTS ? (request as PaymentRequest[]) : []) {
      const { spend } = payment.signedSpend;
      const spendId = computeSpendId(network.networkId, spend);
      if (paysOwner(spend) && !readFileSync(eventFile, "utf8").includes(spend.paymentId.nonce))
        recordEvent("pending", spend);
      if (!transfersById.has(spendId)) recordEvent("sent", spend);
      transfersById.set(spendId, spend);
    }
    return super.call(endpoint, method, request, timeoutMillis);
  }
}

function recordEvent(event: string, spend: Spend): void {
  appendFileSync(eventFile, `${event} ${formatHex(encode(spendCodec, spend))} ${Date.now()}\n`);
}

function openTerminal(): Promise<Terminal> {
  return Terminal.open(network, join(directory, "terminal"), readFileSync(apiKeyFile, "utf8"));
}

function readEvents(): { event: string; spendHex: string; spend: Spend }[] {
  return readFileSync(eventFile, "utf8")
    .trim()
    .split("\n")
    .map((line) => {
      const [event = "", spendHex = ""] = line.split(" ");
      return { event, spendHex, spend: decode(spendCodec, parseHex(spendHex)) };
    });
}

function openWallets(): Promise<Wallet[]> {
  return Promise.all(
    walletDirectories.map((path) => Wallet.open(network, path, { transport: new RecordingTransport() })),
  );
}

async function prepareWallet(walletDirectory: string): Promise<void> {
  const wallet = await Wallet.create(network, walletDirectory, { timeoutMillis: TIMEOUT_MILLIS });
  const issue = { kind: "issue", account: wallet.publicKey, amount: LOCK_AMOUNT } as const;
  await wallet.ledger.submitOperation(signOperation(network.networkId, issuerKey, issue));
  await wallet.fund(LOCK_AMOUNT);
  await wallet.awaitPendingFunds(TIMEOUT_MILLIS);
  await wallet.close();
}

async function runTaps(wallet: Wallet, terminal: Terminal): Promise<never> {
  for (; ; await sleep(randomInt(40))) {
    const invoice = terminal.beginTap(BigInt(randomInt(100, 900)));
    const payment = await wallet.pay(invoice);
    recordEvent("begun", payment.signedSpend.spend);
    const timeoutMillis = TAP_TIMEOUTS_MILLIS[randomInt(TAP_TIMEOUTS_MILLIS.length)];
    recordEvent((await terminal.submit(invoice, payment, { timeoutMillis })).kind, payment.signedSpend.spend);
  }
}

async function runTransfers(wallet: Wallet, recipient: Hex): Promise<never> {
  for (; ; await sleep(randomInt(2_000))) {
    try {
      const { kind, spendId } = await wallet.send(recipient, BigInt(randomInt(100, 900)), {
        requestId: crypto.randomUUID(),
      });
      recordEvent(kind, transfersById.get(spendId) as Spend);
      await wallet.synchronize();
    } catch (error) {
      if (!(error instanceof CallError && error.retryable)) throw error;
    }
  }
}

async function runLoad(): Promise<void> {
  const terminal = await openTerminal();
  const wallets = await openWallets();
  await Promise.all(
    wallets.flatMap((wallet, index) => [
      runTaps(wallet, terminal),
      runTaps(wallet, terminal),
      runTransfers(wallet, (wallets[(index + 1) % WALLET_COUNT] as Wallet).publicKey),
    ]),
  );
}

/** Takes the outcome of each interrupted tap from the terminal's store, which must agree with every reported one. */
async function finishTaps(): Promise<void> {
  const terminal = await openTerminal();
  await terminal.awaitReversals(TIMEOUT_MILLIS);
  const lastEntries = new Map(
    readEvents()
      .filter(({ event }) => event !== "sent")
      .map((entry) => [entry.spendHex, entry]),
  );
  for (const { event, spendHex, spend } of lastEntries.values()) {
    if (spend.payee.kind !== "account") continue;
    const state = (await terminal.getTap(spend.paymentId))?.state;
    if (event === "begun") recordEvent(state === "accepted" ? "accepted" : "aborted", spend);
    else assert.equal(state, event === "accepted" ? "accepted" : "reversed", `the stored state of ${spendHex}`);
    if (state === "reversed") recordEvent("reversed", spend);
  }
  await terminal.close();
}

/** Adds a tap that no terminal receives, and waits until the ledger has consumed the ranges of every tap. */
async function recoverRanges(): Promise<void> {
  const wallets = await openWallets();
  const [wallet] = wallets as [Wallet];
  const paymentId = { terminalId: 1n, nonce: generateHex(16) };
  const lostPayment = await wallet.pay({ payee: network.ledgerKey, amount: 100n, paymentId });
  recordEvent("aborted", lostPayment.signedSpend.spend);
  await retryUntil("the recovery of the taps' ranges", new Deadline(TIMEOUT_MILLIS), async () => {
    const balances = await Promise.all(wallets.map((openWallet) => openWallet.synchronize()));
    return balances.every(({ unsettled, pending }) => unsettled + pending === 0n) && wallet.getBalance().account >= 100n
      ? true
      : undefined;
  });
  await Promise.all(wallets.map((openWallet) => openWallet.close()));
}

if (mode === "prepare") await Promise.all(walletDirectories.map(prepareWallet));
else await (mode === "run" ? runLoad() : finishTaps().then(recoverRanges));
