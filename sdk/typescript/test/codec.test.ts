import assert from "node:assert/strict";
import { test } from "node:test";
import { type Codec, decode, EncodingError, encode, formatHex, list, parseHex, u64, varint } from "../src/codec.js";
import { keyCodec } from "../src/crypto.js";
import { parseCredential, paymentOutcomeCodec } from "../src/gateway.js";
import { committeeCodec, lockCodec, lockProofCodec, signedSpendCodec, spendCodec } from "../src/objects.js";
import { paymentCodec } from "../src/payment-codec.js";
import { bundleCodec, certificateCodec, evidenceCodec, type VoteTree } from "../src/votes.js";
import { decodeVector, getVector } from "./vectors.js";

const CODECS: Record<string, Codec<unknown>> = {
  owner_key: keyCodec,
  committee: committeeCodec,
  lock: lockCodec,
  lock_proof: lockProofCodec,
  spend: spendCodec,
  signed_spend: signedSpendCodec,
  payment: paymentCodec,
  signed_lock_proof: lockProofCodec,
  compact_payment: paymentCodec,
  certificate: certificateCodec,
  bundle: bundleCodec,
  evidence: evidenceCodec,
  evidence_of_denied_vote: evidenceCodec,
};

for (const [name, codec] of Object.entries(CODECS)) {
  test(`${name} encodes to the bytes of its vector, and no prefix or extension of them decodes`, () => {
    const hex = getVector(name);
    assert.equal(formatHex(encode(codec, decodeVector(codec, name))), hex);
    assert.throws(() => decode(codec, parseHex(`${hex}00`)), EncodingError);
    for (let length = 0; length < hex.length; length += 2) {
      assert.throws(() => decode(codec, parseHex(hex.slice(0, length))), EncodingError);
    }
  });
}

test("a varint is in its shortest form and below 2^63", () => {
  assert.equal(decode(varint, parseHex("ffffffffffffffff7f")), 2n ** 63n - 1n);
  for (const hex of ["8000", "80808080808080808001"]) assert.throws(() => decode(varint, parseHex(hex)), EncodingError);
  for (const value of [-1n, 2n ** 63n, 1.5 as unknown as bigint])
    assert.throws(() => encode(varint, value), EncodingError);
});

test("a key of small order or with a non-canonical y does not decode", () => {
  for (const key of [`01${"00".repeat(31)}`, `01${"00".repeat(30)}80`, "00".repeat(32), `f0${"ff".repeat(30)}7f`]) {
    assert.throws(() => decode(keyCodec, parseHex(`01${key}`)), EncodingError);
  }
});

test("a spend needs inputs of distinct locks", () => {
  const spend = decodeVector(spendCodec, "spend");
  for (const inputs of [[], [...spend.inputs, ...spend.inputs]]) {
    assert.throws(() => encode(spendCodec, { ...spend, inputs }), EncodingError);
  }
});

test("a vote tree has at most 16 levels, no branch without a vote, and no unknown spend index", () => {
  const certificate = decodeVector(certificateCodec, "certificate");
  const copyWithTree = (tree: VoteTree) =>
    decode(
      bundleCodec,
      encode(bundleCodec, { ...certificate, roots: certificate.roots.map((root) => ({ ...root, tree })) }),
    );
  const pruned: VoteTree = { kind: "pruned", hash: getVector("vote_root") };
  const createTree = (depth: number): VoteTree =>
    depth === 0 ? { kind: "vote", spendIndex: 0 } : { kind: "branch", left: createTree(depth - 1), right: pruned };
  const invalidTrees: VoteTree[] = [
    createTree(17),
    pruned,
    { kind: "branch", left: pruned, right: pruned },
    { kind: "vote", spendIndex: 1 },
  ];

  assert.deepEqual(copyWithTree(createTree(16)).roots[0]?.tree, createTree(16));
  for (const tree of invalidTrees) assert.throws(() => copyWithTree(tree), EncodingError);
});

test("the documented list of payment outcomes decodes", () => {
  assert.deepEqual(decode(list(paymentOutcomeCodec), parseHex("0500000107020304")), [
    { kind: "accepted", certificate: undefined },
    { kind: "refused", code: "conflict" },
    { kind: "timed_out" },
    { kind: "pending" },
    { kind: "in_progress" },
  ]);
});

test("the error for a malformed API key does not contain the key", () => {
  assert.throws(
    () => parseCredential("so1_secret"),
    (error: Error) => !error.message.includes("secret"),
  );
});

test("a 64-bit ID that is no bigint in range is refused instead of being read as hexadecimal", () => {
  for (const id of ["1042", "abc", 2 ** 60, -1n, 1n << 64n])
    assert.throws(() => encode(u64, id as bigint), EncodingError);
});
