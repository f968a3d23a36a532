// Runs the scenarios that the Java wallet runs too.
import assert from "node:assert/strict";
import { cpSync, readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import type { Payment } from "../src/objects.js";
import { CallError, type Endpoint, type Method } from "../src/transport.js";
import { Wallet } from "../src/wallet.js";
import { WalletError } from "../src/wallet-error.js";
import { createDirectory } from "./fixtures.js";
import {
  createInvoice,
  createLockStatus,
  GET_OFFSETS,
  MockNetwork,
  NETWORK,
  READ_TRANSFERS,
  SUBMIT_PAYMENTS,
} from "./wallet-fixtures.js";

type Service = "ledger" | "payment_index" | "settlement" | "offsets" | "gateways";
type Step = {
  do: string;
  wallet: string;
  wallets: string[];
  amount: number;
  request_id: string;
  expected: string;
  service: Service;
  is_only_copy?: boolean;
};
type Scenario = { name: string; locks: number[]; is_only_copy?: boolean; steps: Step[] };

const LEDGER_PORT = 1;
const METHOD_IDS_BY_SERVICE: Partial<Record<Service, number>> = {
  payment_index: READ_TRANSFERS,
  offsets: GET_OFFSETS,
  gateways: SUBMIT_PAYMENTS,
};

class InterruptibleNetwork extends MockNetwork {
  readonly stoppedServices = new Set<Service>();
  readonly #unsettledPayments: Payment[] = [];

  override async call<Q, R>(endpoint: Endpoint, method: Method<Q, R>, request: Q): Promise<R> {
    const servesCall = (service: Service) =>
      service === "ledger" ? endpoint.port === LEDGER_PORT : method.id === METHOD_IDS_BY_SERVICE[service];
    const service = [...this.stoppedServices].find(servesCall);
    // The client would repeat a retryable failure of a gateway or an operator for seconds.
    const code = service === "gateways" || service === "offsets" ? "FORBIDDEN" : "UNAVAILABLE";
    if (service !== undefined) throw new CallError(code, `the mock has stopped service=${service}`);
    return super.call(endpoint, method, request);
  }

  override submit(payment: Payment): boolean {
    if (!this.stoppedServices.has("ledger") && !this.stoppedServices.has("settlement")) return super.submit(payment);
    const isCertified = this.certify(payment);
    if (isCertified) this.#unsettledPayments.push(payment);
    return isCertified;
  }

  resumeServices(): void {
    this.stoppedServices.clear();
    for (const payment of this.#unsettledPayments.splice(0)) this.submit(payment);
    this.sealBatches(3n);
  }
}

class ScenarioRun {
  readonly #transport = new InterruptibleNetwork();
  readonly #options = { transport: this.#transport, timeoutMillis: 2_000, isOnlyCopy: false };
  readonly #devicesByName = new Map<string, { wallet: Wallet; directory: string }>();
  readonly #spendIdsByRequestId = new Map<string, string>();
  #recoveryCode = "";

  constructor(readonly context: TestContext) {}

  async runScenario({ locks, steps, is_only_copy: isOnlyCopy = false }: Scenario): Promise<void> {
    this.#options.isOnlyCopy = isOnlyCopy;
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
        return this.#openCopy(step.wallet, "original", step.is_only_copy);
      case "restart":
        return this.#openCopy(step.wallet, step.wallet);
      case "restore":
        return this.#addDevice(step.wallet, (directory) =>
          Wallet.restore(NETWORK, directory, this.#recoveryCode, this.#options),
        );
      case "send":
        return assert.equal(await this.#sendTransfer(wallet, step), step.expected, message);
      case "send_concurrently": {
        const wallets = step.wallets.map((name) => this.#devicesByName.get(name)?.wallet as Wallet);
        const outcomes = await Promise.all(wallets.map((sender) => this.#sendTransfer(sender, step)));
        if (step.expected !== undefined) return assert.deepEqual(new Set(outcomes), new Set([step.expected]), message);
        return assert.equal(outcomes.filter((outcome) => outcome === "accepted").length, 1, `${message}: ${outcomes}`);
      }
      case "tap":
        return assert.ok(transport.submit(await wallet.pay(createInvoice(BigInt(step.amount)))), message);
      case "abandon_tap":
        return wallet.pay(createInvoice(BigInt(step.amount)));
      case "synchronize":
        return wallet.synchronize();
      case "stop":
        return transport.stoppedServices.add(step.service);
      case "resume":
        return transport.resumeServices();
      case "use_old_ledger":
        transport.isLedgerUpgraded = false;
        return;
      case "await_settlement":
        // The mock settles every certificate as it resumes.
        return assert.equal(transport.stoppedServices.size, 0, message);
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

  #openCopy(name: string, sourceName: string, isOnlyCopy = this.#options.isOnlyCopy): Promise<Wallet> {
    return this.#addDevice(name, (directory) => {
      cpSync(this.#devicesByName.get(sourceName)?.directory as string, directory, { recursive: true });
      return Wallet.open(NETWORK, directory, { ...this.#options, isOnlyCopy });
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
