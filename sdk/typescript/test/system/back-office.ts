// Uses the HTTP clients against a running cluster. The arguments are the acquirer's key, the key of a till that has taken
// one payment of 1,000, that payment's ID, and the gateways' URLs.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { AcquirerClient, ApiError, MerchantClient, SigningKey, signMerchantConsent } from "../../src/index.js";

const [acquirerKey = "", tillKey = "", paymentId = "", ...gatewayUrls] = process.argv.slice(2);
const acquirer = new AcquirerClient({ gatewayUrls, apiKey: acquirerKey });
const key = new SigningKey(randomBytes(32).toString("hex"));
const merchant = key.publicKey;
const signature = await signMerchantConsent(await acquirer.getInfo(), key);

const [created] = await acquirer.changeMerchants("ts-1", [{ merchant, signature, name: "Café", maxAmount: 500n }]);
assert.equal(created?.maxAmount, 500n);
const [changed] = await acquirer.changeMerchants("ts-2", [{ merchant, maxAmount: null }]);
assert.deepEqual([changed?.name, changed?.maxAmount], ["Café", undefined]);
await assert.rejects(acquirer.changeMerchants("ts-2", [{ merchant }]), { code: "request_id_reused" });
assert.ok((await acquirer.listMerchants()).some((entry) => entry.merchant === merchant));

const terminalIds = Array.from({ length: 1001 }, (_, index) => 2n ** 63n - 1001n + BigInt(index));
await acquirer.changeTerminals(
  "ts-3",
  terminalIds.map((terminalId) => ({ merchant, terminalId })),
);
assert.deepEqual(
  (await acquirer.listTerminals(merchant)).map((entry) => entry.terminalId),
  terminalIds,
);

// The merchant has no payments, so nothing is ever sent to the URL.
const office = new MerchantClient({ gatewayUrls, apiKey: created?.apiKey as string });
const { secret } = await office.webhooks.createWebhook({ webhookId: "orders", url: "https://receiver.invalid/" });
assert.match(secret, /^whsec_/);
assert.equal((await office.webhooks.listWebhooks()).length, 1);
await office.webhooks.deleteWebhook("orders");
assert.deepEqual(await office.webhooks.listWebhooks(), []);
// The ledger's other partitions know the merchant from the next batch on.
for (let isKnown = false; !isKnown; await setTimeout(100)) {
  try {
    assert.deepEqual((await office.readEvents()).events, []);
    isKnown = true;
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "reversal_key_unregistered")) throw error;
  }
}

const till = new MerchantClient({ gatewayUrls, apiKey: tillKey });
const [terminalId = "", nonce = ""] = paymentId.split("-");
await till.addOrderReference({ terminalId: BigInt(terminalId), nonce }, "table 4");
await till.addTip(paymentId, 1000n, 150n);
await assert.rejects(till.addTip(paymentId, 1000n, 1001n), { code: "invalid_parameter", param: "tip_amount" });
const day = await till.listPayments();
assert.deepEqual([day.amount, day.netAmount, day.tipAmount], [1000n, 1000n, 150n]);
const { events } = await acquirer.readEvents({ from: day.payments[0]?.ledgerTime as string, limit: 1000 });
const event = events.find((candidate) => candidate.paymentId === paymentId);
assert.deepEqual([event?.orderReference, event?.tipAmount], ["table 4", 150n]);

await acquirer.revokeAcquirerKey((await acquirer.getInfo()).name);
await assert.rejects(acquirer.getInfo(), { code: "unauthenticated" });
