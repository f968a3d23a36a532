import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, encode, struct, u8 } from "../src/codec.js";
import { computeHash, signatureCodec } from "../src/crypto.js";
import { HttpsTransport } from "../src/https-transport.js";
import type { Endpoint } from "../src/transport.js";
import { expectFailure } from "./expected-failure.js";
import { NETWORK } from "./fixtures.js";
import { LEDGER_KEY } from "./vectors.js";

test("a relayed answer is refused if it is changed, replayed or from another partition", async (context) => {
  const signAnswer = (call: Uint8Array, partition: string, answer: string) =>
    LEDGER_KEY.sign(computeHash(NETWORK.networkId, "access/answer", partition, call, answer));
  const callWith = (sign: (call: Uint8Array) => string) => {
    context.mock.method(globalThis, "fetch", async (_url: string, { body }: { body: Uint8Array }) => {
      const answer = encode(struct({ body: bytes, signature: signatureCodec }), {
        body: Uint8Array.of(7),
        signature: sign(body),
      });
      return new Response(Uint8Array.from(answer));
    });
    const transport = new HttpsTransport(NETWORK, ["https://127.0.0.1"]);
    return transport.call(NETWORK.getRegistryPartition(), { id: 1, request: u8, response: u8 }, 0, 60_000);
  };
  let signature = "";
  const signOnce = (call: Uint8Array) => {
    signature ||= signAnswer(call, "00", "07");
    return signature;
  };

  assert.equal(await callWith(signOnce), 7);
  await assert.rejects(callWith(signOnce), /has not signed/);
  await assert.rejects(
    callWith((call) => signAnswer(call, "00", "08")),
    /has not signed/,
  );
  await assert.rejects(
    callWith((call) => signAnswer(call, "01", "07")),
    /has not signed/,
  );
});

test("calls leave a gateway that cannot reach their node", async (context) => {
  let cutOffOrigin: string | undefined;
  context.mock.method(globalThis, "fetch", async (url: string) => {
    cutOffOrigin ??= new URL(url).origin;
    return url.startsWith(cutOffOrigin)
      ? Response.json({ error: { code: "timeout", message: "the node is silent" } }, { status: 504 })
      : new Response(Uint8Array.of(7));
  });
  const transport = new HttpsTransport(NETWORK, ["https://127.0.0.1:1", "https://127.0.0.1:2"]);
  const method = { id: 1, request: u8, response: u8, needsNoAttestation: true };
  const callLedger = () => transport.call(NETWORK.getRegistryPartition(), method, 0, 60_000);

  await assert.rejects(callLedger(), /TIMEOUT/);
  assert.deepEqual([await callLedger(), await callLedger()], [7, 7]);
});

test("a hedge avoids a silent gateway, and one timeout there ends its other calls", async (context) => {
  let silentOrigin: string | undefined;
  context.mock.method(globalThis, "fetch", async (url: string, { signal }: { signal: AbortSignal }) => {
    silentOrigin ??= new URL(url).origin;
    if (!url.startsWith(silentOrigin)) return new Response(Uint8Array.of(7));
    return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  });
  const transport = new HttpsTransport(NETWORK, ["https://127.0.0.1:1", "https://127.0.0.1:2"]);
  const [first, second] = NETWORK.getGatewayGroups().flat() as [Endpoint, Endpoint];
  const callGateway = (gateway: Endpoint, timeoutMillis: number) =>
    transport.call(gateway, { id: 1, request: u8, response: u8 }, 0, timeoutMillis);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const silentCalls = [300, 60_000].map((timeoutMillis) =>
    assert.rejects(callGateway(first, timeoutMillis), /TIMEOUT/),
  );

  assert.equal(await callGateway(second, 150), 7);
  context.mock.timers.tick(1_300);
  await Promise.all(silentCalls);
  assert.equal(await callGateway(first, 300), 7);
});

test("a relayed background call keeps the process alive", async (context) => {
  context.mock.method(globalThis, "fetch", async () => new Response(Uint8Array.of(7)));
  const countTimers = () => process.getActiveResourcesInfo().filter((name) => name === "Timeout").length;
  const initialCount = countTimers();
  const method = { id: 1, request: u8, response: u8, needsNoAttestation: true, isBackground: true };
  const call = new HttpsTransport(NETWORK, ["https://127.0.0.1:1"]).call(
    NETWORK.getRegistryPartition(),
    method,
    0,
    60_000,
  );
  const addedCount = countTimers() - initialCount;
  await call;

  expectFailure("with gatewayUrls, a pending reversal keeps a Node.js process alive", () =>
    assert.equal(addedCount, 0),
  );
});
