package org.signonce.checker;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.signonce.checker.wire.Bytes32;

/** Replays one account. It is never overdrawn, its reserved money pays only funded refunds, and it pays its debts. From rules version 6, a frozen account pays none. */
final class AccountReplay {
    enum Kind {
        CREDIT,
        RESERVED_CREDIT,
        DEBIT,
        REFUND_PAYMENT,
        REFUND_DEBT,
        FUNDED_REFUND,
        /** A refund that the owner already has, and that the reserve of its payment must cover. */
        ADVANCED_REFUND,
        /** Payments that other entries settled, and that must arrive as reserved credits in the same batch. */
        EXPECTED_RESERVE
    }

    /** {@code amount} is never negative. Only refunds have a {@code spendId}, and only reserves a {@code releaseHeight}. */
    record Movement(Kind kind, long height, long order, long amount, Bytes32 spendId, long releaseHeight) {
        Movement(Kind kind, long height, long order, long amount) {
            this(kind, height, order, amount, Bytes32.ZERO, 0);
        }
    }

    /** The credit entries of a batch have no order among themselves, so a funded refund follows the one that funds it. */
    private static final Comparator<Movement> ORDER = Comparator.comparingLong(Movement::height)
            .thenComparing(movement -> movement.kind() == Kind.FUNDED_REFUND || movement.kind() == Kind.ADVANCED_REFUND)
            .thenComparingLong(Movement::order);

    private final CheckContext context;
    private final Bytes32 account;
    private final long lastHeight;
    private final NavigableMap<Long, Long> reservesByReleaseHeight = new TreeMap<>();
    private final Map<Long, Long> missingReservesByHeight = new HashMap<>();
    /** The unpaid funded refunds of batch {@link #fundedHeight}, by spend. */
    private final Map<Bytes32, Long> fundedAmounts = new HashMap<>();

    private long fundedHeight;
    private long balance;
    /** The reserves and the unpaid funded refunds. */
    private long unavailableAmount;
    /** The debts and the credits of the history's last batch take effect only after it. */
    private long dueDebt;

    private long lastBatchCredit;
    private long lastDebtHeight;
    private boolean hasViolation;

    AccountReplay(CheckContext context, Bytes32 account) {
        this.context = context;
        this.account = account;
        this.lastHeight = context.ledger().getLastHeight();
    }

    void checkMovements(List<Movement> movements) {
        movements.sort(ORDER);
        for (Movement movement : movements) {
            freeReserves(movement.height());
            checkFundedRefundsPaid(movement.kind() == Kind.FUNDED_REFUND ? movement.height() : movement.height() - 1);
            applyMovement(movement);
            checkBalance(movement);
        }
        freeReserves(lastHeight);
        checkFundedRefundsPaid(lastHeight);
        if (dueDebt > 0
                && balance - lastBatchCredit > unavailableAmount
                && !(context.facts().hasRulesVersion6(lastHeight)
                        && context.owners().mayBeFrozen(account, lastHeight))) {
            addViolation(Check.REFUND_MISMATCH, lastHeight, "owes refunds of " + dueDebt);
        }
        if (context.owners().isSwept(account, lastHeight) && balance - lastBatchCredit > unavailableAmount) {
            addViolation(Check.RECOVERY_INCOMPLETE, lastHeight, "keeps money after its recovery");
        }
        if (context.ledger().hasAllPartitions()) {
            missingReservesByHeight.forEach((height, amount) -> {
                if (amount > 0) {
                    addViolation(Check.PAYMENT_NOT_RESERVED, height, "lacks a reserve for payments of " + amount);
                }
            });
        }
    }

    private void applyMovement(Movement movement) {
        long amount = movement.amount();
        long height = movement.height();
        switch (movement.kind()) {
            case CREDIT -> {
                balance += amount;
                lastBatchCredit += height == lastHeight ? amount : 0;
            }
            case RESERVED_CREDIT -> {
                balance += amount;
                changeReserve(movement.releaseHeight(), amount);
                if (movement.releaseHeight() >= context.facts().getMinReleaseHeight(height)) {
                    missingReservesByHeight.merge(height, -amount, Long::sum);
                }
            }
            case DEBIT -> {
                balance -= amount;
                // A debt arrives while the next batch is open.
                if (dueDebt > 0 && lastDebtHeight + 2 <= height) {
                    addViolation(Check.DEBT_EVADED, height, "moved money while it owed " + dueDebt);
                }
            }
            case REFUND_PAYMENT -> {
                long fundedAmount = Math.min(amount, fundedAmounts.getOrDefault(movement.spendId(), 0L));
                changeFundedAmount(movement.spendId(), -fundedAmount);
                dueDebt -= amount - fundedAmount;
                balance -= amount;
                if (amount > fundedAmount
                        && context.facts().hasRulesVersion6(height)
                        && context.owners().isFrozen(account, height)) {
                    addViolation(Check.FROZEN_MONEY_MOVED, height, "paid a debt while it was frozen");
                }
            }
            case REFUND_DEBT -> {
                dueDebt += height < lastHeight ? amount : 0;
                lastDebtHeight = height;
            }
            case FUNDED_REFUND -> {
                debitReserve(movement);
                changeFundedAmount(movement.spendId(), amount);
                fundedHeight = height;
            }
            case ADVANCED_REFUND -> {
                balance -= amount;
                if (debitReserve(movement) < amount) {
                    addViolation(
                            Check.REFUND_UNFUNDED,
                            height,
                            "has no reserve for the refund of spend " + movement.spendId());
                }
            }
            case EXPECTED_RESERVE -> missingReservesByHeight.merge(height, amount, Long::sum);
        }
    }

    /** Returns the part of {@code refund} that its reserve has paid. */
    private long debitReserve(Movement refund) {
        long amount = Math.min(refund.amount(), reservesByReleaseHeight.getOrDefault(refund.releaseHeight(), 0L));
        changeReserve(refund.releaseHeight(), -amount);
        return amount;
    }

    private void checkBalance(Movement movement) {
        if (balance < 0) {
            addViolation(Check.NEGATIVE_BALANCE, movement.height(), "is overdrawn");
        } else if (balance < unavailableAmount && movement.kind() == Kind.FUNDED_REFUND) {
            addViolation(
                    Check.REFUND_UNFUNDED, movement.height(), "cannot cover the refund of spend " + movement.spendId());
        } else if (balance < unavailableAmount) {
            addViolation(Check.RESERVE_MOVED, movement.height(), "moved reserved money");
        }
    }

    /** Requires that the refunds that were funded before batch {@code height} have been paid. */
    private void checkFundedRefundsPaid(long height) {
        if (!fundedAmounts.isEmpty() && fundedHeight < height) {
            addViolation(Check.REFUND_UNFUNDED, fundedHeight + 1, "did not pay a funded refund");
        }
    }

    /** Frees the reserves whose last batch, after any extension, precedes {@code height}. */
    private void freeReserves(long height) {
        while (!reservesByReleaseHeight.isEmpty() && reservesByReleaseHeight.firstKey() < height) {
            Map.Entry<Long, Long> reserve = reservesByReleaseHeight.pollFirstEntry();
            unavailableAmount -= reserve.getValue();
            if (context.acquirers().isReserveExtended(account, reserve.getKey(), height)) {
                changeReserve(height, reserve.getValue());
            }
        }
    }

    private void changeReserve(long releaseHeight, long change) {
        reservesByReleaseHeight.merge(releaseHeight, change, Long::sum);
        unavailableAmount += change;
    }

    private void changeFundedAmount(Bytes32 spendId, long change) {
        fundedAmounts.merge(spendId, change, Long::sum);
        fundedAmounts.remove(spendId, 0L);
        unavailableAmount += change;
    }

    /** Reports only the first violation of the account, since the later ones may follow from it. */
    private void addViolation(Check check, long height, String problem) {
        if (!hasViolation) {
            hasViolation = true;
            context.findings()
                    .addViolation(
                            check,
                            "account %s %s in batch %d: balance=%d, unavailableAmount=%d",
                            account,
                            problem,
                            height,
                            balance,
                            unavailableAmount);
        }
    }
}
