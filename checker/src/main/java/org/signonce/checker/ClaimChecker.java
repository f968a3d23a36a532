package org.signonce.checker;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.history.NetworkFacts;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LedgerEntry.BondCredit;
import org.signonce.checker.wire.LedgerEntry.Claim;
import org.signonce.checker.wire.LedgerEntry.ClaimCancellation;
import org.signonce.checker.wire.LedgerEntry.ClaimExtension;
import org.signonce.checker.wire.LedgerEntry.ClaimPayment;
import org.signonce.checker.wire.LedgerEntry.ClaimPromotion;
import org.signonce.checker.wire.LedgerEntry.PartialPayment;

/** Replays the claims against bonds, and checks the time, the rank and the shares of their payments. Read-only after the replay. */
final class ClaimChecker {
    /** What the ledger recorded about one spend that overlaps settled coins. */
    static final class ClaimState {
        final List<PartialPayment> partialPayments = new ArrayList<>();
        /** Null unless the history has the bonds' partition and the spend was not voided first. */
        @Nullable
        Claim claim;

        /** The operators whose bonds have not yet paid out while the claim was pending. */
        final Set<Bytes32> pendingOperators = new HashSet<>();

        final Set<Bytes32> liableOperators = new HashSet<>();

        long bondPaidAmount;
        boolean isPriority;
        boolean isCancelled;

        long getOutstandingAmount() {
            return claim == null || isCancelled ? 0 : claim.amount() - bondPaidAmount;
        }
    }

    /** The consecutive payments from one bond, with what each claim is still expected to receive in them. */
    private record Payout(Bytes32 operator, long height, Map<Bytes32, Long> expectedAmounts) {}

    private final long windowBatchCount;
    private final BondChecker bonds;
    private final Findings findings;
    private final Map<Bytes32, ClaimState> claims = new HashMap<>();

    /** By operator, the batch in which its open claim window ends. */
    private final Map<Bytes32, Long> windowEndHeights = new HashMap<>();

    private @Nullable Payout payout;

    ClaimChecker(NetworkFacts facts, BondChecker bonds, Findings findings) {
        this.windowBatchCount = Math.ceilDiv(facts.claimWindowMillis(), facts.batchIntervalMillis());
        this.bonds = bonds;
        this.findings = findings;
    }

    void applyEntry(LedgerEntry entry, long height) {
        // A bond pays after the operations of a batch and before its credits.
        boolean isCredit = entry instanceof Claim
                || entry instanceof ClaimExtension
                || entry instanceof ClaimPromotion
                || entry instanceof ClaimCancellation
                || entry instanceof BondCredit;
        closeWindows(isCredit ? height : height - 1);
        switch (entry) {
            case PartialPayment payment ->
                getOrCreateState(payment.spendId()).partialPayments.add(payment);
            case Claim claim -> addClaim(claim, height);
            case ClaimExtension(Claim added) -> extendClaim(added, height);
            case ClaimPromotion promotion -> getOrCreateState(promotion.spendId()).isPriority = true;
            case ClaimCancellation cancellation -> getOrCreateState(cancellation.spendId()).isCancelled = true;
            case ClaimPayment payment -> addPayment(payment, height);
            default -> {}
        }
    }

    void finishReplay(long lastHeight) {
        finishPayout();
        closeWindows(lastHeight);
    }

    /** Checks the payout whose last payment has been applied. */
    private void finishPayout() {
        if (payout == null) {
            return;
        }
        for (Map.Entry<Bytes32, Long> difference : payout.expectedAmounts().entrySet()) {
            if (difference.getValue() != 0) {
                findings.addViolation(
                        Check.CLAIM_SHARE,
                        "batch %d: the bond of operator %s paid spend %s %d less than its share",
                        payout.height(),
                        payout.operator(),
                        difference.getKey(),
                        difference.getValue());
            }
        }
        payout = null;
    }

    @Nullable
    ClaimState findState(Bytes32 spendId) {
        return claims.get(spendId);
    }

    long getClaimedValue() {
        return getUnpaidValue()
                + claims.values().stream()
                        .mapToLong(state -> state.bondPaidAmount)
                        .sum();
    }

    long getUnpaidValue() {
        return claims.values().stream()
                .mapToLong(ClaimState::getOutstandingAmount)
                .sum();
    }

    private void addClaim(Claim claim, long height) {
        ClaimState state = getOrCreateState(claim.spendId());
        if (state.claim != null) {
            findings.addViolation(Check.CLAIM_MISMATCH, "spend %s is claimed twice", claim.spendId());
        }
        state.claim = claim;
        state.isPriority |= claim.isPriority();
        addOperators(state, claim.operators(), height);
    }

    private void extendClaim(Claim added, long height) {
        ClaimState state = getOrCreateState(added.spendId());
        if (state.claim == null
                || state.isCancelled
                || !Collections.disjoint(state.liableOperators, added.operators())) {
            findings.addViolation(
                    Check.CLAIM_MISMATCH,
                    "batch %d adds the operators %s to spend %s, which has no claim, or one against them",
                    height,
                    added.operators(),
                    added.spendId());
        } else if (state.getOutstandingAmount() > 0) {
            addOperators(state, added.operators(), height);
        }
    }

    private void addOperators(ClaimState state, List<Bytes32> operators, long height) {
        state.liableOperators.addAll(operators);
        state.pendingOperators.addAll(operators);
        if (windowBatchCount > 0) {
            operators.forEach(operator -> windowEndHeights.putIfAbsent(operator, height + windowBatchCount));
        }
    }

    /** Checks that the bonds whose windows have ended by batch {@code height} without a payment owed nothing. */
    private void closeWindows(long height) {
        Map.copyOf(windowEndHeights).forEach((operator, endHeight) -> {
            if (endHeight <= height
                    && beginPayout(operator, endHeight).expectedAmounts().values().stream()
                            .anyMatch(amount -> amount > 0)) {
                findings.addViolation(
                        Check.CLAIM_WINDOW,
                        "the bond of operator %s paid nothing in batch %d, which ends its claim window",
                        operator,
                        endHeight);
            }
        });
    }

    private void addPayment(ClaimPayment payment, long height) {
        getPayout(payment.operator(), height).expectedAmounts().merge(payment.spendId(), -payment.amount(), Long::sum);
        ClaimState state = getOrCreateState(payment.spendId());
        state.bondPaidAmount += payment.amount();
        Claim claim = state.claim;
        if (claim == null
                || state.bondPaidAmount > claim.amount()
                || !claim.payee().equals(payment.payee())) {
            findings.addViolation(
                    Check.CLAIM_MISMATCH,
                    "bonds paid %d to account %s for spend %s, which has %s",
                    state.bondPaidAmount,
                    payment.payee(),
                    payment.spendId(),
                    claim);
        }
    }

    private Payout getPayout(Bytes32 operator, long height) {
        if (payout != null && payout.height() == height && payout.operator().equals(operator)) {
            return payout;
        }
        finishPayout();
        findings.addCount("max_claim_payout_height", height);
        payout = beginPayout(operator, height);
        return payout;
    }

    /** Ends the claim window of {@code operator}, and computes the shares of its claims. */
    private Payout beginPayout(Bytes32 operator, long height) {
        Long endHeight = windowEndHeights.remove(operator);
        if (windowBatchCount > 0 && (endHeight == null || endHeight != height)) {
            findings.addViolation(
                    Check.CLAIM_WINDOW,
                    "the bond of operator %s paid in batch %d, but its claim window %s",
                    operator,
                    height,
                    endHeight == null ? "is not open" : "ends in batch " + endHeight);
        }
        Payout created = new Payout(operator, height, new HashMap<>());
        long remainingAmount = addShares(created, /* isPriority= */ true, bonds.getAmount(operator, height));
        addShares(created, /* isPriority= */ false, remainingAmount);
        return created;
    }

    /** Divides {@code availableAmount} among the claims of one rank, and returns what is left for the next. */
    private long addShares(Payout created, boolean isPriority, long availableAmount) {
        Map<Bytes32, BigInteger> outstandingAmounts = new HashMap<>();
        claims.forEach((spendId, state) -> {
            if (state.isPriority == isPriority && state.pendingOperators.remove(created.operator())) {
                outstandingAmounts.put(spendId, BigInteger.valueOf(state.getOutstandingAmount()));
            }
        });
        BigInteger total = outstandingAmounts.values().stream().reduce(BigInteger.ZERO, BigInteger::add);
        BigInteger divided = total.min(BigInteger.valueOf(availableAmount));
        if (divided.signum() > 0) {
            outstandingAmounts.forEach((spendId, amount) -> created.expectedAmounts()
                    .put(spendId, amount.multiply(divided).divide(total).longValueExact()));
        }
        return availableAmount - divided.longValueExact();
    }

    private ClaimState getOrCreateState(Bytes32 spendId) {
        return claims.computeIfAbsent(spendId, _ -> new ClaimState());
    }
}
