import assert from "node:assert/strict";
import { test } from "node:test";
import { Ledger } from "../src/ledger.js";
import { paymentCodec } from "../src/payment-codec.js";
import { CallError } from "../src/transport.js";
import { decodeVector } from "./vectors.js";
import { GET_ACCOUNT_DETAILS, GET_SPEND_DETAILS, MockNetwork, NETWORK } from "./wallet-fixtures.js";

test("a ledger that serves only the less detailed methods causes a retryable error", async () => {
  const transport = new MockNetwork();
  for (const methodId of [GET_ACCOUNT_DETAILS, GET_SPEND_DETAILS]) {
    transport.handlers[methodId] = () => Promise.reject(new CallError("UNKNOWN_METHOD", `no method ${methodId}`));
  }
  const ledger = new Ledger(NETWORK, { transport, timeoutMillis: 300 });
  const { spend } = decodeVector(paymentCodec, "payment").signedSpend;
  const expected = { retryable: true, message: /UNKNOWN_METHOD/ };

  await assert.rejects(ledger.getSpendDetails([spend]), expected);
  await assert.rejects(ledger.getAccountDetails(spend.owner), expected);
});
