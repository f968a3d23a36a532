import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { createServer } from "node:tls";
import { count } from "../src/codec.js";
import { TlsTransport } from "../src/node/tls-transport.js";
import { CERTIFICATE, PRIVATE_KEY } from "./tls-identity.js";

const TIMEOUT_MILLIS = 30_000;
const ECHO = { id: 1, request: count, response: count };

function createTransport(context: TestContext): TlsTransport {
  const transport = new TlsTransport();
  context.after(() => transport.close());
  return transport;
}

/** Starts a server that answers the first input of a connection with `hexFrames`, and then stays silent. */
async function startServer(context: TestContext, hexFrames: string, onClose = () => {}) {
  const server = createServer({ cert: CERTIFICATE, key: PRIVATE_KEY }, (socket) => {
    socket.on("error", () => {}).on("close", onClose);
    socket.once("data", () => socket.write(Buffer.from(hexFrames.replaceAll(" ", ""), "hex")));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const { port } = server.address() as AddressInfo;
  return { organization: "test", host: "127.0.0.1", port, caCertificate: CERTIFICATE };
}

test("the header of an oversized error closes the connection", async (context) => {
  const endpoint = await startServer(context, "01 03 0000 00000000 00800000");

  await assert.rejects(createTransport(context).call(endpoint, ECHO, 1, TIMEOUT_MILLIS), /length=8388608 is invalid/);
});

test("more frames than requests close the connection", async (context) => {
  const endpoint = await startServer(context, "01 05 0000 00000000 00000000".repeat(1_000));

  await assert.rejects(createTransport(context).call(endpoint, ECHO, 1, TIMEOUT_MILLIS), /answers no request/);
});

test("the partial responses of an organization are bounded together", async (context) => {
  const transport = createTransport(context);
  const endpoints = await Promise.all([0, 1, 2].map(() => startServer(context, "01 02 0000 00000001 00800000")));

  const calls = endpoints.map((endpoint) => transport.call(endpoint, ECHO, 1, TIMEOUT_MILLIS));

  await assert.rejects(Promise.race(calls), /partial responses exceed/);
});

test("an organization's oldest idle connection is closed at its limit", {
  timeout: TIMEOUT_MILLIS,
}, async (context) => {
  const transport = createTransport(context);
  const events = new EventTarget();
  const closed = once(events, "close");
  for (let index = 0; index <= 64; index++) {
    const onClose = () => index === 0 && events.dispatchEvent(new Event("close"));
    const endpoint = await startServer(context, "01 02 0000 00000001 00000001 07", onClose);
    assert.equal(await transport.call(endpoint, ECHO, 7, TIMEOUT_MILLIS), 7);
  }

  await closed;
});

test("an address that Node.js rejects fails only its call", async (context) => {
  const endpoint = { organization: "test", host: "127.0.0.1", port: 65_536, caCertificate: CERTIFICATE };

  await assert.rejects(createTransport(context).call(endpoint, ECHO, 1, TIMEOUT_MILLIS), { name: "CallError" });
});
