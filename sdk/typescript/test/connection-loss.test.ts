import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer as createHttpServer } from "node:http";
import { type AddressInfo, createServer as createTcpServer, type Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createServer } from "node:tls";
import { count } from "../src/codec.js";
import { HttpsTransport } from "../src/https-transport.js";
import { createHostLookup, type HostLookup } from "../src/node/host-lookup.js";
import { TlsTransport } from "../src/node/tls-transport.js";
import { NETWORK } from "./fixtures.js";
import { CERTIFICATE, PRIVATE_KEY } from "./tls-identity.js";

const TIMEOUT_MILLIS = 10_000;
const ECHO = { id: 1, request: count, response: count };
const REPEATABLE_ECHO = { ...ECHO, isRepeatable: () => true };
const isLinux = process.platform === "linux";

/** Echoes requests and answers pings. `loseConnections` makes it treat the open connections as a NAT without their entries does. */
async function startServer(context: TestContext, lookUp?: HostLookup) {
  const sockets: Socket[] = [];
  const state = { lostCount: 0, sendsReset: false, requestCount: 0, delayMillis: 0 };
  const server = createServer({ cert: CERTIFICATE, key: PRIVATE_KEY }, (socket) => {
    const index = sockets.findIndex(({ remotePort }) => remotePort === socket.remotePort);
    socket.on("error", () => {});
    socket.on("data", async (input: Buffer) => {
      if (index < state.lostCount) return void (state.sendsReset && sockets[index]?.resetAndDestroy());
      if (state.delayMillis > 0) await sleep(state.delayMillis);
      for (let offset = 0; offset < input.length; offset += 12 + input.readUInt32BE(offset + 8)) {
        if (input[offset + 1] === 1) state.requestCount++;
        input.writeUInt8(input.readUInt8(offset + 1) + 1, offset + 1);
      }
      socket.write(input);
    });
  });
  server.on("connection", (socket: Socket) => sockets.push(socket.on("error", () => {})));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const transport = new TlsTransport(lookUp);
  context.after(() => {
    transport.close();
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  const { port } = server.address() as AddressInfo;
  const endpoint = { organization: "test", host: lookUp ? "name.test" : "127.0.0.1", port, caCertificate: CERTIFICATE };
  const call = (method: typeof ECHO, value: number) => transport.call(endpoint, method, value, TIMEOUT_MILLIS);
  const loseConnections = (sendsReset: boolean) => Object.assign(state, { lostCount: sockets.length, sendsReset });
  return { server, port, sockets, state, call, loseConnections };
}

test("the kernel probes an idle connection within 30 s", { skip: !isLinux }, async (context) => {
  const { port, call } = await startServer(context);
  await call(ECHO, 1);

  const portSuffix = `:${port.toString(16).toUpperCase().padStart(4, "0")}`;
  const timer = readFileSync("/proc/net/tcp", "utf8")
    .split("\n")
    .map((line) => line.trim().split(/ +/))
    .find((columns) => columns[2]?.endsWith(portSuffix) && columns[3] === "01")?.[5];
  assert.match(String(timer), /^02:/);
  assert.ok(Number.parseInt(String(timer).slice(3), 16) < 30 * 100);
});

for (const sendsReset of [false, true]) {
  test(`only repeatable calls move from a ${sendsReset ? "reset" : "forgotten"} connection to a new one`, async (context) => {
    const { sockets, state, call, loseConnections } = await startServer(context);
    await call(ECHO, 0);
    for (let round = 1; round <= 3; round++) {
      loseConnections(sendsReset);

      const [repeated] = await Promise.all([
        call(REPEATABLE_ECHO, round),
        assert.rejects(call(ECHO, 0), { code: "UNAVAILABLE" }),
      ]);

      assert.equal(repeated, round);
      assert.equal(state.requestCount, 1 + round);
      assert.equal(sockets.length, 1 + round);
    }
  });
}

for (const sendsReset of [false, true]) {
  test(`a repeatable HTTP call survives a ${sendsReset ? "reset" : "forgotten"} pooled connection`, async (context) => {
    const usedSockets = new Set<Socket>();
    const server = createHttpServer((request, response) => {
      if (!usedSockets.has(request.socket)) request.pipe(response);
      else if (sendsReset) request.socket.resetAndDestroy();
      usedSockets.add(request.socket);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    const transport = new HttpsTransport(NETWORK, [`http://127.0.0.1:${(server.address() as AddressInfo).port}`]);
    const gateway = { organization: "test", host: "127.0.0.1", port: 1, caCertificate: "" };

    for (let value = 0; value < 3; value++) {
      assert.equal(await transport.call(gateway, REPEATABLE_ECHO, value, TIMEOUT_MILLIS), value);
      await sleep(10);
    }
    await assert.rejects(transport.call(gateway, ECHO, 0, 1), { retryable: true });
    assert.equal(usedSockets.size, 3);
  });
}

test("a slow server gets at most one further connection", async (context) => {
  const { server, sockets, state, call } = await startServer(context);
  await call(ECHO, 0);
  // A slow server is also slow to complete a handshake.
  server.removeAllListeners("connection").on("connection", (socket: Socket) => sockets.push(socket));
  state.delayMillis = 200;

  for (let value = 1; value <= 3; value++) assert.equal(await call(REPEATABLE_ECHO, value), value);

  assert.ok(sockets.length <= 2);
  assert.equal(state.requestCount, 4);
});

test("a name's addresses that refuse or fail the handshake are passed over", { skip: !isLinux }, async (context) => {
  const addresses = ["127.0.0.2", "127.0.0.3", "127.0.0.1"].map((address) => ({ address, family: 4 }));
  const { port, call } = await startServer(context, async () => addresses);
  const otherServer = createTcpServer((socket) => socket.on("error", () => {}).end("this is no TLS server"));
  await once(otherServer.listen(port, "127.0.0.3"), "listening");
  context.after(() => otherServer.close());

  await assert.rejects(call(ECHO, 1), { code: "UNAVAILABLE" });
  assert.equal(await call(ECHO, 2), 2);
});

test("names resolve while the system's lookups are blocked, and each name occupies one of those", async (context) => {
  const askedHosts: string[] = [];
  const lookUp = createHostLookup(
    (host) => new Promise(() => askedHosts.push(host)),
    (host) => (host === "silent.test" ? new Promise(() => {}) : Promise.resolve([{ address: "127.0.0.1", family: 4 }])),
  );
  const { call } = await startServer(context, lookUp);
  for (let index = 0; index < 3; index++) void lookUp("silent.test");

  assert.equal(await call(ECHO, 1), 1);
  assert.deepEqual(askedHosts, ["silent.test", "name.test"]);
});
