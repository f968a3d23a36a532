package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.ledger.ReturnObstacle;
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Takes voided spends from one ledger partition's list, and reports the gateway's failed attempts to it. */
final class VoidedSpendPoller {
    /** Between two queries while the partition has a backlog. */
    private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(200);

    private static final long MAX_BUDGETED_MILLIS = 1_000;

    private final Environment environment;
    private final LedgerClient ledger;
    private final int partition;
    private final Duration idleInterval;
    private final int intervalFactor;
    private final SpendCompleter completer;
    private final List<VoidedSpendQuery.Failure> failures = new ArrayList<>();
    /** The duration of the last query in a backlog. The next one asks for the budget of that time. */
    private long lastQueryMillis;

    private VoidedSpendPage lastPage = new VoidedSpendPage(List.of(), 0, 0, false);

    /** @param intervalFactor how many times less often the partition is polled than one of the gateway's own lane */
    VoidedSpendPoller(
            Environment environment,
            LedgerClient ledger,
            ReturnTiming timing,
            int partition,
            int intervalFactor,
            SpendCompleter completer) {
        this.environment = environment;
        this.ledger = ledger;
        this.partition = partition;
        this.idleInterval = timing.getPollInterval();
        this.intervalFactor = intervalFactor;
        this.completer = completer;
    }

    /** Returns the share of the polls that this partition gets, relative to one of the gateway's own lane. */
    double getWeight() {
        return 1.0 / intervalFactor;
    }

    void start() {
        if (intervalFactor == 1) {
            pollPeriodically();
        } else {
            environment.schedule(
                    Duration.ofMillis(environment.getRandom().nextLong(idleInterval.toMillis() * intervalFactor)),
                    this::pollPeriodically);
        }
    }

    /** Returns the partition's last answer. After a failed query, it keeps only its {@code listedCount}. */
    VoidedSpendPage getLastPage() {
        return lastPage;
    }

    /** A lost report only makes its spend due again when the lease ends. */
    void reportFailure(Hash spendId, ReturnObstacle obstacle) {
        if (failures.size() < VoidedSpendQuery.MAX_FAILURES) {
            failures.add(new VoidedSpendQuery.Failure(spendId, obstacle));
        }
    }

    private void pollPeriodically() {
        VoidedSpendQuery query = completer.createQuery(
                partition,
                lastPage.hasBacklog(),
                lastPage.hasBacklog()
                        ? Duration.ofMillis(
                                Math.clamp(lastQueryMillis, BACKLOG_POLL_INTERVAL.toMillis(), MAX_BUDGETED_MILLIS))
                        : BACKLOG_POLL_INTERVAL,
                failures);
        failures.clear();
        boolean hadBacklog = lastPage.hasBacklog();
        long startMillis = environment.getMonotonicMillis();
        ledger.takeVoidedSpends(partition, query, result -> {
            lastPage = result instanceof CallResult.Success<VoidedSpendPage>(VoidedSpendPage page)
                    ? page
                    : new VoidedSpendPage(List.of(), lastPage.listedCount(), 0, false);
            lastQueryMillis = lastPage.hasBacklog() && hadBacklog ? environment.getMonotonicMillis() - startMillis : 0;
            completer.handlePage(lastPage);
            // A slow ledger must not lower the rate of returns.
            Duration delay = (lastPage.hasBacklog() ? BACKLOG_POLL_INTERVAL : idleInterval)
                    .multipliedBy(intervalFactor)
                    .minusMillis(environment.getMonotonicMillis() - startMillis);
            environment.schedule(delay.isNegative() ? Duration.ZERO : delay, this::pollPeriodically);
        });
    }
}
