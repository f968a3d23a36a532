import assert from "node:assert/strict";
import { test } from "node:test";
import { challengeCodec, challengeResponseCodec, signChallenge, verifyChallenge } from "../src/challenge.js";
import { encode, formatHex } from "../src/codec.js";
import { generateHex } from "../src/crypto.js";
import { captureCodec, getHoldSeconds } from "../src/holds.js";
import type { Spend } from "../src/objects.js";
import { spendCodec } from "../src/objects.js";
import { SigningKey } from "../src/signer.js";
import { History, MAX_HISTORY_LENGTH } from "../src/wallet-history.js";
import { openStorage } from "../src/wallet-keys.js";
import { ANCHORS, decodeVector, getVector } from "./vectors.js";
import { createWallet, NETWORK } from "./wallet-fixtures.js";

test("a capture has the published encoding, and lists distinct holds under a valid ID", () => {
  const capture = decodeVector(captureCodec, "capture");
  const hold = capture.taps[0] as Spend;

  assert.deepEqual([getHoldSeconds(hold.paymentId), capture.captureId, capture.amount], [10_800, "exit", 280n]);
  assert.equal(formatHex(encode(captureCodec, capture)), getVector("capture"));
  assert.throws(() => encode(captureCodec, { ...capture, taps: [hold, hold] }), /each once/);
  assert.throws(
    () => encode(captureCodec, { ...capture, taps: [decodeVector(spendCodec, "spend")] }),
    /must be a hold/,
  );
  assert.throws(() => encode(captureCodec, { ...capture, captureId: "" }), /captureId must be/);
});

test("a response equals the published one, and proves only its own challenge and network", async () => {
  const challenge = decodeVector(challengeCodec, "challenge");
  const response = await signChallenge(ANCHORS.networkId, challenge, new SigningKey(getVector("owner_seed")));
  const otherHash = "11".repeat(32);

  assert.deepEqual(response, decodeVector(challengeResponseCodec, "challenge_response"));
  assert.ok(verifyChallenge(ANCHORS.networkId, challenge, response));
  assert.ok(!verifyChallenge(otherHash, challenge, response));
  assert.ok(!verifyChallenge(ANCHORS.networkId, { ...challenge, nonce: otherHash }, response));
  assert.ok(!verifyChallenge(ANCHORS.networkId, { ...challenge, merchant: ANCHORS.ledgerKey }, response));
});

test("the history keeps an old hold until it closes", async (context) => {
  const { wallet, directory } = await createWallet(context);
  await wallet.close();
  const { store } = await openStorage(NETWORK.networkId, directory);
  context.after(() => store.close());
  const history = await History.load(store);
  const addTopUp = () => history.addEntry({ id: generateHex(32), kind: "top_up", amount: 1n });
  const holdId = generateHex(32);
  history.addSpend(holdId, decodeVector(captureCodec, "capture").taps[0] as Spend, "completed");

  for (let count = 0; count <= MAX_HISTORY_LENGTH; count++) addTopUp();
  assert.equal(history.listOpenHolds().length, 1);

  history.holds.set(holdId, { state: "captured", returnedAmount: 0n });
  addTopUp();
  assert.equal(history.findEntry(holdId), undefined);
});
