package org.signonce.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry;

/** Replays the recoveries and freezes in the order of partition 0, and checks who signed them. Read-only after the replay. */
final class OwnerOrderReplay {
    /** A partition learns of an order while its next batch is open, so only the batch after that is certain to obey it. */
    static final int EFFECT_BATCHES = 2;

    /**
     * A freeze or a recovery.
     *
     * @param endHeight the batch of the unfreeze, or {@link Long#MAX_VALUE}
     * @param minLockHeight the first batch whose locks it covers
     */
    record Restriction(long startHeight, long endHeight, long minLockHeight, boolean isFreeze) {
        boolean isCertainIn(long height) {
            return startHeight + EFFECT_BATCHES <= height && height < endHeight;
        }
    }

    private final Findings findings;
    private final Map<Bytes32, Bytes32> recoveryKeysByOwner = new HashMap<>();
    private final Map<Bytes32, LedgerEntry.Recovery> recoveriesByOwner = new HashMap<>();
    private final Map<Bytes32, LedgerEntry.Recovery> recoveriesById = new HashMap<>();
    private final Map<Bytes32, List<Restriction>> restrictionsByOwner = new HashMap<>();
    private @Nullable Bytes32 complianceKey;
    private long complianceHeight;

    OwnerOrderReplay(Findings findings) {
        this.findings = findings;
    }

    void applyOrder(LedgerEntry.OwnerOrder order, long height) {
        switch (order) {
            case LedgerEntry.RecoveryKeyChange(var signer, var owner, var recoveryKey) -> {
                Bytes32 earlierKey = recoveryKeysByOwner.put(owner, recoveryKey);
                if (earlierKey == null
                        ? !signer.equals(owner) || findOpenFreeze(owner) != null
                        : !signer.equals(earlierKey)) {
                    findings.addViolation(
                            Check.RECOVERY_UNAUTHORIZED,
                            "key %s set the recovery key of owner %s in batch %d",
                            signer,
                            owner,
                            height);
                }
            }
            case LedgerEntry.Recovery recovery -> addRecovery(recovery, height);
            case LedgerEntry.ComplianceKeyChange(var key) -> {
                complianceHeight = complianceKey == null ? height : complianceHeight;
                complianceKey = key;
            }
            case LedgerEntry.FreezeChange change -> changeFreeze(change, height);
        }
    }

    List<Restriction> listRestrictions(Bytes32 owner) {
        return restrictionsByOwner.getOrDefault(owner, List.of());
    }

    boolean isRestricted(Bytes32 owner, long height) {
        return listRestrictions(owner).stream().anyMatch(restriction -> restriction.isCertainIn(height));
    }

    boolean isFrozen(Bytes32 owner, long height) {
        return listRestrictions(owner).stream()
                .anyMatch(restriction -> restriction.isFreeze && restriction.isCertainIn(height));
    }

    /** Returns whether a partition can still have taken the owner for frozen during batch {@code height}. */
    boolean mayBeFrozen(Bytes32 owner, long height) {
        return listRestrictions(owner).stream()
                .anyMatch(restriction -> restriction.isFreeze
                        && restriction.startHeight <= height
                        && height - EFFECT_BATCHES < restriction.endHeight);
    }

    /** Returns whether the end of batch {@code height} must have moved all of the owner's available balance. */
    boolean isSwept(Bytes32 owner, long height) {
        // A late refund may hold a part of the balance for two further batches.
        return recoveriesByOwner.containsKey(owner)
                && listRestrictions(owner).stream()
                        .allMatch(
                                restriction -> (restriction.isFreeze ? restriction.endHeight : restriction.startHeight)
                                        <= height - EFFECT_BATCHES - 2);
    }

    LedgerEntry.@Nullable Recovery findRecovery(Bytes32 operationId) {
        return recoveriesById.get(operationId);
    }

    private void addRecovery(LedgerEntry.Recovery recovery, long height) {
        findings.addCount("recoveries", 1);
        recoveriesById.put(recovery.operationId(), recovery);
        if (recoveriesByOwner.put(recovery.owner(), recovery) != null
                || recoveriesByOwner.containsKey(recovery.newOwner())
                || !recovery.signer().equals(recoveryKeysByOwner.get(recovery.owner()))) {
            findings.addViolation(
                    Check.RECOVERY_UNAUTHORIZED,
                    "key %s recovered owner %s to %s in batch %d",
                    recovery.signer(),
                    recovery.owner(),
                    recovery.newOwner(),
                    height);
        }
        getRestrictions(recovery.owner()).add(new Restriction(height, Long.MAX_VALUE, 0, /* isFreeze= */ false));
    }

    private void changeFreeze(LedgerEntry.FreezeChange change, long height) {
        if (!change.signer().equals(complianceKey)) {
            findings.addViolation(
                    Check.FREEZE_UNAUTHORIZED,
                    "key %s froze or unfroze owner %s in batch %d",
                    change.signer(),
                    change.owner(),
                    height);
        }
        List<Restriction> restrictions = getRestrictions(change.owner());
        Restriction open = findOpenFreeze(change.owner());
        if (change.isFrozen() && open == null) {
            findings.addCount("freezes", 1);
            restrictions.add(new Restriction(height, Long.MAX_VALUE, complianceHeight + 1, /* isFreeze= */ true));
        } else if (!change.isFrozen() && open != null) {
            restrictions.set(
                    restrictions.indexOf(open),
                    new Restriction(open.startHeight, height, open.minLockHeight, /* isFreeze= */ true));
        }
    }

    private @Nullable Restriction findOpenFreeze(Bytes32 owner) {
        return listRestrictions(owner).stream()
                .filter(restriction -> restriction.isFreeze && restriction.endHeight == Long.MAX_VALUE)
                .findFirst()
                .orElse(null);
    }

    private List<Restriction> getRestrictions(Bytes32 owner) {
        return restrictionsByOwner.computeIfAbsent(owner, _ -> new ArrayList<>(1));
    }
}
