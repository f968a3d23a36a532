package org.signonce.runtime.simulated;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SignatureBatch;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Runs machines on one thread in virtual time. Equal seeds and equal calls produce equal executions.
 *
 * <p>Between the {@code run} methods, the calling thread may use any running environment as if it were its event loop.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed, networkId);
 * SimulatedMachine server = simulation.addMachine(Endpoint.parse("ledger@ledger-0:7000"));
 * new LedgerNode(server.boot(), config).start();
 * Environment client = simulation.addClientMachine("wallet").boot();
 * CallResult<Reply> result = simulation.await(
 *         callback -> client.getNetwork().call(server.getEndpoint(), METHOD, request, timeout, callback));
 * server.losePower();
 * new LedgerNode(server.boot(), config).start();
 * }</pre>
 */
public final class Simulation {
    /** The true wall clock time at the start of every simulation. */
    public static final long START_WALL_MILLIS = 1_800_000_000_000L;

    private static final Duration AWAIT_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_EVENTS_PER_INSTANT = 2_000_000;

    private final long seed;
    private final NetworkId networkId;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<Endpoint, SimulatedMachine> machines = new LinkedHashMap<>();
    private final List<Runnable> invariants = new ArrayList<>();
    private long nowNanos;
    private long nextSequence;
    private long eventCount;
    private long eventCountAtInstant;
    private long traceHash;

    private static final class Event implements Comparable<Event> {
        private final long timeNanos;
        private final long sequence;
        private @Nullable Runnable task;

        private Event(long timeNanos, long sequence, Runnable task) {
            this.timeNanos = timeNanos;
            this.sequence = sequence;
            this.task = task;
        }

        @Override
        public int compareTo(Event other) {
            int order = Long.compare(timeNanos, other.timeNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    public Simulation(long seed, NetworkId networkId) {
        SignatureBatch.disableHints();
        this.seed = seed;
        this.networkId = networkId;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this);
    }

    /** Adds a machine that serves {@code endpoint} and calls as its organization, under the name of its host. */
    public SimulatedMachine addMachine(Endpoint endpoint) {
        return addMachine(endpoint, endpoint.organization());
    }

    /** Adds a machine whose calls are anonymous. */
    public SimulatedMachine addClientMachine(String name) {
        return addMachine(new Endpoint("anonymous", name, 1), null);
    }

    private SimulatedMachine addMachine(Endpoint endpoint, @Nullable String organization) {
        SimulatedMachine machine = new SimulatedMachine(this, endpoint, organization);
        if (machines.putIfAbsent(endpoint, machine) != null) {
            throw new IllegalArgumentException("a machine with endpoint %s exists".formatted(endpoint));
        }
        return machine;
    }

    /** Returns the machines by endpoint, in creation order. */
    public Map<Endpoint, SimulatedMachine> getMachines() {
        return Collections.unmodifiableMap(machines);
    }

    /** Runs {@code invariant} after every event. It reports a violation by throwing. */
    public void addInvariant(Runnable invariant) {
        invariants.add(invariant);
    }

    /** Schedules a task that belongs to no machine, such as a fault. */
    public Cancellable schedule(Duration delay, Runnable task) {
        return scheduleNanos(delay.toNanos(), task);
    }

    Cancellable scheduleNanos(long delayNanos, Runnable task) {
        Event event = new Event(Math.addExact(nowNanos, Math.max(0, delayNanos)), nextSequence++, task);
        events.add(event);
        return () -> event.task = null;
    }

    /** Runs all events of the next {@code duration}. */
    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /** Runs events until {@code condition} holds, and fails if that takes longer than {@code timeout}. */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw createFailure("the condition did not hold within " + timeout, null);
        }
    }

    /** Runs events until {@code condition} holds or {@code timeout} passes, and returns whether it holds. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeNanos > deadlineNanos) {
                nowNanos = deadlineNanos;
                return condition.getAsBoolean();
            }
            runEvent(events.remove());
        }
        return true;
    }

    /** Starts {@code operation} and runs events until it passes a result to its callback. */
    public <T> T await(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        runUntil(() -> !results.isEmpty(), AWAIT_TIMEOUT);
        return results.getFirst();
    }

    /** Starts {@code operation} and runs events until it runs its callback. */
    public void awaitCompletion(Consumer<Runnable> operation) {
        this.<Boolean>await(callback -> operation.accept(() -> callback.accept(true)));
    }

    private void runEvent(Event event) {
        Runnable task = event.task;
        if (task == null) {
            return;
        }
        eventCountAtInstant = event.timeNanos == nowNanos ? eventCountAtInstant + 1 : 0;
        if (eventCountAtInstant > MAX_EVENTS_PER_INSTANT) {
            throw createFailure("livelock: %d events ran without time passing".formatted(eventCountAtInstant), null);
        }
        nowNanos = event.timeNanos;
        eventCount++;
        addToTrace(nowNanos);
        try {
            task.run();
            invariants.forEach(Runnable::run);
        } catch (SimulationFailure failure) {
            throw failure;
        } catch (RuntimeException | AssertionError exception) {
            throw createFailure(exception.toString(), exception);
        }
    }

    /** Creates an error whose message names the seed and the virtual time. */
    public SimulationFailure createFailure(String message, @Nullable Throwable cause) {
        return new SimulationFailure("seed=%d time_ms=%d: %s".formatted(seed, nowNanos / 1_000_000, message), cause);
    }

    void addToTrace(long value) {
        traceHash = traceHash * 0x9e3779b97f4a7c15L + value;
    }

    /** Returns a hash of all event times and messages so far. Two runs of one seed must return the same value. */
    public long getTraceHash() {
        return traceHash;
    }

    public long getSeed() {
        return seed;
    }

    public NetworkId getNetworkId() {
        return networkId;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Returns the random source for the test's own decisions. */
    public RandomGenerator getRandom() {
        return random;
    }

    RandomGenerator splitRandom() {
        return random.split();
    }

    /** Returns the virtual time since the start. */
    public long getNowNanos() {
        return nowNanos;
    }

    /** Returns the true wall clock time. */
    public long getWallMillis() {
        return START_WALL_MILLIS + nowNanos / 1_000_000;
    }

    public long getEventCount() {
        return eventCount;
    }
}
