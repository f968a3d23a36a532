import assert from "node:assert/strict";
import { test } from "node:test";
import { UnknownOutcomeError } from "../src/store-errors.js";
import { Wallet } from "../src/wallet.js";
import { IoFailures } from "./io-failures.js";
import { createInvoice, createWallet, NETWORK } from "./wallet-fixtures.js";

const OPERATIONS: Record<string, (wallet: Wallet) => Promise<unknown>> = {
  pay: (wallet) => wallet.pay(createInvoice(100n)),
  send: (wallet) => wallet.send(NETWORK.ledgerKey, 100n, { requestId: "order" }),
};

for (const [name, runOperation] of Object.entries(OPERATIONS)) {
  test(`after a failure of any I/O call, ${name} has paid nothing or says that its outcome is unknown`, async (context) => {
    const failures = await IoFailures.install(context);
    let errorCount = 0;
    for (let callIndex = 0; ; callIndex++) {
      const { wallet, transport, directory, statuses } = await createWallet(context, 1_000n);
      transport.startGateways();
      failures.failCall(callIndex);
      const error = await runOperation(wallet).then(
        () => undefined,
        (failure: Error) => failure,
      );
      const { failedCallName } = failures;
      failures.failCall(-1);
      await wallet.close();
      const reopened = await Wallet.open(NETWORK, directory, { transport });
      await reopened.synchronize();
      if (error instanceof UnknownOutcomeError) {
        await runOperation(reopened);
        assert.equal(statuses[0]?.spentAmount, 100n, error.message);
      } else if (error !== undefined) {
        assert.equal(statuses[0]?.spentAmount, 0n, error.message);
      }
      await reopened.close();
      if (error !== undefined) errorCount++;
      if (failedCallName === undefined) break;
    }
    assert.ok(errorCount > 0);
  });
}
