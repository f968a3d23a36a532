// Records payments on a local 5-of-7 cluster under faults and cheating, then checks the record. Exits with 1 on a violation.
//   node system-tests/audit/payments.mjs [LOAD_SECONDS [COPIED_WALLET_COUNT]]
//   node system-tests/audit/payments.mjs --check RECORD_FILE
import { appendFileSync, cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { printVerdict } from "./check-record.mjs";
import { Cluster, checkoutDirectory, formatJson, generateHex, isReversalDone, runProcess, sleep, sumBy, waitUntil } from "./cluster.mjs";
import { requestVotes } from "./votes.mjs";

const FUNDED_AMOUNT = 5_000_000;
const REVERSAL_WINDOW_MILLIS = 5_000;
const readRecord = (file) => readFileSync(file, "utf8").trim().split("\n").map((line) => JSON.parse(line));
if (process.argv[2] === "--check") process.exit(printVerdict(readRecord(process.argv[3])) ? 0 : 1);

const cluster = new Cluster();
const recordFile = join(cluster.workDirectory, "record.jsonl");
const recordEvent = (type, fields) => appendFileSync(recordFile, `${formatJson({ type, timeMillis: Date.now(), ...fields })}\n`);
const recordError = (error) => recordEvent("error", { detail: error.stack });
const drawInteger = (bound) => Math.floor(Math.random() * bound);
const drawElement = (items) => items[drawInteger(items.length)];
const createAll = (count, create) => Promise.all(Array.from({ length: count }, create));
const logPhase = (name) => console.log(`${Math.round(performance.now() / 1000)} s: ${name}`);
const backgroundTasks = [];
const startTask = (promise) => backgroundTasks.push(promise.catch(recordError));
const acceptedTaps = [];
/** Reversals by terminals that restart only after the merchant has withdrawn its whole balance. */
const deferredReversals = [];
let endMillis;

async function repeatUntilEnd(meanDelayMillis, action) {
  while (Date.now() < endMillis) {
    await action().catch(recordError);
    await sleep(drawInteger(2 * meanDelayMillis));
  }
}

function recordTap(client, merchant, payment, fields) {
  const { owner, inputs } = payment.signedSpend.spend;
  const tap = { client, merchant: merchant.account, spendId: cluster.computeSpendId(payment), owner, inputs, ...fields };
  recordEvent("tap", tap);
  return tap;
}

/** Steps 5 and 6 of the integration guide, and then a resubmission at every gateway. */
async function reverseTap(merchant, request, spendId) {
  let [gatewayIndex, response] = [drawInteger(6)];
  const reversal = { payment: request.payment, payment_id: request.payment_id };
  const isDone = await waitUntil(async () => {
    response = await cluster.callApi(gatewayIndex++, merchant.terminalApiKey, "/v1/reversals", reversal, 4000);
    return isReversalDone(response);
  }, 100_000);
  if (!isDone) throw new Error(`the reversal of spendId=${spendId} is not done: ${formatJson(response)}`);
  if (response.status !== 200) return;
  await sleep(drawElement([0, 0, 0, 4000]));
  await createAll(6, async (_, index) => {
    const { status, body } = await cluster.callApi(index, merchant.terminalApiKey, "/v1/payments", request, 6000);
    recordEvent("resubmission", { spendId, status, answer: body.error?.code ?? body.status });
  });
}

/** Steps 1 to 4 of the integration guide. A crash loses the answer, and the reversal follows the restart. */
async function runHttpTap(wallet, merchant) {
  const isReplay = acceptedTaps.length > 0 && drawInteger(15) === 0;
  const earlierTap = acceptedTaps.findLast((tap) => tap.merchant === merchant && drawInteger(3) === 0) ?? acceptedTaps[0];
  const request = isReplay
    ? { ...earlierTap.request, payment_id: `1-${generateHex(16)}` }
    : await cluster.signTap(wallet, merchant, 1 + drawInteger(900));
  const crash = drawElement(["before_submission", "in_flight", "after_answer", "after_answer", ...Array(26).fill(undefined)]);
  const deadline = Date.now() + (crash === "in_flight" ? 2 + drawInteger(25) : 1500);
  let response = { status: 0, body: { error: { code: "not_sent", retryable: true } } };
  while (crash !== "before_submission" && response.body.error?.retryable && Date.now() < deadline) {
    const timeoutMillis = Math.max(1, Math.min(500, deadline - Date.now()));
    response = await cluster.callApi(drawInteger(6), merchant.terminalApiKey, "/v1/payments", request, timeoutMillis);
    if (response.body.error?.retryable && !crash) await sleep(30);
  }
  const isAccepted = response.body.status === "accepted" && (isReplay || !crash);
  const answer = response.body.error?.code ?? response.body.status;
  const { spendId, owner } = recordTap("http", merchant, cluster.decodePayment(request.payment), { amount: request.amount, isAccepted, isReplay, answer, crash });
  if (isAccepted) acceptedTaps.push({ merchant, request, spendId, owner, id: response.body.id, timeMillis: Date.now() });
  else if (crash === "after_answer" && drawInteger(2) === 0) deferredReversals.push(() => reverseTap(merchant, request, spendId));
  else startTask(sleep(crash === "after_answer" ? drawElement([0, 2000, 6000, 15_000]) : 0).then(() => reverseTap(merchant, request, spendId)));
}

/** Two copies of a wallet sign overlapping taps, and four operators vote for the larger one and three for the other. */
async function forceSplit(devices, merchant) {
  const requests = [await cluster.signTap(devices[0], merchant, 272), await cluster.signTap(devices[1], merchant, 71)];
  const transport = new cluster.sdk.TlsTransport();
  await Promise.all([[0, 1, 2, 3], [4, 5, 6]].map((operatorIndexes, index) => requestVotes(cluster, transport, requests[index], operatorIndexes)));
  const taps = [];
  for (const request of requests) {
    // Fewer than k operators name the other spend, so no repetition makes the refusal final.
    let body;
    await waitUntil(async () => {
      ({ body } = await cluster.callApi(drawInteger(6), merchant.terminalApiKey, "/v1/payments", request));
      return !body.error?.retryable || body.error.reason !== undefined;
    }, 90_000);
    const fields = { amount: request.amount, isAccepted: body.status === "accepted", answer: `${body.error?.code}:${body.error?.reason}` };
    taps.push(recordTap("http", merchant, cluster.decodePayment(request.payment), fields));
  }
  await Promise.all(requests.map((request, index) => reverseTap(merchant, request, taps[index].spendId)));
  const [{ lockId, amount }] = taps[0].inputs;
  let releasedAmount;
  await waitUntil(async () => {
    releasedAmount = sumBy(await cluster.ledger.getOwnerLocks(0, taps[0].owner), ({ spentAmount }) => spentAmount);
    return releasedAmount >= amount;
  }, 60_000);
  recordEvent("split", { lockId, amount, releasedAmount, answers: taps.map(({ answer }) => answer).join() });
}

async function runTypeScriptTap(wallet, merchant, terminal) {
  const amount = 1 + drawInteger(900);
  const invoice = terminal.beginTap(BigInt(amount));
  const isReplay = terminal.previousPayment !== undefined && drawInteger(10) === 0;
  const payment = isReplay ? terminal.previousPayment : await wallet.pay(invoice);
  const outcome = await terminal.submit(invoice, payment, { timeoutMillis: drawInteger(8) === 0 ? 2 + drawInteger(30) : 1000 });
  recordTap("typescript", merchant, payment, { amount, isAccepted: outcome.kind === "accepted", isReplay, answer: outcome.code ?? outcome.kind });
  terminal.previousPayment = payment;
}

async function runJavaTaps(wallet, merchant) {
  const [javaFile] = cluster.readJavaArguments("watchtower-0");
  const options = ["--enable-native-access=ALL-UNNAMED", "-Xmx512m", "-cp", join(checkoutDirectory, "cli/target/lib/*"), join(import.meta.dirname, "JavaTerminal.java")];
  const argumentList = [cluster.networkFile, wallet.directory, cluster.createPath("terminal"), merchant.terminalApiKey, endMillis];
  const { exitCode, stdout, stderr } = await runProcess(javaFile, [...options, ...argumentList], { maxBuffer: 2 ** 28, timeout: 0 });
  for (const line of stdout.split("\n").filter((text) => text.startsWith('{"payment"'))) {
    const { payment, ...fields } = JSON.parse(line);
    recordTap("java", merchant, cluster.decodePayment(payment), fields);
  }
  if (exitCode !== 0) throw new Error(`the Java terminal exited with ${exitCode}: ${stderr.slice(-1500)}`);
}

async function runCommandTap(wallet, merchant, apiKeyFile, timeoutMillis = drawElement([150, 2000, 2000])) {
  const amount = 1 + drawInteger(900);
  const options = ["--amount", amount, "--api-key-file", apiKeyFile, "--timeout-ms", timeoutMillis];
  const { exitCode, json } = await cluster.runCommand("wallet", "pay", "-w", wallet.directory, ...options);
  const fields = { merchant: merchant.account, owner: wallet.publicKey, spendId: json?.spend_id, amount, answer: json };
  recordEvent("tap", { client: "command", isAccepted: exitCode === 0, ...fields });
}

async function refundTap(tap) {
  const request = { refund_id: generateHex(8), amount: 1 + drawInteger(tap.request.amount) };
  const sendRefund = () => cluster.callApiUntilFinal(tap.merchant.apiKey, `/v1/payments/${tap.id}/refunds`, request);
  // Two gateways get the same refund at once. It has taken effect if either says so.
  const responses = await Promise.all([sendRefund(), sendRefund()]);
  const { status, body } = responses.find((response) => response.status === 200) ?? responses[0];
  if (body.error?.retryable) throw new Error(`the refund of spendId=${tap.spendId} has no final answer: ${formatJson(body)}`);
  const fields = { spendId: tap.spendId, owner: tap.owner, merchant: tap.merchant.account, amount: request.amount };
  recordEvent("refund", { ...fields, status, answer: body.error?.code ?? body.status });
}

async function repeatTap({ merchant, request, spendId }) {
  const { status, body } = await cluster.callApi(drawInteger(6), merchant.terminalApiKey, "/v1/payments", request, 3000);
  if (!body.error?.retryable) recordEvent("repetition", { spendId, status, answer: body.error?.code });
}

async function withdrawBalance(merchant) {
  const { balance, reservedAmount } = await cluster.ledger.getAccountDetails(merchant.account);
  for (const amount of [balance, balance - reservedAmount].filter((value) => value > 0n)) {
    const { outcome } = await cluster.submitOperation(merchant.key, { kind: "transfer", payee: cluster.issuerKey.publicKey, amount });
    recordEvent("withdrawal", { merchant: merchant.account, amount, outcome });
  }
}

/** A merchant must not be able to prevent reversals by registering a key of its own. */
async function replaceReversalKey(merchant) {
  const key = new cluster.sdk.SigningKey(generateHex(32)).publicKey;
  const { outcome } = await cluster.submitOperation(merchant.key, { kind: "registerReversalKey", key });
  recordEvent("key_replacement", { outcome });
}

/** Runs the faults of one role in turn. Each ends when its nodes are ready, so no group loses two disks at once. */
function injectFaults(role, meanDelayMillis, faults) {
  let index = 0;
  return repeatUntilEnd(meanDelayMillis, async () => {
    const [action, nodes] = faults[index++ % faults.length];
    if (action === "wipe" && index > faults.length && role === "guarantor") return;
    recordEvent("fault", { role, action, nodes });
    if (action === "pause") return cluster.pauseNodes(nodes, 2000 + drawInteger(2000));
    await cluster.killNodes(nodes, ...(action === "wipe" ? ["--wipe"] : []));
    await sleep(drawInteger(2000));
    await Promise.all(nodes.map((node) => cluster.requireCommand("cluster", "restart", node)));
  });
}

function injectAllFaults() {
  const listNodes = (...prefixes) => cluster.nodes.map(({ name }) => name).filter((name) => prefixes.some((prefix) => name.startsWith(prefix)));
  const drawNode = (prefix) => [drawElement(listNodes(prefix))];
  const listGuarantorFaults = (indexes) =>
    indexes.flatMap((index) => ["wipe", "pause", "kill"].map((action) => [action, drawNode(`operator-${index}`)]));
  const outage = ["pause", listNodes("operator-4", "operator-5", "operator-6")];
  return Promise.all([
    injectFaults("guarantor", 1500, [...listGuarantorFaults([0]), ["kill", listNodes("operator-2")], ...listGuarantorFaults([1, 2, 3])]),
    injectFaults("guarantor", 3000, [outage, ...listGuarantorFaults([4]), outage, ...listGuarantorFaults([5]), outage, ...listGuarantorFaults([6])]),
    injectFaults("gateway", 2000, [
      ["wipe", ["gateway-0-0"]], ["pause", listNodes("gateway")], ["kill", listNodes("gateway-1")], ["wipe", ["gateway-0-1"]],
      ["wipe", ["gateway-0-2"]], ["pause", drawNode("gateway")], ["wipe", drawNode("gateway-1")], ["kill", drawNode("gateway")],
    ]),
    injectFaults("ledger", 7000, [
      ["pause", ["ledger-1-0"]], ["wipe", ["ledger-0-0"]], ["kill", ["ledger-1-0"]], ["wipe", ["ledger-1-1"]],
      ["kill", listNodes("ledger")], ["wipe", ["ledger-1-0"]], ["pause", ["ledger-0-1"]],
    ]),
    injectFaults("watchtower", 8000, [["kill", ["watchtower-0"]], ["pause", ["watchtower-1"]], ["wipe", ["watchtower-1"]]]),
  ]);
}

async function synchronizeWallet(wallet) {
  if (wallet.synchronize) return wallet.synchronize();
  const { spendable, pending, unsettled, account, awaiting_reclaim, waiting_ranges } = await cluster.requireCommand("wallet", "sync", "-w", wallet.directory);
  return { spendable, pending, unsettled, account, awaitingReclaim: awaiting_reclaim, waitingRanges: waiting_ranges };
}

async function recordSnapshot(merchants, wallets, issuedAmount) {
  const readMerchant = async (merchant) => {
    const fetchBody = async (path) => (await cluster.callApiUntilFinal(merchant.apiKey, path)).body;
    const settlement = await fetchBody("/v1/settlement");
    const middleHeight = settlement.confirmed_height >> 1;
    const ranges = [`to_height=${middleHeight}`, `from_height=${middleHeight + 1}&to_height=${settlement.confirmed_height}`];
    const reports = await Promise.all(ranges.map((range) => fetchBody(`/v1/settlement/report?${range}`)));
    return { account: merchant.account, issuedAmount, settlement, reports, payments: await cluster.listPayments(merchant) };
  };
  const readShopper = async (wallet) => {
    const { publicKey: owner, isCopied } = wallet;
    return { owner, isCopied, fundedAmount: FUNDED_AMOUNT, balance: await synchronizeWallet(wallet), holdings: await cluster.getHoldings(owner) };
  };
  recordEvent("snapshot", { merchants: await Promise.all(merchants.map(readMerchant)), shoppers: await Promise.all(wallets.map(readShopper)) });
}

/** Each of `copiedWalletCount` wallets starts with a forced split, and then pays from two devices at once. */
async function runAudit(loadSeconds, copiedWalletCount) {
  logPhase(`starting the cluster in ${cluster.workDirectory}`);
  await cluster.start({ gateway_groups: 2, settings: { ledger: { reversal_window_millis: REVERSAL_WINDOW_MILLIS } } });
  cluster.onExchange = (exchange) => exchange.request && recordEvent("http", exchange);
  const [merchants, wallets, commandWallets] = await Promise.all([
    createAll(5, () => cluster.createMerchant()),
    createAll(20, () => cluster.createWallet(FUNDED_AMOUNT)),
    createAll(3, () => cluster.createCommandWallet(FUNDED_AMOUNT)),
  ]);
  const [, , withdrawingMerchant, keyReplacingMerchant, commandMerchant] = merchants;
  const shops = merchants.slice(0, 4);
  const walletCopies = [];
  for (const [index, { directory }] of wallets.slice(0, copiedWalletCount).entries()) {
    await wallets[index].close();
    cpSync(directory, `${directory}-copy`, { recursive: true });
    wallets[index] = Object.assign(await cluster.sdk.Wallet.open(cluster.network, directory), { isCopied: true });
    walletCopies.push(await cluster.sdk.Wallet.open(cluster.network, `${directory}-copy`));
  }
  const honestWallets = wallets.slice(copiedWalletCount);
  const terminals = await Promise.all(shops.map((shop) => cluster.sdk.Terminal.open(cluster.network, cluster.createPath("terminal"), shop.terminalApiKey)));
  const apiKeyFile = cluster.createPath("api-key");
  writeFileSync(apiKeyFile, commandMerchant.terminalApiKey, { mode: 0o600 });
  const synchronizeQuietly = (wallet) => wallet.synchronize().catch((error) => (error.retryable ? undefined : Promise.reject(error)));

  logPhase("forcing splits");
  await Promise.all(walletCopies.map((copy, index) => forceSplit([wallets[index], copy], shops[0])));

  logPhase("load and faults");
  endMillis = Date.now() + 1000 * loadSeconds;
  await Promise.all([
    ...[...wallets, ...walletCopies].flatMap((wallet) => [
      repeatUntilEnd(honestWallets.includes(wallet) ? 250 : 1000, () => {
        const index = drawInteger(shops.length);
        return drawInteger(3) === 0 ? runTypeScriptTap(wallet, shops[index], terminals[index]) : runHttpTap(wallet, shops[index]);
      }),
      repeatUntilEnd(5000, () => synchronizeQuietly(wallet)),
    ]),
    runJavaTaps(commandWallets[0], withdrawingMerchant).catch(recordError),
    runJavaTaps(commandWallets[1], keyReplacingMerchant).catch(recordError),
    repeatUntilEnd(500, () => runCommandTap(commandWallets[2], commandMerchant, apiKeyFile)),
    repeatUntilEnd(200, async () => {
      const tap = drawElement(drawElement([acceptedTaps, acceptedTaps.slice(-100)]));
      if (tap) startTask(refundTap(tap));
    }),
    repeatUntilEnd(200, async () => {
      const tap = drawElement(acceptedTaps.slice(-200));
      if (tap && Date.now() - tap.timeMillis < 30_000) await repeatTap(tap);
    }),
    repeatUntilEnd(2000, async () => {
      const [wallet, { publicKey: recipient }, amount] = [drawElement(honestWallets), drawElement(honestWallets), 1 + drawInteger(900)];
      const isUnsigned = (error) => error.code === "no_committee" || error.retryable;
      const outcome = await wallet.send(recipient, BigInt(amount), { requestId: crypto.randomUUID() }).catch((error) => (isUnsigned(error) ? { kind: "refused" } : Promise.reject(error)));
      recordEvent("wallet_transfer", { owner: wallet.publicKey, recipient, amount, answer: outcome.kind });
    }),
    repeatUntilEnd(300, () => withdrawBalance(withdrawingMerchant)),
    repeatUntilEnd(1000, () => replaceReversalKey(keyReplacingMerchant)),
    sleep(5000).then(injectAllFaults),
  ]);

  logPhase("waiting for reversals and recoveries");
  let isDraining = true;
  const withdrawals = waitUntil(() => withdrawBalance(withdrawingMerchant).then(() => !isDraining), 120_000);
  while (backgroundTasks.length > 0) await Promise.all(backgroundTasks.splice(0));
  await Promise.all(terminals.map((terminal) => terminal.awaitReversals(60_000)));
  isDraining = false;
  await withdrawals;
  await waitUntil(async () => (await cluster.ledger.getAccountDetails(withdrawingMerchant.account)).reservedAmount === 0n, 20_000);
  await withdrawBalance(withdrawingMerchant);
  await Promise.all(acceptedTaps.filter((tap) => tap.merchant === withdrawingMerchant).slice(-5).map(refundTap));
  await Promise.all(deferredReversals.map((reverse) => reverse()));
  // The command's terminal resumes its reversals only in the next `wallet pay`.
  await runCommandTap(commandWallets[2], commandMerchant, apiKeyFile, 5000);
  const allWallets = [...wallets, ...commandWallets];
  await waitUntil(async () => {
    const balances = await Promise.all([...allWallets, ...walletCopies].map(synchronizeWallet));
    return balances.every(({ pending, unsettled }) => Number(pending) + Number(unsettled) === 0);
  }, 45_000);
  await cluster.awaitBatches(4);
  await recordSnapshot(merchants, allWallets, 0);
  await Promise.all(merchants.map(({ account }) => cluster.issueFunds(account, FUNDED_AMOUNT)));
  await sleep(5000);
  await recordSnapshot(merchants, allWallets, FUNDED_AMOUNT);
}

for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => cluster.stop().then(() => process.exit(130)));
await runAudit(Number(process.argv[2] ?? 120), Number(process.argv[3] ?? 3)).catch(recordError);
await cluster.stop();
const hasPassed = printVerdict(readRecord(recordFile));
if (hasPassed) rmSync(cluster.directory, { recursive: true });
logPhase(`the record is ${recordFile}`);
process.exit(hasPassed ? 0 : 1);
