// Each case returns whether the result is the expected one, and what was observed.
import { cpSync, existsSync, mkdirSync, readdirSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { join, relative } from "node:path";
import { formatJson, generateHex, isReversalDone, runProcess, sleep, waitUntil } from "./cluster.mjs";
import { cluster, collectVotes, createParties, describeAnswer, generateKey, getErrorName, listNodes, payMerchant, refundPayment, registerIdleOperator, registerReversalKey, reverseTap, signRange, signWithCommand, submitBondOperation, submitTap, synchronizeCommandWallet, transferFunds } from "./steps.mjs";

const sumUsableFunds = ({ spendable, account = 0n }) => Number(spendable + account);

/** Cases that stop no node, and so run concurrently. */
export const CONCURRENT_CASES = {
  async "replay, then reversal"() {
    const [wallet, merchant] = await createParties(5000);
    const { tap } = await payMerchant(wallet, merchant, 4000);
    const replay = { ...tap, payment_id: `1-${generateHex(16)}` };
    const answers = [await submitTap(merchant, replay), await reverseTap(merchant, replay)];
    answers.push(await cluster.callApi(0, merchant.terminalApiKey, "/v1/reversals", { payment: tap.payment }));
    await cluster.awaitBatches(4);
    const balance = await cluster.getBalance(merchant.account);
    return [balance === 4000 && answers[2].body.error.retryable, { answers: answers.map(describeAnswer), balance }];
  },
  async "replay with an invalid signature, at another terminal, at another merchant"() {
    const [[wallet, merchant], otherMerchant] = await Promise.all([createParties(5000), cluster.createMerchant()]);
    const { tap } = await payMerchant(wallet, merchant, 4000);
    const payment = cluster.decodePayment(tap.payment);
    const forgedPayment = cluster.encodePayment({ ...payment, signedSpend: { ...payment.signedSpend, signature: "00".repeat(64) } });
    const { api_key } = await cluster.requireCommand("merchant", "api-key", "--merchant", merchant.account, "--terminal", 2);
    const answers = [
      await reverseTap(merchant, { payment: forgedPayment, payment_id: `1-${generateHex(16)}` }),
      await reverseTap({ terminalApiKey: api_key }, { ...tap, payment_id: tap.payment_id.replace("1-", "2-") }),
      await reverseTap(otherMerchant, tap),
    ];
    await cluster.awaitBatches(4);
    const balance = await cluster.getBalance(merchant.account);
    return [balance === 4000 && answers.every(isReversalDone), { answers: answers.map(describeAnswer), balance }];
  },
  async "unusable bytes end their reversal"() {
    const [wallet, merchant] = await createParties(5000);
    const tap = await cluster.signTap(wallet, merchant, 10);
    const payment = cluster.decodePayment(tap.payment);
    const { spend } = payment.signedSpend;
    const changeSpend = (fields) => cluster.encodePayment({ ...payment, signedSpend: { ...payment.signedSpend, spend: { ...spend, ...fields } } });
    const variants = {
      empty: "",
      truncated: tap.payment.slice(0, 200),
      unknownCommittee: changeSpend({ committeeId: 99 }),
      unknownLock: changeSpend({ inputs: [{ ...spend.inputs[0], lockId: generateHex(32) }] }),
      outOfBounds: changeSpend({ inputs: [{ ...spend.inputs[0], offset: 9000n }] }),
      otherOwner: changeSpend({ owner: generateKey().publicKey }),
      lockPayee: changeSpend({ payee: { kind: "lock", terms: payment.locks[0].lock.terms } }),
    };
    const answers = await Promise.all(Object.values(variants).map((bytes) => reverseTap(merchant, { ...tap, payment: bytes })));
    return [answers.every(isReversalDone), Object.keys(variants).map((name, index) => `${name} ${describeAnswer(answers[index])}`)];
  },
  async "reversal with an invalid signature, then the valid bytes at another group"() {
    const [wallet, merchant] = await createParties(5000);
    const tap = await cluster.signTap(wallet, merchant, 700);
    const payment = cluster.decodePayment(tap.payment);
    const invalidBytes = cluster.encodePayment({ ...payment, signedSpend: { ...payment.signedSpend, signature: "00".repeat(64) } });
    const answers = [await reverseTap(merchant, { ...tap, payment: invalidBytes }), await submitTap(merchant, tap, 3)];
    await cluster.awaitBatches(4);
    const balance = await cluster.getBalance(merchant.account);
    return [balance === (answers[1].status === 200 ? 700 : 0), { answers: answers.map(describeAnswer), balance }];
  },
  async "reversal with an invalid lock proof, then the valid bytes at another group"() {
    const [wallet, merchant] = await createParties(5000);
    const tap = await cluster.signTap(wallet, merchant, 700);
    const payment = cluster.decodePayment(tap.payment);
    payment.locks[0].proof.signature = "00".repeat(64);
    const answers = [await reverseTap(merchant, { ...tap, payment: cluster.encodePayment(payment) }), await submitTap(merchant, tap, 3)];
    await cluster.awaitBatches(4);
    const balance = await cluster.getBalance(merchant.account);
    return [balance === (answers[1].status === 200 ? 700 : 0), { answers: answers.map(describeAnswer), balance }];
  },
  async "reversal with an invalid Merkle proof, then the valid bytes at another group"() {
    const [wallet, merchant] = await createParties(5000);
    const tap = await cluster.signTap(wallet, merchant, 700);
    const payment = cluster.decodePayment(tap.payment);
    const [proven] = payment.locks;
    proven.proof = await waitUntil(async () => (await cluster.ledger.getLock(proven.lock.terms, payment.signedSpend.spend.inputs[0].lockId)).proof, 60_000);
    const validTap = { ...tap, payment: cluster.encodePayment(payment) };
    proven.proof.signedHeader.signature = "00".repeat(64);
    const answers = [await reverseTap(merchant, { ...tap, payment: cluster.encodePayment(payment) }), await submitTap(merchant, validTap, 3)];
    await cluster.awaitBatches(4);
    const balance = await cluster.getBalance(merchant.account);
    return [balance === (answers[1].status === 200 ? 700 : 0), { answers: answers.map(describeAnswer), balance }];
  },
  async "submission four batches after the reversal"() {
    const [wallet, merchant] = await createParties(5000);
    const taps = [await cluster.signTap(wallet, merchant, 700), (await payMerchant(wallet, merchant, 300)).tap];
    await Promise.all(taps.map((tap) => reverseTap(merchant, tap)));
    await cluster.awaitBatches(4);
    const answers = await Promise.all(taps.flatMap((tap) => [1, 3].map((index) => submitTap(merchant, tap, index))));
    return [answers.every(({ status }) => status === 402), { answers: answers.map(describeAnswer), balance: await cluster.getBalance(merchant.account) }];
  },
  async "withdrawal, then refund inside the window"() {
    const [wallet, merchant] = await createParties(300);
    const { id } = await payMerchant(wallet, merchant, 300);
    const withdrawal = await transferFunds(merchant, 300);
    const answer = describeAnswer(await refundPayment(merchant, id, 300));
    await cluster.awaitBatches(4);
    const { body } = await cluster.callApiUntilFinal(merchant.apiKey, `/v1/payments/${id}`);
    const holdings = await cluster.getHoldings(wallet.publicKey);
    return [holdings === 300, { withdrawal, answer, refundedAmount: body.refunded_amount, holdings }];
  },
  async "withdrawal, then refund and reversal after the window"() {
    const [wallet, merchant] = await createParties(300);
    const { id, tap } = await payMerchant(wallet, merchant, 300);
    await waitUntil(async () => (await transferFunds(merchant, 300)) === "applied", 30_000);
    const refund = describeAnswer(await refundPayment(merchant, id, 100));
    const { refunded_amount, owed_amount } = (await reverseTap(merchant, tap)).body;
    await cluster.awaitBatches(4);
    const holdings = [await cluster.getHoldings(wallet.publicKey)];
    await cluster.issueFunds(merchant.account, 1000);
    const withdrawal = await transferFunds(merchant, 1000);
    await cluster.awaitBatches(4);
    holdings.push(await cluster.getHoldings(wallet.publicKey));
    return [refund === "insufficient_funds" && owed_amount === 300 && holdings.join() === "0,300", { refund, refunded_amount, owed_amount, withdrawal, holdings }];
  },
  async "reserved funds into a lock or a bond"() {
    const [wallet, merchant] = await createParties(300);
    await payMerchant(wallet, merchant, 300);
    const terms = { owner: merchant.account, committeeId: 0, fallbackTimeMillis: BigInt(Date.now()) + cluster.network.lockLifetimeMillis };
    const { outcome } = await cluster.submitOperation(merchant.key, { kind: "fund", locks: [{ terms, amount: 150n }] });
    const bondOutcome = await submitBondOperation(merchant.key, cluster.network.committees[0].operators[0], 150);
    return [outcome === "insufficient_funds" && bondOutcome === 41, { outcome, bondOutcome }];
  },
  async "key replaced, then a tap fails"() {
    const [wallet, merchant] = await createParties(1000);
    const { tap } = await payMerchant(wallet, merchant, 700);
    for (let index = 0; index < 20; index++) await registerReversalKey(merchant, generateKey().publicKey), await sleep(200);
    await cluster.awaitBatches(4);
    const laterTap = await cluster.signTap(wallet, merchant, 100);
    const answers = [await reverseTap(merchant, tap, 0, 5000), await submitTap(merchant, laterTap), await reverseTap(merchant, laterTap, 0, 5000)];
    await cluster.awaitBatches(4);
    const holdings = await cluster.getHoldings(wallet.publicKey);
    return [holdings === 1000, { answers: answers.map(describeAnswer), holdings }];
  },
  async "merchant that never registered the key"() {
    const [wallet, key] = [await cluster.createWallet(1000), generateKey()];
    const { api_key } = await cluster.requireCommand("merchant", "api-key", "--offline", "--merchant", key.publicKey, "--terminal", 1);
    const merchant = { account: key.publicKey, terminalApiKey: api_key };
    const tap = await cluster.signTap(wallet, merchant, 700);
    const answers = [await submitTap(merchant, tap), await reverseTap(merchant, tap, 0, 5000)];
    await waitUntil(async () => sumUsableFunds(await wallet.synchronize()) === 1000, 25_000);
    const balance = wallet.getBalance();
    return [sumUsableFunds(balance) === 1000, { answers: answers.map(describeAnswer), balance }];
  },
  async "damaged TypeScript stores"() {
    const [wallet, merchant] = await createParties(5000);
    const terminalDirectory = cluster.createPath("terminal");
    const openTerminal = (directory) => cluster.sdk.Terminal.open(cluster.network, directory, merchant.terminalApiKey);
    const terminal = await openTerminal(terminalDirectory);
    for (let index = 0; index < 5; index++) {
      const invoice = terminal.beginTap(100n);
      await terminal.submit(invoice, await wallet.pay(invoice), { timeoutMillis: 10_000 });
    }
    await Promise.all([terminal.close(), wallet.close()]);
    const findSecondRecord = (bytes) => 7 + bytes.readUInt16LE(4);
    const flipBit = (bytes, index) => ((bytes[index] ^= 1), bytes);
    const damages = {
      secondRecord: (bytes) => flipBit(bytes, findSecondRecord(bytes) + 20),
      lastByte: (bytes) => flipBit(bytes, bytes.length - 1),
      length: (bytes) => flipBit(bytes, findSecondRecord(bytes) + 5),
      truncation: (bytes) => bytes.subarray(0, bytes.length - 10),
      zeros: (bytes) => bytes.fill(0),
      deletion: () => undefined,
    };
    const results = {};
    const stores = { terminal: [terminalDirectory, openTerminal], wallet: [wallet.directory, (directory) => cluster.sdk.Wallet.open(cluster.network, directory)] };
    for (const [storeName, [directory, openStore]] of Object.entries(stores)) {
      for (const [damageName, damage] of Object.entries(damages)) {
        const copy = cluster.createPath("damaged");
        cpSync(directory, copy, { recursive: true });
        const logFile = join(copy, readdirSync(copy, { recursive: true }).find((name) => name.endsWith(".log")));
        const bytes = damage(readFileSync(logFile));
        if (bytes) writeFileSync(logFile, bytes);
        else rmSync(logFile);
        // A refused store must stay refused.
        results[`${storeName} ${damageName}`] = [await getErrorName(openStore(copy)), await getErrorName(openStore(copy))];
      }
    }
    const openedNames = Object.keys(results).filter((name) => results[name].includes("opened"));
    return [openedNames.length === 0, { openedNames, storeCount: Object.keys(results).length }];
  },
  async "two openers of a TypeScript wallet"() {
    const { directory } = await cluster.createWallet(1000);
    const openWallet = (path) => getErrorName(cluster.sdk.Wallet.open(cluster.network, path));
    symlinkSync(directory, `${directory}-link`);
    const results = { samePath: await openWallet(directory) };
    const script = `const sdk = await import(${formatJson(join(cluster.sdkDirectory, "target/src/index.js"))});
      await sdk.Wallet.open(await sdk.Network.load(process.argv[1]), process.argv[2]); process.exit(0);`;
    const { exitCode } = await runProcess(process.execPath, ["--input-type=module", "-e", script, cluster.networkFile, directory]);
    results.secondProcess = exitCode === 0 ? "opened" : "refused";
    results.relativePath = await openWallet(relative(".", directory));
    results.symbolicLink = await openWallet(`${directory}-link`);
    return [!Object.values(results).includes("opened"), results];
  },
  async "restore with gaps"() {
    const [wallet, merchant] = await Promise.all([cluster.createCommandWallet(10_000), cluster.createMerchant()]);
    await collectVotes(await signRange(wallet, merchant.account, 0, 100), [0, 1]);
    await collectVotes(await signRange(wallet, merchant.account, 100, 100), [2]);
    await cluster.callApiUntilFinal(merchant.terminalApiKey, "/v1/payments", await signRange(wallet, merchant.account, 5200, 50));
    await cluster.awaitBatches(3);
    const directory = cluster.createPath("restored");
    await cluster.requireCommand("wallet", "restore", "-w", directory, "--key-file", join(wallet.directory, "owner.key"));
    return synchronizeCommandWallet(directory, 9950);
  },
  async "second device, command"() {
    const [{ directory }, merchant] = await Promise.all([cluster.createCommandWallet(1000), cluster.createMerchant()]);
    cpSync(directory, `${directory}-copy`, { recursive: true });
    const answers = [];
    for (const [device, amount] of [[directory, 100], [`${directory}-copy`, 800], [`${directory}-copy`, 50]]) {
      const tap = await signWithCommand(device, merchant, amount);
      answers.push(describeAnswer(await cluster.callApiUntilFinal(merchant.terminalApiKey, "/v1/payments", tap)));
      if (answers.at(-1) !== "accepted") await reverseTap(merchant, tap);
    }
    const [isRecovered, balance] = await synchronizeCommandWallet(`${directory}-copy`, 850);
    return [isRecovered, { answers, balance }];
  },
  async "second device, TypeScript"() {
    const [wallet, merchant] = await createParties(1000);
    await wallet.close();
    cpSync(wallet.directory, `${wallet.directory}-copy`, { recursive: true });
    const [first, second] = await Promise.all(["", "-copy"].map((suffix) => cluster.sdk.Wallet.open(cluster.network, wallet.directory + suffix)));
    await payMerchant(first, merchant, 100);
    const tap = await cluster.signTap(second, merchant, 800);
    const answer = describeAnswer(await submitTap(merchant, tap));
    await reverseTap(merchant, tap);
    await payMerchant(second, merchant, 50);
    const isRecovered = await waitUntil(async () => sumUsableFunds(await second.synchronize()) === 850, 30_000);
    return [isRecovered, { answer, balance: second.getBalance() }];
  },
  async "more extra votes than members"() {
    const [wallet, merchant] = await createParties(1000);
    const answer = describeAnswer(await submitTap(merchant, { ...(await cluster.signTap(wallet, merchant, 10)), extra_votes: 3 }));
    return [answer === "insufficient_votes", answer];
  },
  async "release of a bond"() {
    const [operator, treasury] = [await registerIdleOperator("bonded"), generateKey()];
    await cluster.issueFunds(treasury.publicKey, 5000);
    const outcomes = [await submitBondOperation(treasury, operator, 5000)];
    await cluster.awaitBatches(3);
    await waitUntil(async () => (outcomes[1] = await submitBondOperation(cluster.issuerKey, operator)) === 1, 20_000);
    await cluster.awaitBatches(3);
    const balances = { treasury: await cluster.getBalance(treasury.publicKey), votingKey: await cluster.getBalance(operator) };
    return [balances.treasury === 5000, { outcomes, ...balances }];
  },
  async "accented directory without a locale"() {
    const parentDirectory = cluster.createPath("locale");
    const cwd = join(parentDirectory, "café");
    mkdirSync(cwd, { recursive: true });
    const results = [];
    for (const [index, locale] of [{}, { LC_ALL: "POSIX" }, { LANG: "fr_FR.ISO-8859-1" }].entries()) {
      const env = { PATH: process.env.PATH, SIGNONCE_SKIP_BUILD: "1", SIGNONCE_CLUSTER: cluster.directory, ...locale };
      const commands = [["wallet", "create", "-w", `wallet-${index}`], ["merchant", "api-key", "--write", `clé-${index}`], ["merchant", "create", "--key-file", `merchant-${index}`]];
      for (const command of commands) {
        const { exitCode } = await runProcess(cluster.launcher, command, { cwd, env });
        results.push(exitCode !== 0 ? "error" : existsSync(join(cwd, command.at(-1))) ? "written" : "misplaced");
      }
    }
    return [!results.includes("misplaced"), { results, directories: readdirSync(parentDirectory) }];
  },
  async "one invoice twice"() {
    const [{ directory }, merchant] = await Promise.all([cluster.createCommandWallet(1000), cluster.createMerchant()]);
    const tap = await signWithCommand(directory, merchant, 100);
    await cluster.callApiUntilFinal(merchant.terminalApiKey, "/v1/payments", tap);
    await sleep(13_000);
    await cluster.requireCommand("wallet", "sync", "-w", directory);
    const secondTap = await signWithCommand(directory, merchant, 100, tap.payment_id);
    const answer = secondTap.error?.code ?? describeAnswer(await submitTap(merchant, secondTap));
    await cluster.awaitBatches(3);
    const balance = await cluster.getBalance(merchant.account);
    return [balance === 100, { answer, balance }];
  },
  async "one payment ID from two wallets in one group"() {
    const [wallet, merchant] = await createParties(1000);
    const otherWallet = await cluster.createCommandWallet(1000);
    const tap = await cluster.signTap(wallet, merchant, 100);
    const secondTap = await signWithCommand(otherWallet.directory, merchant, 100, tap.payment_id);
    const answers = [await submitTap(merchant, tap)];
    await sleep(1000);
    for (const index of [0, 1, 2]) answers.push(await submitTap(merchant, secondTap, index));
    await cluster.awaitBatches(3);
    const balance = await cluster.getBalance(merchant.account);
    return [balance === 100, { answers: answers.map(describeAnswer), balance }];
  },
};

const THREE_OPERATORS = ["operator-0-0", "operator-1-0", "operator-2-0"];
export const SEQUENTIAL_CASES = {
  async "reversal of a payment in flight"() {
    const [wallet, merchant] = await createParties(1000);
    const tap = await cluster.signTap(wallet, merchant, 700);
    const pause = cluster.pauseNodes(THREE_OPERATORS, 900);
    const answers = await Promise.all([submitTap(merchant, tap), sleep(100).then(() => reverseTap(merchant, tap))]);
    await pause;
    return [answers[0].status !== 200, answers.map(describeAnswer)];
  },
  async "submission after a reversal and a crash of every node"() {
    const [wallet, merchant] = await createParties(1000);
    const taps = [await cluster.signTap(wallet, merchant, 700), (await payMerchant(wallet, merchant, 300)).tap];
    await Promise.all(taps.map((tap) => reverseTap(merchant, tap)));
    await cluster.killNodes(listNodes(""));
    await cluster.startStoppedNodes();
    const answers = await Promise.all(taps.flatMap((tap) => [0, 3].map((index) => submitTap(merchant, tap, index))));
    return [answers.every(({ status }) => status !== 200), answers.map(describeAnswer)];
  },
  async "gateway disks replaced while three operators are down"() {
    const [wallet, merchant] = await createParties(1000);
    const tap = await cluster.signTap(wallet, merchant, 700);
    await cluster.killNodes(THREE_OPERATORS);
    const answers = [await submitTap(merchant, { ...tap, timeout_millis: 1000 }), await reverseTap(merchant, tap, 0, 1)];
    for (const node of listNodes("gateway-0")) {
      await cluster.killNodes([node], "--wipe");
      await cluster.requireCommand("cluster", "restart", node);
    }
    await cluster.startStoppedNodes();
    await waitUntil(async () => (await cluster.getBalance(wallet.publicKey)) === 700, 20_000);
    const returnedAmount = await cluster.getBalance(wallet.publicKey);
    return [returnedAmount === 700, { answers: answers.map(describeAnswer), returnedAmount }];
  },
  async "all disks of the group lost, and the wallet completes the tap"() {
    const [wallet, merchant] = await createParties(1000);
    const tap = await cluster.signTap(wallet, merchant, 700);
    await cluster.killNodes(THREE_OPERATORS);
    await submitTap(merchant, { ...tap, timeout_millis: 1000 });
    await reverseTap(merchant, tap, 0, 1);
    await cluster.killNodes(listNodes("gateway-0"), "--wipe");
    await cluster.startStoppedNodes();
    const isReturned = await waitUntil(async () => (await wallet.synchronize()).account === 700n, 25_000);
    return [isReturned, wallet.getBalance()];
  },
  async "command pays while the ledger is down and its terminal times out"() {
    const [{ directory }, merchant] = await Promise.all([cluster.createCommandWallet(1000), cluster.createMerchant()]);
    const apiKeyFile = cluster.createPath("api-key");
    writeFileSync(apiKeyFile, merchant.terminalApiKey, { mode: 0o600 });
    await cluster.awaitBatches(3);
    await cluster.killNodes([...listNodes("ledger"), ...THREE_OPERATORS]);
    const { json } = await cluster.runCommand("wallet", "pay", "-w", directory, "--amount", 700, "--api-key-file", apiKeyFile, "--timeout-ms", 1000);
    await cluster.startStoppedNodes();
    // As the command says, its next payment resumes the reversal.
    await cluster.requireCommand("wallet", "pay", "-w", directory, "--amount", 1, "--api-key-file", apiKeyFile);
    const [isRecovered, balance] = await synchronizeCommandWallet(directory, 999);
    return [isRecovered, { answer: json.error?.code, balance }];
  },
  async "committee of one operator without a node"() {
    await registerIdleOperator("idle");
    const { json } = await cluster.runCommand("committee", "register", 5, "--operators", "idle", "--threshold", 1);
    const wallets = await Promise.all(Array.from({ length: 12 }, () => cluster.createWallet(10)));
    const lockCount = (await Promise.all(wallets.map(({ publicKey }) => cluster.ledger.getOwnerLocks(5, publicKey)))).flat().length;
    return [json.error !== undefined && lockCount === 0, { answer: json.error?.code ?? "registered", lockCount }];
  },
};
