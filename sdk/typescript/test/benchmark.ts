// Usage: node target/test/benchmark.js CLUSTER_DIRECTORY TERMINAL_API_KEY_FILE
import { readFileSync } from "node:fs";
import { join } from "node:path";
import {
  certificateCodec,
  evidenceCodec,
  Network,
  paymentCodec,
  SigningKey,
  signOperation,
  Terminal,
  verifyCertificate,
  verifyEvidence,
  verifyPayment,
  verifySignature,
  Wallet,
} from "../src/index.js";
import { createDirectory } from "./fixtures.js";
import { ANCHORS, decodeVector, LEDGER_KEY } from "./vectors.js";

/** Prints the figures of `runCount` runs that follow as many warm-up runs. */
async function measureAction(name: string, runCount: number, action: () => unknown, concurrency = 1): Promise<void> {
  const runAll = async () => {
    const latenciesMillis: number[] = [];
    const runWorker = async () => {
      while (latenciesMillis.length < runCount) {
        const startMillis = performance.now();
        await action();
        latenciesMillis.push(performance.now() - startMillis);
      }
    };
    await Promise.all(Array.from({ length: concurrency }, runWorker));
    return latenciesMillis.sort((a, b) => a - b);
  };
  await runAll();
  const startMillis = performance.now();
  const latenciesMillis = await runAll();
  const rate = Math.round((1_000 * latenciesMillis.length) / (performance.now() - startMillis));
  const [p50, p99] = [0.5, 0.99].map((quantile) =>
    latenciesMillis[Math.floor(quantile * latenciesMillis.length)]?.toFixed(3),
  );
  console.log(`${name}: p50 ${p50} ms, p99 ${p99} ms, ${rate}/s`);
}

const { networkId, ledgerKey } = ANCHORS;
const signature = LEDGER_KEY.sign(networkId);
await measureAction("sign", 2_000, () => LEDGER_KEY.sign(networkId));
await measureAction("verify a valid signature", 2_000, () => verifySignature(ledgerKey, networkId, signature));
await measureAction("verify an invalid signature", 200, () => verifySignature(ledgerKey, ledgerKey, signature));
await measureAction("decode and verify a payment", 500, () =>
  verifyPayment(ANCHORS, decodeVector(paymentCodec, "payment")),
);
await measureAction("decode and verify a certificate", 500, () =>
  verifyCertificate(ANCHORS, decodeVector(certificateCodec, "certificate")),
);
await measureAction("decode and verify evidence", 500, () =>
  verifyEvidence(ANCHORS, decodeVector(evidenceCodec, "evidence")),
);

const [clusterDirectory = "", apiKeyFile = ""] = process.argv.slice(2);
const network = await Network.load(join(clusterDirectory, "network.json"));
const issuerKey = new SigningKey(
  readFileSync(join(clusterDirectory, "organizations/ledger/issuer.key"), "utf8").trim(),
);
const wallet = await Wallet.create(network, createDirectory());
const terminal = await Terminal.open(network, createDirectory(), readFileSync(apiKeyFile, "utf8"));
const issue = { kind: "issue", account: wallet.publicKey, amount: 1_000_000n } as const;
await wallet.ledger.submitOperation(signOperation(network.networkId, issuerKey, issue));
await wallet.fund(issue.amount);
await wallet.awaitPendingFunds();

async function runTap(): Promise<void> {
  const invoice = terminal.beginTap(1n);
  const { kind } = await terminal.submit(invoice, await wallet.pay(invoice), { timeoutMillis: 20_000 });
  if (kind !== "accepted") throw new Error(`expected accepted, got ${kind}`);
}

await measureAction("whole tap, 64 at a time", 3_000, runTap, 64);
await measureAction("whole tap", 300, runTap);
await measureAction("wallet.pay", 500, () => wallet.pay(terminal.beginTap(1n)));
await Promise.all([wallet.close(), terminal.close()]);
