// Plays both sides of a tap. It funds a new wallet with the issuer's key, which only a test network gives away.
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { Network, SigningKey, signOperation, Terminal, verifyCertificate, Wallet } from "@signonce/sdk";

if (process.argv.length !== 5) {
  console.error("usage: node first-payment.mjs CLUSTER_DIRECTORY API_KEY_FILE NEW_STATE_DIRECTORY");
  process.exit(2);
}
const [clusterDirectory, apiKeyFile, stateDirectory] = process.argv.slice(2);
const network = await Network.load(join(clusterDirectory, "network.json"));
const wallet = await Wallet.create(network, join(stateDirectory, "wallet"));
const terminal = await Terminal.open(network, join(stateDirectory, "terminal"), await readFile(apiKeyFile, "utf8"));

const issuerSeed = await readFile(join(clusterDirectory, "organizations/ledger/issuer.key"), "utf8");
const issue = { kind: "issue", account: wallet.publicKey, amount: 1000n };
await wallet.ledger.submitOperation(signOperation(network.networkId, new SigningKey(issuerSeed.trim()), issue));
await wallet.fund(1000n);
await Promise.all([wallet.awaitPendingFunds(), terminal.connect()]);

if (!terminal.hasCapacity()) throw new Error("the gateways are overloaded or unreachable; tap again");
const invoice = terminal.beginTap(280n);
const payment = await wallet.pay(invoice);
// The first payments of a new cluster are slower than the default timeout of 300 ms.
const outcome = await terminal.submit(invoice, payment, { timeoutMillis: 20_000, includeCertificate: true });
console.log(`${outcome.kind}, spendable: ${wallet.getBalance().spendable}`);
if (outcome.kind === "accepted") {
  // network.json lists only the genesis committees, and the lock may use a later one.
  const { committees } = await wallet.ledger.getRegistry();
  console.log(`valid certificate: ${verifyCertificate({ ...network, committees }, outcome.certificate).valid}`);
}

await terminal.awaitReversals();
await Promise.all([wallet.close(), terminal.close()]);
