package org.signonce.testkit.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.testkit.ledger.BlockingLedgerClient;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.run.RunContext;

/** One wallet's notifications in one committee, while it expects money. It locks its returns as soon as it learns of them. */
final class FundsWatch {
    private static final int WAIT_MILLIS = 5_000;
    private static final long ARRIVAL_TIMEOUT_NANOS = 60_000_000_000L;

    /** The ledger reports a forgotten lock again if it is still live. */
    private static final int MAX_KNOWN_LOCKS = 256;

    /** What the watches of one load thread share. */
    record Dependencies(
            Environment environment,
            RunContext context,
            WalletPool wallets,
            LatencyRecorder recorder,
            SpendValidator validator,
            ObjIntConsumer<ProvenLock> onSpendable) {}

    private final Dependencies shared;
    private final int rank;
    private final LockTerms terms;
    private final NetworkId networkId;
    private final Set<Long> knownLocks = new LinkedHashSet<>();
    private final Map<Lock, List<FundsArrival>> expectedLocks = new HashMap<>();
    private final List<FundsArrival> expectedReturns = new ArrayList<>();
    private long returnedTotal;
    private long movedTotal;
    private boolean isWatching;

    FundsWatch(Dependencies shared, int rank, LockTerms terms) {
        this.shared = shared;
        this.rank = rank;
        this.terms = terms;
        this.networkId = shared.context().getDirectory().parameters().networkId();
    }

    boolean isIdle() {
        return expectedLocks.isEmpty() && expectedReturns.isEmpty();
    }

    void expectLock(Lock lock, List<FundsArrival> arrivals) {
        expectedLocks.put(lock, arrivals);
        watchFunds();
    }

    void expectReturn(FundsArrival arrival) {
        expectedReturns.add(arrival);
        lockReturns();
        watchFunds();
    }

    void cancelArrival(FundsArrival arrival) {
        expectedReturns.remove(arrival);
        expectedLocks.values().remove(List.of(arrival));
    }

    private void watchFunds() {
        if (isWatching || isIdle()) {
            return;
        }
        isWatching = true;
        List<Long> excludedLocks = Stream.concat(
                        knownLocks.stream(),
                        shared.wallets().listLockIds(rank).stream().map(Hash::word0))
                .toList();
        var query = new FundsQuery(terms.committeeId(), terms.owner(), excludedLocks, returnedTotal, WAIT_MILLIS);
        var _ = shared.context()
                .getLedger()
                .<Funds>startCall((client, callback) -> client.watchFunds(query, callback))
                .thenAccept(result -> shared.environment().execute(() -> handleFunds(result.getOrThrow())));
    }

    private void handleFunds(Funds funds) {
        funds.newLocks().forEach(status -> receiveLock(Objects.requireNonNull(status.getProvenLock())));
        returnedTotal = funds.returnedTotal();
        lockReturns();
        expectedReturns.removeIf(arrival -> recordTimeout(List.of(arrival)));
        expectedLocks.values().removeIf(this::recordTimeout);
        isWatching = false;
        watchFunds();
    }

    private void receiveLock(ProvenLock lock) {
        Hash lockId = lock.lock().computeId(networkId);
        if (knownLocks.add(lockId.word0()) && knownLocks.size() > MAX_KNOWN_LOCKS) {
            knownLocks.remove(knownLocks.iterator().next());
        }
        List<FundsArrival> arrivals = expectedLocks.remove(lock.lock());
        if (arrivals == null) {
            return;
        }
        if (!shared.validator().verifyLockProof(lockId, lock.proof())) {
            throw new IllegalStateException("the ledger sent an invalid proof of lock " + lockId);
        }
        arrivals.forEach(arrival -> recordTime(arrival, "arrivals.spendable"));
        shared.onSpendable().accept(lock, rank);
    }

    /** The ledger reports only the sum of the returns, so their amounts identify them. */
    private void lockReturns() {
        List<FundsArrival> arrivals = FundsArrival.selectByTotal(expectedReturns, returnedTotal - movedTotal);
        if (arrivals.isEmpty()) {
            return;
        }
        expectedReturns.removeAll(arrivals);
        long amount = FundsArrival.sumAmounts(arrivals);
        movedTotal += amount;
        BlockingLedgerClient ledger = shared.context().getLedger();
        SignedOperation move = ledger.signOperation(
                new Operation.MoveReturns(terms.committeeId(), new Payee.NewLock(terms), amount),
                shared.wallets().deriveSigningKey(rank));
        // A refusal shows as a timeout of the arrivals.
        var _ = ledger.<Decision>startCall((client, callback) -> client.submitOperation(move, callback));
        expectLock(move.getFundedLocks(networkId).getFirst(), arrivals);
    }

    /** Returns whether {@code arrivals} have timed out. They then count with the time so far. */
    private boolean recordTimeout(List<FundsArrival> arrivals) {
        boolean hasTimedOut =
                arrivals.getFirst().startNanos < shared.recorder().getElapsedNanos() - ARRIVAL_TIMEOUT_NANOS;
        if (hasTimedOut) {
            arrivals.forEach(arrival -> recordTime(arrival, "arrivals.timed_out"));
        }
        return hasTimedOut;
    }

    /** A transfer can be spendable before its sender learns of the acceptance. */
    private void recordTime(FundsArrival arrival, String counterName) {
        long nowNanos = shared.recorder().getElapsedNanos();
        long startNanos = Math.min(arrival.startNanos, nowNanos);
        if (shared.recorder().isMeasured(startNanos)) {
            shared.context().getCounters().increment(counterName);
            shared.context().getCounters().addDuration(ReportBuilder.TIME_TO_SPENDABLE_PREFIX, nowNanos - startNanos);
        }
    }
}
