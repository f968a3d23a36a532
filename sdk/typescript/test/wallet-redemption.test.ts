import assert from "node:assert/strict";
import { test } from "node:test";
import { CallError } from "../src/transport.js";
import { createWallet, SUBMIT_PAYMENTS } from "./wallet-fixtures.js";

const GET_REDEMPTION = 605;

for (const amount of [300n, 600n]) {
  test(`redeeming amount=${amount} without gateways is retryable, and blocks only that amount`, async (context) => {
    const { wallet, transport } = await createWallet(context, 1_000n);
    transport.handlers[GET_REDEMPTION] = () => Promise.reject(new CallError("NOT_FOUND", "reference"));
    // Each submission outlasts the release delay. The client would repeat a retryable failure for seconds.
    transport.handlers[SUBMIT_PAYMENTS] = () => {
      transport.sealBatches(8n);
      return [{ kind: "refused", code: "conflict" }];
    };

    await assert.rejects(wallet.redeem("IBAN-1", amount), { code: "UNAVAILABLE" });
    assert.equal(wallet.getBalance().spendable, 1_000n - amount);
  });
}
