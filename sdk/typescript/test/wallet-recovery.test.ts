import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { bytes, encode, struct, u8, varint } from "../src/codec.js";
import { generateHex } from "../src/crypto.js";
import type { PaymentRequest } from "../src/gateway.js";
import type { LockStatus } from "../src/ledger.js";
import { computeSpendId, type Payment } from "../src/objects.js";
import { paymentCodec } from "../src/payment-codec.js";
import { Store } from "../src/store.js";
import { Wallet } from "../src/wallet.js";
import type { Balance } from "../src/wallet-balance.js";
import { type KnownSpend, planRecovery } from "../src/wallet-recovery-plan.js";
import {
  createDetails,
  createInvoice,
  createWallet,
  EMPTY_ACCOUNT,
  GET_ACCOUNT_DETAILS,
  GET_SPEND_DETAILS,
  NETWORK,
  RELEASE_COINS,
  SUBMIT_PAYMENTS,
} from "./wallet-fixtures.js";

/** Returns a wallet with one lock of 10,000 on a network whose gateways run. */
async function createFixture(context: TestContext) {
  const fixture = await createWallet(context, 10_000n);
  const { transport } = fixture;
  transport.startGateways();
  return {
    ...fixture,
    voidTap: ({ signedSpend }: Payment) =>
      transport.voidedIds.add(computeSpendId(NETWORK.networkId, signedSpend.spend)),
    listSubmittedSpends: () =>
      transport
        .getCalls(SUBMIT_PAYMENTS)
        .map(({ request }) => (request as [PaymentRequest])[0].payment.signedSpend.spend),
    /** Synchronizes through several recovery delays, and checks each time that the amounts sum to `expectedTotal`. */
    synchronizeRepeatedly: async (wallet: Wallet, expectedTotal: bigint): Promise<Balance> => {
      for (let count = 0; count < 8; count++) {
        if (count % 2 === 1) transport.sealBatches(10n);
        const { waitingRanges: _, owed: _owed, restriction: _restriction, ...amounts } = await wallet.synchronize();
        assert.equal(
          Object.values(amounts).reduce((sum, amount) => sum + amount),
          expectedTotal,
        );
      }
      return wallet.getBalance();
    },
  };
}

function openStore({ publicKey }: Wallet, directory: string): Promise<Store> {
  return Store.open(directory, `format 1, wallet ${publicKey} on network ${NETWORK.networkId}`, false);
}

function listReasons({ waitingRanges }: Balance): string[] {
  return waitingRanges.map(({ reason }) => reason);
}

const { cases } = JSON.parse(readFileSync(new URL("../../../recovery-cases.json", import.meta.url), "utf8"));
type CaseRange = [lockId: string, start: number, end: number];
type RecoveryCase = {
  name: string;
  locks: Record<string, { overdue_offset: number; consumed: [number, number][]; expired: boolean }>;
  spends: { role: KnownSpend["role"]; inputs: CaseRange[]; overdue: boolean; voided: boolean }[];
  expected_voids: number[];
  expected_orders: CaseRange[];
};

for (const { name, locks, spends, expected_voids, expected_orders } of cases as RecoveryCase[]) {
  test(`shared case: ${name}`, () => {
    const parseRange = ([lockId, start, end]: CaseRange) => ({
      lockId,
      offset: BigInt(start),
      amount: BigInt(end - start),
    });
    const plan = planRecovery(
      Object.entries(locks).map(([lockId, lock]) => ({
        lockId,
        settledRanges: lock.consumed.map(([start, end]) => ({ start: BigInt(start), end: BigInt(end) })),
        overdueOffset: BigInt(lock.overdue_offset),
        isExpired: lock.expired,
      })),
      spends.map(({ role, inputs, overdue, voided }) => ({
        role,
        inputs: inputs.map(parseRange),
        isOverdue: overdue,
        isVoided: voided,
      })),
    );
    assert.deepEqual(
      [plan.voidIndexes, new Set(plan.orders)],
      [expected_voids, new Set(expected_orders.map(parseRange))],
    );
  });
}

test("an unused range is released after the release delay, without a second spend", async (context) => {
  const { wallet, transport, listSubmittedSpends, synchronizeRepeatedly } = await createFixture(context);
  await wallet.pay(createInvoice(280n));
  assert.equal((await wallet.synchronize()).unsettled, 280n);
  assert.equal(transport.getCalls(RELEASE_COINS).length, 0);

  assert.equal((await synchronizeRepeatedly(wallet, 10_000n)).account, 280n);
  assert.deepEqual([transport.getCalls(RELEASE_COINS).length, listSubmittedSpends()], [1, []]);
});

test("a settled tap is not spent again", async (context) => {
  const { wallet, transport, listSubmittedSpends, synchronizeRepeatedly } = await createFixture(context);
  transport.submit(await wallet.pay(createInvoice(280n)));
  await synchronizeRepeatedly(wallet, 9_720n);
  assert.deepEqual(listSubmittedSpends(), []);
});

test("a tap that three of seven operators hold waits for its reversal, and is then released", async (context) => {
  const { wallet, transport, voidTap, listSubmittedSpends, synchronizeRepeatedly } = await createFixture(context);
  const payment = await wallet.pay(createInvoice(700n));
  transport.recordAt(payment, 0, 1, 2);
  assert.deepEqual(listReasons(await synchronizeRepeatedly(wallet, 10_000n)), ["held_by_operators"]);

  voidTap(payment);
  assert.equal((await synchronizeRepeatedly(wallet, 10_000n)).account, 700n);
  assert.deepEqual(listSubmittedSpends(), []);
});

test("a tap that was voided with three operators down returns when they are back", async (context) => {
  const { wallet, transport, voidTap, listSubmittedSpends, synchronizeRepeatedly } = await createFixture(context);
  const stopped = transport.operators.slice(0, 3);
  for (const operator of stopped) operator.isDown = true;
  voidTap(await wallet.pay(createInvoice(700n)));
  assert.deepEqual(listReasons(await synchronizeRepeatedly(wallet, 10_000n)), ["no_quorum"]);

  for (const operator of stopped) operator.isDown = false;
  assert.equal((await synchronizeRepeatedly(wallet, 10_000n)).account, 700n);
  assert.deepEqual(listSubmittedSpends(), []);
});

test("an old copy of a wallet recovers every gap that the original left", async (context) => {
  const { wallet, transport, openAfterCrash, synchronizeRepeatedly } = await createFixture(context);
  const copy = await openAfterCrash();
  transport.recordAt(await wallet.pay(createInvoice(100n)), 0, 1);
  transport.recordAt(await wallet.pay(createInvoice(100n)), 2);
  await wallet.pay(createInvoice(5_000n));
  transport.submit(await wallet.pay(createInvoice(300n)));

  const { spendable, account } = await synchronizeRepeatedly(copy, 9_700n);
  assert.deepEqual([spendable, account], [4_500n, 5_200n]);
});

test("a second device recovers the coins outside the overlap", async (context) => {
  const { wallet, transport, openAfterCrash, voidTap, synchronizeRepeatedly } = await createFixture(context);
  const second = await openAfterCrash();
  transport.submit(await wallet.pay(createInvoice(100n)));
  const refused = await second.pay(createInvoice(800n));
  assert.equal(transport.submit(refused), false);
  voidTap(refused);
  assert.equal(transport.submit(await second.pay(createInvoice(50n))), true);

  assert.equal((await second.synchronize()).unsettled, 700n);
  const { spendable, account } = await synchronizeRepeatedly(second, 9_850n);
  assert.deepEqual([spendable, account], [9_150n, 700n]);
});

test("after a conflict the wallet continues at the third-highest offset of seven", async (context) => {
  const { wallet, transport, openAfterCrash, voidTap } = await createFixture(context);
  const second = await openAfterCrash();
  transport.recordAt(await wallet.pay(createInvoice(300n)), 0, 1, 2, 3, 4);
  transport.recordAt(await wallet.pay(createInvoice(9_000n)), 0, 1);
  voidTap(await second.pay(createInvoice(100n)));

  const { spendable, unsettled } = await second.synchronize();
  assert.deepEqual([spendable, unsettled], [9_700n, 300n]);
});

for (const [outcome, field, expectedPending] of [
  ["claimed", "lockPaidAmount", 0n],
  ["claim_voided", "returnedAmount", 700n],
] as const) {
  test(`the 700 that the lock pays of a spend with outcome ${outcome} count once`, async (context) => {
    const { wallet, transport, statuses, listSubmittedSpends, synchronizeRepeatedly } = await createFixture(context);
    await wallet.pay(createInvoice(800n));
    const details = createDetails({ certificate: { outcome, height: 2n }, [field]: 700n });
    // The spend settles between the reading of the lock and that of the spend.
    Object.assign(statuses[0] as LockStatus, { spentRanges: [{ start: 0n, end: 100n }], spentAmount: 100n });
    transport.handlers[GET_SPEND_DETAILS] = () => [details];
    transport.handlers[GET_ACCOUNT_DETAILS] = () => EMPTY_ACCOUNT;
    const { spendable, unsettled, pending } = await wallet.synchronize();
    assert.deepEqual([spendable, unsettled, pending], [9_200n, 0n, expectedPending]);

    Object.assign(statuses[0] as LockStatus, { spentRanges: [{ start: 0n, end: 800n }], spentAmount: 800n });
    transport.handlers[GET_ACCOUNT_DETAILS] = () => ({
      ...EMPTY_ACCOUNT,
      balance: expectedPending,
      creditedHeight: 2n,
    });
    await synchronizeRepeatedly(wallet, 9_200n + expectedPending);
    assert.deepEqual(listSubmittedSpends(), []);
  });
}

test("a merchant's debt is owed until it is paid", async (context) => {
  const { wallet, transport, openAfterCrash, synchronizeRepeatedly } = await createFixture(context);
  transport.submit(await wallet.pay(createInvoice(280n)));
  const reversed = {
    certificate: { outcome: "settled", height: 1n },
    reversal: { outcome: "refund_due", height: 9n },
    lockPaidAmount: 280n,
    reservedUntilHeight: 5n,
  } as const;
  transport.handlers[GET_SPEND_DETAILS] = () => [createDetails({ ...reversed, refundOwed: 280n })];
  assert.equal((await synchronizeRepeatedly(wallet, 9_720n)).owed, 280n);
  assert.equal((await openAfterCrash()).getBalance().owed, 280n);

  transport.handlers[GET_SPEND_DETAILS] = () => [createDetails({ ...reversed, refundReceived: 280n })];
  transport.handlers[GET_ACCOUNT_DETAILS] = () => ({ ...EMPTY_ACCOUNT, balance: 280n });
  assert.equal((await synchronizeRepeatedly(wallet, 10_000n)).owed, 0n);
});

test("a debt on a payment that the wallet does not track is owed", async (context) => {
  const GET_OWED_AMOUNT = 356;
  const { wallet, transport } = await createFixture(context);
  const amounts = [280n];
  transport.handlers[GET_OWED_AMOUNT] = () => amounts.pop() ?? 0n;

  assert.equal((await wallet.synchronize()).owed, 280n);
  assert.equal((await wallet.synchronize()).owed, 0n);
});

test("a refund under rules version 1 is not owed, because it may be paid", async (context) => {
  const { wallet, transport } = await createFixture(context);
  transport.submit(await wallet.pay(createInvoice(280n)));
  transport.handlers[GET_SPEND_DETAILS] = () => [
    createDetails({
      certificate: { outcome: "settled", height: 1n },
      refundedAmount: 80n,
      refundOwed: 80n,
      reservedUntilHeight: 0n,
    }),
  ];
  assert.equal((await wallet.synchronize()).owed, 0n);
});

test("a pending transfer that a gateway later refuses for good returns to the sender", async (context) => {
  const { wallet, transport, synchronizeRepeatedly } = await createFixture(context);
  const submitPayments = transport.handlers[SUBMIT_PAYMENTS] as (requests: [PaymentRequest]) => unknown;
  transport.handlers[SUBMIT_PAYMENTS] = ([{ payment }]: [PaymentRequest]) => {
    transport.recordAt(payment, ...[0, 1].map((index) => 7 * payment.signedSpend.spend.committeeId + index));
    return [{ kind: "pending" }];
  };
  assert.equal((await wallet.send(NETWORK.ledgerKey, 400n, { requestId: "order-1" })).kind, "pending");

  transport.handlers[SUBMIT_PAYMENTS] = (requests: [PaymentRequest]) =>
    requests[0].payment.signedSpend.spend.payee.kind === "lock"
      ? [{ kind: "refused", code: "insufficient_votes" }]
      : submitPayments(requests);
  assert.equal((await synchronizeRepeatedly(wallet, 10_000n)).account, 400n);
});

test("a wallet of the first release does not show its settled coins as unsettled", async (context) => {
  const { wallet, directory, transport, synchronizeRepeatedly } = await createFixture(context);
  const payment = await wallet.pay(createInvoice(280n));
  transport.submit(payment);
  await synchronizeRepeatedly(wallet, 9_720n);
  await wallet.close();
  const store = await openStore(wallet, directory);
  await store.write({ key: `progress/${payment.signedSpend.spend.inputs[0]?.lockId}` });
  await store.close();
  const upgraded = await Wallet.open(NETWORK, directory, { transport });
  context.after(() => upgraded.close());

  const { spendable, unsettled } = upgraded.getBalance();
  assert.deepEqual([spendable, unsettled], [9_720n, 0n]);
});

test("a recovering tap of the first release keeps its invoice paid, and its recovery spend is voided", async (context) => {
  const fixture = await createFixture(context);
  const { wallet, directory, transport, listSubmittedSpends, synchronizeRepeatedly } = fixture;
  const invoice = createInvoice(280n);
  const payment = await (await fixture.openAfterCrash()).pay(invoice);
  await wallet.close();
  const store = await openStore(wallet, directory);
  const recordCodec = struct({ paymentBytes: bytes, signedAtMillis: varint, state: u8 });
  const record = { paymentBytes: encode(paymentCodec, payment), signedAtMillis: 0n, state: 3 };
  await store.write({ key: `payment/${generateHex(32)}`, value: encode(recordCodec, record) });
  await store.close();
  const upgraded = await Wallet.open(NETWORK, directory, { transport });
  context.after(() => upgraded.close());

  await assert.rejects(upgraded.pay({ ...invoice, amount: 1n }), { code: "payment_id_reused" });
  transport.sealBatches(600n);
  assert.equal((await synchronizeRepeatedly(upgraded, 10_000n)).account, 280n);
  assert.deepEqual([transport.voidedIds.size, listSubmittedSpends()], [1, []]);
});
