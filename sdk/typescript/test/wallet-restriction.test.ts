import assert from "node:assert/strict";
import { test } from "node:test";
import { NO_RESTRICTION, type Restriction } from "../src/owner-status.js";
import { CallError } from "../src/transport.js";
import { ANCHORS } from "./vectors.js";
import { createInvoice, createOwnerStatus, createWallet, GET_OWNER_STATUS } from "./wallet-fixtures.js";

const [GET_POLICY, GET_LOCK_RESTRICTIONS] = [325, 761];

test("a recovered wallet says so and signs nothing, also after a restart", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 500n);
  const restriction: Restriction = { ...NO_RESTRICTION, newOwner: ANCHORS.ledgerKey };
  transport.handlers[GET_OWNER_STATUS] = () => createOwnerStatus(wallet.publicKey, restriction);

  const balance = await wallet.synchronize();

  assert.deepEqual([balance.spendable, balance.blocked, balance.restriction], [0n, 500n, restriction]);
  await assert.rejects((await openAfterCrash()).pay(createInvoice(1n)), { code: "recovered" });
  await assert.rejects(wallet.sweep(ANCHORS.ledgerKey), { code: "recovered" });
});

test("a frozen wallet pays only from locks that precede the compliance key", async (context) => {
  const { wallet, transport } = await createWallet(context, 500n);
  const restriction: Restriction = { ...NO_RESTRICTION, isFrozen: true, complianceHeight: 1n };
  transport.handlers[GET_OWNER_STATUS] = () => createOwnerStatus(wallet.publicKey, restriction);

  assert.equal((await wallet.synchronize()).spendable, 500n);
  await wallet.pay(createInvoice(500n));
  await assert.rejects(wallet.pay(createInvoice(1n)), { code: "frozen" });
});

test("an unsigned error does not lift a restriction", async (context) => {
  const { wallet, transport } = await createWallet(context, 500n);
  const restriction: Restriction = { ...NO_RESTRICTION, isFrozen: true, complianceHeight: 1n };
  let callCount = 0;
  transport.handlers[GET_OWNER_STATUS] = () => {
    if (callCount++ === 0) throw new CallError("UNKNOWN_METHOD", "no method has ID 630");
    return createOwnerStatus(wallet.publicKey, restriction);
  };

  assert.deepEqual((await wallet.synchronize()).restriction, restriction);
});

test("an unfrozen wallet pays from no recalled lock, also after a restart", async (context) => {
  const { wallet, transport, openAfterCrash } = await createWallet(context, 500n);
  const restriction = { owner: wallet.publicKey, minHeight: 1n, maxHeight: 1n, expiryTimeMillis: 2n ** 60n };
  const policy = { rulesHeight: 1n, minQuorumOverlap: 1n, minBond: 0n, reversalWindowMillis: 0n, committees: [] };
  transport.handlers[GET_POLICY] = () => ({ rulesVersion: 6n, ...policy });
  transport.handlers[GET_LOCK_RESTRICTIONS] = () => [{ restriction, signature: "00".repeat(64) }];

  const balance = await wallet.synchronize();

  assert.deepEqual([balance.spendable, balance.pending, balance.blocked], [0n, 500n, 0n]);
  await assert.rejects((await openAfterCrash()).pay(createInvoice(1n)), { code: "insufficient_funds" });
});

test("a wallet pays from a lock below the recalled heights", async (context) => {
  const { wallet, transport } = await createWallet(context, 500n);
  const restriction = { owner: wallet.publicKey, minHeight: 2n, maxHeight: 2n, expiryTimeMillis: 2n ** 60n };
  const readPolicy = transport.handlers[GET_POLICY] as () => object;
  transport.handlers[GET_POLICY] = () => ({ ...readPolicy(), rulesVersion: 6n });
  transport.handlers[GET_LOCK_RESTRICTIONS] = () => [{ restriction, signature: "00".repeat(64) }];

  assert.equal((await wallet.synchronize()).spendable, 500n);
});
