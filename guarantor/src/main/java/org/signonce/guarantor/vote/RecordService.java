package org.signonce.guarantor.vote;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.signonce.guarantor.member.ReplicaSet;
import org.signonce.guarantor.member.ShardPrimary;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockState;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.protocol.Input;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.OffsetRequest;
import org.signonce.protocol.api.guarantor.RecordPage;
import org.signonce.protocol.api.guarantor.RecordQuery;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/** Serves the public methods that only read. */
public final class RecordService {
    private final Network network;
    private final RecordTable table;
    private final ReplicaSet replicas;

    public RecordService(Network network, RecordTable table, ReplicaSet replicas) {
        this.network = network;
        this.table = table;
        this.replicas = replicas;
    }

    public void start() {
        network.register(
                GuarantorMethods.GET_OFFSETS,
                (_, request, responder) ->
                        respondIfPrimary(request.partitionKey(), responder, () -> getOffsets(request)));
        network.register(
                GuarantorMethods.GET_RECORDS,
                (_, query, responder) -> respondIfPrimary(query.partitionKey(), responder, () -> getRecords(query)));
        network.register(
                GuarantorMethods.GET_FEATURE_LEVEL,
                (_, _, responder) -> responder.respond(GuarantorMethods.FEATURE_LEVEL));
        network.register(GuarantorMethods.GET_ROUTING_TABLE, (_, _, responder) -> {
            RoutingTable routingTable = replicas.getRoutingTable();
            if (routingTable == null) {
                responder.fail(ErrorCode.UNAVAILABLE, "this node has not yet learned the shard map");
            } else {
                responder.respond(routingTable);
            }
        });
    }

    private <R> void respondIfPrimary(long partitionKey, Responder<R> responder, Supplier<R> response) {
        ShardPrimary primary = replicas.findPrimary(partitionKey);
        if (primary == null || primary.isSealed()) {
            responder.fail(ErrorCode.UNAVAILABLE, "this node is not the primary of key " + partitionKey);
        } else {
            responder.respond(response.get());
        }
    }

    private List<Long> getOffsets(OffsetRequest request) {
        List<Long> offsets = new ArrayList<>();
        for (Hash lockId : request.lockIds()) {
            LockState state = table.findLock(LockKey.of(request.partitionKey(), lockId));
            offsets.add(state == null ? 0 : state.getNextOffset());
        }
        return offsets;
    }

    private List<RecordPage> getRecords(RecordQuery query) {
        int maxCount = RecordPage.MAX_RECORDS / query.ranges().size();
        List<RecordPage> pages = new ArrayList<>();
        for (Input range : query.ranges()) {
            LockState state = table.findLock(LockKey.of(query.partitionKey(), range.lockId()));
            pages.add(
                    state == null
                            ? new RecordPage(List.of(), false)
                            : state.listRecords(range.offset(), range.end(), maxCount));
        }
        return pages;
    }
}
