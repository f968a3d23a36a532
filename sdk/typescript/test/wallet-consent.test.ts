import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { test } from "node:test";
import { decode, encode } from "../src/codec.js";
import {
  doubleSpendProofCodec,
  type OfflinePayment,
  offlinePaymentCodec,
  verifyConsent,
  verifyDoubleSpend,
} from "../src/deferred-objects.js";
import type { ReleaseOrder } from "../src/gateway.js";
import { Network } from "../src/network.js";
import { computeSpendId, type Invoice, invoiceCodec, type Payment } from "../src/objects.js";
import { Wallet } from "../src/wallet.js";
import { createDirectory, createRandom } from "./fixtures.js";
import { ANCHORS, decodeVector } from "./vectors.js";
import {
  createInvoice,
  createLockStatus,
  createWallet,
  NETWORK,
  RELEASE_COINS,
  WIDE_NETWORK_FILE,
} from "./wallet-fixtures.js";

const HOUR_MILLIS = 3_600_000n;

function createOfflineInvoice(amount: bigint, durationMillis: bigint): Invoice {
  return { ...createInvoice(amount), consentEndMillis: NETWORK.genesisTimeMillis + durationMillis };
}

test("a synchronization renews the locks for a refused consent, also after a restart", async (context) => {
  const { wallet, transport, directory } = await createWallet(context, 1_000n);
  transport.startGateways();
  await wallet.close();
  const options = { transport, maxConsentMillis: 7 * 24 * Number(HOUR_MILLIS) };
  // A quarter of a lock's life would be less than the longest consent.
  const network = new Network({
    ...WIDE_NETWORK_FILE,
    parameters: { ...WIDE_NETWORK_FILE.parameters, lock_lifetime_millis: 11 * 86_400_000 },
  });
  transport.sealBatches(25n * 86_400n);
  const invoice = createOfflineInvoice(10n, (25n + 6n) * 24n * HOUR_MILLIS);
  const first = await Wallet.open(network, directory, options);
  await first.synchronize();
  await assert.rejects(first.payOffline(invoice), { code: "consent_refused" });
  await first.close();

  const restarted = await Wallet.open(network, directory, options);
  context.after(() => restarted.close());
  await restarted.synchronize();
  await restarted.synchronize();

  assert.equal((await restarted.payOffline(invoice)).consentEndMillis, invoice.consentEndMillis);
});

test("the test vectors of a deferred tap decode and verify", () => {
  const offline = decodeVector(offlinePaymentCodec, "offline_payment");
  const proof = decodeVector(doubleSpendProofCodec, "double_spend_proof");
  const invoice = decodeVector(invoiceCodec, "offline_invoice");

  assert.equal(verifyConsent(ANCHORS, offline), true);
  assert.equal(verifyConsent(ANCHORS, { ...offline, consentEndMillis: offline.consentEndMillis + 1n }), false);
  assert.equal(verifyDoubleSpend(ANCHORS, proof), offline.payment.signedSpend.spend.owner);
  assert.equal(verifyDoubleSpend(ANCHORS, { ...proof, other: proof.deferred }), undefined);
  assert.equal(invoice.consentEndMillis, offline.consentEndMillis);
  assert.deepEqual(decode(invoiceCodec, encode(invoiceCodec, invoice)), invoice);
});

test("a wallet caps its consent, and gives none that its locks would not outlast", async (context) => {
  const { wallet, statuses } = await createWallet(context, 1_000n);
  const { consentEndMillis } = await wallet.payOffline(createOfflineInvoice(10n, 1_000n * HOUR_MILLIS));
  const excessMillis = consentEndMillis - NETWORK.genesisTimeMillis - 24n * HOUR_MILLIS;
  assert.ok(excessMillis >= 0n && excessMillis < HOUR_MILLIS);

  statuses.push(createLockStatus(wallet.publicKey, 5_000n, { fallbackTimeMillis: consentEndMillis + HOUR_MILLIS }));
  await wallet.synchronize().catch(() => {});
  await assert.rejects(wallet.payOffline(createOfflineInvoice(9_000n, HOUR_MILLIS)), { code: "insufficient_funds" });
  const { payment } = await wallet.payOffline(createOfflineInvoice(10n, 12n * HOUR_MILLIS));
  assert.equal(payment.locks[0]?.lock.amount, 1_000n);
});

test("a wallet refuses a consent that its options forbid, or for a payment that it signed without one", async (context) => {
  const { wallet, transport, directory } = await createWallet(context, 1_000n);
  const invoice = createOfflineInvoice(10n, HOUR_MILLIS);
  await wallet.pay(invoice);
  await assert.rejects(wallet.payOffline(invoice), { code: "payment_id_reused" });
  await assert.rejects(wallet.payOffline(createInvoice(10n)), RangeError);

  await wallet.close();
  const strict = await Wallet.open(NETWORK, directory, { transport, maxConsentMillis: 0 });
  context.after(() => strict.close());
  await assert.rejects(strict.payOffline(createOfflineInvoice(10n, HOUR_MILLIS)), { code: "consent_refused" });
  assert.equal(strict.getBalance().spendable, 990n);
});

type ModelTap = { invoice: Invoice; offline?: OfflinePayment; payment: Payment; state: "open" | "paid" | "voided" };

for (const seed of [1, 2, 3]) {
  test(`a wallet releases exactly what a plain model allows through crashes, with seed ${seed}`, async (context) => {
    const drawBelow = createRandom(seed);
    let { wallet, transport, directory } = await createWallet(context, 1_000_000n);
    transport.startGateways();
    const taps: ModelTap[] = [];
    let elapsedMillis = 0n;
    const isKept = ({ offline, state }: ModelTap) =>
      state === "open" && NETWORK.genesisTimeMillis + elapsedMillis < (offline?.consentEndMillis ?? 0n);
    const isOrdered = ({ payment }: ModelTap) =>
      transport
        .getCalls(RELEASE_COINS)
        .flatMap(({ request }) => request as ReleaseOrder[])
        .some(({ offset, amount }) =>
          payment.signedSpend.spend.inputs.some(
            (input) => input.offset < offset + amount && offset < input.offset + input.amount,
          ),
        );

    for (let step = 0; step < 40; step++) {
      // Whole seconds, so that some consents end exactly at a batch.
      const invoice = createOfflineInvoice(
        BigInt(1 + drawBelow(50)),
        elapsedMillis + BigInt(1 + drawBelow(60)) * 1_000n,
      );
      const offline = drawBelow(4) > 0 ? await wallet.payOffline(invoice) : undefined;
      taps.push({ invoice, offline, payment: offline?.payment ?? (await wallet.pay(invoice)), state: "open" });
      if (drawBelow(3) === 0) {
        const copy = createDirectory();
        cpSync(directory, copy, { recursive: true });
        const restarted = await Wallet.open(NETWORK, copy, { transport });
        context.after(() => restarted.close());
        [wallet, directory] = [restarted, copy];
      }
      const tap = taps.filter(isKept).at(drawBelow(4));
      const action = drawBelow(4);
      if (tap !== undefined && action === 0) {
        assert.deepEqual(await wallet.payOffline({ ...tap.invoice, consentEndMillis: 1n }), tap.offline);
      } else if (tap !== undefined && action === 1) {
        assert.equal(transport.submit(tap.payment), true);
        tap.state = "paid";
      } else if (tap !== undefined && action === 2) {
        transport.voidedIds.add(computeSpendId(NETWORK.networkId, tap.payment.signedSpend.spend));
        tap.state = "voided";
      }
      const batchCount = BigInt(9 + drawBelow(3));
      transport.sealBatches(batchCount);
      elapsedMillis += batchCount * 1_000n;
      await wallet.synchronize();

      assert.deepEqual(
        taps.map(isOrdered),
        taps.map((model) => model.state !== "paid" && !isKept(model)),
      );
      const keptAmount = taps.filter(isKept).reduce((sum, model) => sum + model.invoice.amount, 0n);
      assert.equal(wallet.getWaits().find(({ reason }) => reason === "deferred_tap")?.amount ?? 0n, keptAmount);
      const payments = wallet.getHistory().filter(({ kind }) => kind === "payment");
      assert.deepEqual(
        payments.map(({ deferredUntilMillis }) => deferredUntilMillis).reverse(),
        taps.map((model) => (isKept(model) ? model.offline?.consentEndMillis : undefined)),
      );
    }
  });
}
