package org.signonce.ledger.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Responder;

/** The schedulers of one {@link QueryBudget}, on an event loop whose virtual clock advances inside a task. */
class QuerySchedulerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final Caller GATEWAY = new Caller("acquirer", "gateway", 1, 0);

    private record Task(long dueNanos, long sequence, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
    private final Metrics metrics = new Metrics();
    private final List<ErrorCode> errors = new ArrayList<>();
    private long nowNanos;
    private long taskCount;
    private boolean isLate;

    private final Environment environment = (Environment) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) -> switch (method.getName()) {
                case "getMonotonicNanos" -> nowNanos;
                case "getMonotonicMillis" -> nowNanos / MILLISECOND;
                case "getMetrics" -> metrics;
                case "execute" -> addTask(0, (Runnable) arguments[0]);
                case "schedule" -> addTask(((Duration) arguments[0]).toNanos(), (Runnable) arguments[1]);
                default -> throw new UnsupportedOperationException(method.getName());
            });

    private final QueryBudget budget = new QueryBudget(environment, () -> isLate);

    @ParameterizedTest
    @CsvSource({"false, 500", "true, 250"})
    void allKindsDivideOneShareThatIncludesTheirContinuations(boolean isSettlementLate, long expectedMillis) {
        isLate = isSettlementLate;
        long[] usedMillis = new long[5];
        for (int kind = 0; kind < usedMillis.length; kind++) {
            int index = kind;
            QueryScheduler scheduler = new QueryScheduler(environment, budget);
            for (int count = 0; count < 1_000; count++) {
                scheduler.submitQuery(
                        GATEWAY,
                        new RecordingResponder(),
                        onFinished -> environment.execute(() -> scheduler.continueQuery(() -> {
                            nowNanos += (index + 1) * MILLISECOND;
                            usedMillis[index] += index + 1;
                            onFinished.run();
                        })));
            }
        }

        runUntil(1_000);

        for (long millis : usedMillis) {
            assertThat(millis).isCloseTo(expectedMillis / usedMillis.length, within(8L));
        }
    }

    /** The process is stopped for 60 s in the middle of a step, while another kind of query always has work. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pauseInsideAStepDelaysNoLaterQuery(boolean isSettlementLate) {
        isLate = isSettlementLate;
        QueryScheduler paused = new QueryScheduler(environment, budget);
        QueryScheduler busy = new QueryScheduler(environment, budget);
        List<Long> startMillis = new ArrayList<>();
        paused.continueQuery(() -> nowNanos += 60_000 * MILLISECOND);
        for (int count = 0; count < 1_000; count++) {
            busy.continueQuery(() -> nowNanos += MILLISECOND);
        }
        addTask(
                60_000 * MILLISECOND,
                () -> paused.submitQuery(GATEWAY, new RecordingResponder(), onFinished -> {
                    startMillis.add(nowNanos / MILLISECOND);
                    onFinished.run();
                }));

        runUntil(61_000);

        assertThat(startMillis).hasSize(1);
    }

    @Test
    void eachStepOfASubmissionWaitsForOneSliceHoweverManyQueriesAreLoaded() {
        QueryScheduler scheduler = new QueryScheduler(environment, budget);
        for (int count = 0; count < 1_000; count++) {
            scheduler.continueQuery(() -> nowNanos += 5 * MILLISECOND);
        }
        for (int step = 0; step < 100; step++) {
            long dueNanos = step * MILLISECOND * 7;
            addTask(
                    dueNanos,
                    () -> assertThat(nowNanos - dueNanos).isLessThan(QueryBudget.MAX_CREDIT_NANOS + 5 * MILLISECOND));
        }

        runUntil(1_000);
    }

    @Test
    void queryThatHasWaitedTooLongIsRefusedWithoutRunningAndFreesItsSlot() {
        QueryScheduler scheduler = new QueryScheduler(environment, budget);
        List<Long> startMillis = new ArrayList<>();
        for (int round = 1; round <= 2; round++) {
            long roundStartNanos = nowNanos;
            for (int count = 0; count < 4_096; count++) {
                scheduler.submitQuery(GATEWAY, new RecordingResponder(), onFinished -> {
                    startMillis.add((nowNanos - roundStartNanos) / MILLISECOND);
                    nowNanos += 10 * MILLISECOND;
                    onFinished.run();
                });
            }
            assertThat(errors).isEmpty();

            runUntil(round * 2_000L);

            assertThat(startMillis).hasSizeBetween(45, 55).allMatch(millis -> millis <= QueryScheduler.MAX_WAIT_MILLIS);
            assertThat(errors).hasSize(4_096 - startMillis.size()).containsOnly(ErrorCode.OVERLOADED);
            startMillis.clear();
            errors.clear();
        }
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "operator")
    void partyWithManyConnectionsGetsOneTurn(String organization) {
        QueryScheduler scheduler = new QueryScheduler(environment, budget);
        List<Caller> servedCallers = new ArrayList<>();
        for (int index = 0; index <= 1_024; index++) {
            Caller caller = index < 1_024 ? new Caller(organization, organization, 2 + index) : GATEWAY;
            scheduler.submitQuery(caller, new RecordingResponder(), onFinished -> {
                servedCallers.add(caller);
                nowNanos += MILLISECOND;
                onFinished.run();
            });
        }

        runUntil(5_000);

        assertThat(servedCallers.indexOf(GATEWAY)).isEqualTo(1);
    }

    private Cancellable addTask(long delayNanos, Runnable action) {
        tasks.add(new Task(nowNanos + delayNanos, taskCount++, action));
        return Cancellable.NONE;
    }

    private void runUntil(long endMillis) {
        while (!tasks.isEmpty() && nowNanos < endMillis * MILLISECOND) {
            Task task = tasks.remove();
            nowNanos = Math.max(nowNanos, task.dueNanos);
            task.action.run();
        }
    }

    private final class RecordingResponder implements Responder<Object> {
        private boolean isOpen = true;

        @Override
        public void respond(Object response) {
            isOpen = false;
        }

        @Override
        public void fail(ErrorCode code, String message) {
            errors.add(code);
            isOpen = false;
        }

        @Override
        public boolean isOpen() {
            return isOpen;
        }

        @Override
        public long getArrivalNanos() {
            return 0;
        }
    }
}
