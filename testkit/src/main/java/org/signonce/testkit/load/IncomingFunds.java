package org.signonce.testkit.load;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SpendValidator;
import org.signonce.runtime.Environment;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.TrafficSpec;

/** The money that one load thread's respending wallets expect and have received. Runs on one event loop. */
final class IncomingFunds {
    /** A lock that a wallet has received and not yet spent. */
    record ReceivedLock(int walletRank, ProvenLock lock) {}

    /** The progress of one transfer or return. */
    interface Expectation {
        Expectation NONE = _ -> {};

        /** Reports whether the network has accepted the transfer or the request for the return. */
        void recordAnswer(boolean isAccepted);
    }

    private record WatchKey(int walletRank, int committeeId) {}

    private final FundsWatch.Dependencies shared;
    private final TrafficSpec traffic;
    private final Map<WatchKey, FundsWatch> watches = new HashMap<>();

    /** Each purchase takes one, and causes at most one. */
    private final Queue<ReceivedLock> receivedLocks = new ArrayDeque<>();

    IncomingFunds(Environment environment, RunContext context, WalletPool wallets, LatencyRecorder recorder) {
        this.traffic = context.getWorkload().traffic();
        this.shared = new FundsWatch.Dependencies(
                environment,
                context,
                wallets,
                recorder,
                new SpendValidator(context.getDirectory().parameters()),
                (lock, rank) -> receivedLocks.add(new ReceivedLock(rank, lock)));
    }

    @Nullable
    ReceivedLock pollReceivedLock() {
        return receivedLocks.poll();
    }

    int countUnfinished() {
        return (int) watches.values().stream().filter(watch -> !watch.isIdle()).count();
    }

    Expectation expectTransfer(int recipientRank, Lock lock) {
        if (!isRespending(recipientRank)) {
            return Expectation.NONE;
        }
        var arrival = new FundsArrival(lock.amount(), FundsArrival.NOT_STARTED);
        FundsWatch watch = getWatch(recipientRank, lock.terms());
        watch.expectLock(lock, List.of(arrival));
        return createExpectation(watch, arrival);
    }

    /** Expects the whole amount of {@code payment}, whose reversal or refund is requested now. */
    Expectation expectReturn(int ownerRank, Payment payment) {
        return expectReturn(ownerRank, payment, payment.spend().amount());
    }

    Expectation expectReturn(int ownerRank, Payment payment, long amount) {
        if (!isRespending(ownerRank)) {
            return Expectation.NONE;
        }
        var arrival = new FundsArrival(amount, shared.recorder().getElapsedNanos());
        FundsWatch watch = getWatch(ownerRank, payment.locks().getFirst().lock().terms());
        watch.expectReturn(arrival);
        return createExpectation(watch, arrival);
    }

    private Expectation createExpectation(FundsWatch watch, FundsArrival arrival) {
        return isAccepted -> {
            if (isAccepted) {
                arrival.startNanos =
                        Math.min(arrival.startNanos, shared.recorder().getElapsedNanos());
            } else {
                watch.cancelArrival(arrival);
            }
        };
    }

    boolean isRespending(int rank) {
        return traffic.isRespending(shared.wallets().getKeyHash(rank));
    }

    private FundsWatch getWatch(int rank, LockTerms terms) {
        return watches.computeIfAbsent(
                new WatchKey(rank, terms.committeeId()), _ -> new FundsWatch(shared, rank, terms));
    }
}
