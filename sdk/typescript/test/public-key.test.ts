import assert from "node:assert/strict";
import { test } from "node:test";
import { EncodingError, formatPublicKey, parsePublicKey, signOperation } from "../src/index.js";
import { LEDGER_KEY } from "./vectors.js";
import { createInvoice, createWallet } from "./wallet-fixtures.js";

const CHECKSUMMED = "d75a980182B10AB7d54Bfed3C964073A0eE172f3dAa62325Af021a68f707511A";
const PLAIN = CHECKSUMMED.toLowerCase();

test("the checksum detects every wrong digit", () => {
  assert.equal(formatPublicKey(PLAIN), CHECKSUMMED);
  assert.equal(parsePublicKey(CHECKSUMMED), PLAIN);
  assert.throws(() => parsePublicKey(PLAIN), /has no checksum/);
  for (const [index, original] of [...CHECKSUMMED].entries()) {
    for (const digit of "0123456789abcdefABCDEF".replace(original, "")) {
      assert.throws(() => parsePublicKey([...CHECKSUMMED].with(index, digit).join("")), /does not match its checksum/);
    }
  }
});

test("nothing is signed for a key that is off the curve or has mixed order", async (context) => {
  const { wallet, transport } = await createWallet(context, 1_000n);
  transport.startGateways();
  for (const key of ["02", "03"].map((yCoordinate) => yCoordinate.padEnd(64, "0"))) {
    await assert.rejects(wallet.send(key, 1n, { requestId: "order-1" }), EncodingError);
    assert.throws(
      () => signOperation(wallet.network.networkId, LEDGER_KEY, { kind: "transfer", payee: key, amount: 1n }),
      EncodingError,
    );
  }
  assert.equal((await wallet.send(CHECKSUMMED, 1_000n, { requestId: "order-1" })).kind, "accepted");
});

test("queries and invoices take either form of a key", async (context) => {
  const { wallet } = await createWallet(context, 1_000n);
  const { ledger, publicKey } = wallet;
  const checksummed = formatPublicKey(publicKey);
  assert.equal((await ledger.getOwnerLocks(0, checksummed)).length, 1);
  assert.deepEqual(await ledger.getAccountDetails(checksummed), await ledger.getAccountDetails(publicKey));
  const invoice = createInvoice(10n);
  assert.deepEqual(
    await wallet.pay({ ...invoice, payee: CHECKSUMMED }),
    await wallet.pay({ ...invoice, payee: PLAIN }),
  );
  await assert.rejects(wallet.pay({ ...invoice, payee: CHECKSUMMED.replace("B", "b") }), /checksum/);
});
