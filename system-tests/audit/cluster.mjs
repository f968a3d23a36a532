// A local cluster and its public interfaces: the command, the HTTP API and the TypeScript SDK of this checkout.
// Both must be built. SIGNONCE_AUDIT_SDK names another SDK directory, and SIGNONCE_AUDIT_DIRECTORY an empty work directory.
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import https from "node:https";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
export const checkoutDirectory = resolve(import.meta.dirname, "../..");
const sdkDirectory = resolve(process.env.SIGNONCE_AUDIT_SDK ?? join(checkoutDirectory, "sdk/typescript"));
export const generateHex = (byteCount) => randomBytes(byteCount).toString("hex");
export const sumBy = (items, getValue) => items.reduce((sum, item) => sum + Number(getValue(item)), 0);
export const formatJson = (value) => JSON.stringify(value, (_, field) => (typeof field === "bigint" ? Number(field) : field));
export const formatPaymentId = ({ terminalId, nonce }) => `${terminalId}-${nonce}`;

export function runProcess(file, argumentList, options = {}) {
  return new Promise((resolveResult) =>
    execFile(file, argumentList.map(String), { timeout: 300_000, ...options }, (error, stdout, stderr) =>
      resolveResult({ exitCode: error ? (error.code ?? error.signal) : 0, stdout, stderr }),
    ),
  );
}

/** Returns the first truthy result of `poll`, or `undefined` after `timeoutMillis`. */
export async function waitUntil(poll, timeoutMillis) {
  for (const deadline = Date.now() + timeoutMillis; Date.now() < deadline; await sleep(300)) {
    const result = await poll();
    if (result) return result;
  }
}

export class Cluster {
  pausedPids = new Set();
  onExchange = () => {};
  #pathCount = 0;

  constructor() {
    this.launcher = join(checkoutDirectory, "signonce");
    this.sdkDirectory = sdkDirectory;
    this.workDirectory = process.env.SIGNONCE_AUDIT_DIRECTORY ?? mkdtempSync(join(tmpdir(), "signonce-audit-"));
    this.directory = join(this.workDirectory, "cluster");
    this.networkFile = join(this.directory, "network.json");
    this.environment = { ...process.env, SIGNONCE_CLUSTER: this.directory, SIGNONCE_SKIP_BUILD: "1" };
  }

  createPath = (prefix) => join(this.workDirectory, `${prefix}-${this.#pathCount++}`);
  importSdk = (moduleName) => import(join(this.sdkDirectory, `target/src/${moduleName}.js`));
  readKey = (file) => new this.sdk.SigningKey(readFileSync(file, "utf8").trim());
  readPid = (node) => Number.parseInt(readFileSync(join(this.directory, "nodes", node, "node.pid"), "utf8"));
  readJavaArguments = (node) => readFileSync(`/proc/${this.readPid(node)}/cmdline`, "utf8").split("\0").slice(0, -1);

  async start(topology) {
    const topologyFile = this.createPath("topology");
    writeFileSync(topologyFile, JSON.stringify({ batch_interval_millis: 1000, ...topology }));
    await this.requireCommand("cluster", "up", "--topology", topologyFile);
    const caFile = this.createPath("ca");
    this.urls = (await this.requireCommand("merchant", "endpoints", "--write-ca", caFile)).urls;
    this.agent = new https.Agent({ ca: readFileSync(caFile), keepAlive: true });
    this.nodes = (await this.requireCommand("cluster", "status")).nodes;
    this.sdk = await this.importSdk("index");
    this.network = await this.sdk.Network.load(this.networkFile);
    this.issuerKey = this.readKey(join(this.directory, "organizations/ledger/issuer.key"));
    this.ledger = new this.sdk.Ledger(this.network, { timeoutMillis: 90_000, readerKey: this.issuerKey });
    this.reversalKeyFile = join(this.directory, "organizations/acquirer/signing.key");
  }

  async stop() {
    for (const pid of this.pausedPids) process.kill(pid, "SIGCONT");
    await this.runCommand("cluster", "down");
  }

  async runCommand(...argumentList) {
    const result = await runProcess(this.launcher, [...argumentList, "--output", "json"], { env: this.environment });
    const line = `${result.stdout}\n${result.stderr}`.split("\n").find((text) => text.startsWith("{"));
    return { ...result, json: line && JSON.parse(line) };
  }

  async requireCommand(...argumentList) {
    const { exitCode, stdout, stderr, json } = await this.runCommand(...argumentList);
    if (exitCode !== 0) throw new Error(`signonce ${argumentList.join(" ")} exited with ${exitCode}: ${stdout} ${stderr}`);
    return json;
  }

  async awaitBatches(batchCount) {
    const endMillis = (await this.ledger.getTimeMillis()) + BigInt(batchCount) * this.network.batchIntervalMillis;
    const isSealed = await waitUntil(async () => (await this.ledger.getTimeMillis()) >= endMillis, 120_000);
    if (!isSealed) throw new Error(`the ledger did not seal batchCount=${batchCount} batches within 120 s`);
  }

  async pauseNodes(nodes, durationMillis) {
    const pids = nodes.map(this.readPid);
    for (const pid of pids) this.pausedPids.add(pid), process.kill(pid, "SIGSTOP");
    await sleep(durationMillis);
    for (const pid of pids) this.pausedPids.delete(pid), process.kill(pid, "SIGCONT");
  }

  killNodes = (nodes, ...options) => Promise.all(nodes.map((node) => this.requireCommand("cluster", "kill", node, ...options)));
  startStoppedNodes = () => this.requireCommand("cluster", "up");

  /** `status` is 0 if there was no response. */
  async callApi(gatewayIndex, apiKey, path, request, timeoutMillis = 10_000) {
    const sentAtMillis = Date.now();
    const headers = { authorization: `Bearer ${apiKey}`, "content-type": "application/json" };
    const options = { method: request ? "POST" : "GET", headers, agent: this.agent, signal: AbortSignal.timeout(timeoutMillis) };
    const response = await new Promise((resolveResponse) => {
      const handleError = (error) => resolveResponse({ status: 0, body: { error: { code: error.code, retryable: true } } });
      https
        .request(this.urls[gatewayIndex % this.urls.length] + path, options, (stream) => {
          stream.toArray().then((chunks) => {
            const text = Buffer.concat(chunks).toString();
            resolveResponse({ status: stream.statusCode, body: text.startsWith("{") ? JSON.parse(text) : text });
          }, handleError);
        })
        .on("error", handleError)
        .end(request && JSON.stringify(request));
    });
    this.onExchange({ gatewayIndex: gatewayIndex % this.urls.length, path, request, sentAtMillis, ...response });
    return response;
  }

  async callApiUntilFinal(apiKey, path, request, timeoutMillis = 90_000) {
    let [gatewayIndex, response] = [Math.floor(Math.random() * this.urls.length)];
    await waitUntil(async () => {
      response = await this.callApi(gatewayIndex++, apiKey, path, request);
      return !response.body.error?.retryable;
    }, timeoutMillis);
    return response;
  }

  async listPayments({ apiKey }) {
    const payments = [];
    let cursor;
    do {
      const { body } = await this.callApiUntilFinal(apiKey, `/v1/payments?limit=100${cursor ? `&cursor=${cursor}` : ""}`);
      payments.push(...body.payments);
      cursor = body.next_cursor;
    } while (cursor);
    return payments;
  }

  submitOperation = (key, operation) => this.ledger.submitOperation(this.sdk.signOperation(this.network.networkId, key, operation));
  issueFunds = (account, amount) => this.submitOperation(this.issuerKey, { kind: "issue", account, amount: BigInt(amount) });
  getBalance = async (account) => Number((await this.ledger.getAccount(account)).balance);
  encodePayment = (payment) => Buffer.from(this.sdk.encode(this.sdk.paymentCodec, payment)).toString("hex");
  decodePayment = (hex) => this.sdk.decode(this.sdk.paymentCodec, Buffer.from(hex, "hex"));
  computeSpendId = (payment) => this.sdk.computeSpendId(this.network.networkId, payment.signedSpend.spend);

  /** The owner's account and the unspent coins of its locks, as the ledger reports them. */
  async getHoldings(owner) {
    const locks = await this.ledger.getOwnerLocks(0, owner);
    return (await this.getBalance(owner)) + sumBy(locks, ({ lock, spentAmount }) => lock.amount - spentAmount);
  }

  async createMerchant() {
    const keyFile = this.createPath("merchant");
    const { merchant: account } = await this.requireCommand("merchant", "create", "--key-file", keyFile);
    const createApiKey = async (...options) => (await this.requireCommand("merchant", "api-key", "--merchant", account, ...options)).api_key;
    const [apiKey, terminalApiKey] = await Promise.all([createApiKey(), createApiKey("--terminal", 1)]);
    return { account, key: this.readKey(keyFile), apiKey, terminalApiKey };
  }

  async createWallet(amount, directory = this.createPath("wallet")) {
    const wallet = await this.sdk.Wallet.create(this.network, directory);
    await this.issueFunds(wallet.publicKey, amount);
    // The SDK documents `no_committee` as retryable. Cold guarantors on a busy machine cause it.
    const fundWallet = () => wallet.fund(BigInt(amount)).catch((error) => (error.code === "no_committee" ? undefined : Promise.reject(error)));
    if (!(await waitUntil(fundWallet, 60_000))) throw new Error(`no committee took a lock of amount=${amount} within 60 s`);
    await wallet.awaitPendingFunds();
    return Object.assign(wallet, { directory });
  }

  async createCommandWallet(amount) {
    const directory = this.createPath("wallet");
    const { public_key: publicKey } = await this.requireCommand("wallet", "create", "-w", directory);
    await this.issueFunds(publicKey, amount);
    const fundWallet = async () => (await this.runCommand("wallet", "fund", "--amount", amount, "-w", directory)).exitCode === 0;
    if (!(await waitUntil(fundWallet, 60_000))) throw new Error(`wallet fund --amount ${amount} failed for 60 s`);
    return { directory, publicKey };
  }

  /** Returns the body of `POST /v1/payments` for a new tap at terminal 1. */
  async signTap(wallet, merchant, amount) {
    const paymentId = { terminalId: 1n, nonce: generateHex(16) };
    const payment = await wallet.pay({ payee: merchant.account, amount: BigInt(amount), paymentId });
    return { payment: this.encodePayment(payment), payment_id: formatPaymentId(paymentId), amount };
  }
}

/** The table of reversal answers in the integration guide. */
export function isReversalDone({ status, body }) {
  const { code, param } = body.error ?? {};
  return status === 200 || status === 402 || ["payment_not_found", "body_too_large"].includes(code) || (status === 400 && param === "payment");
}
