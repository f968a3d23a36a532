package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.rpc.CallResult;

/**
 * Times the partition of {@link LedgerBenchmark} under skewed taps of which many fail, with the calls that gateways make for them. It is a
 * program, not a test; journal/bugs/ledger-loop-under-failed-taps.md has the command.
 *
 * <p>Arguments: a new directory, the lock count, taps per second, the seconds of a phase, and the percentage of taps that fail. A fifth of
 * those have settled, and the others are voided and returned half a phase later. In the phase {@code list} the returns come from the ledger's
 * list. In the phase {@code stalled} the certificates of accepted taps also stay in the outboxes, and {@code drain} submits them.
 */
public final class FailedTapBenchmark {
    private static final Duration STEP_INTERVAL = Duration.ofMillis(100);

    /** Each group of wallets has the weight rank^-0.8, as in a load thread of the workloads. */
    private static final int WALLET_GROUP_COUNT = 8;

    private static final int MAX_OPEN_STEPS = 20;

    private enum Mode {
        WARMUP,
        MEMORY,
        LIST,
        STALLED,
        DRAIN
    }

    private final LedgerBenchmark ledger;
    private final int tapsPerStep;
    private final int stepCount;
    private final int failedPercent;
    private final long[] offsets;
    private final ExecutorService steps = Executors.newCachedThreadPool();
    private final Semaphore openSteps = new Semaphore(MAX_OPEN_STEPS);
    private final ConcurrentLinkedQueue<List<SignedSpend>> voidedSpends = new ConcurrentLinkedQueue<>();
    private final ConcurrentLinkedQueue<List<SignedSpend>> outbox = new ConcurrentLinkedQueue<>();

    private FailedTapBenchmark(String[] arguments) throws IOException {
        ledger = new LedgerBenchmark(Path.of(arguments[0]));
        ledger.startFundedPair(Integer.parseInt(arguments[1]));
        tapsPerStep = Integer.parseInt(arguments[2]) / 10;
        stepCount = Integer.parseInt(arguments[3]) * 10;
        failedPercent = Integer.parseInt(arguments[4]);
        offsets = new long[ledger.activeLockIds.size()];
    }

    public static void main(String[] arguments) throws IOException {
        FailedTapBenchmark benchmark = new FailedTapBenchmark(arguments);
        for (Mode mode : Mode.values()) {
            benchmark.runPhase(mode);
        }
        System.exit(0);
    }

    private void runPhase(Mode mode) {
        LedgerBenchmark.Phase phase = ledger.new Phase();
        long startNanos = System.nanoTime();
        for (int step = 0; step < stepCount; step++) {
            LockSupport.parkNanos(startNanos + step * STEP_INTERVAL.toNanos() - System.nanoTime());
            List<long[]> taps =
                    Stream.generate(this::drawTap).limit(tapsPerStep).toList();
            // The second half of the warm-up returns the spends of the first.
            boolean returnsSpends = mode != Mode.WARMUP || 2 * step >= stepCount;
            openSteps.acquireUninterruptibly();
            steps.execute(() -> {
                try {
                    runStep(mode, taps, returnsSpends);
                } catch (RuntimeException | AssertionError failure) {
                    System.err.println("a step failed: " + failure);
                    System.exit(1);
                }
                openSteps.release();
            });
        }
        openSteps.acquireUninterruptibly(MAX_OPEN_STEPS);
        openSteps.release(MAX_OPEN_STEPS);
        phase.report(mode.name(), (long) stepCount * tapsPerStep);
    }

    /** Returns the index of a lock, and the offset of its next coins. */
    private long[] drawTap() {
        int rank = (int) (Math.pow(ledger.keys.random.nextDouble(0.1, 1), 5) * offsets.length / WALLET_GROUP_COUNT);
        int lockIndex = rank * WALLET_GROUP_COUNT + ledger.keys.random.nextInt(WALLET_GROUP_COUNT);
        return new long[] {lockIndex, 280 * offsets[lockIndex]++};
    }

    private void runStep(Mode mode, List<long[]> taps, boolean returnsSpends) {
        List<SignedSpend> spends = taps.stream()
                .map(tap -> ledger.createSpend((int) tap[0], tap[1]))
                .toList();
        // The IDs are random, so the failed taps of a lock alternate with its accepted ones.
        List<SignedSpend> voided = selectSpends(spends, 0, 0.8 * failedPercent);
        List<SignedSpend> refunded = selectSpends(spends, 0.8 * failedPercent, failedPercent);
        List<SignedSpend> accepted = selectSpends(spends, failedPercent, 100);
        settleSpends(refunded, Outcome.SETTLED);
        if (mode == Mode.STALLED) {
            outbox.add(accepted);
        } else {
            settleSpends(accepted, Outcome.SETTLED);
        }
        if (mode == Mode.DRAIN) {
            settleSpends(outbox.remove(), Outcome.SETTLED);
        }
        reverseSpends(voided, refunded);
        voidedSpends.add(voided);
        if (returnsSpends) {
            returnSpends(mode.compareTo(Mode.LIST) < 0 ? voidedSpends.remove() : takeSpends(voided.size()));
        }
    }

    private static List<SignedSpend> selectSpends(List<SignedSpend> spends, double startPercent, double endPercent) {
        return spends.stream()
                .filter(spend -> Math.floorMod(spend.id().word1(), 1000) / 10.0 >= startPercent
                        && Math.floorMod(spend.id().word1(), 1000) / 10.0 < endPercent)
                .toList();
    }

    private void settleSpends(List<SignedSpend> spends, Outcome expectedOutcome) {
        spends.stream()
                .gather(Gatherers.windowFixed(LedgerBenchmark.BUNDLE_SIZE))
                .map(window -> ledger.certifySpends(window).encode(/* isCompact= */ true))
                .map(bundle -> ledger.clientEnvironment.<CallResult<Receipt>>submit(
                        callback -> ledger.client.submitBundle(0, bundle, callback)))
                .toList()
                .forEach(receipt -> assertThat(receipt.join().getOrThrow().decisions())
                        .allMatch(decision -> decision.outcome() == expectedOutcome));
    }

    private void reverseSpends(List<SignedSpend> voided, List<SignedSpend> refunded) {
        List<SignedOperation> reversals = Stream.concat(voided.stream(), refunded.stream())
                .map(spend -> ledger.sign(new Operation.ReverseSigned(spend), ledger.reversalKey))
                .toList();
        List<Decision> decisions = call(callback -> ledger.client.submitOperations(reversals, callback));
        assertThat(decisions.subList(0, voided.size())).allMatch(decision -> decision.outcome() == Outcome.VOIDED);
        assertThat(decisions.subList(voided.size(), decisions.size()))
                .allMatch(decision -> decision.outcome() == Outcome.REFUND_DUE);
        this.<List<SpendDetails>>call(callback -> ledger.client.getSpendDetails(listSpends(refunded), callback));
    }

    private List<SignedSpend> takeSpends(int count) {
        var query = new VoidedSpendQuery(
                ledger.reversalKey.getPublicKey(), Math.min(count, VoidedSpendPage.MAX_SPENDS), true, false, List.of());
        VoidedSpendPage page = call(callback -> ledger.client.takeVoidedSpends(0, query, callback));
        List<Hash> lockIds = page.spends().stream()
                .map(spend -> spend.spend().inputs().getFirst().lockId())
                .distinct()
                .toList();
        ledger.clientEnvironment
                .submit((Consumer<Object> callback) -> ledger.client.proveLocks(0, lockIds, callback::accept))
                .join();
        List<SignedSpend> spends = new ArrayList<>(page.spends());
        if (count > VoidedSpendPage.MAX_SPENDS) {
            spends.addAll(takeSpends(count - VoidedSpendPage.MAX_SPENDS));
        }
        return spends;
    }

    private void returnSpends(List<SignedSpend> spends) {
        ledger.clientEnvironment
                .submit((Consumer<Object> callback) ->
                        ledger.client.proveReversals(listSpends(spends), callback::accept))
                .join();
        settleSpends(spends, Outcome.RETURNED);
    }

    private static List<Spend> listSpends(List<SignedSpend> spends) {
        return spends.stream().map(SignedSpend::spend).toList();
    }

    private <R> R call(Consumer<Consumer<CallResult<R>>> call) {
        return ledger.clientEnvironment.await(call).getOrThrow();
    }
}
