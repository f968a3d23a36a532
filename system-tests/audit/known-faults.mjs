// Runs the steps of known faults against this built checkout, and prints what a user observes. Exits with 1 if a case fails.
//   node system-tests/audit/known-faults.mjs honest|variants|expiry|dishonest [CASE_PATTERN]
import { spawn } from "node:child_process";
import { rmSync } from "node:fs";
import { resolve } from "node:path";
import { checkoutDirectory, sleep, waitUntil } from "./cluster.mjs";
import { CONCURRENT_CASES, SEQUENTIAL_CASES } from "./fault-cases.mjs";
import { cluster, collectVotes, describeAnswer, hasFailed, listNodes, payMerchant, refundPayment, reverseTap, runCase, signRange, submitBondOperation, submitCertificate, submitTap, suiteName } from "./steps.mjs";
import { EXPIRY_CASES, runIdleCommitteeCase, VARIANT_CASES } from "./variant-cases.mjs";

const runConcurrently = (cases) => Promise.all(Object.entries(cases).map(([name, run]) => runCase(name, run)));
const HONEST_TOPOLOGY = { nodes_per_operator: 1, gateway_groups: 2, settings: { ledger: { reversal_window_millis: 10_000 } } };

async function runHonestSuite() {
  await cluster.start(HONEST_TOPOLOGY);
  await runConcurrently(CONCURRENT_CASES);
  for (const [name, run] of Object.entries(SEQUENTIAL_CASES)) await runCase(name, run);
}

async function runVariantSuite() {
  await cluster.start(HONEST_TOPOLOGY);
  await runConcurrently(VARIANT_CASES);
  await runCase("bonded committee without nodes", runIdleCommitteeCase);
}

async function runExpirySuite() {
  await cluster.start({ nodes_per_operator: 1, accept_margin_millis: 10_000, lock_lifetime_millis: 45_000 });
  await runConcurrently(EXPIRY_CASES);
}

/** Operator 0 of a 3-of-5 committee equivocates, and has a bond of 200,000. The cases depend on one another. */
async function runDishonestSuite() {
  const ledgerSettings = { claim_window_millis: 8000, genesis_min_bond: 0 };
  await cluster.start({ nodes_per_operator: 1, committee_size: 5, threshold: 3, settings: { ledger: ledgerSettings } });
  const javaArguments = cluster.readJavaArguments("operator-0-0");
  const libraryDirectory = resolve(checkoutDirectory, "cli/target/lib");
  await cluster.killNodes(["operator-0-0"]);
  const mainArguments = ["org.signonce.testkit.adversary.DishonestGuarantorMain", javaArguments.at(-1), "equivocating"];
  const classPath = `${libraryDirectory}/*:${libraryDirectory}/bench/*`;
  const equivocator = spawn(javaArguments[0], [...javaArguments.slice(1, -2), "-cp", classPath, ...mainArguments], { stdio: "ignore" });
  process.on("exit", () => equivocator.kill("SIGKILL"));
  const wallets = await Promise.all([1000, 1000, 100_000, 10_000_000, 1000, 1000, 1000].map((amount) => cluster.createWallet(amount)));
  const merchants = await Promise.all([0, 1, 2, 3].map(() => cluster.createMerchant()));
  await cluster.issueFunds(cluster.issuerKey.publicKey, 200_000);
  await submitBondOperation(cluster.issuerKey, cluster.network.committees[0].operators[0], 200_000);
  const { admin_port } = cluster.nodes.find(({ name }) => name === "operator-0-0");
  await waitUntil(() => fetch(`http://127.0.0.1:${admin_port}/readyz`).then(({ ok }) => ok, () => false), 60_000);
  await payMerchant(wallets[5], merchants[3], 1);
  await cluster.killNodes(listNodes("watchtower"));
  const certifyToOwner = async (wallet, offset, amount, voters) => collectVotes(await signRange(wallet, wallet.publicKey, offset, amount), voters);

  await runCase("settled coins again after 5 s, at 3-of-5", async () => {
    const tap = await signRange(wallets[0], merchants[3].account, 0, 1000);
    await submitCertificate(await certifyToOwner(wallets[0], 0, 500, [0, 1, 2]));
    await sleep(5000);
    // An acceptance would convict the operator before the other cases, so this asks the honest operators directly.
    const answer = await collectVotes(tap, [0, 3, 4]).then(() => "quorum", () => "refused");
    return [answer === "refused", answer];
  });

  const claimedTap = await signRange(wallets[6], merchants[3].account, 0, 1000);
  const certificates = [
    await certifyToOwner(wallets[6], 0, 1000, [0, 1, 2]),
    await collectVotes(claimedTap, [0, 3, 4]),
    await certifyToOwner(wallets[1], 0, 1000, [0, 1, 2]),
    await certifyToOwner(wallets[2], 0, 1, [0, 1, 2]),
    await certifyToOwner(wallets[2], 99_999, 1, [0, 3, 4]),
    await certifyToOwner(wallets[3], 0, 10_000_000, [0, 1, 2]),
    await certifyToOwner(wallets[3], 0, 10_000_000, [0, 3, 4]),
  ];
  const taps = [
    await signRange(wallets[1], merchants[0].account, 0, 1000),
    await signRange(wallets[2], merchants[1].account, 1, 99_999),
    await signRange(wallets[2], merchants[2].account, 0, 99_999),
  ];
  await certifyToOwner(wallets[4], 0, 1000, [0, 1, 2]);
  const respend = await signRange(wallets[4], merchants[3].account, 0, 1000);
  // The gateways accept while the ledger is down, and are paused until the owner's certificates have settled.
  await cluster.killNodes(listNodes("ledger"));
  const answers = await Promise.all(taps.map((tap, index) => cluster.callApiUntilFinal(merchants[index].terminalApiKey, "/v1/payments", tap, 5000)));
  const gatewayPids = listNodes("gateway").map(cluster.readPid);
  for (const pid of gatewayPids) cluster.pausedPids.add(pid), process.kill(pid, "SIGSTOP");
  await Promise.all(listNodes("ledger").map((node) => cluster.requireCommand("cluster", "restart", node)));
  for (const certificate of certificates) await submitCertificate(certificate);
  for (const pid of gatewayPids) cluster.pausedPids.delete(pid), process.kill(pid, "SIGCONT");
  await sleep(5000);
  const readBalances = () => Promise.all(merchants.slice(0, 3).map(({ account }) => cluster.getBalance(account)));
  const lockPayments = await readBalances();
  await runCase("partial overlap", async () => [lockPayments[1] + lockPayments[2] === 99_998, { answers: answers.map(describeAnswer), lockPayments }]);
  await runCase("claim in the list, the report and the settlement", async () => {
    const fetchBody = async (path) => (await cluster.callApiUntilFinal(merchants[0].apiKey, path)).body;
    const listed = (await cluster.listPayments(merchants[0])).map(({ status, paid_amount }) => `${status} ${paid_amount}`);
    const isReported = (await fetchBody("/v1/settlement/report")).includes(answers[0].body.spend_id);
    const { claims } = await fetchBody("/v1/settlement");
    return [listed.length === 1 && isReported && claims.claim_count === 1, { answer: describeAnswer(answers[0]), listed, isReported, claims }];
  });
  await cluster.awaitBatches(9);
  await runCase("the owner's own claims", async () => {
    const balances = await readBalances();
    return [balances.join() === "1000,99999,99999", { balances, ownerClaimPayment: (await cluster.getBalance(wallets[3].publicKey)) - 10_000_000 }];
  });
  await runCase("refund and reversal of paid claims", async () => {
    const before = await cluster.getHoldings(wallets[2].publicKey);
    const results = [await refundPayment(merchants[1], answers[1].body.id, 500), await reverseTap(merchants[1], taps[1]), await reverseTap(merchants[2], taps[2])];
    await cluster.awaitBatches(4);
    const [balances, returnedAmount] = [await readBalances(), (await cluster.getHoldings(wallets[2].publicKey)) - before];
    const listed = (await cluster.listPayments(merchants[1])).map((payment) => ({ ...payment, id: undefined, spend_id: undefined, payment_id: undefined }));
    return [balances.join() === "1000,0,0" && returnedAmount === 199_998, { answers: results.map(describeAnswer), balances, returnedAmount, listed }];
  });

  await Promise.all(listNodes("watchtower").map((node) => cluster.requireCommand("cluster", "restart", node)));
  await sleep(6000);
  await runCase("first submission of a spend that is already a claim", async () => {
    const answer = describeAnswer(await submitTap(merchants[3], claimedTap));
    return [answer !== "accepted", answer];
  });
  await cluster.killNodes([...listNodes("watchtower"), ...listNodes("ledger")]);
  for (const [name, options] of [["gateway restarted after a conviction", []], ["gateway with an empty disk", ["--wipe"]]]) {
    await runCase(name, async () => {
      await cluster.killNodes(["gateway-0-0"], ...options);
      await cluster.requireCommand("cluster", "restart", "gateway-0-0");
      const control = describeAnswer(await submitTap(merchants[3], await cluster.signTap(wallets[5], merchants[3], 1)));
      const answer = describeAnswer(await submitTap(merchants[3], respend));
      return [control === "accepted" && answer !== "accepted", { control, answer }];
    });
  }
}

for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => cluster.stop().then(() => process.exit(130)));
try {
  await { honest: runHonestSuite, variants: runVariantSuite, expiry: runExpirySuite, dishonest: runDishonestSuite }[suiteName]();
} finally {
  await cluster.stop();
}
if (!hasFailed) rmSync(cluster.directory, { recursive: true });
process.exit(hasFailed ? 1 : 0);
