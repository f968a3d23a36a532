import { bool, type Hex, optional, struct, transform, varint } from "./codec.js";
import { keyCodec } from "./crypto.js";
import type { LockProof } from "./objects.js";

/** Whether an owner is frozen, recovered, both or neither. */
export type Restriction = {
  isFrozen: boolean;
  /** While the owner is frozen, the batch in which the issuer first named a compliance key, and otherwise 0. */
  complianceHeight: bigint;
  /** The account that receives the money of a recovered owner. */
  newOwner: Hex | undefined;
};

export type OwnerStatus = {
  owner: Hex;
  restriction: Restriction;
  /** Whether the ledger has a lock, an account or a registration of the owner. */
  isKnown: boolean;
  recoveryKey: Hex | undefined;
  complianceKey: Hex | undefined;
  /** For a restricted owner, the unspent coins of its recalled locks. */
  recalledAmount: bigint;
  /** For a frozen owner, the unspent coins of the locks that the freeze does not cover. */
  uncoveredAmount: bigint;
};

/** The creation heights of an owner's locks that the ledger recalls. It outlasts an unfreeze. */
export type LockRestriction = { owner: Hex; minHeight: bigint; maxHeight: bigint; expiryTimeMillis: bigint };

export const NO_RESTRICTION: Restriction = { isFrozen: false, complianceHeight: 0n, newOwner: undefined };

export const restrictionCodec = transform(
  struct({ complianceHeight: varint, newOwner: optional(keyCodec) }),
  (fields): Restriction => ({ isFrozen: fields.complianceHeight > 0n, ...fields }),
  (restriction) => restriction,
);

export const lockRestrictionCodec = struct<LockRestriction>({
  owner: keyCodec,
  minHeight: varint,
  maxHeight: varint,
  expiryTimeMillis: varint,
});

/** Returns the union of those `restrictions` that have not expired at `timeMillis`. A later order only widens a restriction. */
export function mergeLockRestrictions(
  restrictions: readonly (LockRestriction | undefined)[],
  timeMillis: bigint,
): LockRestriction | undefined {
  let merged: LockRestriction | undefined;
  for (const next of restrictions) {
    if (next === undefined || next.expiryTimeMillis < timeMillis) continue;
    const latest = merged !== undefined && merged.maxHeight > next.maxHeight ? merged : next;
    const lowest = merged !== undefined && merged.minHeight < next.minHeight ? merged : next;
    merged = { ...latest, minHeight: lowest.minHeight };
  }
  return merged;
}

export const ownerStatusCodec = struct<OwnerStatus>({
  owner: keyCodec,
  restriction: restrictionCodec,
  isKnown: bool,
  recoveryKey: optional(keyCodec),
  complianceKey: optional(keyCodec),
  recalledAmount: varint,
  uncoveredAmount: varint,
});

export function isRestricted({ isFrozen, newOwner }: Restriction): boolean {
  return isFrozen || newOwner !== undefined;
}

/** Returns whether the ledger recalls the lock with `proof`. A lock without one is new, so a freeze covers it. */
export function coversLock(
  { isFrozen, complianceHeight, newOwner }: Restriction,
  lockRestriction: LockRestriction | undefined,
  proof: LockProof | undefined,
): boolean {
  if (newOwner !== undefined) return true;
  if (proof === undefined) return isFrozen;
  const height = "path" in proof ? proof.signedHeader.header.height : proof.lockNumber >> 32n;
  if (isFrozen && height > complianceHeight) return true;
  return lockRestriction !== undefined && lockRestriction.minHeight <= height && height <= lockRestriction.maxHeight;
}
