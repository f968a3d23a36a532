import { cpSync, mkdirSync, readdirSync, readFileSync, rmSync, statSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { checkoutDirectory, formatJson, generateHex, isReversalDone, runProcess, sleep, sumBy, waitUntil } from "./cluster.mjs";
import { cluster, collectVotes, createParties, describeAnswer, generateKey, listNodes, payMerchant, refundPayment, registerIdleOperator, registerReversalKey, reverseTap, signRange, signWithCommand, submitBondOperation, submitCertificate, submitTap, synchronizeCommandWallet, transferFunds } from "./steps.mjs";

/** Further instances of each kind of fault. They stop no node. */
export const VARIANT_CASES = {
  async "batch with duplicates and a replay"() {
    const [wallet, merchant] = await createParties(1000);
    const tap = await cluster.signTap(wallet, merchant, 100);
    const payments = [tap, tap, { ...tap, payment_id: `1-${generateHex(16)}` }, { ...tap, amount: 101 }];
    const { body } = await cluster.callApi(0, merchant.terminalApiKey, "/v1/payment-batches", { payments });
    const answers = body.results.map((result) => result.error?.code ?? result.payment.status);
    await cluster.awaitBatches(4);
    const balance = await cluster.getBalance(merchant.account);
    return [balance === 100 && answers.join() === "accepted,accepted,wrong_payment_id,wrong_amount", { answers, balance }];
  },
  async "submission after the guarantors have forgotten the spend"() {
    const [wallet, merchant] = await createParties(1000);
    const paidTaps = [];
    for (const amount of [100, 110, 120]) paidTaps.push((await payMerchant(wallet, merchant, amount)).tap);
    const voidedTap = await cluster.signTap(wallet, merchant, 50);
    await Promise.all([reverseTap(merchant, voidedTap), reverseTap(merchant, paidTaps[0])]);
    for (const delayMillis of [0, 65_000]) {
      await sleep(delayMillis);
      for (let index = 0; index < 20; index++) await submitTap(merchant, await cluster.signTap(wallet, merchant, 1));
    }
    await sleep(5000);
    await reverseTap(merchant, paidTaps[1]);
    const answers = (await Promise.all([voidedTap, ...paidTaps].map((tap) => submitTap(merchant, tap, 4)))).map(describeAnswer);
    return [answers.indexOf("accepted") === 3, answers];
  },
  async "a debt does not use the reserve of another payment"() {
    const [[wallet, merchant], otherWallet] = await Promise.all([createParties(300), cluster.createWallet(300)]);
    const { tap } = await payMerchant(wallet, merchant, 300);
    await waitUntil(async () => (await transferFunds(merchant, 300)) === "applied", 30_000);
    await reverseTap(merchant, tap);
    const { id } = await payMerchant(otherWallet, merchant, 300);
    await sleep(2000);
    const answer = describeAnswer(await refundPayment(merchant, id, 300));
    await cluster.awaitBatches(4);
    const holdings = await Promise.all([wallet, otherWallet].map(({ publicKey }) => cluster.getHoldings(publicKey)));
    return [answer === "refunded" && holdings.join() === "0,300", { answer, holdings }];
  },
  async "late refunds race one another and a withdrawal"() {
    const merchant = await cluster.createMerchant();
    const wallets = await Promise.all([0, 1, 2, 3].map(() => cluster.createWallet(1000)));
    const payments = await Promise.all(wallets.map((wallet) => payMerchant(wallet, merchant, 1000)));
    await waitUntil(async () => (await transferFunds(merchant, 4000)) === "applied", 30_000);
    let [refundCount, withdrawalCount] = [0, 0];
    for (let round = 0; round < 30; round++) {
      await cluster.issueFunds(merchant.account, 10);
      await Promise.all([
        ...payments.map(async ({ id }) => {
          const { status } = await cluster.callApiUntilFinal(merchant.apiKey, `/v1/payments/${id}/refunds`, { refund_id: `${round}`, amount: 10 });
          if (status === 200) refundCount++;
        }),
        sleep(3 * round).then(async () => (await transferFunds(merchant, 10)) === "applied" && withdrawalCount++),
      ]);
    }
    await cluster.awaitBatches(5);
    const receivedAmount = sumBy(await Promise.all(wallets.map(({ publicKey }) => cluster.getHoldings(publicKey))), Number);
    const balance = await cluster.getBalance(merchant.account);
    return [receivedAmount === 10 * refundCount && balance + receivedAmount + 10 * withdrawalCount === 300, { refundCount, withdrawalCount, receivedAmount, balance }];
  },
  async "key registered and replaced in one batch"() {
    const wallet = await cluster.createWallet(1000);
    const results = [];
    for (let index = 0; index < 6; index++) {
      const key = generateKey();
      const { api_key } = await cluster.requireCommand("merchant", "api-key", "--offline", "--merchant", key.publicKey);
      const merchant = { account: key.publicKey, key, terminalApiKey: api_key };
      const tap = await cluster.signTap(wallet, merchant, 10);
      const startTimeMillis = await cluster.ledger.getTimeMillis();
      while ((await cluster.ledger.getTimeMillis()) === startTimeMillis) await sleep(20);
      const first = await registerReversalKey(merchant, cluster.readKey(cluster.reversalKeyFile).publicKey);
      const answer = describeAnswer(await submitTap(merchant, tap));
      const second = await registerReversalKey(merchant, generateKey().publicKey);
      await cluster.awaitBatches(3);
      // The ledger must take the reversal at once. The wait for the guarantors' marks does not depend on the key.
      let reversal = describeAnswer(await reverseTap(merchant, tap, 3, 4000));
      if (reversal === "reversal_not_final") reversal = describeAnswer(await reverseTap(merchant, tap, 3));
      results.push({ isOneBatch: first.height === second.height, answer, reversal });
    }
    return [results.every(({ answer, reversal }) => answer !== "accepted" || reversal === "refund_due"), results.map((result) => Object.values(result).join(" "))];
  },
  async "each file of a wallet damaged, truncated or deleted"() {
    const [[wallet, merchant], commandWallet] = await Promise.all([createParties(5000), cluster.createCommandWallet(5000)]);
    await cluster.signTap(wallet, merchant, 100);
    await wallet.close();
    // The second open moves the log into a table file.
    const reopenedWallet = await cluster.sdk.Wallet.open(cluster.network, wallet.directory);
    await cluster.signTap(reopenedWallet, merchant, 100);
    await reopenedWallet.close();
    for (let index = 0; index < 2; index++) await signWithCommand(commandWallet.directory, merchant, 100);
    const signers = {
      async typescript(directory) {
        const copy = await cluster.sdk.Wallet.open(cluster.network, directory);
        return cluster.signTap(copy, merchant, 1).finally(() => copy.close());
      },
      java: (directory) => signWithCommand(directory, merchant, 1),
    };
    const damages = {
      flip: (file) => writeFileSync(file, readFileSync(file).map((byte, index, bytes) => (index === bytes.length >> 1 ? byte ^ 1 : byte))),
      halve: (file) => writeFileSync(file, readFileSync(file).subarray(0, statSync(file).size >> 1)),
      empty: (file) => writeFileSync(file, ""),
      delete: (file) => rmSync(file, { recursive: true }),
    };
    const [reusedNames, counts] = [[], { typescript: 0, java: 0 }];
    for (const [sdkName, { directory }] of [["typescript", wallet], ["java", commandWallet]]) {
      for (const fileName of readdirSync(directory, { recursive: true }).filter((name) => !/^(owner\.key|.*\.json)$/.test(name))) {
        for (const [damageName, damage] of Object.entries(damages)) {
          if (statSync(join(directory, fileName)).isDirectory() && damageName !== "delete") continue;
          const copy = cluster.createPath("damaged");
          cpSync(directory, copy, { recursive: true });
          damage(join(copy, fileName));
          const { payment } = await signers[sdkName](copy).catch(() => ({}));
          counts[sdkName]++;
          if (payment && cluster.decodePayment(payment).signedSpend.spend.inputs[0].offset < 200n) reusedNames.push(`${sdkName} ${damageName} ${fileName}`);
        }
      }
    }
    return [reusedNames.length === 0, { reusedNames, counts }];
  },
  async "TypeScript process copies its open wallet"() {
    const { directory } = await cluster.createWallet(1000);
    cpSync(directory, `${directory}-backup`, { recursive: true, filter: (path) => !statSync(path).isSocket() });
    const script = `const sdk = await import(${formatJson(join(cluster.sdkDirectory, "target/src/index.js"))});
      await sdk.Wallet.open(await sdk.Network.load(process.argv[1]), process.argv[2]); process.exit(0);`;
    const { exitCode } = await runProcess(process.execPath, ["--input-type=module", "-e", script, cluster.networkFile, directory]);
    return [exitCode !== 0, exitCode === 0 ? "opened" : "refused"];
  },
  async "two openers of a Java wallet"() {
    const { directory } = await cluster.createCommandWallet(1000);
    symlinkSync(directory, `${directory}-link`);
    const options = ["--enable-native-access=ALL-UNNAMED", "-cp", join(checkoutDirectory, "cli/target/lib/*"), join(import.meta.dirname, "JavaOpeners.java")];
    const { stdout, stderr } = await runProcess(cluster.readJavaArguments("watchtower-0")[0], [...options, cluster.networkFile, directory, cluster.launcher], { env: cluster.environment });
    return [stdout.includes("refused") && !stdout.includes("opened"), stdout || stderr.slice(-500)];
  },
  async "overlap of two spends that both conflict with settled ones"() {
    const [wallet, merchant] = await Promise.all([cluster.createCommandWallet(1000), cluster.createMerchant()]);
    const voteForRange = async (offset, amount, voters) => collectVotes(await signRange(wallet, merchant.account, offset, amount), voters);
    const { length } = cluster.network.committees[0].operators;
    const operatorIndexes = Array.from({ length }, (_, index) => index);
    await submitCertificate(await voteForRange(0, 100, operatorIndexes.slice(0, -2)));
    await voteForRange(50, 100, operatorIndexes.slice(-2));
    await submitCertificate(await voteForRange(150, 150, operatorIndexes.slice(2)));
    await voteForRange(100, 100, [0, 1]);
    const [, balance] = await synchronizeCommandWallet(wallet.directory, 750);
    return [balance.spendable + balance.account === 750 && balance.awaiting_reclaim === 0, balance];
  },
  async "two payers of one bond"() {
    const [operator, payers] = [await registerIdleOperator("shared"), [generateKey(), generateKey()]];
    for (const [index, payer] of payers.entries()) {
      await cluster.issueFunds(payer.publicKey, 1000 + index);
      await submitBondOperation(payer, operator, 1000 + index);
    }
    await cluster.awaitBatches(3);
    const strangerOutcome = await submitBondOperation(payers[0], operator);
    await waitUntil(async () => (await submitBondOperation(cluster.issuerKey, operator)) === 1, 20_000);
    await submitBondOperation(cluster.issuerKey, operator);
    await cluster.awaitBatches(3);
    const balances = await Promise.all(payers.map(({ publicKey }) => cluster.getBalance(publicKey)));
    return [strangerOutcome === 40 && balances.join() === "1000,1001", { strangerOutcome, balances }];
  },
  async "directory whose name is not UTF-8"() {
    const cwd = cluster.createPath("latin");
    mkdirSync(cwd);
    const script = `mkdir $'caf\\xe9' && "$0" wallet create -w $'caf\\xe9/first'; echo "exit $?"; cd $'caf\\xe9' && "$0" wallet create -w second; echo "exit $?"`;
    const env = { PATH: process.env.PATH, SIGNONCE_SKIP_BUILD: "1", SIGNONCE_CLUSTER: cluster.directory };
    const { stdout } = await runProcess("bash", ["-c", script, cluster.launcher], { cwd, env });
    return [readdirSync(cwd).length === 1, { exits: stdout.match(/exit \d+/g), directoryCount: readdirSync(cwd).length }];
  },
};

export async function runIdleCommitteeCase() {
  const names = ["idle-a", "idle-b", "idle-c"];
  for (const operator of await Promise.all(names.map(registerIdleOperator))) {
    await cluster.issueFunds(cluster.issuerKey.publicKey, 1_000_000);
    await submitBondOperation(cluster.issuerKey, operator, 1_000_000);
  }
  await cluster.awaitBatches(3);
  await cluster.requireCommand("committee", "register", 6, "--operators", names.join(), "--threshold", 3);
  const wallets = await Promise.all([0, 1, 2, 3].flatMap(() => [cluster.createWallet(10), cluster.createCommandWallet(10)]));
  const recipients = wallets.map(() => generateKey().publicKey);
  await Promise.all(
    wallets.map((wallet, index) =>
      wallet.send ? wallet.send(recipients[index], 5n, { requestId: crypto.randomUUID() }) : cluster.runCommand("wallet", "send", "-w", wallet.directory, "--to", recipients[index], "--amount", 5),
    ),
  );
  await cluster.awaitBatches(3);
  const owners = [...wallets.map(({ publicKey }) => publicKey), ...recipients];
  const lockCount = (await Promise.all(owners.map((owner) => cluster.ledger.getOwnerLocks(6, owner)))).flat().length;
  return [lockCount === 0, { lockCount }];
}

/** Needs short locks and a short accept margin. */
export const EXPIRY_CASES = {
  async "taps until the lock expires, with a ledger outage"() {
    const [wallet, merchant] = await createParties(100_000);
    await wallet.reclaim();
    const taps = [];
    for (let offset = 0; offset < 400; offset++) taps.push(await signRange(wallet, merchant.account, 1000 + offset, 1));
    // A race that no spend can win strands the coins [0, 500).
    await collectVotes(await signRange(wallet, merchant.account, 0, 500), [0, 1, 2]);
    await collectVotes(await signRange(wallet, merchant.account, 0, 500), [3, 4, 5]);
    const outage = sleep(15_000).then(() => cluster.pauseNodes(listNodes("ledger"), 6000));
    const [counts, reversals] = [{}, []];
    for (const [index, tap] of taps.entries()) {
      const answer = describeAnswer(await submitTap(merchant, tap, index));
      counts[answer] = (counts[answer] ?? 0) + 1;
      if (answer !== "accepted") reversals.push(reverseTap(merchant, tap, index, 30_000));
      if (counts.lock_expired >= 100) break;
      await sleep(200);
    }
    await outage;
    const undoneAnswers = (await Promise.all(reversals)).filter((response) => !isReversalDone(response)).map(describeAnswer);
    await waitUntil(async () => (await cluster.getBalance(wallet.publicKey)) === 100_000 - counts.accepted, 30_000);
    const balances = await Promise.all([merchant.account, wallet.publicKey].map(cluster.getBalance));
    return [balances[0] === counts.accepted && balances[1] === 100_000 - counts.accepted && undoneAnswers.length === 0, { counts, balances, undoneAnswers }];
  },
  async "reversal after the grace period and the reclaim"() {
    const [wallet, merchant] = await createParties(1000);
    const [{ tap }, unsentTap] = [await payMerchant(wallet, merchant, 700), await cluster.signTap(wallet, merchant, 100)];
    await wallet.reclaim();
    await registerReversalKey(merchant, generateKey().publicKey);
    await waitUntil(async () => (await cluster.getBalance(wallet.publicKey)) === 300, 90_000);
    await sleep(5000);
    const answers = [await reverseTap(merchant, tap), await reverseTap(merchant, unsentTap)];
    await cluster.awaitBatches(4);
    const balance = await cluster.getBalance(wallet.publicKey);
    return [balance === 1000 && answers.every(isReversalDone), { answers: answers.map(describeAnswer), balance }];
  },
};
