import { type Codec, constrain, encode, type Hex, list, prefixed, requireValid, struct, varint } from "./codec.js";
import { hashCodec, keyCodec, signatureCodec, verifySignature } from "./crypto.js";
import {
  amountCodec,
  committeeIdCodec,
  computeLockId,
  computeSpendId,
  MAX_INPUT_COUNT,
  matchesInput,
  type Payment,
  payeeCodec,
  paymentIdCodec,
  provenLockCodec,
  signedProofCodec,
  signedSpendCodec,
} from "./objects.js";

const COMPACT_TAG = 2;

const fullCodec = constrain(
  struct<Payment>({ signedSpend: signedSpendCodec, locks: list(provenLockCodec, MAX_INPUT_COUNT) }),
  ({ signedSpend, locks }) => locks.length === signedSpend.spend.inputs.length,
  "a payment needs one lock per input",
);
const provenInputCodec = struct({
  offset: varint,
  amount: amountCodec,
  fallbackTimeMillis: varint,
  lockAmount: amountCodec,
  fundingId: hashCodec,
  proof: signedProofCodec,
});
const compactCodec = prefixed(
  COMPACT_TAG,
  struct({
    owner: keyCodec,
    committeeId: committeeIdCodec,
    inputs: list(provenInputCodec, MAX_INPUT_COUNT),
    payee: payeeCodec,
    paymentId: paymentIdCodec,
    signature: signatureCodec,
  }),
);
type CompactPayment = ReturnType<typeof compactCodec.read>;

const loadedNetworkIds = new Set<Hex>();

/** The compact form omits the lock IDs, which depend on the network's ID. Each `Network` therefore registers its own. */
export function registerNetworkId(networkId: Hex): void {
  encode(hashCodec, networkId);
  loadedNetworkIds.add(networkId);
}

/** Returns `undefined` if a proof is a Merkle path, or if the compact form would decode to another spend. */
function compactPayment({ signedSpend: { spend, signature }, locks }: Payment): CompactPayment | undefined {
  const inputs = locks.flatMap(({ lock, proof }, index) => {
    const input = spend.inputs[index];
    const matchesLock = (networkId: Hex) => matchesInput(networkId, lock, spend, index);
    if (input === undefined || "path" in proof || ![...loadedNetworkIds].some(matchesLock)) return [];
    return { ...lock.terms, ...input, lockAmount: lock.amount, fundingId: lock.fundingId, proof };
  });
  const isComplete = inputs.length === locks.length && inputs.length === spend.inputs.length;
  return isComplete ? { ...spend, inputs, signature } : undefined;
}

function expandPayment(networkId: Hex, compact: CompactPayment): { payment: Payment; spendId: Hex } {
  const { owner, committeeId, payee, paymentId, signature } = compact;
  const parts = compact.inputs.map(({ offset, amount, fallbackTimeMillis, lockAmount, fundingId, proof }) => {
    const lock = { terms: { owner, committeeId, fallbackTimeMillis }, amount: lockAmount, fundingId };
    return { input: { lockId: computeLockId(networkId, lock), offset, amount }, provenLock: { lock, proof } };
  });
  const spend = { owner, committeeId, inputs: parts.map(({ input }) => input), payee, paymentId };
  const payment = { signedSpend: { spend, signature }, locks: parts.map(({ provenLock }) => provenLock) };
  return { payment, spendId: computeSpendId(networkId, spend) };
}

/** Reads the compact form for the loaded network. Among several, the owner's signature tells which one is meant. */
export const paymentCodec: Codec<Payment> = {
  write(payment, chunks) {
    const compact = compactPayment(payment);
    if (compact === undefined) fullCodec.write(payment, chunks);
    else compactCodec.write(compact, chunks);
  },
  read(reader) {
    if (reader.peekByte() !== COMPACT_TAG) return fullCodec.read(reader);
    const compact = compactCodec.read(reader);
    const [first, ...others] = [...loadedNetworkIds].map((networkId) => expandPayment(networkId, compact));
    requireValid(first !== undefined, "load the Network before decoding its payments");
    return (others.find(({ spendId }) => verifySignature(compact.owner, spendId, compact.signature)) ?? first).payment;
  },
};
