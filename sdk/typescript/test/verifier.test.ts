import assert from "node:assert/strict";
import { test } from "node:test";
import { computeHash, verifySignature } from "../src/crypto.js";
import { computeKeyHash } from "../src/network.js";
import {
  computeSpendId,
  type Input,
  type MerkleProof,
  type Payment,
  type ProvenLock,
  type Spend,
} from "../src/objects.js";
import { paymentCodec } from "../src/payment-codec.js";
import { SigningKey } from "../src/signer.js";
import { verifyBundle, verifyCertificate, verifyEvidence, verifyPayment } from "../src/verifier.js";
import { bundleCodec, certificateCodec, computeVoteRoot, evidenceCodec, type SignedRoot } from "../src/votes.js";
import { ANCHORS, decodeVector, getVector, readVectorLines } from "./vectors.js";

const { networkId } = ANCHORS;
const OWNER_KEY = new SigningKey(getVector("owner_seed"));
const WRONG_SIGNATURE = OWNER_KEY.sign("00");
const { spend: SPEND, signature: SIGNATURE } = decodeVector(paymentCodec, "payment").signedSpend;

test("every signature vector has its expected result", () => {
  const lines = readVectorLines("signature-vectors.txt");
  assert.ok(lines.length > 0);
  for (const line of lines) {
    const [name, key = "", message = "", signature = "", expected] = line.split(" ");
    assert.equal(verifySignature(key, message, signature) ? "valid" : "invalid", expected, name);
  }
});

test("the identity is refused as a key although the equation holds", () => {
  const identity = `01${"00".repeat(31)}`;
  assert.equal(verifySignature(identity, "00", identity + "00".repeat(32)), false);
});

test("IDs, roots and the owner's signature equal their vectors", () => {
  assert.equal(computeSpendId(networkId, SPEND), getVector("spend_id"));
  assert.equal(OWNER_KEY.sign(getVector("spend_id")), SIGNATURE);
  assert.equal(String(computeKeyHash(networkId, OWNER_KEY.publicKey)), getVector("partition_key"));
  for (const { tree } of decodeVector(certificateCodec, "certificate").roots) {
    assert.equal(computeVoteRoot(networkId, tree, [getVector("spend_id")]), getVector("vote_root"));
  }
});

const PAYMENT_CHANGES: [
  string,
  (payment: Payment, input: Input, provenLock: ProvenLock & { proof: MerkleProof }) => unknown,
][] = [
  ["valid", () => {}],
  ["lock_mismatch", (_payment, _input, { lock }) => lock.amount++],
  ["lock_mismatch", ({ signedSpend }) => signedSpend.spend.committeeId++],
  ["lock_mismatch", ({ signedSpend }) => Object.assign(signedSpend.spend, { owner: ANCHORS.ledgerKey })],
  ["range_out_of_bounds", (_payment, input) => Object.assign(input, { offset: 4_551n })],
  ["invalid_lock_proof", (_payment, _input, { proof }) => proof.path.directions++],
  ["invalid_lock_proof", (_payment, _input, { proof }) => proof.signedHeader.header.height++],
  ["invalid_lock_proof", (_payment, _input, { proof }) => Object.assign(proof.signedHeader, { confirmed: false })],
  ["invalid_signature", (_payment, input) => Object.assign(input, { offset: 4_550n })],
];

for (const [index, [expected, changePayment]] of PAYMENT_CHANGES.entries()) {
  test(`payment variant ${index} is ${expected}`, () => {
    const payment = decodeVector(paymentCodec, "payment");
    changePayment(payment, payment.signedSpend.spend.inputs[0] as Input, payment.locks[0] as never);
    const verdict = verifyPayment(ANCHORS, payment);
    assert.equal(verdict.valid ? "valid" : verdict.code, expected);
  });
}

function signVote(key: SigningKey, spend: Spend, spendIndex: number): SignedRoot {
  const root = computeHash(networkId, "leaf", computeSpendId(networkId, spend));
  return {
    operator: key.publicKey,
    signature: key.sign(computeHash(networkId, "vote", root)),
    tree: { kind: "vote", spendIndex },
  };
}

test("a certificate needs the owner's signature and valid votes of k distinct members", () => {
  const certificate = decodeVector(certificateCodec, "certificate");
  const [firstRoot, ...otherRoots] = certificate.roots as [SignedRoot, ...SignedRoot[]];
  const forgedRoot = { ...firstRoot, signature: WRONG_SIGNATURE };
  const insufficient = { valid: false, code: "insufficient_votes" };

  assert.equal(verifyCertificate(ANCHORS, certificate).valid, true);
  assert.equal(verifyCertificate(ANCHORS, { ...certificate, roots: [forgedRoot, ...certificate.roots] }).valid, true);
  assert.deepEqual(
    verifyCertificate(ANCHORS, decodeVector(certificateCodec, "certificate_without_quorum")),
    insufficient,
  );
  for (const root of [forgedRoot, signVote(OWNER_KEY, SPEND, 0)]) {
    assert.deepEqual(verifyCertificate(ANCHORS, { ...certificate, roots: [root, ...otherRoots] }), insufficient);
  }
  assert.deepEqual(
    verifyCertificate(ANCHORS, { ...certificate, spends: [{ spend: SPEND, signature: WRONG_SIGNATURE }] }),
    { valid: false, code: "invalid_signature" },
  );
  assert.deepEqual(verifyCertificate({ ...ANCHORS, committees: [] }, certificate), {
    valid: false,
    code: "unknown_committee",
  });
});

test("both certificates of the bundle are valid", () => {
  assert.deepEqual(
    verifyBundle(ANCHORS, decodeVector(bundleCodec, "bundle")).map(({ valid }) => valid),
    [true, true],
  );
});

test("evidence needs valid votes of one operator on this network", () => {
  const evidence = decodeVector(evidenceCodec, "evidence");
  assert.equal(verifyEvidence(ANCHORS, evidence)?.operator, ANCHORS.committees[0]?.operators[2]);
  assert.equal(verifyEvidence(ANCHORS, decodeVector(evidenceCodec, "evidence_of_two_operators")), undefined);
  assert.equal(verifyEvidence({ networkId: "00".repeat(32) }, evidence), undefined);
  assert.equal(verifyEvidence(ANCHORS, { ...evidence, roots: evidence.roots.slice(0, 1) }), undefined);
});

test("evidence needs two different spends that share a coin", () => {
  const isEvidence = (change: Partial<Input>) => {
    const second = { ...SPEND, inputs: SPEND.inputs.map((input) => ({ ...input, ...change })) };
    const roots = [signVote(OWNER_KEY, SPEND, 0), signVote(OWNER_KEY, second, 1)];
    return verifyEvidence(ANCHORS, { first: SPEND, second, roots }) !== undefined;
  };
  assert.deepEqual([{ offset: 729n }, { offset: 0n, amount: 281n }].map(isEvidence), [true, true]);
  for (const change of [{}, { offset: 730n }, { offset: 0n, amount: 280n }, { lockId: networkId }])
    assert.equal(isEvidence(change), false);
});

test("a compact payment verifies, and a statement convicts only if it denies the vote", () => {
  assert.ok(verifyPayment(ANCHORS, decodeVector(paymentCodec, "compact_payment")).valid);
  assert.ok(verifyEvidence(ANCHORS, decodeVector(evidenceCodec, "evidence_of_denied_vote")));
  assert.equal(verifyEvidence(ANCHORS, decodeVector(evidenceCodec, "evidence_without_denial")), undefined);
});
