import {
  bool,
  boundedVarint,
  type Codec,
  constrain,
  count,
  either,
  encode,
  fixedHex,
  type Hex,
  list,
  prefixed,
  readRepeated,
  requireValid,
  struct,
  union,
  VARINT_LIMIT,
  varint,
} from "./codec.js";
import { computeHash, hashCodec, keyCodec, signatureCodec } from "./crypto.js";

export const MAX_INPUT_COUNT = 8;

export type Committee = { id: number; operators: readonly Hex[]; threshold: number };
export type LockTerms = { owner: Hex; committeeId: number; fallbackTimeMillis: bigint };
export type Lock = { terms: LockTerms; amount: bigint; fundingId: Hex };
export type BatchHeader = { height: bigint; timeMillis: bigint; previousHash: Hex; lockRoot: Hex; contentRoot: Hex };
export type SignedHeader = { header: BatchHeader; confirmed: boolean; signature: Hex };
export type MerklePath = { directions: bigint; siblings: readonly Hex[] };
export type MerkleProof = { path: MerklePath; signedHeader: SignedHeader };
export type SignedProof = { lockNumber: bigint; signature: Hex };
export type LockProof = MerkleProof | SignedProof;
export type ProvenLock = { lock: Lock; proof: LockProof };
export type Input = { lockId: Hex; offset: bigint; amount: bigint };
export type Payee = { kind: "account"; account: Hex } | { kind: "lock"; terms: LockTerms };
export type PaymentId = { terminalId: bigint; nonce: Hex };
export type Spend = { owner: Hex; committeeId: number; inputs: readonly Input[]; payee: Payee; paymentId: PaymentId };
export type SignedSpend = { spend: Spend; signature: Hex };
export type Payment = { signedSpend: SignedSpend; locks: readonly ProvenLock[] };
/** What a terminal asks a wallet to sign. An offline terminal also asks it to keep the coins until the ledger time `consentEndMillis`. */
export type Invoice = { payee: Hex; amount: bigint; paymentId: PaymentId; consentEndMillis?: bigint };

export const committeeIdCodec = boundedVarint(2 ** 24 - 1);
export const amountCodec = constrain(varint, (amount) => amount > 0n, "an amount must be positive");

export const MAX_COMMITTEE_SIZE = 64;
export const committeeCodec = constrain(
  struct<Committee>({ id: committeeIdCodec, operators: list(keyCodec, MAX_COMMITTEE_SIZE), threshold: count }),
  ({ operators, threshold }) =>
    new Set(operators).size === operators.length && 2 * threshold > operators.length && threshold <= operators.length,
  "a committee needs n distinct operators and a threshold k with n/2 < k <= n",
);

export const lockTermsCodec = struct<LockTerms>({
  owner: keyCodec,
  committeeId: committeeIdCodec,
  fallbackTimeMillis: varint,
});

export const lockCodec = prefixed(
  1,
  struct<Lock>({ terms: lockTermsCodec, amount: amountCodec, fundingId: hashCodec }),
);

export const batchHeaderCodec = prefixed(
  1,
  struct<BatchHeader>({
    height: varint,
    timeMillis: varint,
    previousHash: hashCodec,
    lockRoot: hashCodec,
    contentRoot: hashCodec,
  }),
);

export const signedHeaderCodec = struct<SignedHeader>({
  header: batchHeaderCodec,
  confirmed: bool,
  signature: signatureCodec,
});

const pathDepthCodec = boundedVarint(48);

const merklePathCodec: Codec<MerklePath> = {
  write({ directions, siblings }, chunks) {
    pathDepthCodec.write(siblings.length, chunks);
    varint.write(directions, chunks);
    for (const sibling of siblings) hashCodec.write(sibling, chunks);
  },
  read(reader) {
    const depth = pathDepthCodec.read(reader);
    const directions = varint.read(reader);
    requireValid(directions >> BigInt(depth) === 0n, `directions=${directions} is not below 2^${depth}`);
    return { directions, siblings: readRepeated(hashCodec, depth, reader) };
  },
};

export const signedProofCodec = struct<SignedProof>({ lockNumber: varint, signature: signatureCodec });

export const lockProofCodec: Codec<LockProof> = either(
  struct<MerkleProof>({ path: merklePathCodec, signedHeader: signedHeaderCodec }),
  signedProofCodec,
  (proof) => "path" in proof,
);

export const provenLockCodec = struct<ProvenLock>({ lock: lockCodec, proof: lockProofCodec });

export const inputCodec = constrain(
  struct<Input>({ lockId: hashCodec, offset: varint, amount: amountCodec }),
  ({ offset, amount }) => offset + amount < VARINT_LIMIT,
  "an input's offset + amount must be below 2^63",
);

const inputsCodec = constrain(
  list(inputCodec, MAX_INPUT_COUNT),
  (inputs) =>
    inputs.length > 0 &&
    inputs.every((input, index) => input.lockId > (inputs[index - 1]?.lockId ?? "")) &&
    sumAmounts(inputs) < VARINT_LIMIT,
  "a spend needs 1 to 8 inputs in strictly ascending order of lockId, whose sum is below 2^63",
);

export const payeeCodec = union<Payee>({
  account: [1, struct({ account: keyCodec })],
  lock: [2, struct({ terms: lockTermsCodec })],
});

export const paymentIdCodec = struct<PaymentId>({ terminalId: varint, nonce: fixedHex(16) });

export const spendCodec = prefixed(
  1,
  struct<Spend>({
    owner: keyCodec,
    committeeId: committeeIdCodec,
    inputs: inputsCodec,
    payee: payeeCodec,
    paymentId: paymentIdCodec,
  }),
);

export const signedSpendCodec = struct<SignedSpend>({ spend: spendCodec, signature: signatureCodec });

const OFFLINE_INVOICE_TAG = 5;
const invoiceFields = { payee: keyCodec, amount: amountCodec, paymentId: paymentIdCodec };
const onlineInvoiceCodec: Codec<Invoice> = prefixed(1, struct(invoiceFields));
const offlineInvoiceCodec = prefixed(OFFLINE_INVOICE_TAG, struct({ ...invoiceFields, consentEndMillis: amountCodec }));

export const invoiceCodec: Codec<Invoice> = {
  write({ consentEndMillis, ...invoice }, chunks) {
    if (consentEndMillis === undefined) onlineInvoiceCodec.write(invoice, chunks);
    else offlineInvoiceCodec.write({ ...invoice, consentEndMillis }, chunks);
  },
  read: (reader) => (reader.peekByte() === OFFLINE_INVOICE_TAG ? offlineInvoiceCodec : onlineInvoiceCodec).read(reader),
};

export function sumAmounts(items: readonly { amount: bigint }[]): bigint {
  return items.reduce((sum, item) => sum + item.amount, 0n);
}

export function hasOverlap(first: readonly Input[], second: readonly Input[]): boolean {
  return first.some((a) =>
    second.some((b) => a.lockId === b.lockId && a.offset < b.offset + b.amount && b.offset < a.offset + a.amount),
  );
}

export function computeLockId(networkId: Hex, lock: Lock): Hex {
  return computeHash(networkId, "lock", encode(lockCodec, lock));
}

export function matchesInput(networkId: Hex, lock: Lock, spend: Spend, inputIndex: number): boolean {
  const hasSpendTerms = lock.terms.owner === spend.owner && lock.terms.committeeId === spend.committeeId;
  return hasSpendTerms && spend.inputs[inputIndex]?.lockId === computeLockId(networkId, lock);
}

export function computeSpendId(networkId: Hex, spend: Spend): Hex {
  return computeHash(networkId, "spend", encode(spendCodec, spend));
}
