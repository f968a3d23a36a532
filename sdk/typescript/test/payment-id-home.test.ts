import assert from "node:assert/strict";
import { test } from "node:test";
import { Network } from "../src/network.js";
import { paymentCodec } from "../src/payment-codec.js";
import { selectHomeGroup } from "../src/payment-id-home.js";
import { Terminal } from "../src/terminal.js";
import { CallError, type Transport } from "../src/transport.js";
import { createDirectory, MockTransport, NETWORK_FILE, PROBE } from "./fixtures.js";
import { ANCHORS, decodeVector } from "./vectors.js";

const [SUBMIT, RECORD_ACCEPTANCE] = [400, 460];
const GROUP_COUNT = 12;
const TAP_COUNT = 20;

test("the home of a payment ID matches the test vector", () => {
  const merchant = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
  const paymentId = { terminalId: 7n, nonce: `${"1".padStart(16, "0")}${"2".padStart(16, "0")}` };
  assert.equal(selectHomeGroup("00".repeat(32), merchant, paymentId, 1_000_000), 683678);
});

test("a terminal issues the IDs of the only healthy group, and each tap proves the one before", async (context) => {
  const gateway_groups = Array.from({ length: GROUP_COUNT }, (_, group) => ({
    members: [0, 1, 2].map((member) => `test@127.0.0.1:${3 * group + member}`),
  }));
  const network = new Network({ ...NETWORK_FILE, gateway_groups });
  const healthyGroup = new MockTransport({
    [PROBE]: () => [],
    [SUBMIT]: () => [{ kind: "accepted", certificate: undefined }],
    [RECORD_ACCEPTANCE]: () => ({}),
  });
  const transport: Transport = {
    call: (endpoint, method, request) =>
      Math.floor(endpoint.port / 3) === 4
        ? healthyGroup.call(endpoint, method, request)
        : Promise.reject(new CallError("UNAVAILABLE", "the mock group is down")),
    close: () => {},
  };
  const apiKey = `so1_${ANCHORS.ledgerKey}_7_${"00".repeat(32)}`;
  const terminal = await Terminal.open(network, createDirectory(), apiKey, { transport });
  context.after(() => terminal.close());
  assert.equal(await terminal.connect(), 3);

  const nonces = new Set<string>();
  for (let index = 0; index < TAP_COUNT; index++) {
    const invoice = terminal.beginTap(1n);
    const { payee, paymentId } = invoice;
    const payment = decodeVector(paymentCodec, "payment");
    const { spend } = payment.signedSpend;
    const inputs = [{ ...spend.inputs[0], amount: 1n }];
    Object.assign(spend, { payee: { kind: "account", account: payee }, paymentId, inputs });
    assert.equal((await terminal.submit(invoice, payment, { timeoutMillis: 60_000 })).kind, "accepted");
    assert.equal(selectHomeGroup(network.networkId, payee, paymentId, GROUP_COUNT), 4);
    nonces.add(paymentId.nonce);
  }
  await terminal.close();

  assert.equal(nonces.size, TAP_COUNT);
  assert.equal(healthyGroup.getCalls(RECORD_ACCEPTANCE).length, 1);
});
