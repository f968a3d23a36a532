package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.admission.ReturnBudget;
import org.signonce.protocol.api.ledger.ReturnObstacle;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Takes voided spends from one ledger partition's list, and reports the gateway's failed attempts to it. */
final class VoidedSpendPoller {
    /** Between two queries while the partition has a backlog, unless the budget of that time exceeds a page. */
    private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(200);

    private static final long MAX_BUDGETED_MILLIS = 1_000;

    private final Environment environment;
    private final LedgerClient ledger;
    private final ReturnBudget budget;
    private final int partition;
    private final Duration idleInterval;
    private final int intervalFactor;
    private final SpendCompleter completer;
    private final List<VoidedSpendQuery.Failure> failures = new ArrayList<>();
    /** The duration of the last query in a backlog. The next one asks for the budget of that time. */
    private long lastQueryMillis;

    private @Nullable Long lastAnswerMillis;
    private Set<Integer> backlogCommitteeIds = Set.of();
    private VoidedSpendPage lastPage = new VoidedSpendPage(List.of(), 0, 0, false);

    /** @param intervalFactor how many times less often the partition is polled than one of the gateway's own lane */
    VoidedSpendPoller(
            Environment environment,
            LedgerClient ledger,
            ReturnBudget budget,
            int partition,
            int intervalFactor,
            SpendCompleter completer) {
        this.environment = environment;
        this.ledger = ledger;
        this.partition = partition;
        this.idleInterval = budget.getTiming().getPollInterval();
        this.budget = budget;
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

    /** Returns the committees of the last spends that the present backlog has supplied, in no order. */
    Set<Integer> getBacklogCommitteeIds() {
        return backlogCommitteeIds;
    }

    /** A lost report only makes its spend due again when the lease ends. */
    void reportFailure(Hash spendId, ReturnObstacle obstacle) {
        if (failures.size() < VoidedSpendQuery.MAX_FAILURES) {
            failures.add(new VoidedSpendQuery.Failure(spendId, obstacle));
        }
    }

    private void pollPeriodically() {
        boolean hadBacklog = lastPage.hasBacklog();
        Duration budgetedInterval = hadBacklog
                ? Duration.ofMillis(Math.clamp(lastQueryMillis, BACKLOG_POLL_INTERVAL.toMillis(), MAX_BUDGETED_MILLIS))
                : BACKLOG_POLL_INTERVAL;
        int count = completer.computeListedCount(partition, budgetedInterval);
        Duration backlogInterval = BACKLOG_POLL_INTERVAL
                .multipliedBy(VoidedSpendPage.MAX_SPENDS)
                .dividedBy(Math.max(count, VoidedSpendPage.MAX_SPENDS));
        VoidedSpendQuery query =
                completer.createQuery(partition, Math.min(count, VoidedSpendPage.MAX_SPENDS), failures);
        failures.clear();
        long startMillis = environment.getMonotonicMillis();
        ledger.takeVoidedSpends(partition, query, result -> {
            long elapsedMillis = environment.getMonotonicMillis() - startMillis;
            if (result instanceof CallResult.Success<VoidedSpendPage>(VoidedSpendPage page)) {
                lastPage = page;
                recordAnswer();
            } else {
                lastPage = new VoidedSpendPage(List.of(), lastPage.listedCount(), 0, false);
            }
            if (!lastPage.hasBacklog() || !lastPage.spends().isEmpty()) {
                backlogCommitteeIds = lastPage.spends().stream()
                        .map(spend -> spend.spend().committeeId())
                        .collect(Collectors.toSet());
            }
            lastQueryMillis = lastPage.hasBacklog() && hadBacklog ? elapsedMillis : 0;
            completer.handlePage(lastPage, backlogInterval);
            // A slow ledger must not lower the rate of returns.
            Duration delay = (lastPage.hasBacklog() ? backlogInterval : idleInterval)
                    .multipliedBy(intervalFactor)
                    .minusMillis(elapsedMillis);
            environment.schedule(delay.isNegative() ? Duration.ZERO : delay, this::pollPeriodically);
        });
    }

    private void recordAnswer() {
        if (lastAnswerMillis != null && intervalFactor == 1) {
            budget.recordLedgerAnswer(lastAnswerMillis);
        }
        lastAnswerMillis = environment.getMonotonicMillis();
    }
}
