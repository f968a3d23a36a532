import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { decode, encode } from "../src/codec.js";
import { Network, type NetworkFile } from "../src/network.js";
import { CallError, type Endpoint, type Method, type Transport } from "../src/transport.js";
import { ANCHORS } from "./vectors.js";

export const NETWORK_FILE: NetworkFile = {
  parameters: {
    network_id: ANCHORS.networkId,
    ledger_key: ANCHORS.ledgerKey,
    genesis_time_millis: Date.now(),
    batch_interval_millis: 1_000,
    confirmation_depth: 1,
    accept_margin_millis: 86_400_000,
    lock_lifetime_millis: 30 * 86_400_000,
  },
  organizations: [{ name: "test", ca_certificate: "unused" }],
  committees: ANCHORS.committees,
  ledger_partitions: [{ primary: "test@127.0.0.1:1" }],
  gateway_groups: [{ members: [2, 3, 4].map((port) => `test@127.0.0.1:${port}`) }],
};
export const NETWORK = new Network(NETWORK_FILE);

const ROOT_DIRECTORY = mkdtempSync(join(tmpdir(), "signonce-sdk-"));
process.on("exit", () => rmSync(ROOT_DIRECTORY, { recursive: true }));

export function createDirectory(): string {
  return mkdtempSync(join(ROOT_DIRECTORY, "state-"));
}

export async function waitUntil(condition: () => boolean): Promise<void> {
  for (const startSeconds = process.uptime(); !condition(); await sleep(5)) {
    if (process.uptime() - startSeconds > 60) throw new Error(`timed out waiting until ${condition}`);
  }
}

export function failCall(): never {
  throw new CallError("UNAVAILABLE", "the mock server is down");
}

/** The key under which a `MockTransport` handles and records the submissions of an empty list. */
export const PROBE = -400;

/** Opens no socket. It records each call, and answers with the handler of its method ID. */
export class MockTransport implements Transport {
  readonly #calls: { methodId: number; port: number; request: unknown }[] = [];

  constructor(readonly handlers: Record<number, (request: never) => unknown>) {}

  getCalls(methodId: number) {
    return this.#calls.filter((call) => call.methodId === methodId);
  }

  async call<Q, R>({ port }: Endpoint, method: Method<Q, R>, request: Q): Promise<R> {
    const methodId = method.id === 400 && (request as unknown[]).length === 0 ? PROBE : method.id;
    this.#calls.push({ methodId, port, request });
    const response = await (this.handlers[methodId] ?? failCall)(request as never);
    return decode(method.response, encode(method.response, response as R));
  }

  close(): void {}
}

/** Returns a seeded function that draws an integer in `[0, bound)`. */
export function createRandom(seed: number): (bound: number) => number {
  let state = seed;
  return (bound) => {
    state = (state * 48_271) % 2_147_483_647;
    return state % bound;
  };
}
