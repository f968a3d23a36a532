package org.signonce.client.wallet;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerRestriction;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;

/**
 * Signs and submits the {@linkplain Operation.OwnerOrder orders} of one key, on the event loop. Each order sets a state, so a repetition
 * changes nothing.
 *
 * @param ledger must have {@code signerKey} as its reader key
 */
public record OwnerOrders(LedgerClient ledger, SigningKey signerKey) {
    private static final int RULES_VERSION = 5;
    private static final int CURRENT_STATUS_RULES_VERSION = 6;

    /** Explains the refusal of a recovery key's registration, its replacement or a recovery. */
    public static String describeRefusal(Outcome outcome) {
        return switch (outcome) {
            case UNAUTHORIZED -> "the signing key is not the owner's current recovery key";
            case ALREADY_REGISTERED -> "the owner has another recovery key, and only that key can replace itself";
            case NO_RECOVERY_KEY -> "the ledger knows no recovery key of this owner; check the owner's key";
            case OWNER_FROZEN -> "the key is frozen, and cannot register a recovery key";
            case ALREADY_RECOVERED ->
                "the owner is already recovered to another key, or the new key is itself recovered";
            case INVALID_TERMS -> "the new key must differ from the owner's key";
            default -> "the ledger refused the order: " + outcome.getExternalName();
        };
    }

    /** Returns one decision for each of {@code orders}. */
    public CompletableFuture<List<Decision>> submitOrders(List<? extends Operation.OwnerOrder> orders) {
        List<SignedOperation> operations = orders.stream()
                .map(order -> ledger.signOperation(order, signerKey))
                .toList();
        return Futures.<NetworkPolicy>call(callback -> ledger.getPolicy(callback))
                .thenCompose(policy -> {
                    // A ledger of version 0.4.0 would answer that the order is malformed.
                    if (policy.rulesVersion() < RULES_VERSION) {
                        throw new CallFailedException(
                                ErrorCode.UNAVAILABLE,
                                "this needs ledger rules version %d, got %d; it starts a few batches after every ledger node is upgraded"
                                        .formatted(RULES_VERSION, policy.rulesVersion()));
                    }
                    return Futures.call(callback -> ledger.submitOperations(operations, callback));
                });
    }

    public CompletableFuture<List<Decision>> setRecoveryKey(List<PublicKey> owners, PublicKey recoveryKey) {
        return Futures.run(() -> {
            recoveryKey.requireValidPoint();
            return findSignerLock()
                    .thenCompose(lock -> submitOrders(owners.stream()
                            .map(owner -> new Operation.SetRecoveryKey(owner, recoveryKey, lock.orElse(null)))
                            .toList()));
        });
    }

    /** Combines the answers of all partitions. Fails with {@code NOT_FOUND} if the signer may not read the status. */
    public CompletableFuture<OwnerStatus> fetchStatus(PublicKey owner) {
        return Futures.<OwnerStatus>call(
                        callback -> ledger.getOwnerStatus(LedgerRouting.COORDINATOR_PARTITION, owner, callback))
                .thenCompose(first -> Futures.collect(
                                IntStream.range(1, ledger.getRouting().getPartitionCount())
                                        .mapToObj(partition -> fetchShare(partition, first))
                                        .toList())
                        .thenApply(shares ->
                                shares.stream().flatMap(Optional::stream).reduce(first, OwnerStatus::addPartition)));
    }

    /** A partition other than 0 shows a recovery key only the status of a restricted owner. Any other status has no amounts. */
    private CompletableFuture<Optional<OwnerStatus>> fetchShare(int partition, OwnerStatus first) {
        return Futures.<CallResult<OwnerStatus>>capture(
                        callback -> ledger.getOwnerStatus(partition, first.owner(), callback))
                .thenCompose(result -> {
                    Optional<OwnerStatus> share = result instanceof CallResult.Failure<OwnerStatus> failure
                                    && failure.code() == ErrorCode.NOT_FOUND
                            ? Optional.empty()
                            : Optional.of(result.getOrThrow());
                    return share.map(OwnerStatus::restriction)
                                    .orElse(OwnerRestriction.NONE)
                                    .equals(first.restriction())
                            ? CompletableFuture.completedFuture(share)
                            : fetchCurrentShare(partition, first.owner(), share);
                });
    }

    /** Asks a partition that has not seen the newest order. Before rules version 6 it may lack that query, and {@code share} stands. */
    private CompletableFuture<Optional<OwnerStatus>> fetchCurrentShare(
            int partition, PublicKey owner, Optional<OwnerStatus> share) {
        return Futures.<NetworkPolicy>call(callback -> ledger.getPolicy(partition, callback))
                .thenCompose(policy -> {
                    if (policy.rulesVersion() >= CURRENT_STATUS_RULES_VERSION) {
                        return Futures.<OwnerStatus>call(
                                        callback -> ledger.getCurrentOwnerStatus(partition, owner, callback))
                                .thenApply(Optional::of);
                    }
                    if (share.isEmpty()) {
                        throw new CallFailedException(
                                ErrorCode.UNAVAILABLE,
                                "ledger partition %d does not show the locks of owner=%s yet; retry after the next batch"
                                        .formatted(partition, owner));
                    }
                    return CompletableFuture.completedFuture(share);
                });
    }

    private CompletableFuture<Optional<ProvenLock>> findSignerLock() {
        return Futures.<Registry>call(callback -> ledger.getRegistry(callback))
                .thenCompose(registry -> Futures.collect(registry.committees().stream()
                        .map(committee -> new FundsQuery(committee.id(), signerKey.getPublicKey(), List.of(), 0, 0))
                        .map(query -> Futures.<Funds>call(callback -> ledger.watchFunds(query, callback)))
                        .toList()))
                .thenApply(answers -> answers.stream()
                        .flatMap(funds -> funds.newLocks().stream())
                        .findFirst()
                        .map(status -> new ProvenLock(status.lock(), Objects.requireNonNull(status.proof()))));
    }
}
