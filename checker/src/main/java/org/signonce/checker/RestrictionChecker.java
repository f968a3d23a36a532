package org.signonce.checker;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LockFields;

/** Checks the debits and the locks of one bucket's frozen and recovered owners. */
final class RestrictionChecker {
    /** From this long after the seal of its order, a recalled lock pays nobody. */
    private static final long RECALL_MILLIS = 10_000;

    private final CheckContext context;
    private final OwnerOrderReplay owners;
    private final Findings findings;

    RestrictionChecker(CheckContext context) {
        this.context = context;
        owners = context.owners();
        findings = context.findings();
    }

    /**
     * Checks a debit of an account or a return balance, and returns whether it carries out a recovery.
     *
     * @param target the account that receives the amount, or null for a lock or a bond
     */
    boolean checkDebit(
            Bytes32 operationId, Bytes32 payer, @Nullable Bytes32 target, boolean isFromReturns, long height) {
        LedgerEntry.Recovery recovery = owners.findRecovery(operationId);
        if (recovery == null) {
            if (owners.isRestricted(payer, height)) {
                findings.addViolation(
                        Check.RESTRICTED_OWNER_DEBITED,
                        "operation %s debited owner %s in batch %d",
                        operationId,
                        payer,
                        height);
            }
            return false;
        }
        if (!payer.equals(recovery.owner())
                || !(isFromReturns ? recovery.owner() : recovery.newOwner()).equals(target)) {
            findings.addViolation(
                    Check.RECOVERY_MISDIRECTED,
                    "recovery %s moved money from %s to %s in batch %d",
                    operationId,
                    payer,
                    target,
                    height);
        }
        if (owners.isFrozen(payer, height)) {
            findings.addViolation(
                    Check.FROZEN_MONEY_MOVED,
                    "recovery %s moved money of frozen owner %s in batch %d",
                    operationId,
                    payer,
                    height);
        }
        return true;
    }

    void checkLocks(Collection<LockEvents> locks) {
        for (LockEvents history : locks) {
            LockFields lock = history.lock;
            if (lock == null) {
                continue;
            }
            Bytes32 owner = lock.terms().owner();
            for (OwnerOrderReplay.Restriction restriction : owners.listRestrictions(owner)) {
                if (restriction.isCertainIn(history.creationHeight)) {
                    findings.addViolation(
                            Check.RESTRICTED_OWNER_GOT_LOCK,
                            "owner %s got lock %s in batch %d",
                            owner,
                            lock.id(),
                            history.creationHeight);
                } else if (restriction.minLockHeight() <= history.creationHeight
                        && history.creationHeight < restriction.endHeight()) {
                    checkRecall(lock, history, Math.max(restriction.startHeight(), history.creationHeight));
                }
            }
        }
    }

    private void checkRecall(LockFields lock, LockEvents history, long recallHeight) {
        findings.addCount("recalled_locks", 1);
        long lastHeight = context.ledger().getLastHeight();
        long unspentAmount = history.reclaimHeight >= 0 ? 0 : history.countUnspentCoins();
        long unspendableMillis = context.facts().getLedgerTimeMillis(lastHeight)
                + context.facts().settlementMarginMillis();
        if (unspentAmount > 0
                && recallHeight < lastHeight
                && lock.terms().fallbackTimeMillis() <= context.facts().getLedgerTimeMillis(lastHeight)) {
            findings.addViolation(
                    Check.RECALL_INCOMPLETE, "recalled lock %s was not reclaimed at its fallback time", lock.id());
        }
        Long sealMillis = context.deadlines().findSealTimeMillis(recallHeight);
        if (sealMillis == null) {
            return;
        }
        // A spend with votes and no certificate may hold its coins until the fallback time.
        long heldAmount = history.uses.stream()
                .filter(use -> use.spend().outcome == null && !use.spend().isVoided)
                .mapToLong(use -> use.end() - use.start())
                .sum();
        if (unspentAmount > heldAmount
                && context.deadlines().findDeadline(sealMillis) <= lastHeight
                && lock.terms().fallbackTimeMillis() >= unspendableMillis) {
            findings.addViolation(
                    Check.RECALL_INCOMPLETE,
                    "lock %s, recalled in batch %d, still has %d coins",
                    lock.id(),
                    recallHeight,
                    unspentAmount);
        }
        if (context.deadlines().hasOutage(sealMillis, sealMillis + RECALL_MILLIS)) {
            return;
        }
        for (LockEvents.Use use : history.uses) {
            // Anyone can collect votes, so a spend can be paid although no gateway has accepted it.
            if ((use.spend().lastAcceptedSendTimeMillis > 0
                            || (use.spend().hasSubmission() && use.spend().isPayeeCredited()))
                    && use.spend().firstSendTimeMillis > sealMillis + RECALL_MILLIS) {
                findings.addViolation(
                        Check.RESTRICTED_OWNER_PAID,
                        "spend %s was paid, and first sent %d ms after the recall of lock %s",
                        use.spend().spend.id(),
                        use.spend().firstSendTimeMillis - sealMillis,
                        lock.id());
            }
        }
    }
}
