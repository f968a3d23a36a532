import assert from "node:assert/strict";
import { test } from "node:test";
import { createInvoice, createWallet } from "./wallet-fixtures.js";

const DAY_MILLIS = 86_400_000;

for (const offsetDays of [-10, 10, 400]) {
  for (const restarts of [false, true]) {
    test(`a tap with the wall clock off by ${offsetDays} days returns after the recovery delay, with restarts=${restarts}`, async (context) => {
      const fixture = await createWallet(context, 1_000n);
      const { transport } = fixture;
      transport.startGateways();
      const wallet = restarts ? await fixture.openAfterCrash() : fixture.wallet;
      context.mock.timers.enable({ apis: ["Date"], now: Date.now() + offsetDays * DAY_MILLIS });
      await wallet.pay(createInvoice(300n));
      context.mock.timers.reset();
      assert.equal((await wallet.synchronize()).unsettled, 300n);

      transport.sealBatches(20n);
      await wallet.synchronize();
      transport.sealBatches(1n);
      assert.equal((await wallet.synchronize()).account, 300n);
    });
  }
}

test("a wall clock that is a year ahead expires no lock, tap or record", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.startGateways();
  const invoice = createInvoice(100n);
  const payment = await wallet.pay(invoice);
  transport.submit(payment);
  transport.sealBatches(600n);
  await wallet.synchronize();
  await wallet.pay(createInvoice(300n));

  context.mock.timers.enable({ apis: ["Date"], now: Date.now() + 365 * DAY_MILLIS });
  const { spendable, unsettled } = await wallet.synchronize();
  assert.deepEqual([spendable, unsettled], [600n, 300n]);
  assert.deepEqual(await wallet.pay(invoice), payment);
});

for (const restarts of [false, true]) {
  test(`a tap in progress is not released after ledger time has outrun the wallet's clocks, with restarts=${restarts}`, async (context) => {
    const { wallet, transport, openAfterCrash } = await createWallet(context, 1_000n);
    transport.startGateways();
    transport.sealBatches(600n, 0);
    await wallet.pay(createInvoice(300n));

    assert.equal((await (restarts ? await openAfterCrash() : wallet).synchronize()).unsettled, 300n);
  });
}
