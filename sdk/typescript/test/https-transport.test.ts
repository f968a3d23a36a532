import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { promisify } from "node:util";
import { platform } from "#platform";
import { bytes, encode, struct, u8 } from "../src/codec.js";
import { computeHash, signatureCodec } from "../src/crypto.js";
import { HttpsTransport } from "../src/https-transport.js";
import type { Endpoint } from "../src/transport.js";
import { NETWORK } from "./fixtures.js";
import { LEDGER_KEY } from "./vectors.js";

test("a relayed answer is refused if it is changed, replayed or from another partition", async (context) => {
  const signAnswer = (call: Uint8Array, partition: string, answer: string) =>
    LEDGER_KEY.sign(computeHash(NETWORK.networkId, "access/answer", partition, call, answer));
  const callWith = (sign: (call: Uint8Array) => string) => {
    context.mock.method(platform, "postBytes", async (_url: string, body: Uint8Array) => {
      const answer = encode(struct({ body: bytes, signature: signatureCodec }), {
        body: Uint8Array.of(7),
        signature: sign(body),
      });
      return { status: 200, body: answer };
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

test("a relayed final error counts only with the node's signature of this call and code", async (context) => {
  const notFoundCode = "08";
  const origins = new Set<string>();
  const transport = new HttpsTransport(NETWORK, ["https://127.0.0.1", "https://127.0.0.2"]);
  const callWith = (createMessage: (call: Uint8Array) => string) => {
    context.mock.method(platform, "postBytes", async (url: string, call: Uint8Array) => {
      origins.add(new URL(url).origin);
      const error = { code: "not_found", message: createMessage(call) };
      return { status: 404, body: Buffer.from(JSON.stringify({ error })) };
    });
    return transport.call(NETWORK.getRegistryPartition(), { id: 1, request: u8, response: u8 }, 0, 60_000);
  };
  const signMessage = (call: Uint8Array, partition: string, code: string) =>
    `${LEDGER_KEY.sign(computeHash(NETWORK.networkId, "access/failure", partition, call, code))} no such lock`;
  let message = "";
  const signOnce = (call: Uint8Array) => {
    message ||= signMessage(call, "00", notFoundCode);
    return message;
  };

  await assert.rejects(callWith(signOnce), { code: "NOT_FOUND", message: "NOT_FOUND: no such lock" });
  for (const createMessage of [
    signOnce,
    () => "no such lock",
    (call: Uint8Array) => signMessage(call, "01", notFoundCode),
    (call: Uint8Array) => signMessage(call, "00", "07"),
  ]) {
    await assert.rejects(callWith(createMessage), { code: "UNAVAILABLE" });
  }
  assert.equal(origins.size, 2);
});

test("calls leave a gateway that cannot reach their node", async (context) => {
  let cutOffOrigin: string | undefined;
  context.mock.method(platform, "postBytes", async (url: string) => {
    cutOffOrigin ??= new URL(url).origin;
    return url.startsWith(cutOffOrigin)
      ? {
          status: 504,
          body: Buffer.from(JSON.stringify({ error: { code: "timeout", message: "the node is silent" } })),
        }
      : { status: 200, body: Uint8Array.of(7) };
  });
  const transport = new HttpsTransport(NETWORK, ["https://127.0.0.1:1", "https://127.0.0.1:2"]);
  const method = { id: 1, request: u8, response: u8, needsNoAttestation: true };
  const callLedger = () => transport.call(NETWORK.getRegistryPartition(), method, 0, 60_000);

  await assert.rejects(callLedger(), /TIMEOUT/);
  assert.deepEqual([await callLedger(), await callLedger()], [7, 7]);
});

test("a hedge avoids a silent gateway, and one timeout there ends its other calls", async (context) => {
  let silentOrigin: string | undefined;
  context.mock.method(platform, "postBytes", async (url: string, _body: Uint8Array, signal: AbortSignal) => {
    silentOrigin ??= new URL(url).origin;
    if (!url.startsWith(silentOrigin)) return { status: 200, body: Uint8Array.of(7) };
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

for (const scheme of ["http", "https"]) {
  test(`only a relayed call in the foreground keeps the process alive, over ${scheme}`, async (context) => {
    const silentServer = createServer((socket) => socket.on("error", () => {}).resume());
    await once(silentServer.listen(0, "127.0.0.1"), "listening");
    context.after(() => silentServer.close());
    const program = `
      import { u8 } from "${new URL("../src/codec.js", import.meta.url)}";
      import { HttpsTransport } from "${new URL("../src/https-transport.js", import.meta.url)}";
      const transport = new HttpsTransport({}, ["${scheme}://127.0.0.1:${(silentServer.address() as AddressInfo).port}"]);
      for (const [isBackground, timeoutMillis] of [[true, 60000], [false, 1]]) {
        const method = { id: 1, request: u8, response: u8, isBackground };
        transport.call({}, method, 0, timeoutMillis).catch(({ code }) => console.log(code + " " + isBackground));
      }`;

    const { stdout } = await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", program]);

    assert.equal(stdout, "TIMEOUT false\n");
  });
}
