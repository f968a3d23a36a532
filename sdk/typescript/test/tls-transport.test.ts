import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { GatewayClient } from "../src/gateway.js";
import { TlsTransport } from "../src/node/tls-transport.js";
import { NETWORK } from "./fixtures.js";
import { ANCHORS } from "./vectors.js";

test("a reversal at a silent gateway does not keep the process alive", async (context) => {
  const server = createServer((socket) => socket.on("error", () => {}).resume()).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  const gateways = new GatewayClient(NETWORK, new TlsTransport(), {});
  const credential = { merchant: ANCHORS.ledgerKey, terminalId: 7n, token: "00".repeat(32) };
  const countTimers = () => process.getActiveResourcesInfo().filter((name) => name === "Timeout").length;
  const initialCount = countTimers();

  const reversal = gateways.reversePayments(
    { organization: "test", host: "127.0.0.1", port, caCertificate: "" },
    credential,
    [],
  );
  const addedCount = countTimers() - initialCount;
  gateways.transport.close();

  await assert.rejects(reversal, /closed/);
  assert.equal(addedCount, 0);
});
