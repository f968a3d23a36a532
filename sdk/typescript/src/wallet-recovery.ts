import { encode, type Hex } from "./codec.js";
import { computeHash } from "./crypto.js";
import type { Ledger } from "./ledger.js";
import type { Network } from "./network.js";
import type { ProvenLock } from "./objects.js";
import { computeSpendId, type Input, inputCodec, type Payment, type Spend, sumAmounts } from "./objects.js";
import { Deadline } from "./retry.js";
import { CallError } from "./transport.js";
import { CoinSet } from "./wallet-balance.js";
import type { Committees } from "./wallet-committees.js";
import { canCertify, excludeOverlaps, excludeSpend, type Probe, planRecovery } from "./wallet-probe.js";
import { isOverdue } from "./wallet-refresh.js";
import { getSpend, listHeldInputs, type PaymentRecord, type WaitingRange, type WalletState } from "./wallet-state.js";
import type { TransferSender } from "./wallet-transfers.js";

const COMPLETION_TIMEOUT_MILLIS = 3_000;

/** The overdue coins of one payment or, without `payment`, those of a lock that another device has signed. */
type Candidate = { committeeId: number; payment: Payment | undefined; ranges: Input[]; probes: Probe[] };
export type RecoveryActions = { recoveries: Spend[]; reversedPayments: Payment[]; waitingRanges: WaitingRange[] };

/** Depends only on the owner and `range`, so retries and other devices never sign competing recovery spends. */
export function deriveRecoverySpend(networkId: Hex, owner: Hex, committeeId: number, range: Input): Spend {
  const nonce = computeHash(networkId, "wallet/recovery", encode(inputCodec, range)).slice(0, 32);
  const payee = { kind: "account", account: owner } as const;
  return { owner, committeeId, inputs: [range], payee, paymentId: { terminalId: 0n, nonce } };
}

/** Returns false for the recovery spends of the first release, which no probe can derive again. */
export function isRecovery(networkId: Hex, record: PaymentRecord): boolean {
  const { owner, committeeId, inputs, paymentId } = getSpend(record);
  return (
    record.state === "transfer" &&
    paymentId.nonce === deriveRecoverySpend(networkId, owner, committeeId, inputs[0] as Input).paymentId.nonce
  );
}

/**
 * Decides how the coins return that were signed and have not settled in time. A reversed spend is completed, and other
 * coins are spent to the owner if k operators are clear of them. Two spends of one range could split the votes and strand
 * it, so everything else waits.
 */
export class RangeRecovery {
  constructor(
    readonly network: Network,
    readonly ledger: Ledger,
    readonly committees: Committees,
    readonly state: WalletState,
    readonly owner: Hex,
  ) {}

  /** The ledger is asked after the operators, which leaves a late reversal the least time to race a recovery spend. */
  async planActions(minFallbackTimeMillis: bigint): Promise<RecoveryActions> {
    const isSpendable = (lockId: Hex) => {
      const record = this.state.locks.entries.get(lockId);
      return record?.proof !== undefined && record.lock.terms.fallbackTimeMillis > minFallbackTimeMillis;
    };
    const candidates = this.#listCandidates(isSpendable);
    await this.#probeCandidates(candidates);
    const spends = candidates.flatMap(({ payment }) => payment?.signedSpend.spend ?? []);
    const details = await this.ledger.getSpendDetails(spends);
    const reversedSpends = new Set(spends.filter((_, index) => details[index]?.reversal !== undefined));

    const actions: RecoveryActions = { recoveries: [], reversedPayments: [], waitingRanges: [] };
    for (const candidate of candidates) {
      for (const probe of this.#completeOrRefine(candidate, reversedSpends, actions)) {
        if (isSpendable(probe.range.lockId)) this.#recoverRange(probe, actions);
      }
    }
    return actions;
  }

  #listCandidates(isSpendable: (lockId: Hex) => boolean): Candidate[] {
    const { state } = this;
    const assigned = new CoinSet(state);
    const overduePayments: Payment[] = [];
    for (const record of state.payments.entries.values()) {
      if (record.state === "tap" && isOverdue(this.network, this.state, record.signedAtMillis))
        overduePayments.push(record.payment);
      else if (record.state !== "resolved" && !isRecovery(this.network.networkId, record))
        assigned.add(getSpend(record).inputs);
    }
    const candidates: Candidate[] = overduePayments.map((payment) => {
      const { spend } = payment.signedSpend;
      return {
        committeeId: spend.committeeId,
        payment,
        ranges: assigned.add(listHeldInputs(state, spend)),
        probes: [],
      };
    });
    for (const [lockId, { lock }] of [...state.locks.entries].filter(([lockId]) => isSpendable(lockId))) {
      const ranges = assigned.add([{ lockId, offset: 0n, amount: state.getProgress(lockId).overdueOffset }]);
      candidates.push({ committeeId: lock.terms.committeeId, payment: undefined, ranges, probes: [] });
    }
    return candidates.filter(({ ranges }) => ranges.length > 0);
  }

  async #probeCandidates(candidates: readonly Candidate[]): Promise<void> {
    for (const id of new Set(candidates.map(({ committeeId }) => committeeId))) {
      const group = candidates.filter(({ committeeId }) => committeeId === id);
      const ranges = group.flatMap((candidate) => candidate.ranges);
      const probes = await this.committees.probeRanges(this.committees.getCommittee(id), this.owner, ranges);
      for (const candidate of group) candidate.probes = probes.splice(0, candidate.ranges.length);
    }
  }

  /** Returns the probes of the ranges that no completion returns. */
  #completeOrRefine({ payment, ranges, probes }: Candidate, reversedSpends: Set<Spend>, actions: RecoveryActions) {
    if (payment === undefined) return probes;
    const { spend } = payment.signedSpend;
    const spendId = computeSpendId(this.network.networkId, spend);
    const canSettle = sumAmounts(ranges) === sumAmounts(spend.inputs) && canCertify(probes, spendId);
    if (!canSettle) return probes.map((probe) => excludeSpend(probe, spendId));
    if (!reversedSpends.has(spend)) return probes;
    actions.reversedPayments.push(payment);
    actions.waitingRanges.push(...ranges.map((range) => ({ range, reason: "completing_reversal" as const })));
    return [];
  }

  #recoverRange(probe: Probe, actions: RecoveryActions): void {
    const { networkId } = this.network;
    const deriveSpend = (range: Input) => deriveRecoverySpend(networkId, this.owner, probe.committee.id, range);
    const refined = excludeOverlaps(probe, this.state.getProgress(probe.range.lockId).settledRanges);
    const { recoveries, waitingRanges } = planRecovery(refined, (range) =>
      computeSpendId(networkId, deriveSpend(range)),
    );
    actions.recoveries.push(...recoveries.map(deriveSpend));
    actions.waitingRanges.push(...waitingRanges);
  }
}

/** Sends the new recovery spends together with the pending transfers. The next call repeats what fails. */
export async function recoverRanges(transfers: TransferSender, committees: Committees): Promise<void> {
  const { context } = transfers;
  const { gateways, ledger, network, owner, signer, state } = context;
  const recovery = new RangeRecovery(network, ledger, committees, state, owner);
  const { recoveries, reversedPayments, waitingRanges } = await recovery.planActions(context.computeMinFallbackTime());
  const signedSpends = await Promise.all(
    recoveries.map(async (spend) => ({
      spend,
      signature: await signer.sign(computeSpendId(network.networkId, spend)),
    })),
  );
  // An unsettled recovery spend is sent again only if this round derives it again: its tap may have been reversed since.
  const changes = transfers
    .listPending()
    .filter(([, record]) => isRecovery(network.networkId, record))
    .map(([key]) => state.payments.delete(key));
  for (const signedSpend of signedSpends) {
    const locks = signedSpend.spend.inputs.map(({ lockId }) => state.locks.entries.get(lockId) as ProvenLock);
    changes.push(...state.trackPayment(signedSpend.spend.paymentId.nonce, { signedSpend, locks }, "transfer"));
  }
  await state.write([...changes, ...state.updateSummary({ waitingRanges })]);
  await Promise.all([
    transfers.submitPending(),
    ...reversedPayments.map((payment) =>
      gateways.completeSpend(payment, new Deadline(COMPLETION_TIMEOUT_MILLIS)).catch((error) => {
        if (!(error instanceof CallError)) throw error;
      }),
    ),
  ]);
}
