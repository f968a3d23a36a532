package org.signonce.checker;

import java.util.HashMap;
import java.util.Map;
import org.signonce.checker.wire.Bytes32;

/** The claims against bonds and their payments, which one ledger partition holds. Thread-safe. */
final class ClaimChecker {
    private static final class ClaimState {
        long amount;
        long paidAmount;
        boolean isCancelled;
    }

    private final Map<Bytes32, ClaimState> claims = new HashMap<>();

    synchronized void addClaim(Bytes32 spendId, long amount) {
        getClaim(spendId).amount += amount;
    }

    synchronized void addPayment(Bytes32 spendId, long amount) {
        getClaim(spendId).paidAmount += amount;
    }

    synchronized void addCancellation(Bytes32 spendId) {
        getClaim(spendId).isCancelled = true;
    }

    synchronized void checkClaims(Findings findings) {
        claims.forEach((spendId, claim) -> {
            if (claim.paidAmount > claim.amount) {
                findings.addViolation(
                        Check.CLAIM_MISMATCH,
                        "spend %s claims %d but was paid %d",
                        spendId,
                        claim.amount,
                        claim.paidAmount);
            }
        });
    }

    synchronized long getClaimedValue() {
        return claims.values().stream()
                .mapToLong(claim -> claim.isCancelled ? claim.paidAmount : claim.amount)
                .sum();
    }

    synchronized long getUnpaidValue() {
        return getClaimedValue()
                - claims.values().stream().mapToLong(claim -> claim.paidAmount).sum();
    }

    private ClaimState getClaim(Bytes32 spendId) {
        return claims.computeIfAbsent(spendId, _ -> new ClaimState());
    }
}
