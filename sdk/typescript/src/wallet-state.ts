import {
  bool,
  bytes,
  count,
  decode,
  encode,
  enumeration,
  type Hex,
  list,
  optional,
  prefixed,
  string,
  struct,
  transform,
  varint,
} from "./codec.js";
import { hashCodec } from "./crypto.js";
import {
  type Interval,
  type Registry,
  registryCodec,
  type SignedOperation,
  signedOperationCodec,
  splitIntoChunks,
} from "./ledger.js";
import {
  committeeIdCodec,
  computeLockId,
  computeSpendId,
  type Input,
  inputCodec,
  type Lock,
  type LockProof,
  lockCodec,
  lockProofCodec,
  type Payment,
  type Spend,
  spendCodec,
  sumAmounts,
} from "./objects.js";
import {
  coversLock,
  isRestricted,
  type LockRestriction,
  lockRestrictionCodec,
  NO_RESTRICTION,
  type Restriction,
  restrictionCodec,
} from "./owner-status.js";
import { paymentCodec } from "./payment-codec.js";
import type { Change, Store } from "./store.js";
import { Table } from "./table.js";
import { LedgerClock } from "./wallet-clock.js";
import { History } from "./wallet-history.js";

const LONGEST_CONSENT_KEY = "duration";
export const TRANSFER_SCAN_KEY = "transfers";
const SUMMARY_KEY = "account";
/** Version 0.2.0 stored two more reasons. */
const WAITING_REASONS = ["no_quorum", "held_by_operators", "held_by_operators", "held_by_operators"] as const;

/** Every coin below `nextOffset` may be signed already. */
export type LockRecord = { lock: Lock; proof: LockProof | undefined; nextOffset: bigint };
export type LockProgress = {
  settledRanges: readonly Interval[];
  /** The unspent coins in `settledRanges`, whose lowest gaps the ledger merges when there are too many. */
  hiddenAmount: bigint;
  /** Every coin below this offset was signed at least one recovery delay ago, by this device or another. */
  overdueOffset: bigint;
  /** The lock's `nextOffset` at `observedAtMillis`, which is the next `overdueOffset`. */
  observedOffset: bigint;
  observedAtMillis: bigint;
};
/**
 * The wallet repeats a `transfer` itself. It does not submit a `tap`, which is also the state of a transfer that it has
 * given up. A `resolved` payment is kept only to answer a repeated invoice. Only the first release writes `recovering`.
 */
export type PaymentRecord = {
  payment: Payment;
  /** An estimate of ledger time. */
  signedAtMillis: bigint;
  state: "resolved" | "transfer" | "tap" | "recovering";
};
/** `isDecided` is true once the ledger has paid or reversed the spend, or has consumed one of its coins. */
export type Consent = { endMillis: bigint; isDecided: boolean };
/** What the wallet has signed for a call that may be repeated, and the ledger time at which a call had a final result. */
export type RequestRecord = {
  transfer: Spend | undefined;
  funding: SignedOperation | undefined;
  answeredAtMillis: bigint | undefined;
};
/** Signed coins that did not settle in time, and that the last synchronization could not recover. */
export type WaitingRange = { range: Input; reason: (typeof WAITING_REASONS)[number] };
/** `incoming` is the return balances, and the decided credits to the account that `available` does not include yet. */
type Summary = {
  available: bigint;
  reserved: bigint;
  incoming: bigint;
  owed: bigint;
  waitingRanges: readonly WaitingRange[];
  /** Stored because a payment cannot read the registry. */
  committeePenalties: readonly CommitteePenalty[];
};
/** A payment prefers the committee with the lowest penalty, which is 0 for one that is not listed. */
export type CommitteePenalty = { committeeId: number; penalty: number };

const lockRecordCodec = struct<LockRecord>({ lock: lockCodec, proof: optional(lockProofCodec), nextOffset: varint });
const lockProgressCodec = struct<LockProgress>({
  settledRanges: list(struct({ start: varint, end: varint })),
  hiddenAmount: varint,
  overdueOffset: varint,
  observedOffset: varint,
  observedAtMillis: varint,
});
const paymentRecordCodec = struct<PaymentRecord>({
  payment: transform(
    bytes,
    (wire) => decode(paymentCodec, wire),
    (payment) => encode(paymentCodec, payment),
  ),
  signedAtMillis: varint,
  state: enumeration(0, ["resolved", "transfer", "tap", "recovering"]),
});
const requestRecordCodec = struct<RequestRecord>({
  transfer: optional(spendCodec),
  funding: optional(signedOperationCodec),
  answeredAtMillis: optional(varint),
});
const summaryCodec = struct<Summary>({
  available: varint,
  reserved: varint,
  incoming: varint,
  owed: varint,
  waitingRanges: list(struct<WaitingRange>({ range: inputCodec, reason: enumeration(0, WAITING_REASONS) })),
  committeePenalties: list(struct<CommitteePenalty>({ committeeId: committeeIdCodec, penalty: count })),
});

export class WalletState {
  /** By record key or lock ID, the monotonic time at which this process started the release delay. */
  readonly releaseTimers = new Map<string, number>();
  /** By lock ID and offset, the consumed ranges of locks with hidden coins, which no reading of the ledger can confirm. */
  readonly unconfirmedRanges = new Map<string, Input>();
  /** Counts the discoveries of coins that another store of the key has signed. */
  foreignOffsetCount = 0;
  /** True from each opening until the key's transfers have been read after a refresh. Nothing in a store shows that it is a copy. */
  mayBeOlderCopy = true;

  private constructor(
    readonly store: Store,
    /** By lock ID. */
    readonly locks: Table<LockRecord>,
    /** By lock ID. */
    readonly progress: Table<LockProgress>,
    /** By the hash of the invoice, or the nonce of the transfer. */
    readonly payments: Table<PaymentRecord>,
    /** Funding operations without a receipt, by the ID of their lock. */
    readonly fundings: Table<SignedOperation>,
    readonly requests: Table<RequestRecord>,
    /** By lock ID, the locks that the first scan has found. The key may have signed their coins before this store existed. */
    readonly restoredLocks: Table<boolean>,
    /** Has one entry once the wallet has listed its locks. */
    readonly scans: Table<boolean>,
    /** Has an entry that is true while the key may have made transfers that this store lacks. */
    readonly pendingScans: Table<boolean>,
    /** Has one entry: the store knows every transfer of the key in the batches below this height. */
    readonly transferHeights: Table<bigint>,
    /** By lock ID, what the wallet locks again after a reclaim that it has queued by itself. */
    readonly relocks: Table<{ amount: bigint; fallbackTimeMillis: bigint }>,
    /** By ID, the new locks into which the user's reclaimed coins move, until their reclaim is queued. */
    readonly withdrawals: Table<boolean>,
    /** By the key of a funding without a request ID, the locks into which maintenance has moved its coins. */
    readonly movedLockIds: Table<readonly Hex[]>,
    /** By range or lock ID, released or reclaimed coins on their way to the account, and the first batch that can credit them. */
    readonly releases: Table<{ amount: bigint; height: bigint }>,
    /** By lock ID, the fallback times of the locks into which the wallet has asked to move returns, until it holds them. */
    readonly returnLocks: Table<bigint>,
    /** Has an entry while money has arrived that the history may not explain. */
    readonly refundScans: Table<boolean>,
    /** The registry that was read last, with the announced operators. */
    readonly registries: Table<Registry>,
    /** By operator key, the names of its revoked certificates. */
    readonly revocations: Table<readonly string[]>,
    /** By the key of a payment, the consent that an offline terminal has. */
    readonly consents: Table<Consent>,
    /** Has at most one entry: the longest consent, in milliseconds, that no lock could outlast. */
    readonly longestConsents: Table<bigint>,
    readonly history: History,
    readonly clock: LedgerClock,
    private readonly summaries: Table<Summary>,
    /** Has an entry while the key is frozen or recovered. */
    private readonly restrictions: Table<Restriction>,
    private readonly lockRestrictions: Table<LockRestriction>,
  ) {}

  static async load(store: Store): Promise<WalletState> {
    return new WalletState(
      store,
      await Table.load(store, "lock/", lockRecordCodec),
      await Table.load(store, "progress/", prefixed(1, lockProgressCodec)),
      await Table.load(store, "payment/", paymentRecordCodec),
      await Table.load(store, "funding/", signedOperationCodec),
      await Table.load(store, "request/", prefixed(1, requestRecordCodec)),
      await Table.load(store, "restored/", bool),
      await Table.load(store, "scan/", bool),
      await Table.load(store, "pending-scan/", prefixed(1, bool)),
      await Table.load(store, "transfer-height/", prefixed(1, varint)),
      await Table.load(store, "relock/", prefixed(1, struct({ amount: varint, fallbackTimeMillis: varint }))),
      await Table.load(store, "withdrawal/", prefixed(1, bool)),
      await Table.load(store, "moved/", prefixed(1, list(hashCodec))),
      await Table.load(store, "release/", prefixed(1, struct({ amount: varint, height: varint }))),
      await Table.load(store, "return-lock/", prefixed(1, varint)),
      await Table.load(store, "refund-scan/", prefixed(1, bool)),
      await Table.load(store, "registry/", prefixed(1, registryCodec)),
      await Table.load(store, "revoked/", prefixed(1, list(string))),
      await Table.load(store, "consent/", prefixed(1, struct<Consent>({ endMillis: varint, isDecided: bool }))),
      await Table.load(store, "longest-consent/", prefixed(1, varint)),
      await History.load(store),
      await LedgerClock.load(store),
      await Table.load(store, "balance/", prefixed(1, summaryCodec)),
      await Table.load(store, "restriction/", prefixed(1, restrictionCodec)),
      await Table.load(store, "lock-restriction/", prefixed(1, lockRestrictionCodec)),
    );
  }

  /** Writes any number of changes atomically: the writes of one turn share a commit. */
  async write(changes: readonly Change[]): Promise<void> {
    await Promise.all(splitIntoChunks(changes, 10_000).map((chunk) => this.store.write(...chunk)));
  }

  /** Resolves when every earlier write is durable, and rejects if the store has failed. */
  awaitDurability(): Promise<void> {
    return this.store.write();
  }

  getProgress(lockId: Hex): LockProgress {
    const initial = { hiddenAmount: 0n, overdueOffset: 0n, observedOffset: 0n, observedAtMillis: 0n };
    return this.progress.entries.get(lockId) ?? { settledRanges: [], ...initial };
  }

  getSummary(): Summary {
    const amounts = { available: 0n, reserved: 0n, incoming: 0n, owed: 0n };
    return this.summaries.entries.get(SUMMARY_KEY) ?? { ...amounts, waitingRanges: [], committeePenalties: [] };
  }

  get restriction(): Restriction {
    return this.restrictions.entries.get(SUMMARY_KEY) ?? NO_RESTRICTION;
  }

  updateRestriction(restriction: Restriction): Change[] {
    if (isRestricted(restriction)) return this.restrictions.update(SUMMARY_KEY, restriction);
    return this.restrictions.entries.has(SUMMARY_KEY) ? [this.restrictions.delete(SUMMARY_KEY)] : [];
  }

  get lockRestriction(): LockRestriction | undefined {
    return this.lockRestrictions.entries.get(SUMMARY_KEY);
  }

  updateLockRestriction(restriction: LockRestriction | undefined): Change[] {
    if (restriction !== undefined) return this.lockRestrictions.update(SUMMARY_KEY, restriction);
    return this.lockRestriction === undefined ? [] : [this.lockRestrictions.delete(SUMMARY_KEY)];
  }

  isRecalled({ proof }: LockRecord): boolean {
    return coversLock(this.restriction, this.lockRestriction, proof);
  }

  /** Returns the locks that the ledger is not recalling, by ID. */
  listUnrecalledLocks(): ReadonlyMap<Hex, LockRecord> {
    if (!isRestricted(this.restriction) && this.lockRestriction === undefined) return this.locks.entries;
    return new Map([...this.locks.entries].filter(([, record]) => !this.isRecalled(record)));
  }

  updateSummary(fields: Partial<Summary>): Change[] {
    return this.summaries.update(SUMMARY_KEY, { ...this.getSummary(), ...fields });
  }

  /** Moves each lock past the payment's range. The payment may be released once the changes are durable. */
  trackPayment(recordKey: string, payment: Payment, state: "tap" | "transfer"): Change[] {
    const { locks, payments } = this;
    this.releaseTimers.set(recordKey, performance.now());
    const offsetChanges = payment.signedSpend.spend.inputs.flatMap(({ lockId, offset, amount }) => {
      const record = locks.entries.get(lockId);
      const nextOffset = offset + amount;
      return record !== undefined && record.nextOffset < nextOffset ? locks.set(lockId, { ...record, nextOffset }) : [];
    });
    return [
      ...offsetChanges,
      payments.set(recordKey, { payment, signedAtMillis: this.clock.estimateSigningTimeMillis(), state }),
    ];
  }

  /** Returns the ledger time until which an offline terminal may still collect the payment. No estimate of the time ends a consent. */
  findConsentEnd(recordKey: string): bigint | undefined {
    const consent = this.consents.entries.get(recordKey);
    return consent && !consent.isDecided && this.clock.timeMillis < consent.endMillis ? consent.endMillis : undefined;
  }

  /** Call this on finding coins that another store of the key has signed, which may have paid any request. */
  recordForeignOffset(): Change[] {
    this.foreignOffsetCount++;
    return this.pendingScans.update(TRANSFER_SCAN_KEY, true);
  }

  requestRefundScan(): Change[] {
    return this.refundScans.update("payments", true);
  }

  /** Stops submitting a transfer. */
  abandonTransfer(key: string): Change[] {
    const record = this.payments.entries.get(key);
    return record?.state === "transfer" ? [this.payments.set(key, { ...record, state: "tap" })] : [];
  }

  /** Maintenance renews the locks early enough for a consent of this duration. */
  get longestConsentMillis(): bigint {
    return this.longestConsents.entries.get(LONGEST_CONSENT_KEY) ?? 0n;
  }

  recordRefusedConsent(durationMillis: bigint): Change[] {
    return this.longestConsents.update(LONGEST_CONSENT_KEY, getMaximum(this.longestConsentMillis, durationMillis));
  }
}

export function getMinimum(first: bigint, second: bigint): bigint {
  if (first < second) return first;
  return second;
}

export function getMaximum(first: bigint, second: bigint): bigint {
  return -getMinimum(-first, -second);
}

export function getSpend({ payment }: PaymentRecord): Spend {
  return payment.signedSpend.spend;
}

export function paysOwner(spend: Spend): boolean {
  return getPayeeKey(spend) === spend.owner;
}

export function getPayeeKey({ payee }: Spend): Hex {
  return payee.kind === "account" ? payee.account : payee.terms.owner;
}

/** Returns the ID and the lock that `spend` creates for its own owner, or `undefined` for any other spend. */
export function findOwnNewLock(networkId: Hex, spend: Spend): [Hex, Lock] | undefined {
  if (spend.payee.kind !== "lock" || !paysOwner(spend)) return undefined;
  const lock = {
    terms: spend.payee.terms,
    amount: sumAmounts(spend.inputs),
    fundingId: computeSpendId(networkId, spend),
  };
  return [computeLockId(networkId, lock), lock];
}

/** Returns, by ID, the locks that the wallet's unfinished moves create. */
export function listMoveTargets(networkId: Hex, { payments }: WalletState): Map<Hex, Lock> {
  const targets = [...payments.entries.values()].map((record) => findOwnNewLock(networkId, getSpend(record)));
  return new Map(targets.filter((target) => target !== undefined));
}

/** Returns the inputs of `spend` whose locks are not closed. */
export function listHeldInputs({ locks }: WalletState, spend: Spend): Input[] {
  return spend.inputs.filter(({ lockId }) => locks.entries.has(lockId));
}
