package org.signonce.gateway.lane;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Joins the reversals that several clients' requests forward to one gateway, because a message costs more than a reversal in it. */
final class ReversalBatcher {
    /** The least time between two calls of one kind to one gateway. The first one after a pause does not wait. */
    private static final long CALL_INTERVAL_MILLIS = 100;

    private final Environment environment;
    private final Duration callTimeout;
    private final Map<Destination, Batch> batchesByDestination = new HashMap<>();

    /** A call's answer waits for its slowest reversal, so those that await finality have calls of their own. */
    private record Destination(Endpoint member, boolean awaitsFinality) {}

    private record Part(int startIndex, int endIndex, Consumer<List<SettlementOutcome>> callback) {}

    private static final class Batch {
        final List<NamedReversal> reversals = new ArrayList<>();
        final List<Part> parts = new ArrayList<>();
        long nextCallMillis = Long.MIN_VALUE;
    }

    ReversalBatcher(Environment environment, Duration callTimeout) {
        this.environment = environment;
        this.callTimeout = callTimeout;
    }

    /** Passes one outcome per reversal to {@code callback}, or none if the call has failed. */
    void forwardReversals(Endpoint member, List<NamedReversal> reversals, Consumer<List<SettlementOutcome>> callback) {
        var destination = new Destination(member, reversals.stream().anyMatch(NamedReversal::awaitsFinality));
        Batch batch = batchesByDestination.computeIfAbsent(destination, _ -> new Batch());
        if (batch.reversals.size() + reversals.size() > GatewayMethods.MAX_BATCH_SIZE) {
            sendBatch(member, batch);
        }
        if (batch.parts.isEmpty()) {
            long nowMillis = environment.getMonotonicMillis();
            Duration delay = Duration.ofMillis(Math.max(batch.nextCallMillis, nowMillis) - nowMillis);
            environment.schedule(delay, () -> sendBatch(member, batch));
        }
        batch.parts.add(new Part(batch.reversals.size(), batch.reversals.size() + reversals.size(), callback));
        batch.reversals.addAll(reversals);
    }

    private void sendBatch(Endpoint member, Batch batch) {
        if (batch.parts.isEmpty()) {
            return;
        }
        List<NamedReversal> reversals = List.copyOf(batch.reversals);
        List<Part> parts = List.copyOf(batch.parts);
        batch.reversals.clear();
        batch.parts.clear();
        batch.nextCallMillis = environment.getMonotonicMillis() + CALL_INTERVAL_MILLIS;
        environment.getNetwork().call(member, LaneMethods.FORWARD_REVERSALS, reversals, callTimeout, result -> {
            for (Part part : parts) {
                part.callback.accept(
                        result instanceof CallResult.Success<List<SettlementOutcome>>(List<SettlementOutcome> outcomes)
                                        && outcomes.size() == reversals.size()
                                ? outcomes.subList(part.startIndex, part.endIndex)
                                : List.of());
            }
        });
    }
}
