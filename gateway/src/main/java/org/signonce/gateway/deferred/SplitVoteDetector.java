package org.signonce.gateway.deferred;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionPurpose;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.client.receiver.Receiver;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.SpendVerdict;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Finds the deferred taps that {@linkplain DeferredOutcome#NEEDS_REVERSAL need a reversal}. It reverses none itself: its request may be a
 * delayed copy of one that another gateway has answered as collected.
 */
record SplitVoteDetector(Receiver receiver, LedgerClient ledger) {
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(2);

    void checkNeedsReversal(OfflinePayment payment, Consumer<Boolean> callback) {
        ledger.getTimeMillis(ledger.getRouting().getSpendPartition(payment.spend()), result -> {
            if (result instanceof CallResult.Success<Long>(Long timeMillis)
                    && timeMillis >= payment.consentEndMillis()) {
                checkVotes(payment.payment(), callback);
            } else {
                callback.accept(false);
            }
        });
    }

    private void checkVotes(Payment payment, Consumer<Boolean> callback) {
        CertificateRequest request = () -> payment;
        receiver.collectCertificates(List.of(request), CollectionPurpose.ACCEPTANCE, VOTE_TIMEOUT, results -> {
            if (results.getFirst() instanceof CollectionResult.Refused<?> refused && rulesOutQuorum(refused)) {
                ledger.getSpendVerdicts(
                        List.of(payment.signedSpend()),
                        verdicts -> callback.accept(
                                verdicts.equals(new CallResult.Success<>(List.of(SpendVerdict.UNDECIDED)))));
            } else {
                callback.accept(false);
            }
        });
    }

    /** A refusal that names nothing does not count, because it may be the coalesced record of this spend. */
    private boolean rulesOutQuorum(CollectionResult.Refused<?> refused) {
        Committee committee = receiver.getRegistry()
                .findCommittee(refused.getPayment().spend().committeeId());
        return committee != null && refused.contradictorCount() > committee.size() - committee.threshold();
    }
}
