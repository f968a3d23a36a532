package org.signonce.runtime.simulated;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** The links between machines. By default a link is reliable and FIFO, with a delay of 0.1 to 1 ms. */
public final class SimulatedNetwork {
    /** Returned by a delay rule to drop a message. */
    private static final Duration DROP = Duration.ofNanos(-1);

    private static final DelayRange LINK_DELAY = DelayRange.ofMicros(100, 1000);

    private record Link(Endpoint source, Endpoint destination) {}

    private final Simulation simulation;
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Map<Link, Long> lastArrivalNanos = new HashMap<>();
    private final List<Function<Message, Duration>> rules = new ArrayList<>();
    private DelayRange reorderDelay = DelayRange.ofMillis(1, 100);
    private double lossProbability;
    private double duplicateProbability;
    private double reorderProbability;
    private long nextConnectionId;

    SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
    }

    public void setLossProbability(double lossProbability) {
        this.lossProbability = lossProbability;
    }

    /** Sets the share of messages that arrive a second time, after the extra delay of {@link #setReordering}. */
    public void setDuplicateProbability(double duplicateProbability) {
        this.duplicateProbability = duplicateProbability;
    }

    /** Sets the share of messages that are held for {@code extraDelay} while later ones overtake them. */
    public void setReordering(double probability, DelayRange extraDelay) {
        this.reorderProbability = probability;
        this.reorderDelay = extraDelay;
    }

    /** Drops the messages sent from {@code source} to {@code destination}, in that direction only. */
    public void blockLink(Endpoint source, Endpoint destination) {
        blockedLinks.add(new Link(source, destination));
    }

    /** Blocks both directions between {@code side} and all other existing machines. */
    public void isolate(Collection<Endpoint> side) {
        for (Endpoint other : simulation.getMachines().keySet()) {
            if (!side.contains(other)) {
                side.forEach(endpoint -> {
                    blockLink(endpoint, other);
                    blockLink(other, endpoint);
                });
            }
        }
    }

    /** Unblocks all links. */
    public void heal() {
        blockedLinks.clear();
    }

    /** Shows every message to {@code observer} when it is sent, even one that is then lost. */
    public Cancellable addObserver(Consumer<Message> observer) {
        return addRule(message -> {
            observer.accept(message);
            return Duration.ZERO;
        });
    }

    /** Drops the matching messages until the returned handle is cancelled. */
    public Cancellable dropMessages(Predicate<Message> condition) {
        return addRule(message -> condition.test(message) ? DROP : Duration.ZERO);
    }

    /** Holds the matching messages for {@code extraDelay}, while others overtake them, until cancelled. */
    public Cancellable delayMessages(Predicate<Message> condition, Duration extraDelay) {
        return addRule(message -> condition.test(message) ? extraDelay : Duration.ZERO);
    }

    private Cancellable addRule(Function<Message, Duration> rule) {
        rules.add(rule);
        return () -> rules.remove(rule);
    }

    long createConnectionId() {
        return nextConnectionId++;
    }

    /** Applies the rules and link faults to {@code message}, and schedules {@code onArrival} for each copy. */
    void transmit(Message message, Runnable onArrival) {
        byte[] body = message.reply() instanceof CallResult.Success<byte[]> success
                ? success.value()
                : message.request().body();
        simulation.addToTrace(Arrays.hashCode(body));
        RandomGenerator random = simulation.getRandom();
        Link link = new Link(message.source(), message.destination());
        boolean isDropped = blockedLinks.contains(link) || random.nextDouble() < lossProbability;
        long extraNanos = random.nextDouble() < reorderProbability ? reorderDelay.drawNanos(random) : 0;
        for (Function<Message, Duration> rule : List.copyOf(rules)) {
            Duration ruleDelay = rule.apply(message);
            isDropped |= ruleDelay.isNegative();
            extraNanos += ruleDelay.toNanos();
        }
        if (isDropped) {
            return;
        }
        long nowNanos = simulation.getNowNanos();
        long delayNanos = lastArrivalNanos.merge(link, nowNanos + LINK_DELAY.drawNanos(random), Math::max) - nowNanos;
        simulation.scheduleNanos(delayNanos + extraNanos, onArrival);
        if (random.nextDouble() < duplicateProbability) {
            simulation.scheduleNanos(delayNanos + extraNanos + reorderDelay.drawNanos(random), onArrival);
        }
    }
}
