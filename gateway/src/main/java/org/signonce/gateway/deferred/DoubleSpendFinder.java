package org.signonce.gateway.deferred;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.LedgerTimeBound;
import org.signonce.client.receiver.Receiver;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.CoinUse;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.DoubleSpendProof;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Finds what has taken the coins of a deferred tap, and puts an owner who has signed them twice on the deny list. A maintenance spend denies
 * nobody: a restored wallet signs it without knowing the tap, and a cheater gains no more from it than from a release.
 */
final class DoubleSpendFinder {
    static final Duration DENIAL_DURATION = Duration.ofDays(30);

    /** With the tap's wait and its attempt, this stays below the 10 s in which a terminal expects the answer for all taps of its request. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(4);

    private static final int MAX_OPEN_SEARCHES = 64;
    private static final int MAX_CONTESTED_OWNERS = 1_024;
    private static final int MAX_CONTESTED_SPENDS_PER_OWNER = 16;

    private final Environment environment;
    private final LedgerClient ledger;
    private final DenyList list;
    private final DenyListReplicator replicator;
    private final LedgerTimeBound timeBound;
    private final SplitVoteDetector splitVotes;

    /** Two deferred taps of one coin can split the votes, so that neither ever reaches the ledger. */
    private final SequencedMap<PublicKey, SequencedSet<SignedSpend>> contestedByOwner = new LinkedHashMap<>();

    private int openSearchCount;

    DoubleSpendFinder(
            Environment environment,
            LedgerClient ledger,
            DenyList list,
            DenyListReplicator replicator,
            Receiver receiver) {
        this.environment = environment;
        this.ledger = ledger;
        this.list = list;
        this.replicator = replicator;
        this.timeBound = receiver.getTimeBound();
        this.splitVotes = new SplitVoteDetector(receiver, ledger);
    }

    /**
     * Passes the outcome of a payment that has met a conflict to {@code callback}. A tap is lost only once the ledger shows the cause, so
     * that no proof is missed while the other spend is on its way there.
     *
     * @param isFinal whether the conflict was a final refusal
     */
    void resolveConflict(OfflinePayment payment, boolean isFinal, Consumer<DeferredOutcome> callback) {
        DoubleSpendReport known = list.findReport(payment.spend().id());
        if (known != null || openSearchCount == MAX_OPEN_SEARCHES) {
            callback.accept(
                    known != null
                            ? createOutcome(isFinal, known.proof())
                            : DeferredOutcome.ofPending(RefusalCode.OVERLOADED));
            return;
        }
        openSearchCount++;
        // A late search continues, and keeps its slot, so that the next attempt finds its report.
        var isAnswered = new AtomicBoolean();
        Cancellable timer = environment.schedule(ANSWER_TIMEOUT, () -> {
            isAnswered.set(true);
            callback.accept(createOutcome(false, null));
        });
        Consumer<DeferredOutcome> finish = outcome -> {
            openSearchCount--;
            timer.cancel();
            if (!isAnswered.get()) {
                callback.accept(outcome);
            }
        };
        environment.offload(payment::verifyConsent, hasConsent -> {
            if (hasConsent) {
                searchLedger(payment, isFinal, finish);
            } else {
                // Without a consent, the merchant learns nothing about the owner's other spends.
                finish.accept(
                        isFinal
                                ? new DeferredOutcome(DeferredOutcome.Status.LOST, RefusalCode.INVALID_SIGNATURE, null)
                                : createOutcome(false, null));
            }
        });
    }

    private void searchLedger(OfflinePayment payment, boolean isFinal, Consumer<DeferredOutcome> callback) {
        SignedSpend spend = payment.payment().signedSpend();
        ledger.findDoubleSpends(spend, result -> {
            List<SignedSpend> settled =
                    result instanceof CallResult.Success<CertificateBundle>(CertificateBundle bundle)
                            ? bundle.certificates().stream()
                                    .map(Certificate::signedSpend)
                                    .toList()
                            : List.of();
            List<SignedSpend> contested = recordContested(spend);
            DoubleSpendProof proof = Stream.concat(settled.stream(), contested.stream())
                    .filter(other -> !other.spend().isMaintenance())
                    .map(other -> new DoubleSpendProof(spend, other))
                    .filter(DoubleSpendProof::verify)
                    .findFirst()
                    .orElse(null);
            OptionalLong timeMillis = timeBound.getBoundMillis();
            if (proof != null && timeMillis.isPresent()) {
                var report = new DoubleSpendReport(proof, timeMillis.getAsLong() + DENIAL_DURATION.toMillis());
                replicator.publishReports(List.of(report), () -> callback.accept(createOutcome(isFinal, proof)));
            } else if (isFinal && !settled.isEmpty() && proof == null) {
                callback.accept(createOutcome(true, null));
            } else if (isFinal) {
                ledger.getCoinUse(
                        spend,
                        use -> callback.accept(
                                createOutcome(use.equals(new CallResult.Success<>(CoinUse.RELEASED)), null)));
            } else {
                splitVotes.checkNeedsReversal(
                        payment,
                        needsReversal -> callback.accept(
                                needsReversal ? DeferredOutcome.NEEDS_REVERSAL : createOutcome(false, null)));
            }
        });
    }

    /** Returns the recent contested spends of the owner of {@code spend}, including that one. */
    private List<SignedSpend> recordContested(SignedSpend spend) {
        SequencedSet<SignedSpend> spends =
                contestedByOwner.computeIfAbsent(spend.spend().owner(), _ -> new LinkedHashSet<>());
        spends.addLast(spend);
        if (spends.size() > MAX_CONTESTED_SPENDS_PER_OWNER) {
            spends.removeFirst();
        }
        if (contestedByOwner.size() > MAX_CONTESTED_OWNERS) {
            contestedByOwner.pollFirstEntry();
        }
        return List.copyOf(spends);
    }

    private static DeferredOutcome createOutcome(boolean isLost, @Nullable DoubleSpendProof proof) {
        return new DeferredOutcome(
                isLost ? DeferredOutcome.Status.LOST : DeferredOutcome.Status.PENDING, RefusalCode.CONFLICT, proof);
    }
}
