// Redeems from a wallet's locks on a running cluster. The wallet's account must hold 1,000.
// Usage: node redemption.js NETWORK_FILE SEED_HEX DIRECTORY
import assert from "node:assert/strict";
import { join } from "node:path";
import { Network, SigningKey, Wallet } from "../../src/index.js";

const [networkFile = "", seed = "", directory = ""] = process.argv.slice(2);
const network = await Network.load(networkFile);
const wallet = await Wallet.create(network, join(directory, "wallet"), { signer: new SigningKey(seed) });
await wallet.fund(900n);
await wallet.awaitPendingFunds();
wallet.watch({ locksAccount: true });

await assert.rejects(wallet.redeem("ts-1", 1_001n), { code: "insufficient_funds" });
await assert.rejects(wallet.redeem("ts-1 ", 1n), RangeError);
const [first, second] = await Promise.all([wallet.redeem("ts-1", 600n), wallet.redeem("ts-1", 600n)]);
assert.deepEqual([first.isRepeated, second], [false, { ...first, isRepeated: true }]);
await assert.rejects(wallet.redeem("ts-1", 1n), { code: "reference_reused" });

await wallet.awaitPendingFunds();
const { spendable, pending, account } = await wallet.synchronize();
assert.equal(spendable + pending + account, 400n);
assert.deepEqual(
  wallet.getHistory().flatMap(({ kind, id, amount }) => (kind === "top_up" ? [] : { kind, id, amount })),
  [{ kind: "redemption", id: first.id, amount: 600n }],
);
await wallet.close();
