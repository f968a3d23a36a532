import assert from "node:assert/strict";
import { test } from "node:test";
import { computeDrawnPercent, computeGatewayId } from "../src/gateway-weights.js";
import { HedgePolicy } from "../src/hedge-policy.js";
import { parseAddress } from "../src/network.js";
import { readVectorLines } from "./vectors.js";

test("the hedge rules follow the vectors that the Java SDK follows", (context) => {
  let nowMillis = 0;
  context.mock.method(performance, "now", () => nowMillis);
  let policy = new HedgePolicy();
  const actions: Record<string, (...values: number[]) => unknown> = {
    reset: () => (policy = new HedgePolicy()),
    advance: (durationMillis) => (nowMillis += durationMillis),
    usual_latency: (latencyMillis) => policy.recordUsualLatency(latencyMillis),
    latency: (latencyMillis, isOverloaded) => policy.recordLatency(latencyMillis, isOverloaded === 1),
    timeout: (isOverloaded) => policy.recordTimeout(isOverloaded === 1),
    hedge_start: () => policy.recordHedgeStart(),
    hedge_acceptance: (latencyMillis) => policy.recordHedgeAcceptance(latencyMillis),
    permission: (allowsHedges) => policy.recordPermission(allowsHedges === 1),
    payments: (length, isWasted) => Array.from({ length }, () => policy.recordPayment(isWasted === 1)),
    wasted_hedge: (hedgeMillis, firstMillis) => policy.recordWastedHedgeLatency(hedgeMillis, firstMillis),
    expect_allowed: (weightPercent) => Number(policy.allowsSecondAttempt(weightPercent)),
    expect_delay: (firstMillis, maxMillis, remainingMillis, isOverloaded) =>
      policy.computeDelayMillis({ firstMillis, maxMillis }, remainingMillis, isOverloaded === 1),
  };
  const textActions: Record<string, (text: string) => unknown> = {
    expect_gateway_id: (address) =>
      computeGatewayId(parseAddress({ organization: "test", caCertificate: "" }, address) ?? assert.fail(address)),
    expect_drawn_percent: (nonce) => computeDrawnPercent({ nonce }),
  };
  const lines = readVectorLines("hedge-vectors.txt");
  assert.ok(lines.some((line) => line.startsWith("expect_")));

  for (const [index, line] of lines.entries()) {
    const [name = "", ...words] = line.split(" ");
    const result = textActions[name]?.(words[0] ?? "") ?? (actions[name] ?? assert.fail(line))(...words.map(Number));
    if (name.startsWith("expect_")) assert.equal(String(result), words.at(-1), `vector ${index + 1}: ${line}`);
  }
});
