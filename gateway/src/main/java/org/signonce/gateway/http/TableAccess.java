package org.signonce.gateway.http;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.signonce.gateway.replication.TableReplicator;
import org.signonce.gateway.table.VersionedTable;

/**
 * Runs a request against the acquirer's replicated table.
 *
 * @param isEnabled whether every gateway of the acquirer enforces the table
 */
record TableAccess(VersionedTable table, TableReplicator replicator, BooleanSupplier isEnabled) {
    /** Bounds the heap, at about 350 bytes for each entry. */
    private static final int MAX_ENTRIES = 500_000;

    static final ApiError UNDECIDED = ApiError.ofUnavailable(
            "this attempt changed nothing: the first gateway group has not decided its ID, or another request is taking that ID or one of its references; repeat the request");

    /** Sends the result of {@code query}, which sees every change that has been answered with status 200. */
    void readTable(Exchange exchange, Supplier<Object> query) {
        refreshTable(exchange, () -> exchange.sendJson(query.get()));
    }

    /**
     * Runs {@code change}, and then {@code onPublished} once the table is published. A {@code change} that throws {@link ApiException} must
     * have changed nothing.
     *
     * @param isRevocation whether every gateway must have the change or have lost its lease
     */
    void changeTable(Exchange exchange, boolean isRevocation, Runnable change, Runnable onPublished) {
        refreshTable(exchange, () -> {
            change.run();
            publishTable(exchange, isRevocation, onPublished);
        });
    }

    void publishTable(Exchange exchange, boolean isRevocation, Runnable onPublished) {
        Consumer<Boolean> callback = isPublished -> {
            if (isPublished) {
                onPublished.run();
            } else {
                exchange.sendError(
                        ApiError.ofUnavailable(
                                "the gateways that answer enforce the request's outcome, but a gateway group has not stored it on two gateways; repeat the request"));
            }
        };
        if (isRevocation) {
            replicator.publishRevocations(callback);
        } else {
            replicator.publishChanges(callback);
        }
    }

    void requireCapacity() {
        if (table.getEntryCount() >= MAX_ENTRIES) {
            throw new ApiException(new ApiError(
                    409,
                    "limit_reached",
                    "the acquirer's registry has %d entries, and takes only revocations and deletions"
                            .formatted(MAX_ENTRIES),
                    null,
                    false));
        }
    }

    /** Returns true, or sends an error. */
    boolean checkEnabled(Exchange exchange) {
        boolean isUpgraded = isEnabled.getAsBoolean();
        if (!isUpgraded) {
            exchange.sendError(
                    ApiError.ofUnavailable("this request needs every gateway of the acquirer to run release 0.5.0"));
        }
        return isUpgraded;
    }

    /** Runs {@code onCurrent} if the table is current and the request's key is still valid in it. It may throw {@link ApiException}. */
    void refreshTable(Exchange exchange, Runnable onCurrent) {
        if (checkEnabled(exchange)) {
            replicator.refreshTable(isCurrent -> {
                if (!isCurrent) {
                    exchange.sendError(ApiError.ofUnavailable(
                            "no gateway group has two recovered gateways that answer; repeat the request"));
                } else if (exchange.checkKey()) {
                    try {
                        onCurrent.run();
                    } catch (ApiException exception) {
                        exchange.sendError(exception.getError());
                    }
                }
            });
        }
    }
}
