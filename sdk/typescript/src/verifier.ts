import { encode, type Hex, struct, varint } from "./codec.js";
import { computeHash, verifySignature } from "./crypto.js";
import {
  batchHeaderCodec,
  type Committee,
  computeLockId,
  computeSpendId,
  hasOverlap,
  type LockProof,
  matchesInput,
  type Payment,
  type Spend,
} from "./objects.js";
import { paymentCodec } from "./payment-codec.js";
import type { RefusalCode } from "./refusals.js";
import {
  type Bundle,
  type Certificate,
  certificateCodec,
  computeVoteRoot,
  type Evidence,
  listSpendIndexes,
  listVotedSpends,
  type SignedRoot,
  statementFields,
} from "./votes.js";

/** What a verifier trusts. A `Network` has these fields. */
export interface TrustAnchors {
  readonly networkId: Hex;
  readonly ledgerKey: Hex;
  readonly committees: readonly Committee[];
}

export type Verdict<T> = ({ valid: true } & T) | { valid: false; code: RefusalCode };
export type CertificateVerdict = Verdict<{ spendId: Hex; spend: Spend; voters: Hex[] }>;
export type Equivocation = { operator: Hex; spendIds: Hex[] };

export function verifyLockProof({ networkId, ledgerKey }: TrustAnchors, lockId: Hex, proof: LockProof): boolean {
  if ("lockNumber" in proof) {
    const message = computeHash(networkId, "lock/proof", lockId, encode(varint, proof.lockNumber));
    return verifySignature(ledgerKey, message, proof.signature);
  }
  const { header, confirmed, signature } = proof.signedHeader;
  let node = computeHash(networkId, "leaf", lockId);
  for (const [level, sibling] of proof.path.siblings.entries()) {
    const isLeftSibling = ((proof.path.directions >> BigInt(level)) & 1n) === 1n;
    node = computeHash(networkId, "node", ...(isLeftSibling ? [sibling, node] : [node, sibling]));
  }
  if (!confirmed || node !== header.lockRoot) return false;
  const headerHash = computeHash(networkId, "header", encode(batchHeaderCodec, header));
  return verifySignature(ledgerKey, computeHash(networkId, "header/confirmed", headerHash), signature);
}

/** Checks the locks, their proofs and the owner's signature. Throws `EncodingError` for a malformed payment. */
export function verifyPayment(anchors: TrustAnchors, payment: Payment): Verdict<{ spendId: Hex }> {
  encode(paymentCodec, payment);
  const { spend, signature } = payment.signedSpend;
  for (const [index, { lock }] of payment.locks.entries()) {
    const input = spend.inputs[index];
    if (input === undefined || !matchesInput(anchors.networkId, lock, spend, index)) {
      return { valid: false, code: "lock_mismatch" };
    }
    if (input.offset + input.amount > lock.amount) return { valid: false, code: "range_out_of_bounds" };
  }
  if (
    !payment.locks.every(({ lock, proof }) => verifyLockProof(anchors, computeLockId(anchors.networkId, lock), proof))
  ) {
    return { valid: false, code: "invalid_lock_proof" };
  }
  const spendId = computeSpendId(anchors.networkId, spend);
  return verifySignature(spend.owner, spendId, signature)
    ? { valid: true, spendId }
    : { valid: false, code: "invalid_signature" };
}

function verifyRoot(networkId: Hex, root: SignedRoot, spendIds: readonly Hex[]): boolean {
  const message = computeHash(networkId, "vote", computeVoteRoot(networkId, root.tree, spendIds));
  return verifySignature(root.operator, message, root.signature);
}

/** Returns one verdict per spend. Each root's signature is verified once, however many spends it covers. */
export function verifyBundle({ networkId, committees }: TrustAnchors, bundle: Bundle): CertificateVerdict[] {
  const entries = bundle.spends.map((signedSpend) => ({
    ...signedSpend,
    spendId: computeSpendId(networkId, signedSpend.spend),
    committee: committees.find(({ id }) => id === signedSpend.spend.committeeId),
    voters: new Set<Hex>(),
  }));
  const spendIds = entries.map(({ spendId }) => spendId);
  for (const root of bundle.roots) {
    const votedEntries = listSpendIndexes(root.tree)
      .flatMap((spendIndex) => entries[spendIndex] ?? [])
      .filter(({ committee }) => committee?.operators.includes(root.operator));
    if (votedEntries.length > 0 && verifyRoot(networkId, root, spendIds)) {
      for (const { voters } of votedEntries) voters.add(root.operator);
    }
  }
  return entries.map(({ spend, signature, spendId, committee, voters }): CertificateVerdict => {
    if (committee === undefined) return { valid: false, code: "unknown_committee" };
    if (!verifySignature(spend.owner, spendId, signature)) return { valid: false, code: "invalid_signature" };
    if (voters.size < committee.threshold) return { valid: false, code: "insufficient_votes" };
    return { valid: true, spendId, spend, voters: [...voters] };
  });
}

/** Checks the owner's signature and the quorum. Throws `EncodingError` for a malformed certificate. */
export function verifyCertificate(anchors: TrustAnchors, certificate: Certificate): CertificateVerdict {
  encode(certificateCodec, certificate);
  return verifyBundle(anchors, certificate)[0] as CertificateVerdict;
}

function hasContradiction(networkId: Hex, evidence: Evidence, operator: Hex, spendIds: readonly Hex[]): boolean {
  const { inputs } = evidence.first;
  if ("second" in evidence) return spendIds[0] !== spendIds[1] && hasOverlap(inputs, evidence.second.inputs);
  const { statement } = evidence;
  const deniedRanges = statement.entries
    .filter(({ spendId }) => spendId !== spendIds[0])
    .map((entry) => ({ ...entry, lockId: statement.range.lockId }));
  const message = computeHash(networkId, "statement", encode(struct(statementFields), statement));
  return (
    statement.operator === operator &&
    hasOverlap(inputs, deniedRanges) &&
    verifySignature(operator, message, statement.signature)
  );
}

/** Returns the equivocation that `evidence` proves, or `undefined` if it is invalid. */
export function verifyEvidence(
  { networkId }: Pick<TrustAnchors, "networkId">,
  evidence: Evidence,
): Equivocation | undefined {
  const { roots } = evidence;
  const spendIds = listVotedSpends(evidence).map((spend) => computeSpendId(networkId, spend));
  const operator = roots[0]?.operator;
  const isValid =
    operator !== undefined &&
    hasContradiction(networkId, evidence, operator, spendIds) &&
    roots
      .flatMap(({ tree }) => listSpendIndexes(tree))
      .sort()
      .join() === [...spendIds.keys()].join() &&
    roots.every((root) => root.operator === operator && verifyRoot(networkId, root, spendIds));
  return isValid ? { operator, spendIds } : undefined;
}
