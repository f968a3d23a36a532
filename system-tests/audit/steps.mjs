// The cluster of known-faults.mjs, and the steps that its cases share.
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { Cluster, formatJson, formatPaymentId, generateHex, isReversalDone, waitUntil } from "./cluster.mjs";
import { requestVotes } from "./votes.mjs";

export const [suiteName, casePattern = ""] = process.argv.slice(2);
export const cluster = new Cluster();
export const [codec, crypto] = await Promise.all(["codec", "crypto"].map(cluster.importSdk));
export const transport = new (await cluster.importSdk("index")).TlsTransport();
export const describeAnswer = ({ status, body }) => body.error?.reason ?? body.error?.code ?? body.status ?? status;
export const listNodes = (prefix) => cluster.nodes.map(({ name }) => name).filter((name) => name.startsWith(prefix));
export const getErrorName = (promise) => promise.then((store) => store.close().then(() => "opened"), (error) => `refused (${error.code ?? error.name})`);
export let hasFailed = false;

export async function runCase(name, run) {
  if (!new RegExp(casePattern).test(name)) return;
  const [isExpected, observation] = await run().catch((error) => [false, `exception: ${error.stack.split("\n", 3).join("")}`]);
  hasFailed ||= !isExpected;
  console.log(`${isExpected ? "ok  " : "FAIL"} ${name}: ${formatJson(observation)}`);
}

export const createParties = (amount) => Promise.all([cluster.createWallet(amount), cluster.createMerchant()]);
export const submitTap = (merchant, tap, gatewayIndex = 0) => cluster.callApi(gatewayIndex, merchant.terminalApiKey, "/v1/payments", tap, 12_000);
export const refundPayment = (merchant, id, amount) => cluster.callApiUntilFinal(merchant.apiKey, `/v1/payments/${id}/refunds`, { refund_id: "1", amount });
export const transferFunds = async (merchant, amount) =>
  (await cluster.submitOperation(merchant.key, { kind: "transfer", payee: cluster.issuerKey.publicKey, amount: BigInt(amount) })).outcome;
export const registerReversalKey = (merchant, key) => cluster.submitOperation(merchant.key, { kind: "registerReversalKey", key });
export const generateKey = () => new cluster.sdk.SigningKey(generateHex(32));

/** Sends the request that the product's own integration guide prescribes. */
export async function reverseTap(merchant, { payment, payment_id }, gatewayIndex = 0, timeoutMillis = 15_000) {
  let response;
  await waitUntil(async () => {
    response = await cluster.callApi(gatewayIndex, merchant.terminalApiKey, "/v1/reversals", { payment, payment_id });
    return isReversalDone(response);
  }, timeoutMillis);
  return response;
}

export async function payMerchant(wallet, merchant, amount) {
  const tap = await cluster.signTap(wallet, merchant, amount);
  const response = await cluster.callApiUntilFinal(merchant.terminalApiKey, "/v1/payments", tap);
  if (response.status !== 200) throw new Error(`the payment of amount=${amount} failed: ${describeAnswer(response)}`);
  await waitUntil(async () => (await cluster.callApi(0, merchant.apiKey, `/v1/payments/${response.body.id}`)).body.status === "confirmed", 20_000);
  return { tap, id: response.body.id };
}

/** Signs any range of the wallet's first lock. */
export async function signRange({ directory, publicKey: owner }, payee, offset, amount) {
  const [{ lock, proof }] = await cluster.ledger.getOwnerLocks(0, owner);
  const inputs = [{ lockId: cluster.sdk.computeLockId(cluster.network.networkId, lock), offset: BigInt(offset), amount: BigInt(amount) }];
  const spend = { owner, committeeId: 0, inputs, payee: { kind: "account", account: payee }, paymentId: { terminalId: 1n, nonce: generateHex(16) } };
  const signature = cluster.readKey(join(directory, "owner.key")).sign(cluster.sdk.computeSpendId(cluster.network.networkId, spend));
  return { payment: cluster.encodePayment({ signedSpend: { spend, signature }, locks: [{ lock, proof }] }), payment_id: formatPaymentId(spend.paymentId), amount };
}

export const collectVotes = (tap, operatorIndexes) => requestVotes(cluster, transport, tap, operatorIndexes);

export async function submitToLedger(endpoint, methodId, submission) {
  const { bytes, list, struct, u8, varint } = codec;
  const response = struct({ hash: crypto.hashCodec, decisions: list(struct({ outcome: u8, height: varint })), signature: crypto.signatureCodec });
  const receipt = await waitUntil(() => transport.call(endpoint, { id: methodId, request: bytes, response }, submission, 5000).catch(() => undefined), 30_000);
  return receipt.decisions[0].outcome;
}

export const submitCertificate = (bundle) =>
  submitToLedger(cluster.network.getOwnerPartition(bundle.spends[0].spend), 300, codec.encode(cluster.sdk.bundleCodec, bundle));

/** Posts `amount`, or releases the bond if it is undefined. */
export function submitBondOperation(key, operator, amount) {
  const encodeKey = (publicKey) => codec.encode(crypto.keyCodec, publicKey);
  const fields = amount ? [Buffer.of(7), encodeKey(operator), codec.encode(codec.varint, BigInt(amount))] : [Buffer.of(8), encodeKey(operator)];
  const body = Buffer.concat([Buffer.of(1), encodeKey(key.publicKey), Buffer.from(generateHex(8), "hex"), ...fields]);
  const signature = Buffer.from(key.sign(crypto.computeHash(cluster.network.networkId, "ledger/operation", body)), "hex");
  const endpoint = amount ? cluster.network.getAccountPartition(key.publicKey) : cluster.network.getRegistryPartition();
  return submitToLedger(endpoint, 301, Buffer.concat([Buffer.of(1), body, signature]));
}

/** Registers an operator that runs no node. Its addresses are ports of a server that closes every connection. */
export async function registerIdleOperator(name) {
  const server = createServer((socket) => socket.destroy());
  await new Promise((resolveListening) => server.listen(0, "127.0.0.1", resolveListening));
  const [hostsFile, directory] = [cluster.createPath("hosts"), cluster.createPath(name)];
  writeFileSync(hostsFile, "127.0.0.1\n".repeat(4));
  await cluster.requireCommand("operator", "create", name, "--cluster", directory, "--network", cluster.networkFile, "--hosts", hostsFile);
  const operatorFile = join(directory, "operator.json");
  writeFileSync(operatorFile, readFileSync(operatorFile, "utf8").replace(/127\.0\.0\.1:\d+/g, `127.0.0.1:${server.address().port}`));
  await cluster.requireCommand("operator", "register", operatorFile);
  return cluster.readKey(join(directory, "organizations", name, "signing.key")).publicKey;
}

export async function synchronizeCommandWallet(directory, expectedAmount) {
  let balance;
  await waitUntil(async () => {
    balance = { ...(await cluster.requireCommand("wallet", "sync", "-w", directory)), locks: undefined };
    return balance.spendable + balance.account === expectedAmount;
  }, 30_000);
  return [balance.spendable + balance.account === expectedAmount, balance];
}

export async function signWithCommand(directory, merchant, amount, paymentId = `1-${generateHex(16)}`) {
  const { json } = await cluster.runCommand("wallet", "sign", "-w", directory, "--merchant", merchant.account, "--amount", amount, "--payment-id", paymentId);
  return json.error ? json : { payment: json.payment, payment_id: paymentId, amount };
}
