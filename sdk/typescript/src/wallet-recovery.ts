import { encode } from "./codec.js";
import { computeHash } from "./crypto.js";
import { MAX_RELEASE_ORDERS } from "./gateway.js";
import { splitIntoChunks } from "./ledger.js";
import { type Input, inputCodec, type ProvenLock, sumAmounts } from "./objects.js";
import type { WalletContext } from "./wallet-context.js";
import { type KnownSpend, type LiveLock, planRecovery } from "./wallet-recovery-plan.js";
import type { Reading } from "./wallet-refresh.js";
import { getSpend, type PaymentRecord, paysOwner, type WaitingRange, type WalletState } from "./wallet-state.js";

function getRole(record: PaymentRecord): KnownSpend["role"] {
  const spend = getSpend(record);
  if (paysOwner(spend) && spend.paymentId.terminalId === 0n) return "own_transfer";
  if (spend.payee.kind === "account") return "tap";
  return record.state === "transfer" ? "pending_transfer" : "refused_transfer";
}

/** Returns the inputs of overdue spends that may lie in gaps which the ledger has merged away. */
function listHiddenRanges(state: WalletState, locks: readonly LiveLock[], spends: readonly KnownSpend[]): Input[] {
  const lockIds = new Set(
    locks.flatMap(({ lockId, isExpired }) => (!isExpired && state.getProgress(lockId).hiddenAmount > 0n ? lockId : [])),
  );
  for (const [key, { lockId }] of state.unconfirmedRanges)
    if (!lockIds.has(lockId)) state.unconfirmedRanges.delete(key);
  return spends
    .filter(({ role, isOverdue, isVoided }) => isOverdue && (role === "tap" || role === "refused_transfer" || isVoided))
    .flatMap(({ inputs }) => inputs)
    .filter(
      ({ lockId, offset, amount }) =>
        lockIds.has(lockId) &&
        !state.unconfirmedRanges.has(`${lockId}/${offset}`) &&
        state.getProgress(lockId).settledRanges.some(({ start, end }) => start <= offset && offset + amount <= end),
    );
}

/** A release does not name its batch. If one has ended since `reading`, the account's growth shows whether it was that one. */
async function fetchCreditHeight(context: WalletContext, reading: Reading, amount: bigint): Promise<bigint> {
  const { balance, reservedAmount, creditedHeight } = await context.ledger.getAccountDetails(context.owner);
  const hasGrown = balance - reservedAmount - context.state.getSummary().available >= amount;
  return hasGrown && creditedHeight > reading.creditedHeight ? creditedHeight : creditedHeight + 1n;
}

/** Returns the ranges that are not consumed yet. */
async function orderReleases(
  context: WalletContext,
  ranges: readonly Input[],
  reading: Reading,
): Promise<WaitingRange[]> {
  const { gateways, network, signer, state } = context;
  const orders = await Promise.all(
    ranges.map(async (range) => ({
      ...range,
      provenLock: state.locks.entries.get(range.lockId) as ProvenLock,
      signature: await signer.sign(computeHash(network.networkId, "release", encode(inputCodec, range))),
    })),
  );
  const outcomes = await gateways.releaseCoins(orders);
  for (const range of ranges.filter((_, index) => outcomes[index] === "consumed")) {
    state.unconfirmedRanges.set(`${range.lockId}/${range.offset}`, range);
  }
  const credits = orders.filter(
    ({ provenLock }, index) =>
      outcomes[index] === "consumed" && !reading.fundsByCommittee.get(provenLock.lock.terms.committeeId)?.isCollecting,
  );
  const height = credits.length === 0 ? 0n : await fetchCreditHeight(context, reading, sumAmounts(credits));
  await state.write(
    credits.map(({ lockId, offset, amount }) => state.releases.set(`${lockId}/${offset}`, { amount, height })),
  );
  return ranges.flatMap((range, index) =>
    outcomes[index] === "consumed"
      ? []
      : { range, reason: outcomes[index] === "held" ? "held_by_operators" : "no_quorum" },
  );
}

/**
 * Has the overdue coins released, after voiding the wallet's own spends of them. Returns whether the ledger has consumed any.
 * The next call repeats what fails.
 */
export async function releaseOverdueCoins(context: WalletContext, reading: Reading): Promise<boolean> {
  const { ledger, state } = context;
  const locks = [...state.locks.entries].map(([lockId, { lock, proof }]) => ({
    lockId,
    ...state.getProgress(lockId),
    isExpired: proof === undefined || lock.terms.fallbackTimeMillis <= context.computeMinFallbackTime(),
  }));
  const spends = [...state.payments.entries]
    .filter(([, record]) => record.state !== "resolved")
    .map(([key, record]) => ({
      key,
      spend: getSpend(record),
      role: getRole(record),
      inputs: getSpend(record).inputs,
      isOverdue: context.isOverdue(key, record.signedAtMillis),
      isVoided: reading.voidedKeys.has(key),
    }));
  for (const known of planRecovery(locks, spends).voidIndexes.flatMap((index) => spends[index] ?? [])) {
    const { outcome } = await ledger.submitOperation(
      await context.signOperation({ kind: "reverse", spend: known.spend }),
    );
    known.isVoided = outcome === "voided";
  }
  await state.write(spends.flatMap(({ key, isVoided }) => (isVoided ? state.abandonTransfer(key) : [])));
  await state.awaitDurability();
  const orders = [
    ...planRecovery(locks, spends).orders,
    ...listHiddenRanges(
      state,
      locks,
      spends.filter(({ key }) => !reading.certifiedKeys.has(key)),
    ),
  ];
  const waitingRanges: WaitingRange[] = [];
  for (const chunk of splitIntoChunks(orders, MAX_RELEASE_ORDERS))
    waitingRanges.push(...(await orderReleases(context, chunk, reading)));
  await state.write(state.updateSummary({ waitingRanges }));
  return waitingRanges.length < orders.length;
}
