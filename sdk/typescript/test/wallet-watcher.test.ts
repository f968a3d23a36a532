import assert from "node:assert/strict";
import { test } from "node:test";
import { HttpsTransport } from "../src/https-transport.js";
import { Wallet } from "../src/wallet.js";
import { createDirectory, waitUntil } from "./fixtures.js";
import { createLockStatus, GET_REGISTRY, MockNetwork, NETWORK, WATCH_FUNDS } from "./wallet-fixtures.js";

test("a watched wallet leaves a browser free connections, and notices funds in each of 8 committees", async (context) => {
  const network = new MockNetwork();
  const committees = Array.from({ length: 8 }, (_, id) => ({ ...NETWORK.committees[0], id }));
  const funds = { isCollecting: true, returnBalance: 0n, returnedTotal: 0n, newLocks: [] };
  let [longPollCount, roundCount] = [0, 0];
  network.handlers[GET_REGISTRY] = () => ({
    committees,
    retiredIds: [],
    operators: [],
    convictions: [],
    migrations: [],
  });
  network.handlers[WATCH_FUNDS] = ({ committeeId, waitMillis }: { committeeId: number; waitMillis: number }) => {
    if (waitMillis > 0) return new Promise(() => longPollCount++);
    return { ...funds, returnedTotal: committeeId === 0 ? BigInt(network.statuses.length) : 0n };
  };
  context.mock.method(HttpsTransport.prototype, "call", network.call.bind(network));
  const wallet = await Wallet.create(NETWORK, createDirectory(), { gatewayUrls: ["https://gateway.invalid"] });
  context.after(() => wallet.close());

  wallet.watch({ onBalance: () => roundCount++ });
  await waitUntil(() => roundCount > 0 && longPollCount > 0);
  assert.equal(longPollCount, 3);

  network.statuses.push(createLockStatus(wallet.publicKey, 100n));
  await waitUntil(() => wallet.getBalance().spendable === 100n);
});
