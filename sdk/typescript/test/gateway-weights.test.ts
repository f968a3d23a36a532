import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { decode, parseHex } from "../src/codec.js";
import { GatewayClient, type PaymentOutcome, SUBMIT_PAYMENTS_WITH_WEIGHTS } from "../src/gateway.js";
import { computeGatewayId, SILENT_PERCENT } from "../src/gateway-weights.js";
import { Network } from "../src/network.js";
import { paymentCodec } from "../src/payment-codec.js";
import { Deadline } from "../src/retry.js";
import { CallError, type Transport } from "../src/transport.js";
import { NETWORK_FILE } from "./fixtures.js";
import { ANCHORS, decodeVector } from "./vectors.js";

const ACCEPTED = { kind: "accepted", certificate: undefined };
const REQUEST = {
  credential: { merchant: ANCHORS.ledgerKey, terminalId: 7n, token: "00".repeat(32) },
  payment: decodeVector(paymentCodec, "payment"),
  expectedAmount: 280n,
  extraVotes: 0,
  includeCertificate: false,
};

/** Three gateways that answer a payment after 90 ms. The clock is virtual, and the terminal has made one tap. */
async function connectToGateways(context: TestContext, givesWeights = true) {
  let nowMillis = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => nowMillis);
  const gateways = {
    percentByPort: new Map<number, number>(),
    delayMillisByPort: new Map<number, number>(),
    allowsHedges: true,
    outcome: ACCEPTED as unknown,
    submissions: [] as { port: number; methodId: number }[],
    probedPorts: [] as number[],
  };
  const transport: Transport = {
    async call({ host, port }, method, request) {
      const requests = Array.isArray(request) ? request : (request as { requests: unknown[] }).requests;
      if (method.id === SUBMIT_PAYMENTS_WITH_WEIGHTS.id && !givesWeights)
        throw new CallError("UNAVAILABLE", "no weights");
      if (requests.length > 0) {
        gateways.submissions.push({ port, methodId: method.id });
        await new Promise((resolve) => setTimeout(resolve, gateways.delayMillisByPort.get(port) ?? 90));
      } else if (Array.isArray(request)) {
        gateways.probedPorts.push(port);
      }
      const outcomes = requests.map(() => gateways.outcome);
      const weights = [...gateways.percentByPort].map(([port, percent]) => ({
        gatewayId: computeGatewayId({ host, port }),
        percent,
      }));
      const { allowsHedges } = gateways;
      return (Array.isArray(request) ? outcomes : { outcomes, admitPercent: 100, weights, allowsHedges }) as never;
    },
    close() {},
  };
  const gateway_groups = [{ members: [1, 2, 3].map((port) => `test@127.0.0.1:${port}`) }];
  const client = new GatewayClient(new Network({ ...NETWORK_FILE, gateway_groups }), transport, {});
  context.after(() => client.router.stop());
  const runMillis = async (durationMillis: number) => {
    for (const endMillis = nowMillis + durationMillis; nowMillis < endMillis; await yieldToEventLoop()) {
      nowMillis += 10;
      context.mock.timers.tick(10);
    }
  };
  const startTap = () => client.submitPayment(REQUEST, new Deadline(300));
  const runTap = async () => {
    const outcome = startTap();
    await runMillis(400);
    return outcome;
  };
  const selectPort = () => client.router.selectGateway(REQUEST.payment.signedSpend.spend, [])?.port as number;
  const ownPort = selectPort();
  const countOwnSelectionsOfThousand = () =>
    Array.from({ length: 1_000 }, selectPort).filter((port) => port === ownPort).length;
  await runTap();
  gateways.submissions.length = 0;
  return { gateways, ownPort, runMillis, startTap, runTap, countOwnSelectionsOfThousand };
}

test("a reply with weights has the encoding of the Java gateway", () => {
  const reply = decode(SUBMIT_PAYMENTS_WITH_WEIGHTS.response, parseHex("010107640223a8b7f803a53cc5560301"));

  assert.deepEqual(reply.weights, [
    { gatewayId: "23a8b7f8", percent: 3 },
    { gatewayId: "a53cc556", percent: 3 },
  ]);
  assert.equal(reply.allowsHedges, true);
});

test("a gateway gets the share that its weight states, until the weight lapses", async (context) => {
  const { gateways, ownPort, runMillis, runTap, countOwnSelectionsOfThousand } = await connectToGateways(context);
  gateways.percentByPort.set(ownPort, 30);
  await runTap();
  let drawCount = 0;
  context.mock.method(Math, "random", () => ((drawCount++ % 100) + 0.5) / 100);
  assert.equal(countOwnSelectionsOfThousand(), 300);

  await runMillis(10_000);

  assert.equal(countOwnSelectionsOfThousand(), 1_000);
});

test("a tap is hedged as soon as another reply reports its gateway silent", async (context) => {
  const { gateways, ownPort, runMillis, startTap } = await connectToGateways(context);
  void startTap();
  await runMillis(80);
  gateways.delayMillisByPort.set(ownPort, 5_000);
  gateways.percentByPort.set(ownPort, SILENT_PERCENT);
  gateways.allowsHedges = false;
  const outcomes: PaymentOutcome[] = [];

  void startTap().then((outcome) => outcomes.push(outcome));
  await runMillis(120);

  assert.deepEqual(outcomes, [ACCEPTED]);
});

test("a silent gateway gets no probe, and gets taps again only after one", async (context) => {
  const { gateways, ownPort, runMillis, runTap, countOwnSelectionsOfThousand } = await connectToGateways(context);
  gateways.percentByPort.set(ownPort, SILENT_PERCENT);
  for (let index = 0; index < 10; index++) await runTap();
  assert.equal(countOwnSelectionsOfThousand(), 0);
  assert.deepEqual(gateways.probedPorts, []);

  gateways.percentByPort.clear();
  await runTap();
  await runMillis(4_000);

  assert.deepEqual(gateways.probedPorts, [ownPort]);
  assert.equal(countOwnSelectionsOfThousand(), 1_000);
});

test("each tap is sent once while hedges are not allowed", async (context) => {
  const { gateways, ownPort, runTap } = await connectToGateways(context);
  gateways.allowsHedges = false;
  await runTap();
  gateways.delayMillisByPort.set(ownPort, 250);
  assert.deepEqual(await runTap(), ACCEPTED);
  gateways.delayMillisByPort.clear();
  gateways.outcome = { kind: "refused", code: "overloaded" };
  await runTap();

  assert.deepEqual(gateways.submissions, Array(3).fill({ port: ownPort, methodId: SUBMIT_PAYMENTS_WITH_WEIGHTS.id }));
});

test("few hedges are wasted on a gateway that is often slow, and hedging resumes later", async (context) => {
  const { gateways, ownPort, runMillis, runTap } = await connectToGateways(context);
  gateways.delayMillisByPort.set(ownPort, 170);
  for (let index = 0; index < 6; index++) await runTap();
  assert.equal(gateways.submissions.length, 6 + 3);

  await runMillis(5_000);
  gateways.delayMillisByPort.set(ownPort, 5_000);

  assert.deepEqual(await runTap(), ACCEPTED);
});

test("taps do not use the method with weights before a gateway has confirmed it", async (context) => {
  const { gateways, runTap } = await connectToGateways(context, false);

  assert.deepEqual(await runTap(), ACCEPTED);
  assert.ok(gateways.submissions.every(({ methodId }) => methodId !== SUBMIT_PAYMENTS_WITH_WEIGHTS.id));
});
