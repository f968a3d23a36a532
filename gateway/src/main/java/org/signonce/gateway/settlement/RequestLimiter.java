package org.signonce.gateway.settlement;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.payment.FairShareLimiter;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.SettlementOutcome;

/**
 * Bounds one kind of request other than payments, and shares the capacity fairly between clients. The bound shrinks while
 * payments are short of capacity: every payment refused for overload comes back as a reversal, which costs more than the
 * payment would have.
 */
final class RequestLimiter<K> {
    private static final int MAX_IN_FLIGHT = 1024;
    private static final int MAX_IN_FLIGHT_WHILE_CONGESTED = 64;

    private final int maxInFlight;
    private final BooleanSupplier isCongested;
    private final FairShareLimiter<K> limiter = new FairShareLimiter<>();

    /** Serves requests that are authorized and admitted. */
    @FunctionalInterface
    interface Work<Q> {
        void run(List<Q> requests, Consumer<List<SettlementOutcome>> callback);
    }

    RequestLimiter(BooleanSupplier isCongested) {
        this(MAX_IN_FLIGHT, isCongested);
    }

    RequestLimiter(int maxInFlight, BooleanSupplier isCongested) {
        this.maxInFlight = maxInFlight;
        this.isCongested = isCongested;
    }

    /**
     * Passes one outcome per request to {@code callback}, possibly inside this call.
     *
     * @param check decides which requests are passed to {@code work}
     */
    <Q> void serveRequests(
            List<Q> requests,
            Function<Q, K> clients,
            Function<Q, Validation> check,
            Work<Q> work,
            Consumer<List<SettlementOutcome>> callback) {
        int limit = isCongested.getAsBoolean() ? Math.min(maxInFlight, MAX_IN_FLIGHT_WHILE_CONGESTED) : maxInFlight;
        List<@Nullable SettlementOutcome> refusals = new ArrayList<>(requests.size());
        for (Q request : requests) {
            Validation validation = limiter.getTotalCount() < limit
                    ? check.apply(request)
                    : Validation.ofRefusal(RefusalCode.OVERLOADED);
            if (validation instanceof Validation.Valid) {
                validation =
                        Validation.require(limiter.tryAcquire(clients.apply(request), limit), RefusalCode.OVERLOADED);
            }
            refusals.add(
                    validation instanceof Validation.Refused(RefusalCode code)
                            ? SettlementOutcome.ofRefusal(code)
                            : null);
        }
        Work<Q> releasingWork = (admitted, onServed) -> work.run(admitted, outcomes -> {
            admitted.forEach(request -> limiter.release(clients.apply(request)));
            onServed.accept(outcomes);
        });
        serveRemaining(requests, refusals, releasingWork, callback);
    }

    /** Runs {@code work} on the requests whose element of {@code knownOutcomes} is null, and merges the outcomes. */
    static <Q> void serveRemaining(
            List<Q> requests,
            List<@Nullable SettlementOutcome> knownOutcomes,
            Work<Q> work,
            Consumer<List<SettlementOutcome>> callback) {
        List<Q> remaining = IntStream.range(0, requests.size())
                .filter(index -> knownOutcomes.get(index) == null)
                .mapToObj(requests::get)
                .toList();
        Consumer<List<SettlementOutcome>> merge = results -> {
            Iterator<SettlementOutcome> nextResults = results.iterator();
            List<SettlementOutcome> outcomes = new ArrayList<>(requests.size());
            for (SettlementOutcome known : knownOutcomes) {
                outcomes.add(known == null ? nextResults.next() : known);
            }
            callback.accept(outcomes);
        };
        if (remaining.isEmpty()) {
            merge.accept(List.of());
        } else {
            work.run(remaining, merge);
        }
    }
}
