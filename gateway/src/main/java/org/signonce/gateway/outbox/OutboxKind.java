package org.signonce.gateway.outbox;

import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The outboxes of a gateway. Each has its own log, so that long-lived work in one does not retain the other's. */
public enum OutboxKind {
    /** Certificate bundles that await the ledger's receipt. The route is the ledger partition. */
    CERTIFICATES("certificates", 410, 419, 1 << 16);

    private final String logName;
    private final int firstMethodId;
    private final int copyMethodId;
    private final int indexCapacity;

    OutboxKind(String logName, int firstMethodId, int copyMethodId, int indexCapacity) {
        this.logName = logName;
        this.firstMethodId = firstMethodId;
        this.copyMethodId = copyMethodId;
        this.indexCapacity = indexCapacity;
    }

    /** Returns how many unfinished records are indexed in memory, at about 250 bytes each. */
    int getIndexCapacity() {
        return indexCapacity;
    }

    String getLogName() {
        return logName;
    }

    Method<OutboxRecord, Empty> createReplicateMethod() {
        return createMethod(firstMethodId, "replicate", Codec.of(OutboxRecord::readFrom), Empty.CODEC);
    }

    Method<Heartbeat, Empty> createHeartbeatMethod() {
        return createMethod(firstMethodId + 1, "heartbeat", Codec.of(Heartbeat::readFrom), Empty.CODEC);
    }

    Method<OutboxCopyRequest, OutboxCopyPage> createCopyMethod() {
        return createMethod(
                copyMethodId, "scan", Codec.of(OutboxCopyRequest::readFrom), Codec.of(OutboxCopyPage::readFrom));
    }

    private <Q, R> Method<Q, R> createMethod(int id, String verb, Codec<Q> requestCodec, Codec<R> responseCodec) {
        return new Method<>(
                id, "gateway." + verb + "_" + logName, Access.SAME_ORGANIZATION, requestCodec, responseCodec);
    }
}
