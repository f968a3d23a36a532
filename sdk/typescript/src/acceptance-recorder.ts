import type { Hex } from "./codec.js";
import { type Credential, FIND_ACCEPTANCE, type GatewayClient, RECORD_ACCEPTANCE } from "./gateway.js";
import { computeBackoffMillis, Deadline, sleep, sleepInBackground } from "./retry.js";
import { CallError, type Endpoint } from "./transport.js";

/** A busy terminal accepts a successor within this time, and so sends no note. */
const NOTE_DELAY_MILLIS = 2_000;
const CALL_TIMEOUT_MILLIS = 3_000;
const CLOSE_TIMEOUT_MILLIS = 2_000;
const CLOSE_POLL_INTERVAL_MILLIS = 5;

/** Has the ledger note each acceptance that none of the `SuccessorNonces` has proven in time, and looks such notes up. */
export class AcceptanceRecorder {
  readonly #dueMillisByNonce = new Map<Hex, number>();
  #interruptDelay = () => {};
  #isRunning = false;
  #state: "open" | "closing" | "closed" = "open";

  constructor(
    readonly gateways: GatewayClient,
    readonly credential: Credential,
    readonly terminalId: bigint,
    readonly onRecorded: (nonce: Hex) => void,
  ) {}

  addAcceptance(nonce: Hex): void {
    this.#dueMillisByNonce.set(nonce, performance.now() + NOTE_DELAY_MILLIS);
    if (!this.#isRunning) void this.#sendNotes();
  }

  removeAcceptance(nonce: Hex): void {
    this.#dueMillisByNonce.delete(nonce);
  }

  /** Repeats until the ledger has answered: any other error, such as a rejected API key, shows nothing. */
  async findAcceptance(nonce: Hex): Promise<boolean> {
    const isFound = await this.#callUntilAnswered(FIND_ACCEPTANCE, nonce, async (attemptIndex) => {
      await sleepInBackground(computeBackoffMillis(attemptIndex, 100, 2_000));
      return true;
    });
    if (this.#state === "closed") throw new Error("the terminal is closed");
    return isFound;
  }

  /** Sends the pending notes at once, and waits briefly for them. */
  async close(): Promise<void> {
    if (this.#state === "closed") return;
    this.#state = "closing";
    this.#interruptDelay();
    const deadline = new Deadline(CLOSE_TIMEOUT_MILLIS);
    while (this.#dueMillisByNonce.size > 0 && deadline.remainingMillis > 0) await sleep(CLOSE_POLL_INTERVAL_MILLIS);
    this.#state = "closed";
  }

  /** A `Map` iterator skips the entries that are deleted meanwhile, and visits those that are added. */
  async #sendNotes(): Promise<void> {
    this.#isRunning = true;
    for (const [nonce, dueMillis] of this.#dueMillisByNonce) {
      if (this.#state === "open") await this.#awaitDelay(Math.max(0, dueMillis - performance.now()));
      if (!this.#dueMillisByNonce.has(nonce)) continue;
      await this.#callUntilAnswered(RECORD_ACCEPTANCE, nonce, async (attemptIndex) => {
        await this.#awaitDelay(computeBackoffMillis(attemptIndex, 100, 10_000));
        return this.#dueMillisByNonce.has(nonce);
      });
      if (this.#state === "closed") return;
      if (this.#dueMillisByNonce.delete(nonce)) this.onRecorded(nonce);
    }
    this.#isRunning = false;
  }

  #awaitDelay(delayMillis: number): Promise<void> {
    return new Promise((resolve) => {
      this.#interruptDelay = resolve;
      void sleepInBackground(delayMillis).then(resolve);
    });
  }

  /** Returns whether the call has succeeded. `awaitRetry` resolves with whether to repeat it after an error. */
  async #callUntilAnswered(
    method: typeof RECORD_ACCEPTANCE,
    nonce: Hex,
    awaitRetry: (attemptIndex: number) => Promise<boolean>,
  ): Promise<boolean> {
    const { credential, gateways, terminalId } = this;
    const askedGateways: Endpoint[] = [];
    for (let attemptIndex = 0; this.#state !== "closed"; attemptIndex++) {
      const gateway = gateways.router.selectNextGateway({ committeeId: 0, owner: credential.merchant }, askedGateways);
      askedGateways.push(gateway);
      try {
        await gateways.transport.call(
          gateway,
          method,
          { credential, paymentId: { terminalId, nonce } },
          CALL_TIMEOUT_MILLIS,
        );
        return true;
      } catch (error) {
        const code = error instanceof CallError ? error.code : undefined;
        if (code === "NOT_FOUND" || !(await awaitRetry(attemptIndex))) break;
      }
    }
    return false;
  }
}
