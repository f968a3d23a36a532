// Every operation of a wallet that takes an ID has one effect and one answer, and refuses other arguments.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { decode, encode, type Hex, list } from "../src/codec.js";
import { computeOperationId, type Funding, type SupplyChange, signedOperationCodec } from "../src/ledger.js";
import { computeSpendId, type Payment } from "../src/objects.js";
import { SigningKey } from "../src/signer.js";
import { CallError } from "../src/transport.js";
import { Wallet } from "../src/wallet.js";
import type { WalletContext } from "../src/wallet-context.js";
import { EarlierTransfers } from "../src/wallet-earlier-transfers.js";
import { WalletError } from "../src/wallet-error.js";
import type { PaidInvoices } from "../src/wallet-invoices.js";
import { createRequestKey, sumFunding } from "../src/wallet-requests.js";
import type { WalletState } from "../src/wallet-state.js";
import { createDirectory, failCall } from "./fixtures.js";
import {
  createInvoice,
  createReceipt,
  createWallet,
  EMPTY_ACCOUNT,
  GET_ACCOUNT_DETAILS,
  type MockNetwork,
  NETWORK,
  READ_FUNDINGS,
  READ_TRANSFERS,
  SUBMIT_OPERATIONS,
} from "./wallet-fixtures.js";

const [GET_POLICY, GET_REDEMPTION, GET_LOCK_RESTRICTIONS] = [325, 605, 761];
const REQUEST = { requestId: "order-1" };
const INVOICE = createInvoice(100n);
const { networkId, ledgerKey: RECIPIENT } = NETWORK;

type Call = (wallet: Wallet, amount: bigint, transport: MockNetwork) => Promise<Hex>;

function settlePayment(transport: MockNetwork, payment: Payment): Hex {
  assert.ok(transport.submit(payment));
  return computeSpendId(networkId, payment.signedSpend.spend);
}

const CALLS: Record<string, Call> = {
  pay: async (wallet, amount, transport) => settlePayment(transport, await wallet.pay({ ...INVOICE, amount })),
  payOffline: async (wallet, amount, transport) =>
    settlePayment(transport, (await wallet.payOffline({ ...INVOICE, amount, consentEndMillis: 1n })).payment),
  send: async (wallet, amount) => {
    const { kind, spendId } = await wallet.send(RECIPIENT, amount, REQUEST);
    assert.equal(kind, "accepted");
    return spendId;
  },
  fund: (wallet, amount) => wallet.fund(amount, REQUEST),
  redeem: async (wallet, amount) => (await wallet.redeem(REQUEST.requestId, amount)).id,
};

/** Adds a ledger that keeps the fundings and redemptions, and returns a function that counts all effects. */
async function createNetwork(context: TestContext) {
  const created = await createWallet(context, 1_000n);
  const { transport, statuses } = created;
  const fundingsById = new Map<Hex, Funding>();
  const redemptions: SupplyChange[] = [];
  const runOperation = transport.handlers[SUBMIT_OPERATIONS] as (submission: Uint8Array) => unknown;
  transport.startGateways();
  transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => {
    const { body } = decode(signedOperationCodec, submission.subarray(1));
    const { operation, signer, nonce } = body;
    const operationId = computeOperationId(networkId, body);
    if (operation.kind === "fund")
      fundingsById.set(operationId, { operationId, nonce, amount: sumFunding({ body }), height: 100n });
    if (operation.kind === "redeem")
      redemptions.push({ ...operation, kind: "redemption", height: 1n, operationId, signer, account: signer });
    return runOperation(submission);
  };
  transport.handlers[READ_FUNDINGS] = () => ({ fundings: [...fundingsById.values()], nextMaxIndex: 0n });
  transport.handlers[GET_REDEMPTION] = () => redemptions[0] ?? Promise.reject(new CallError("NOT_FOUND", "reference"));
  transport.handlers[GET_ACCOUNT_DETAILS] = () => ({ ...EMPTY_ACCOUNT, balance: 1_000n });
  const recoveryCode = created.wallet.takeRecoveryCode() as string;
  const restoreWallet = async (directory = createDirectory()) => {
    const restored = await Wallet.restore(NETWORK, directory, recoveryCode, { transport, timeoutMillis: 2_000 });
    context.after(() => restored.close());
    return restored;
  };
  const countEffects = () => [statuses[0]?.spentAmount, fundingsById.size, redemptions.length];
  return { ...created, restoreWallet, countEffects };
}

function mapReuse(error: unknown): string {
  if (error instanceof WalletError && /^(payment_id|reference)_reused$/.test(error.code)) return "reused";
  throw error;
}

for (const [name, runCall] of Object.entries(CALLS)) {
  for (const repeater of ["the same process", "a restarted wallet", "a restored wallet", "an open copy"]) {
    test(`${name} changes nothing when ${repeater} repeats it`, async (context) => {
      const { wallet, transport, openAfterCrash, restoreWallet, countEffects } = await createNetwork(context);
      const copy = await openAfterCrash();
      await copy.synchronize();
      const firstAnswer = await runCall(wallet, 100n, transport);
      const firstEffects = countEffects();
      transport.sealBatches(3n);
      const openers: Record<string, () => Promise<Wallet> | Wallet> = {
        "the same process": () => wallet,
        "a restarted wallet": openAfterCrash,
        "a restored wallet": restoreWallet,
        "an open copy": () => copy,
      };
      const device = (await openers[repeater]?.()) as Wallet;
      const isPayment = name.startsWith("pay");
      // A payment is offline, so a copy learns of another one only from a synchronization.
      if (isPayment && device === copy) await copy.synchronize();

      const isUntracked = isPayment && /restored|copy/.test(repeater);
      assert.equal(await runCall(device, 100n, transport).catch(mapReuse), isUntracked ? "reused" : firstAnswer);
      assert.equal(await runCall(device, 101n, transport).catch(mapReuse), "reused");
      assert.deepEqual(countEffects(), firstEffects);
    });
  }
}

test("a restored wallet pays nothing until it has read the paid invoices, also after a restart", async (context) => {
  const { wallet, transport, restoreWallet } = await createNetwork(context);
  transport.submit(await wallet.pay(INVOICE));
  const readTransfers = transport.handlers[READ_TRANSFERS] as () => unknown;
  transport.handlers[READ_TRANSFERS] = failCall;
  const directory = createDirectory();
  const first = await restoreWallet(directory);
  assert.equal((await first.synchronize()).spendable, 900n);
  await first.close();
  const restored = await Wallet.open(NETWORK, directory, { transport, timeoutMillis: 2_000 });
  context.after(() => restored.close());

  await assert.rejects(restored.pay(INVOICE), { code: "UNAVAILABLE" });
  transport.handlers[READ_TRANSFERS] = readTransfers;
  await assert.rejects(restored.pay(INVOICE), { code: "payment_id_reused" });
  transport.handlers[READ_TRANSFERS] = failCall;
  assert.ok(transport.submit(await restored.pay(createInvoice(1n))));
});

for (const name of ["send", "fund"]) {
  test(`${name} finds its request under the nonce of the Java SDK`, async (context) => {
    const { wallet, transport, restoreWallet, countEffects } = await createNetwork(context);
    const runCall = CALLS[name] as Call;
    const earlierSdk = context.mock.method(
      EarlierTransfers.prototype,
      "deriveNonce",
      async function (this: EarlierTransfers, key: string) {
        return (this.context.signer as SigningKey).hashJavaRequest(networkId, key).slice(0, 32);
      },
    );
    const firstAnswer = await runCall(wallet, 100n, transport);
    earlierSdk.mock.restore();
    const firstEffects = countEffects();

    assert.equal(await runCall(await restoreWallet(), 100n, transport), firstAnswer);
    assert.deepEqual(countEffects(), firstEffects);
  });
}

test("a funding that comes second returns the lock of the first", async (context) => {
  const { wallet, transport, restoreWallet, countEffects } = await createNetwork(context);
  const copy = await restoreWallet();
  const runOperation = transport.handlers[SUBMIT_OPERATIONS] as (submission: Uint8Array) => unknown;
  const readPolicy = transport.handlers[GET_POLICY] as () => object;
  const firstIdByRequest = new Map<Hex, Hex>();
  transport.handlers[SUBMIT_OPERATIONS] = () => Promise.reject(new CallError("UNAVAILABLE", "outage"));
  await assert.rejects(copy.fund(100n, REQUEST), CallError);
  transport.handlers[GET_POLICY] = () => ({ ...readPolicy(), rulesVersion: 6n });
  transport.handlers[GET_LOCK_RESTRICTIONS] = () => [];
  transport.handlers[SUBMIT_OPERATIONS] = (submission: Uint8Array) => {
    const { body, signature } = decode(signedOperationCodec, submission.subarray(1));
    if (body.operation.kind !== "fundRequest") return runOperation(submission);
    const funding = { ...body, operation: { kind: "fund", locks: body.operation.locks } } as const;
    const operationId = computeOperationId(networkId, funding);
    const firstId = firstIdByRequest.get(body.operation.sharedId.nonce) ?? operationId;
    firstIdByRequest.set(body.operation.sharedId.nonce, firstId);
    if (firstId !== operationId) return createReceipt(submission, "already_registered", 43);
    runOperation(encode(list(signedOperationCodec), [{ body: funding, signature }]));
    return createReceipt(submission, "applied", 1);
  };
  // Under the nonce of the Java SDK, the first funding differs from the copy's.
  const javaNonce = context.mock.method(
    EarlierTransfers.prototype,
    "selectNonce",
    async function (this: EarlierTransfers, key: string) {
      return this.deriveJavaNonces(key).requestNonce as Hex;
    },
  );
  const firstLockId = await wallet.fund(100n, REQUEST);
  javaNonce.mock.restore();
  const firstEffects = countEffects();

  assert.equal(await copy.fund(100n, REQUEST), firstLockId);
  assert.equal(await copy.fund(100n, REQUEST), firstLockId);
  assert.deepEqual(countEffects(), firstEffects);
});

test("the nonces of a request match the vectors of the Java SDK", async () => {
  const vectors = JSON.parse(readFileSync(new URL("../../../request-nonces.json", import.meta.url), "utf8"));
  const context = { network: { networkId: vectors.network_id }, signer: new SigningKey(vectors.seed) };
  const earlier = new EarlierTransfers(context as unknown as WalletContext, {} as PaidInvoices);
  const emptyState = { requests: { entries: new Map() } } as WalletState;
  assert.ok(vectors.cases.length > 0);
  for (const { request_id: requestId, nonce, java_nonce: javaNonce } of vectors.cases) {
    const requestKey = createRequestKey(emptyState, requestId);
    assert.equal(await earlier.deriveNonce(requestKey), nonce);
    assert.equal(earlier.deriveJavaNonces(requestKey).requestNonce, javaNonce);
  }
});
