// Prints a sample for stored-data.test.ts, written by the built SDK in SDK_DIRECTORY:
//   node target/test/stored-data-writer.js SDK_DIRECTORY [REQUEST_ID_AS_JSON] > test/stored-data/VERSION.json
import { readdirSync, readFileSync, statSync } from "node:fs";
import { join, resolve } from "node:path";
import type { CallError, Transport } from "../src/transport.js";
import { createDirectory } from "./fixtures.js";
import { ANCHORS } from "./vectors.js";
import { createLockStatus, MockNetwork, SUBMIT_PAYMENTS, WIDE_NETWORK_FILE } from "./wallet-fixtures.js";

const sdk: typeof import("../src/index.js") = await import(resolve(process.argv[2] ?? ".", "target/src/index.js"));
const network = new sdk.Network(WIDE_NETWORK_FILE);
const servers = new MockNetwork();
const transport: Transport = {
  call: (endpoint, method, request) =>
    servers
      .call(endpoint, method, request)
      .catch(({ code, message }: CallError) => Promise.reject(new sdk.CallError(code, message))),
  close: () => {},
};
const directory = createDirectory();
const apiKey = `so1_${ANCHORS.ledgerKey}_7_${"00".repeat(32)}`;
const terminal = await sdk.Terminal.open(network, join(directory, "terminal"), apiKey, { transport });
const wallet = await sdk.Wallet.create(network, join(directory, "wallet"), { transport });
// The mock ledger starts at the real time of each test run, so the lock must outlast them all.
servers.statuses.push(createLockStatus(wallet.publicKey, 10_000n, { fallbackTimeMillis: BigInt(Date.UTC(2200, 0)) }));
await wallet.synchronize();

async function runTap(amount: bigint, outcome: unknown): Promise<string> {
  servers.handlers[SUBMIT_PAYMENTS] = () => [outcome];
  const invoice = terminal.beginTap(amount);
  const payment = await wallet.pay(invoice);
  await terminal.submit(invoice, payment, { timeoutMillis: 60_000 });
  return Buffer.from(sdk.encode(sdk.paymentCodec, payment)).toString("hex");
}

const acceptedPayment = await runTap(100n, { kind: "accepted" });
const failedPayment = await runTap(200n, { kind: "refused", code: "conflict" });
servers.handlers[SUBMIT_PAYMENTS] = () => [{ kind: "pending" }];
await wallet.send(ANCHORS.ledgerKey, 400n, { requestId: JSON.parse(process.argv[3] ?? '"order-1"') });
await Promise.all([wallet.close(), terminal.close()]);

const files = readdirSync(directory, { recursive: true, encoding: "utf8" })
  .filter((path) => statSync(join(directory, path)).isFile())
  .map((path) => [path, readFileSync(join(directory, path), "base64")]);
const sample = { timeMillis: Date.now(), apiKey, acceptedPayment, failedPayment, files: Object.fromEntries(files) };
console.log(JSON.stringify(sample, undefined, 2));
