import {
  type ByteReader,
  type Codec,
  constrain,
  count,
  either,
  type Hex,
  list,
  prefixed,
  requireValid,
  struct,
  u8,
  varint,
} from "./codec.js";
import { computeHash, hashCodec, keyCodec, signatureCodec } from "./crypto.js";
import {
  amountCodec,
  type Input,
  inputCodec,
  MAX_COMMITTEE_SIZE,
  type SignedSpend,
  type Spend,
  signedSpendCodec,
  spendCodec,
} from "./objects.js";

const MAX_STATEMENT_ENTRIES = 32;
const MAX_BRANCH_DEPTH = 16;
const MAX_VOTES_PER_SPEND = 2 * MAX_COMMITTEE_SIZE;
const [BRANCH_TAG, PRUNED_TAG, VOTE_TAG] = [0, 1, 2];

export type VoteTree =
  | { kind: "branch"; left: VoteTree; right: VoteTree }
  | { kind: "pruned"; hash: Hex }
  | { kind: "vote"; spendIndex: number };
export type SignedRoot = { operator: Hex; signature: Hex; tree: VoteTree };
export type Bundle = { spends: readonly SignedSpend[]; roots: readonly SignedRoot[] };
/** A bundle with one spend. */
export type Certificate = Bundle;
/** An operator's records of the lock of `range`. An entry denies every other spend of its coins. */
export type Statement = {
  operator: Hex;
  range: Input;
  entries: readonly { offset: bigint; amount: bigint; spendId: Hex }[];
  signature: Hex;
};
export type DoubleVote = { first: Spend; second: Spend; roots: readonly SignedRoot[] };
export type DeniedVote = { first: Spend; roots: readonly SignedRoot[]; statement: Statement };
export type Evidence = DoubleVote | DeniedVote;

function readVoteTree(reader: ByteReader, depth: number): VoteTree {
  const tag = u8.read(reader);
  if (tag === PRUNED_TAG) return { kind: "pruned", hash: hashCodec.read(reader) };
  if (tag === VOTE_TAG) return { kind: "vote", spendIndex: count.read(reader) };
  requireValid(tag === BRANCH_TAG, `unknown vote tree tag ${tag}`);
  requireValid(depth < MAX_BRANCH_DEPTH, `a vote tree has more than ${MAX_BRANCH_DEPTH} levels of branches`);
  const left = readVoteTree(reader, depth + 1);
  const right = readVoteTree(reader, depth + 1);
  requireValid(left.kind !== "pruned" || right.kind !== "pruned", "a branch of a vote tree has no vote");
  return { kind: "branch", left, right };
}

function writeVoteTree(tree: VoteTree, chunks: Uint8Array[]): void {
  if (tree.kind === "pruned") prefixed(PRUNED_TAG, hashCodec).write(tree.hash, chunks);
  else if (tree.kind === "vote") prefixed(VOTE_TAG, count).write(tree.spendIndex, chunks);
  else {
    u8.write(BRANCH_TAG, chunks);
    writeVoteTree(tree.left, chunks);
    writeVoteTree(tree.right, chunks);
  }
}

const voteTreeCodec: Codec<VoteTree> = constrain(
  { write: writeVoteTree, read: (reader) => readVoteTree(reader, 0) },
  (tree) => tree.kind !== "pruned",
  "a vote tree has no vote",
);

const rootsCodec = list(
  struct<SignedRoot>({ operator: keyCodec, signature: signatureCodec, tree: voteTreeCodec }),
  65_536,
);

function hasVoteCounts(roots: readonly SignedRoot[], spendCount: number, minimum: number, maximum: number): boolean {
  const voteCounts = new Array<number>(spendCount).fill(0);
  for (const spendIndex of roots.flatMap((root) => listSpendIndexes(root.tree))) {
    const voteCount = voteCounts[spendIndex];
    if (voteCount === undefined) return false;
    voteCounts[spendIndex] = voteCount + 1;
  }
  return voteCounts.every((voteCount) => voteCount >= minimum && voteCount <= maximum);
}

export const bundleCodec = constrain(
  prefixed(1, struct<Bundle>({ spends: list(signedSpendCodec, 1024), roots: rootsCodec })),
  ({ spends, roots }) => hasVoteCounts(roots, spends.length, 0, MAX_VOTES_PER_SPEND),
  `each vote must name a spend of the bundle, and a spend has at most ${MAX_VOTES_PER_SPEND} votes`,
);

export const certificateCodec = constrain(
  bundleCodec,
  ({ spends }) => spends.length === 1,
  "a certificate has one spend",
);

export const statementFields = {
  range: inputCodec,
  entries: list(struct({ offset: varint, amount: amountCodec, spendId: hashCodec }), MAX_STATEMENT_ENTRIES),
};
const statementCodec = struct<Statement>({ operator: keyCodec, ...statementFields, signature: signatureCodec });

export const evidenceCodec: Codec<Evidence> = constrain(
  either(
    struct<DoubleVote>({ first: spendCodec, second: spendCodec, roots: rootsCodec }),
    struct<DeniedVote>({ first: spendCodec, roots: rootsCodec, statement: statementCodec }),
    (evidence) => "second" in evidence,
  ),
  (evidence) => hasVoteCounts(evidence.roots, listVotedSpends(evidence).length, 1, 1),
  "evidence needs exactly one vote for each of its spends",
);

export function listVotedSpends(evidence: Evidence): Spend[] {
  return "second" in evidence ? [evidence.first, evidence.second] : [evidence.first];
}

export function listSpendIndexes(tree: VoteTree): number[] {
  if (tree.kind === "branch") return [...listSpendIndexes(tree.left), ...listSpendIndexes(tree.right)];
  return tree.kind === "vote" ? [tree.spendIndex] : [];
}

export function computeVoteRoot(networkId: Hex, tree: VoteTree, spendIds: readonly Hex[]): Hex {
  if (tree.kind === "pruned") return tree.hash;
  if (tree.kind === "branch") {
    const children = [tree.left, tree.right].map((child) => computeVoteRoot(networkId, child, spendIds));
    return computeHash(networkId, "node", ...children);
  }
  const spendId = spendIds[tree.spendIndex];
  requireValid(spendId !== undefined, `spendIndex=${tree.spendIndex} is not below ${spendIds.length}`);
  return computeHash(networkId, "leaf", spendId);
}
