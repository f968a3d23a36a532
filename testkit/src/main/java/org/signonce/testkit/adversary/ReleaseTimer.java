package org.signonce.testkit.adversary;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.run.RunContext;

/** Polls the ledger for the time from a race's last reversal until its coins are released. Thread-safe. */
final class ReleaseTimer {
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final class Race {
        final List<Spend> spends;
        final long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();

        /** When the ledger last lacked a reversal, so that polling never shortens the measured time. */
        long startNanos;

        Race(List<Spend> spends, long startNanos) {
            this.spends = spends;
            this.startNanos = startNanos;
        }
    }

    private final RunContext context;
    private final Queue<Race> unreversedRaces = new ConcurrentLinkedQueue<>();
    private final List<Race> reversedRaces = new ArrayList<>();
    private final RunContext.RunningTask poller;
    private volatile boolean isStopping;

    ReleaseTimer(RunContext context) {
        this.context = context;
        this.poller = context.startTask(this::pollLedger);
    }

    /** Adds a race whose taps all began at {@code tapNanos} and failed. */
    void addRace(List<Spend> spends, long tapNanos) {
        unreversedRaces.add(new Race(spends, tapNanos));
    }

    /** Waits until the coins of every race are consumed or its timeout has passed. */
    void awaitReleases() throws InterruptedException {
        isStopping = true;
        poller.await();
    }

    private void pollLedger() throws InterruptedException {
        while (!isStopping || !unreversedRaces.isEmpty() || !reversedRaces.isEmpty()) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            try {
                pollReversals();
                pollReleases();
            } catch (CallFailedException exception) {
                // A late partition refuses large lookups. The next poll repeats them, so a time can only be overstated.
                if (exception.getCode() != ErrorCode.OVERLOADED) {
                    throw exception;
                }
            }
        }
    }

    private void pollReversals() throws InterruptedException {
        long pollNanos = System.nanoTime();
        List<Race> races = List.copyOf(unreversedRaces);
        Map<Spend, SpendStatus> statuses = fetchStatuses(races);
        for (Race race : races) {
            if (hasTimedOut(race)
                    || race.spends.stream().map(statuses::get).allMatch(status -> status.reversal() != null)) {
                unreversedRaces.remove(race);
                reversedRaces.add(race);
            } else {
                race.startNanos = pollNanos;
            }
        }
    }

    private void pollReleases() throws InterruptedException {
        List<LockReference> locks = reversedRaces.stream()
                .flatMap(race -> race.spends.stream())
                .flatMap(spend -> spend.inputs().stream()
                        .map(input -> new LockReference(
                                spend.partitionKey(),
                                input.lockId().word0(),
                                input.lockId().word1())))
                .toList();
        Iterator<IntervalSet> consumedCoins = context.getLedger()
                .<List<IntervalSet>>runCall((client, callback) -> client.getSpentRanges(locks, callback))
                .iterator();
        long endNanos = System.nanoTime();
        List<Race> finished = new ArrayList<>();
        for (Race race : List.copyOf(reversedRaces)) {
            boolean isConsumed = true;
            for (Spend spend : race.spends) {
                for (Input input : spend.inputs()) {
                    isConsumed &= consumedCoins.next().contains(input.offset(), input.end());
                }
            }
            if (isConsumed) {
                finished.add(race);
            } else if (hasTimedOut(race)) {
                recordTime(race, "races.unreleased", endNanos);
                reversedRaces.remove(race);
            }
        }
        Map<Spend, SpendStatus> statuses = fetchStatuses(finished);
        reversedRaces.removeAll(finished);
        for (Race race : finished) {
            if (race.spends.stream().map(statuses::get).allMatch(status -> status.certificate() == null)) {
                recordTime(race, "races.released", endNanos);
            }
        }
    }

    private void recordTime(Race race, String counterName, long endNanos) {
        context.getCounters().increment(counterName);
        context.getCounters().addDuration(ReportBuilder.TIME_TO_RELEASE_PREFIX, endNanos - race.startNanos);
    }

    private static boolean hasTimedOut(Race race) {
        return System.nanoTime() - race.deadlineNanos > 0;
    }

    private Map<Spend, SpendStatus> fetchStatuses(List<Race> races) throws InterruptedException {
        List<Spend> spends =
                races.stream().flatMap(race -> race.spends.stream()).toList();
        List<SpendStatus> statuses =
                context.getLedger().runCall((client, callback) -> client.getSpendStatuses(spends, callback));
        return IntStream.range(0, spends.size()).boxed().collect(Collectors.toMap(spends::get, statuses::get));
    }
}
