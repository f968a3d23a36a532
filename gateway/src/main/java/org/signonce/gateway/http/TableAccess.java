package org.signonce.gateway.http;

import java.util.function.BooleanSupplier;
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

    /** Sends the result of {@code query}, which sees every change that has been answered with status 200. */
    void readTable(Exchange exchange, Supplier<Object> query) {
        refreshTable(exchange, () -> exchange.sendJson(query.get()));
    }

    /**
     * Runs {@code change}, and sends the result of {@code view} once the table is published. A {@code change} that throws {@link
     * ApiException} must have changed nothing.
     */
    void changeTable(Exchange exchange, Runnable change, Supplier<Object> view) {
        refreshTable(exchange, () -> {
            try {
                change.run();
            } catch (ApiException exception) {
                exchange.sendError(exception.getError());
                return;
            }
            replicator.publishChanges(isPublished -> {
                if (isPublished) {
                    exchange.sendJson(view.get());
                } else {
                    exchange.sendError(
                            ApiError.ofUnavailable(
                                    "the gateways that answer enforce the change, but a gateway group has not stored it on two gateways; repeat the request"));
                }
            });
        });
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

    private void refreshTable(Exchange exchange, Runnable onCurrent) {
        if (checkEnabled(exchange)) {
            replicator.refreshTable(isCurrent -> {
                if (isCurrent) {
                    onCurrent.run();
                } else {
                    exchange.sendError(ApiError.ofUnavailable(
                            "no gateway group has two recovered gateways that answer; repeat the request"));
                }
            });
        }
    }
}
