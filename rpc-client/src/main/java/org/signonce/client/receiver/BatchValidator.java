package org.signonce.client.receiver;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.guarantor.VoteBatch;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;

/** Verifies and encodes the payments of a batch on worker threads. Several workers share a large batch, since its taps wait for it. */
final class BatchValidator {
    /** A smaller signature batch costs much more for each signature. See journal/decisions/gateway-validation.md. */
    private static final int MIN_PART_SIZE = 64;

    private static final int MAX_PART_COUNT = 4;

    private static final Comparator<CertificateRequest> BY_PARTITION_KEY =
            Comparator.comparingLong(request -> request.getPayment().spend().partitionKey());

    private final Environment environment;
    private final NetworkId networkId;
    private final SpendValidator validator;

    /** {@code batch} holds the payments of {@code valid}, which are sorted by partition key. */
    record Result<T extends CertificateRequest>(List<T> valid, VoteBatch batch, List<CollectionResult<T>> refused) {}

    BatchValidator(Environment environment, NetworkParameters parameters) {
        this.environment = environment;
        this.networkId = parameters.networkId();
        this.validator = new SpendValidator(parameters);
    }

    <T extends CertificateRequest> void validateRequests(
            List<T> requests, CollectionPurpose purpose, Consumer<Result<T>> callback) {
        // In key order, the spends of each shard and ledger partition are adjacent in the vote trees.
        List<T> sorted = new ArrayList<>(requests);
        sorted.sort(BY_PARTITION_KEY);
        int partCount = switch (purpose) {
            case CollectionPurpose.Acceptance _ -> Math.clamp(sorted.size() / MIN_PART_SIZE, 1, MAX_PART_COUNT);
            case CollectionPurpose.Completion _ -> 1;
        };
        SortedMap<Integer, Result<T>> resultsByStartIndex = new TreeMap<>();
        for (int partIndex = 0; partIndex < partCount; partIndex++) {
            int startIndex = sorted.size() * partIndex / partCount;
            List<T> part = sorted.subList(startIndex, sorted.size() * (partIndex + 1) / partCount);
            environment.offload(() -> validatePart(part, purpose), result -> {
                resultsByStartIndex.put(startIndex, result);
                if (resultsByStartIndex.size() == partCount) {
                    callback.accept(partCount == 1 ? result : joinResults(List.copyOf(resultsByStartIndex.values())));
                }
            });
        }
    }

    /** Runs on a worker thread. */
    private <T extends CertificateRequest> Result<T> validatePart(List<T> requests, CollectionPurpose purpose) {
        @Nullable
        RefusalCode[] refusals = validator.validatePayments(
                requests.stream().map(CertificateRequest::getPayment).toList());
        List<T> valid = new ArrayList<>(requests.size());
        List<Payment> payments = new ArrayList<>(requests.size());
        List<CollectionResult<T>> refused = new ArrayList<>();
        for (int index = 0; index < refusals.length; index++) {
            T request = requests.get(index);
            RefusalCode refusal = refusals[index];
            if (refusal == null) {
                valid.add(request);
                payments.add(request.getPayment());
            } else {
                refused.add(new CollectionResult.Refused<>(request, refusal));
            }
        }
        VoteBatch batch = switch (purpose) {
            case CollectionPurpose.Acceptance _ -> VoteBatch.ofPayments(networkId, payments);
            case CollectionPurpose.Completion completion ->
                VoteBatch.ofReversals(networkId, payments, completion.proofs());
        };
        return new Result<>(valid, batch, refused);
    }

    private static <T extends CertificateRequest> Result<T> joinResults(List<Result<T>> parts) {
        List<T> valid = new ArrayList<>();
        List<CollectionResult<T>> refused = new ArrayList<>();
        for (Result<T> part : parts) {
            valid.addAll(part.valid);
            refused.addAll(part.refused);
        }
        return new Result<>(
                valid, VoteBatch.joinBatches(parts.stream().map(Result::batch).toList()), refused);
    }
}
