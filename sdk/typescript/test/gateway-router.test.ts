import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { GatewayClient, type ReleaseOrder } from "../src/gateway.js";
import { GatewayRouter } from "../src/gateway-router.js";
import { computeGatewayId } from "../src/gateway-weights.js";
import { Network } from "../src/network.js";
import { selectHomeGroup } from "../src/payment-id-home.js";
import { CallError, type Endpoint, type ErrorCode, type Transport } from "../src/transport.js";
import { NETWORK_FILE, waitUntil } from "./fixtures.js";
import { ANCHORS } from "./vectors.js";

/** One for each lane, and two standbys. */
const KEPT_OF_THREE_GROUPS = 5;

/** The gateway with port p is in site p mod 3, and site 1 is 20 ms nearer than the others. The clock is virtual. */
async function connectToThreeSites(context: TestContext, groupCount: number) {
  let nowMillis = 0;
  context.mock.method(performance, "now", () => nowMillis);
  const gateway_groups = Array.from({ length: groupCount }, (_, group) => ({
    members: [0, 1, 2].map((site) => `test@127.0.0.1:${3 * group + site}`),
  }));
  const openPorts = new Set<number>();
  const errorsByPort = new Map<number, ErrorCode>();
  const silentPorts = new Set<number>();
  const router = new GatewayRouter(new Network({ ...NETWORK_FILE, gateway_groups }), undefined, {
    async sendProbe({ port }) {
      openPorts.add(port);
      if (silentPorts.has(port)) await new Promise(() => {});
      const code = errorsByPort.get(port);
      if (code !== undefined) throw new CallError(code, "the mock gateway is not ready");
      if (port % 3 === 1) return;
      await yieldToEventLoop();
      nowMillis += 20;
    },
    closeIdleConnection: ({ port }) => openPorts.delete(port),
  });
  context.after(() => router.stop());
  assert.equal(await router.probeAll(), 3 * groupCount);
  const advanceClock = (durationMillis: number) => {
    nowMillis += durationMillis;
  };
  return { router, openPorts, errorsByPort, silentPorts, advanceClock };
}

function getSelectedPorts(router: GatewayRouter): Set<number> {
  const owners = Array.from({ length: 64 }, (_, index) => index.toString(16).padStart(64, "0"));
  return new Set(owners.map((owner) => router.selectNextGateway({ committeeId: 0, owner }, []).port));
}

test("connecting does not wait for a silent gateway", { timeout: 8_000 }, async (context) => {
  const { router, silentPorts, advanceClock } = await connectToThreeSites(context, 1);
  advanceClock(1);
  silentPorts.add(1);

  assert.equal(await router.probeAll(), 2);
  assert.ok(!getSelectedPorts(router).has(1));
});

test("each of 8 lanes uses its near gateway, and two standbys in other sites stay connected", async (context) => {
  const { router, openPorts } = await connectToThreeSites(context, 8);
  const lanePorts = [1, 4, 7, 10, 13, 16, 19, 22];
  for (let index = 0; index < 64; index++) {
    const subject = { committeeId: 0, owner: index.toString(16).padStart(64, "0") };
    const first = router.selectGateway(subject, []) as Endpoint;
    assert.equal(first.port, lanePorts[router.network.computeRangeIndex(subject, 8)]);
    const second = router.selectGateway(subject, [first]) as Endpoint;
    assert.ok(openPorts.has(second.port) && second.port % 3 !== 1);
  }
  const standbyPorts = [...openPorts].filter((port) => !lanePorts.includes(port));
  assert.equal(new Set(standbyPorts.map((port) => Math.floor(port / 3))).size, 2);
  assert.equal(openPorts.size, 10);
});

test("a client without an acquirer tries each acquirer within its first attempts", (context) => {
  const gateway_groups = ["test", "test", "other"].map((organization, group) => ({
    members: [0, 1, 2].map((site) => `${organization}@127.0.0.1:${3 * group + site}`),
  }));
  const organizations = [...NETWORK_FILE.organizations, { name: "other", ca_certificate: "unused" }];
  const network = new Network({ ...NETWORK_FILE, organizations, gateway_groups });
  // Each router draws its lanes and standbys.
  for (let routerIndex = 0; routerIndex < 50; routerIndex++) {
    const router = new GatewayRouter(network, undefined, { sendProbe: async () => {}, closeIdleConnection() {} });
    context.after(() => router.stop());
    const subject = { committeeId: 0, owner: routerIndex.toString(16).padStart(64, "0") };
    const attempted: Endpoint[] = [];
    while (attempted.length < 4) attempted.push(router.selectAmongAll(subject, attempted));

    assert.deepEqual(new Set(attempted.map(({ organization }) => organization)), new Set(["test", "other"]));
  }
});

test("another site takes the traffic until the near gateway is back and warm", async (context) => {
  const { router, errorsByPort } = await connectToThreeSites(context, 1);
  assert.deepEqual(getSelectedPorts(router), new Set([1]));

  for (const [code, usableCount] of [
    ["UNAVAILABLE", 2],
    ["OVERLOADED", 3],
  ] as const) {
    errorsByPort.set(1, code);
    assert.equal(await router.probeAll(), usableCount);
    assert.ok(!getSelectedPorts(router).has(1));
  }
  errorsByPort.clear();
  await waitUntil(() => getSelectedPorts(router).has(1));
});

test("a further gateway is used only after the kept ones have been silent for 4 s", async (context) => {
  const { router, silentPorts, advanceClock } = await connectToThreeSites(context, 3);
  const subject = { committeeId: 0, owner: "0".repeat(64) };
  const keptGateways: Endpoint[] = [];
  for (let index = 0; index < KEPT_OF_THREE_GROUPS; index++)
    keptGateways.push(router.selectNextGateway(subject, keptGateways));
  advanceClock(300);
  for (const gateway of keptGateways) {
    silentPorts.add(gateway.port);
    router.recordSilence(gateway, performance.now());
  }

  advanceClock(3_900);
  assert.equal(router.selectGateway(subject, keptGateways), undefined);
  assert.equal(router.hasUsableGateway(), false);

  advanceClock(100);
  assert.equal(router.hasUsableGateway(), true);
  assert.ok(!silentPorts.has(router.selectNextGateway(subject, []).port));
});

test("a payment ID avoids a group whose near gateway, or both of whose other gateways, have a low weight", async (context) => {
  const { router } = await connectToThreeSites(context, 4);
  const merchant = ANCHORS.ledgerKey;
  const paymentIds = Array.from({ length: 100 }, (_, index) => ({
    terminalId: 1n,
    nonce: index.toString(16).padStart(32, "0"),
  }));

  router.recordWeights(
    [1, 3, 5, 6].map((port) => ({ gatewayId: computeGatewayId({ host: "127.0.0.1", port }), percent: 49 })),
  );

  const homes = paymentIds
    .filter(router.createHomeFilter(merchant))
    .map((paymentId) => selectHomeGroup(router.network.networkId, merchant, paymentId, 4));
  assert.deepEqual(new Set(homes), new Set([2, 3]));
});

test("a lane whose near gateway was slow at first is measured again", async (context) => {
  let nowMillis = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => nowMillis);
  const roundTripMillisByPort = [1, 20, 30, 60, 20, 30];
  const gateway_groups = [0, 3].map((first) => ({
    members: [0, 1, 2].map((site) => `test@127.0.0.1:${first + site}`),
  }));
  const router = new GatewayRouter(new Network({ ...NETWORK_FILE, gateway_groups }), undefined, {
    sendProbe: ({ port }) => new Promise((resolve) => setTimeout(resolve, roundTripMillisByPort[port])),
    closeIdleConnection() {},
  });
  context.after(() => router.stop());
  const runMillis = async (durationMillis: number) => {
    for (const endMillis = nowMillis + durationMillis; nowMillis < endMillis; await yieldToEventLoop()) {
      nowMillis++;
      context.mock.timers.tick(1);
    }
  };
  void router.probeAll();
  await runMillis(1_000);
  assert.deepEqual(getSelectedPorts(router), new Set([0, 4]));

  roundTripMillisByPort[3] = 1;
  await runMillis(20_000);

  assert.deepEqual(getSelectedPorts(router), new Set([0, 3]));
});

test("failed releases go through every gateway of every group", async (context) => {
  const gateway_groups = [0, 3].map((first) => ({
    members: [0, 1, 2].map((site) => `test@127.0.0.1:${first + site}`),
  }));
  const askedPorts = new Set<number>();
  const transport: Transport = {
    call: ({ port }) => {
      askedPorts.add(port);
      return Promise.reject(new CallError("UNAVAILABLE", "the mock gateway is down"));
    },
    close: () => {},
  };
  const client = new GatewayClient(new Network({ ...NETWORK_FILE, gateway_groups }), transport, {});
  context.after(() => client.router.stop());
  const order = { provenLock: { lock: { terms: { committeeId: 0, owner: "0".repeat(64) } } } } as ReleaseOrder;

  for (let count = 0; count < 6; count++) await client.releaseCoins([order]);

  assert.equal(askedPorts.size, 6);
});

test("a retry loop without payments leaves its dead gateways", async (context) => {
  const { router, errorsByPort } = await connectToThreeSites(context, 3);
  const subject = { committeeId: 0, owner: "0".repeat(64) };
  const failed: Endpoint[] = [];
  for (let index = 0; index < KEPT_OF_THREE_GROUPS; index++) failed.push(router.selectNextGateway(subject, failed));
  for (const { port } of failed) errorsByPort.set(port, "UNAVAILABLE");

  router.selectNextGateway(subject, failed);
  await yieldToEventLoop();

  assert.ok(!errorsByPort.has(router.selectNextGateway(subject, failed).port));
});

test("a retry loop probes no gateway while one answers payments", async (context) => {
  const { router, openPorts, advanceClock } = await connectToThreeSites(context, 3);
  const subject = { committeeId: 0, owner: "0".repeat(64) };
  const failed: Endpoint[] = [];
  for (let index = 0; index < KEPT_OF_THREE_GROUPS; index++) failed.push(router.selectNextGateway(subject, failed));
  advanceClock(1);
  router.recordAnswer(failed[0] as Endpoint);
  openPorts.clear();

  router.selectNextGateway(subject, failed);

  assert.equal(openPorts.size, 0);
});
