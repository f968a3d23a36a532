package org.signonce.checker;

import java.util.List;
import org.signonce.checker.ClaimChecker.ClaimState;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry.SpendOutcome;
import org.signonce.checker.wire.SpendFields;

/** Checks P5, and what a gateway must refuse in order to keep it. It runs after {@link OverlapChecker}. */
final class AcceptanceChecker {
    /** The time from a certificate's receipt until its coins must be refused. */
    private static final long SETTLED_COINS_DEADLINE_MILLIS = 5_000;
    /** A gateway reports a conviction from memory, so its write to disk may still be in progress. */
    private static final long CONVICTION_WRITE_MILLIS = 1_000;

    private final CheckContext context;
    private final Findings findings;

    AcceptanceChecker(CheckContext context) {
        this.context = context;
        this.findings = context.findings();
    }

    void checkAcceptances(BucketHistory bucket) {
        for (SpendEvents history : bucket.spends.values()) {
            if (history.acceptedTapCount > 0 && history.isClaim()) {
                checkAcceptedClaim(history);
            }
            if (history.outcome == SpendOutcome.CLAIMED && bucket.recordedOwners.contains(history.spend.owner())) {
                checkClaimRank(history);
            }
            checkRetries(history);
            if (history.hasSubmission()) {
                checkSettledCoins(history);
                checkFinalReversal(history);
                checkExcludedVoters(history);
            }
        }
    }

    private void checkAcceptedClaim(SpendEvents history) {
        findings.addCount("accepted_claims", 1);
        if (context.committees().isWithinFaultBound(history.committee)) {
            findings.addViolation(
                    Check.ACCEPTED_PAYMENT_UNPAID,
                    "accepted spend %s has outcome=%s, with fewer than 2k-n equivocators",
                    history.spend.id(),
                    history.outcome);
        }
    }

    /** A claim has priority if a gateway accepted it for a merchant, and none if no gateway was shown it for one. */
    private void checkClaimRank(SpendEvents history) {
        SpendFields spend = history.spend;
        ClaimState state = context.claims().findState(spend.id());
        if (state == null || state.claim == null) {
            return;
        }
        boolean paysMerchant = spend.payeeLockId() == null && !spend.payee().equals(spend.owner());
        boolean isAccepted = paysMerchant && history.acceptedTapCount > 0;
        findings.addCount("accepted_unpaid_value", isAccepted ? state.getOutstandingAmount() : 0);
        findings.addCount(state.isPriority ? "priority_claims" : "other_claims", 1);
        boolean isWrong = state.isPriority
                ? !paysMerchant || !(history.hasTap || history.hasSubmission())
                : isAccepted && !state.isCancelled;
        if (isWrong && context.facts().hasRulesVersion2(history.settlementHeight)) {
            findings.addViolation(
                    Check.CLAIM_RANK,
                    "the claim of spend %s has isPriority=%s after %d accepted taps",
                    spend.id(),
                    state.isPriority,
                    history.acceptedTapCount);
        }
    }

    /** Only the first submission counts, because a retry of an accepted payment must be accepted again. */
    private void checkSettledCoins(SpendEvents history) {
        long sendTimeMillis = history.firstSendTimeMillis;
        long delayMillis = sendTimeMillis - history.conflictReceiptTimeMillis;
        if (delayMillis < SETTLED_COINS_DEADLINE_MILLIS
                || context.ledgerOutages().overlaps(sendTimeMillis - SETTLED_COINS_DEADLINE_MILLIS, sendTimeMillis)) {
            return;
        }
        findings.addCount("settled_coin_submissions", 1);
        if (sendTimeMillis < context.evidence().getFirstConvictionTimeMillis()) {
            findings.addCount("settled_coin_submissions_before_conviction", 1);
        }
        // A wider committee need not follow the ledger, so 2k - n of its members can still defeat it.
        boolean isRefusalRequired =
                history.committee.getQuorumOverlap() < 3 || context.committees().isWithinFaultBound(history.committee);
        if (history.lastAcceptedSendTimeMillis >= 0 && isRefusalRequired) {
            findings.addViolation(
                    Check.SETTLED_COINS_ACCEPTED,
                    "spend %s was accepted %d ms after the receipt of a conflicting certificate",
                    history.spend.id(),
                    delayMillis);
        }
    }

    private void checkFinalReversal(SpendEvents history) {
        if (history.lastAcceptedSendTimeMillis >= history.finalReversalTimeMillis
                && context.committees().isWithinFaultBound(history.committee)) {
            findings.addViolation(
                    Check.REVERSED_SPEND_ACCEPTED,
                    "a submission of spend %s that was sent %d ms after its final reversal was accepted",
                    history.spend.id(),
                    history.lastAcceptedSendTimeMillis - history.finalReversalTimeMillis);
        }
    }

    /** A client would take a paid payment as unpaid, whether the final refusal precedes the acceptance or follows it. */
    private void checkRetries(SpendEvents history) {
        boolean isAccepted = history.lastAcceptedSendTimeMillis >= 0;
        if (history.lastRefusedRetryTimeMillis >= 0
                && (isAccepted || history.isPayeeCredited())
                && context.committees().isWithinFaultBound(history.committee)) {
            findings.addViolation(
                    Check.ACCEPTED_PAYMENT_REFUSED,
                    "a submission of spend %s at time_ms=%d got a final refusal, but the spend was %s",
                    history.spend.id(),
                    history.lastRefusedRetryTimeMillis,
                    isAccepted ? "accepted" : "paid");
        }
    }

    private void checkExcludedVoters(SpendEvents history) {
        long convictedMask = 0;
        List<Bytes32> operators = history.committee.operators();
        for (int member = 0; member < operators.size(); member++) {
            long convictionTimeMillis = context.evidence().getGatewayConvictionTimeMillis(operators.get(member));
            if (convictionTimeMillis <= history.firstSendTimeMillis - CONVICTION_WRITE_MILLIS) {
                convictedMask |= 1L << member;
            }
        }
        long revokedMask = history.spend.payee().equals(history.spend.owner())
                ? 0
                : context.revocations().computeRevokedMask(operators, history.firstSendTimeMillis);
        if (convictedMask != 0) {
            findings.addCount("submissions_after_conviction", 1);
        }
        if (revokedMask != 0) {
            findings.addCount("submissions_after_revocation", 1);
        }
        // A terminal gets no certificate, so the ledger's stands for it. That of a voided spend may count any vote.
        long voterMask = history.hasHonestSubmission
                        && history.acceptedTapCount > 0
                        && !history.isVoided
                        && history.acceptedVoterMask == 0
                ? history.settlementVoterMask
                : history.acceptedVoterMask;
        if (!history.committee.isQuorum(voterMask)) {
            return;
        }
        if (!history.committee.isQuorum(voterMask & ~convictedMask)) {
            findings.addViolation(
                    Check.CONVICTED_VOTE_ACCEPTED,
                    "spend %s was accepted with voterMask=%d, although the gateways had convictedMask=%d",
                    history.spend.id(),
                    voterMask,
                    convictedMask);
        } else if (!history.committee.isQuorum(voterMask & ~convictedMask & ~revokedMask)) {
            findings.addViolation(
                    Check.REVOKED_VOTE_ACCEPTED,
                    "spend %s was accepted with voterMask=%d, although the ledger had revokedMask=%d",
                    history.spend.id(),
                    voterMask,
                    revokedMask);
        }
    }
}
