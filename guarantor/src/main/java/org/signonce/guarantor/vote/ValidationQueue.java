package org.signonce.guarantor.vote;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.guarantor.MarkRequest;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;

/**
 * Validates requests on worker threads. Connections take turns, so one client cannot starve the others, and requests that
 * wait together are validated as one signature batch.
 */
final class ValidationQueue {
    private static final int TARGET_BATCH_SPENDS = 256;

    sealed interface Result {}

    /**
     * @param refusals a refusal or null for each payment
     * @param tree the unsigned tree of the payments without a refusal, if any, which is built here to relieve the event loop
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Validated(
            @Nullable RefusalCode[] refusals, @Nullable VoteTree tree) implements Result {}

    /** The request was dropped. */
    record Overloaded() implements Result {}

    /** A payment that is to be marked has no valid proof of its reversal. */
    record InvalidProof() implements Result {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Request(
            List<Payment> payments,
            @Nullable RefusalCode[] deferredRefusals,
            @Nullable MarkRequest markRequest,
            long arrivalMillis,
            Consumer<Result> callback) {}

    private static final class Client {
        final Deque<Request> requests = new ArrayDeque<>();
        int spendCount;
    }

    private final Environment environment;
    private final GuarantorConfig config;
    private final int maxRunningBatches;
    private final NetworkParameters parameters;
    private final SpendValidator validator;
    private final ArrivalWindow window;
    /** The connections with waiting requests, in the order of their turns. */
    private final LinkedHashMap<Long, Client> clients = new LinkedHashMap<>();

    private int queuedSpendCount;
    private int runningBatchCount;

    ValidationQueue(
            Environment environment, GuarantorConfig config, NetworkParameters parameters, int maxRunningBatches) {
        this.maxRunningBatches = maxRunningBatches;
        this.environment = environment;
        this.config = config;
        this.parameters = parameters;
        this.validator = new SpendValidator(parameters);
        this.window = new ArrivalWindow(
                environment, Duration.ofNanos(config.batchIntervalMicros() * 1_000L), this::startBatches);
    }

    /**
     * Queues {@code payments} if the connection would then hold at most half of the space that the others leave.
     *
     * @param deferredRefusals by index in {@code payments}, the refusal that applies if the payment is valid
     */
    void submit(
            long connectionId,
            List<Payment> payments,
            @Nullable RefusalCode[] deferredRefusals,
            @Nullable MarkRequest markRequest,
            Consumer<Result> callback) {
        Client client = clients.getOrDefault(connectionId, new Client());
        int availableCount = config.maxQueuedSpends() - (queuedSpendCount - client.spendCount);
        if (client.spendCount + payments.size() > availableCount / 2) {
            callback.accept(new Overloaded());
            return;
        }
        clients.put(connectionId, client);
        client.requests.add(
                new Request(payments, deferredRefusals, markRequest, environment.getMonotonicMillis(), callback));
        client.spendCount += payments.size();
        queuedSpendCount += payments.size();
        window.recordArrival(connectionId);
        startBatches();
    }

    boolean hasBacklog() {
        return queuedSpendCount >= TARGET_BATCH_SPENDS;
    }

    private void startBatches() {
        while (!clients.isEmpty()
                && runningBatchCount < maxRunningBatches
                && (!window.isOpen() || queuedSpendCount >= TARGET_BATCH_SPENDS)) {
            List<Request> requests = new ArrayList<>();
            List<Payment> payments = new ArrayList<>();
            long oldestArrivalMillis = environment.getMonotonicMillis() - config.maxQueueDelayMillis();
            while (!clients.isEmpty() && payments.size() < TARGET_BATCH_SPENDS) {
                Request request = takeNextRequest();
                if (request.arrivalMillis() < oldestArrivalMillis) {
                    request.callback().accept(new Overloaded());
                } else {
                    requests.add(request);
                    payments.addAll(request.payments());
                }
            }
            runningBatchCount++;
            environment.offload(() -> validateRequests(requests, payments), results -> finishBatch(requests, results));
        }
    }

    private List<Result> validateRequests(List<Request> requests, List<Payment> payments) {
        // A payment without proofs gets a vote only if its locks are known to exist.
        @Nullable RefusalCode[] refusals = validator.validatePayments(payments, VoteRequest::hasProofs);
        List<Result> results = new ArrayList<>();
        int start = 0;
        for (Request request : requests) {
            int end = start + request.payments().size();
            // Without a candidate nothing is marked, and the request has used none of its connection's share.
            boolean isProven = request.markRequest() == null
                    || start == end
                    || request.markRequest().verifyProofs(parameters);
            results.add(
                    isProven ? createResult(request, Arrays.copyOfRange(refusals, start, end)) : new InvalidProof());
            start = end;
        }
        return results;
    }

    private Validated createResult(Request request, @Nullable RefusalCode[] refusals) {
        List<Hash> spendIds = new ArrayList<>(refusals.length);
        for (int index = 0; index < refusals.length; index++) {
            if (refusals[index] == null) {
                refusals[index] = request.deferredRefusals()[index];
            }
            if (refusals[index] == null) {
                spendIds.add(request.payments().get(index).id());
            }
        }
        return new Validated(refusals, spendIds.isEmpty() ? null : VoteTree.build(parameters.networkId(), spendIds));
    }

    private Request takeNextRequest() {
        Map.Entry<Long, Client> turn = clients.pollFirstEntry();
        Client client = turn.getValue();
        Request request = client.requests.remove();
        client.spendCount -= request.payments().size();
        queuedSpendCount -= request.payments().size();
        if (!client.requests.isEmpty()) {
            clients.put(turn.getKey(), client);
        }
        return request;
    }

    private void finishBatch(List<Request> requests, List<Result> results) {
        runningBatchCount--;
        startBatches();
        for (int index = 0; index < requests.size(); index++) {
            requests.get(index).callback().accept(results.get(index));
        }
    }
}
