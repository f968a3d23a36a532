package org.signonce.checker;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.signonce.checker.history.NetworkFacts;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LedgerEntry.BondCredit;
import org.signonce.checker.wire.LedgerEntry.BondPosting;
import org.signonce.checker.wire.LedgerEntry.BondRelease;
import org.signonce.checker.wire.LedgerEntry.BondReturn;
import org.signonce.checker.wire.LedgerEntry.ClaimPayment;
import org.signonce.checker.wire.LedgerEntry.GenesisBond;

/** Replays the operators' bonds, and checks that they return to their payers. Read-only after the replay. */
final class BondChecker {
    private record Deposit(Bytes32 operator, Bytes32 payer) {}

    private final NetworkFacts facts;
    private final LedgerChecker ledger;
    private final Findings findings;
    private final Map<Bytes32, NavigableMap<Long, Long>> amountsByHeight = new HashMap<>();
    private final Map<Deposit, Long> unreturnedAmounts = new HashMap<>();

    BondChecker(NetworkFacts facts, LedgerChecker ledger, Findings findings) {
        this.facts = facts;
        this.ledger = ledger;
        this.findings = findings;
    }

    void applyEntry(LedgerEntry entry, long height) {
        switch (entry) {
            case GenesisBond(var payer, var operator, long amount) -> {
                addDeposit(operator, payer, amount);
                changeAmount(operator, height, amount);
            }
            case BondPosting(var _, var payer, var operator, long amount) -> addDeposit(operator, payer, amount);
            case BondCredit credit -> changeAmount(credit.operator(), height, credit.amount());
            case ClaimPayment payment -> changeAmount(payment.operator(), height, -payment.amount());
            case BondRelease(var _, var operator, long amount) -> {
                changeAmount(operator, height, -amount);
                if (facts.hasRulesVersion2(height)) {
                    findings.addViolation(
                            Check.BOND_MISMATCH,
                            "batch %d: the bond of operator %s went to its voting key",
                            height,
                            operator);
                }
            }
            case BondReturn(var _, var operator, var payer, long amount) -> {
                changeAmount(operator, height, -amount);
                // A posting is an entry of its payer's partition.
                if (addDeposit(operator, payer, -amount) < 0 && ledger.hasAllPartitions()) {
                    findings.addViolation(
                            Check.BOND_MISMATCH,
                            "batch %d: the bond of operator %s returned more to account %s than that account posted",
                            height,
                            operator,
                            payer);
                }
            }
            default -> {}
        }
    }

    /** Returns the bond after the entries of batch {@code height} that have been replayed. */
    long getAmount(Bytes32 operator, long height) {
        NavigableMap<Long, Long> amounts = amountsByHeight.get(operator);
        Map.Entry<Long, Long> amount = amounts == null ? null : amounts.floorEntry(height);
        return amount == null ? 0 : amount.getValue();
    }

    /** Returns false if the history does not have the bonds. */
    boolean isKnownBelow(Bytes32 operator, long height, long minAmount) {
        return ledger.hasBondPartition() && getAmount(operator, height) < minAmount;
    }

    private long addDeposit(Bytes32 operator, Bytes32 payer, long amount) {
        return unreturnedAmounts.merge(new Deposit(operator, payer), amount, Long::sum);
    }

    private void changeAmount(Bytes32 operator, long height, long change) {
        long amount = getAmount(operator, height) + change;
        amountsByHeight.computeIfAbsent(operator, _ -> new TreeMap<>()).put(height, amount);
        if (amount < 0 && change < 0) {
            findings.addViolation(
                    Check.NEGATIVE_BALANCE, "the bond of operator %s is %d in batch %d", operator, amount, height);
        }
    }
}
