// Runs the scenarios that the Java wallet runs too.
import assert from "node:assert/strict";
import { cpSync, readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import type { Payment } from "../src/objects.js";
import { CallError, type Endpoint, type Method } from "../src/transport.js";
import { Wallet } from "../src/wallet.js";
import { WalletError } from "../src/wallet-error.js";
import { createDirectory } from "./fixtures.js";
import { createInvoice, createLockStatus, MockNetwork, NETWORK, READ_TRANSFERS } from "./wallet-fixtures.js";

type Service = "ledger" | "payment_index" | "settlement";
type Step = {
  do: string;
  wallet: string;
  amount: number;
  request_id: string;
  expected: string;
  service: Service;
};
type Scenario = { name: string; locks: number[]; steps: Step[] };

const LEDGER_PORT = 1;

class InterruptibleNetwork extends MockNetwork {
  stoppedService: Service | undefined;
  readonly #unsettledPayments: Payment[] = [];

  override async call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: Q): Promise<R> {
    const isStopped =
      this.stoppedService === "ledger"
        ? endpoint.port === LEDGER_PORT
        : this.stoppedService === "payment_index" && method.id === READ_TRANSFERS;
    if (isStopped) throw new CallError("UNAVAILABLE", `the mock has stopped service=${this.stoppedService}`);
    return super.call(endpoint, method, request);
  }

  override submit(payment: Payment): boolean {
    if (this.stoppedService === undefined || this.stoppedService === "payment_index") return super.submit(payment);
    const isCertified = this.certify(payment);
    if (isCertified) this.#unsettledPayments.push(payment);
    return isCertified;
  }

  resumeServices(): void {
    this.stoppedService = undefined;
    for (const payment of this.#unsettledPayments.splice(0)) this.submit(payment);
    this.sealBatches(3n);
  }
}

class ScenarioRun {
  readonly #transport = new InterruptibleNetwork();
  readonly #options = { transport: this.#transport, timeoutMillis: 2_000 };
  readonly #devicesByName = new Map<string, { wallet: Wallet; directory: string }>();
  readonly #spendIdsByRequestId = new Map<string, string>();
  #recoveryCode = "";

  constructor(readonly context: TestContext) {}

  async runScenario({ locks, steps }: Scenario): Promise<void> {
    const wallet = await this.#addDevice("original", (directory) => Wallet.create(NETWORK, directory, this.#options));
    this.#recoveryCode = wallet.takeRecoveryCode() as string;
    this.#transport.startGateways();
    this.#transport.statuses.push(...locks.map((amount) => createLockStatus(wallet.publicKey, BigInt(amount))));
    await wallet.synchronize();
    for (const step of steps) await this.#runStep(step);
  }

  async #runStep(step: Step): Promise<unknown> {
    const transport = this.#transport;
    const wallet = this.#devicesByName.get(step.wallet)?.wallet as Wallet;
    const message = JSON.stringify(step);
    switch (step.do) {
      case "copy":
        return this.#openCopy(step.wallet, "original");
      case "restart":
        return this.#openCopy(step.wallet, step.wallet);
      case "restore":
        return this.#addDevice(step.wallet, (directory) =>
          Wallet.restore(NETWORK, directory, this.#recoveryCode, this.#options),
        );
      case "send":
        return assert.equal(await this.#sendTransfer(wallet, step), step.expected, message);
      case "tap":
        return assert.ok(transport.submit(await wallet.pay(createInvoice(BigInt(step.amount)))), message);
      case "abandon_tap":
        return wallet.pay(createInvoice(BigInt(step.amount)));
      case "synchronize":
        return wallet.synchronize();
      case "stop":
        transport.stoppedService = step.service;
        return undefined;
      case "resume":
        return transport.resumeServices();
      case "expect_funds": {
        for (let batchCount = 0; batchCount < 20; batchCount++) {
          transport.sealBatches(1n);
          await wallet.synchronize();
        }
        const { spendable, pending, account, unsettled } = wallet.getBalance();
        return assert.deepEqual([spendable + pending + account, unsettled], [BigInt(step.amount), 0n], message);
      }
      default:
        throw new RangeError(`unknown step ${message}`);
    }
  }

  async #sendTransfer(wallet: Wallet, { amount, request_id: requestId }: Step): Promise<string> {
    // A transfer that is signed in a later batch is another spend.
    this.#transport.sealBatches(1n);
    // Each synchronization of a waiting wallet takes four batches of simulated time.
    const synchronize = wallet.synchronize.bind(wallet);
    const mock = this.context.mock.method(wallet, "synchronize", () =>
      synchronize().finally(() => this.#transport.sealBatches(4n)),
    );
    try {
      const { kind, spendId } = await wallet.send(NETWORK.ledgerKey, BigInt(amount), { requestId });
      if (kind !== "accepted") return kind;
      const isRepeated = this.#spendIdsByRequestId.get(requestId) === spendId;
      this.#spendIdsByRequestId.set(requestId, spendId);
      return isRepeated ? "repeated" : "accepted";
    } catch (error) {
      if (error instanceof CallError && error.code === "UNAVAILABLE") return "unavailable";
      if (error instanceof WalletError && error.code === "payment_id_reused") return "reused";
      throw error;
    } finally {
      mock.mock.restore();
    }
  }

  #openCopy(name: string, sourceName: string): Promise<Wallet> {
    return this.#addDevice(name, (directory) => {
      cpSync(this.#devicesByName.get(sourceName)?.directory as string, directory, { recursive: true });
      return Wallet.open(NETWORK, directory, this.#options);
    });
  }

  async #addDevice(name: string, openWallet: (directory: string) => Promise<Wallet>): Promise<Wallet> {
    const directory = createDirectory();
    const wallet = await openWallet(directory);
    this.context.after(() => wallet.close());
    this.#devicesByName.set(name, { wallet, directory });
    return wallet;
  }
}

const { scenarios } = JSON.parse(readFileSync(new URL("../../../wallet-scenarios.json", import.meta.url), "utf8"));
for (const scenario of scenarios as Scenario[]) {
  test(scenario.name, (context) => new ScenarioRun(context).runScenario(scenario));
}
