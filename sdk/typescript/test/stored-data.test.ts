// Opens the stores that each release wrote with stored-data-writer.ts. Never replace a sample.
import assert from "node:assert/strict";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { type TestContext, test } from "node:test";
import { decode } from "../src/codec.js";
import type { PaymentRequest } from "../src/gateway.js";
import { Network } from "../src/network.js";
import { sumAmounts } from "../src/objects.js";
import { paymentCodec } from "../src/payment-codec.js";
import { Terminal } from "../src/terminal.js";
import { Wallet } from "../src/wallet.js";
import { createDirectory, MockTransport } from "./fixtures.js";
import { ANCHORS } from "./vectors.js";
import {
  createInvoice,
  createLockStatus,
  MockNetwork,
  NETWORK,
  SUBMIT_PAYMENTS,
  WIDE_NETWORK_FILE,
} from "./wallet-fixtures.js";

const REVERSE_PAYMENTS = 405;

/** Also sets the wall clock and ledger time to the time of the sample, at which its records have not expired. */
function extractSample(context: TestContext, version: string) {
  const sample = JSON.parse(readFileSync(new URL(`../../test/stored-data/${version}.json`, import.meta.url), "utf8"));
  const directory = createDirectory();
  for (const [path, content] of Object.entries<string>(sample.files)) {
    mkdirSync(dirname(join(directory, path)), { recursive: true });
    writeFileSync(join(directory, path), content, { encoding: "base64", mode: 0o600 });
  }
  context.mock.timers.enable({ apis: ["Date"], now: sample.timeMillis });
  return {
    directory,
    network: new Network({
      ...WIDE_NETWORK_FILE,
      parameters: { ...WIDE_NETWORK_FILE.parameters, genesis_time_millis: sample.timeMillis },
    }),
    apiKey: sample.apiKey,
    accepted: decode(paymentCodec, Buffer.from(sample.acceptedPayment, "hex")),
    failed: decode(paymentCodec, Buffer.from(sample.failedPayment, "hex")),
  };
}

for (const version of ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"]) {
  test(`a wallet of ${version} keeps its offset, its invoices and its pending transfer`, async (context) => {
    const { directory, network, accepted } = extractSample(context, version);
    const transport = new MockNetwork();
    const wallet = await Wallet.open(network, join(directory, "wallet"), { transport });
    context.after(() => wallet.close());

    assert.equal(wallet.getBalance().spendable, 9_300n);
    const { paymentId } = accepted.signedSpend.spend;
    assert.deepEqual(await wallet.pay({ payee: ANCHORS.ledgerKey, amount: 100n, paymentId }), accepted);
    assert.equal((await wallet.pay(createInvoice(1n))).signedSpend.spend.inputs[0]?.offset, 700n);

    for (const { lock } of accepted.locks) {
      transport.statuses.push(createLockStatus(wallet.publicKey, lock.amount, lock.terms, lock.fundingId));
    }
    transport.startGateways();
    await wallet.synchronize();
    const requests = transport.getCalls(SUBMIT_PAYMENTS).flatMap(({ request }) => request as PaymentRequest[]);
    assert.deepEqual(
      requests.map(({ payment }) => sumAmounts(payment.signedSpend.spend.inputs)),
      [400n],
    );
  });

  test(`a terminal of ${version} keeps its accepted tap and sends its pending reversal`, async (context) => {
    const { directory, apiKey, accepted, failed } = extractSample(context, version);
    const transport = new MockTransport({
      [REVERSE_PAYMENTS]: () => [{ kind: "voided", paidAmount: 0n, refundedAmount: 0n, owedAmount: 0n }],
    });
    const terminal = await Terminal.open(NETWORK, join(directory, "terminal"), apiKey, { transport });
    context.after(() => terminal.close());
    await terminal.awaitReversals();

    assert.equal(transport.getCalls(REVERSE_PAYMENTS).length, 1);
    assert.equal((await terminal.getTap(accepted.signedSpend.spend.paymentId))?.state, "accepted");
    assert.equal((await terminal.getTap(failed.signedSpend.spend.paymentId))?.state, "reversed");
  });
}

for (const [sampleName, requestId] of Object.entries({
  "0.3.0": "order-1",
  "0.4.0": "order-1",
  "0.5.0": "order-1",
  "0.3.0-surrogate": "gift \uD83C",
})) {
  test(`the wallet of sample ${sampleName} keeps the request ID of its pending transfer`, async (context) => {
    const { directory, network, accepted } = extractSample(context, sampleName);
    const transport = new MockNetwork();
    const wallet = await Wallet.open(network, join(directory, "wallet"), { transport });
    context.after(() => wallet.close());
    for (const { lock } of accepted.locks) {
      transport.statuses.push(createLockStatus(wallet.publicKey, lock.amount, lock.terms, lock.fundingId));
    }
    transport.startGateways();
    // These samples store a registry, and the mock operators have other keys in each run.
    if (sampleName === "0.4.0" || sampleName === "0.5.0") await wallet.synchronize();

    assert.equal((await wallet.send(ANCHORS.ledgerKey, 400n, { requestId })).kind, "accepted");
    assert.equal(wallet.getBalance().spendable, 9_300n);
    assert.equal(transport.statuses[0]?.spentAmount, 400n);
  });
}
