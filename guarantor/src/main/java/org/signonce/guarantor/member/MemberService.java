package org.signonce.guarantor.member;

import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.store.LockPage;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.RangeSummary;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/** Serves {@link MemberMethods}. */
public final class MemberService {
    private static final long MAX_PENDING_LOG_BYTES = 64 << 20;

    private final Environment environment;
    private final GuarantorConfig config;
    private final LockStore store;
    private final ReplicaSet replicas;

    public MemberService(Environment environment, GuarantorConfig config, LockStore store, ReplicaSet replicas) {
        this.environment = environment;
        this.config = config;
        this.store = store;
        this.replicas = replicas;
    }

    public void start() {
        Network network = environment.getNetwork();
        network.register(MemberMethods.STATUS, (_, _, responder) -> responder.respond(replicas.getStatus()));
        network.register(MemberMethods.REPLICATE, (_, request, responder) -> handleReplicate(request, responder));
        network.register(MemberMethods.SETTLE, (_, request, responder) -> handleSettle(request, responder));
        network.register(MemberMethods.INSPECT, (_, shard, responder) -> responder.respond(replicas.getState(shard)));
        network.register(MemberMethods.SEAL, (_, shard, responder) -> responder.respond(replicas.seal(shard)));
        network.register(MemberMethods.READ_PAGE, (_, request, responder) -> responder.respond(readPage(request)));
        network.register(MemberMethods.GET_FORMAT_STATE, (_, _, responder) -> responder.respond(true));
        network.register(
                MemberMethods.COPY,
                (_, request, responder) -> replicas.getCopySessions().runStep(request, responder));
        network.register(MemberMethods.INSTALL, (_, request, responder) -> handleInstall(request, responder));
        network.register(MemberMethods.PUBLISH_MAP, (_, map, responder) -> {
            replicas.applyMap(map);
            responder.respond(Empty.INSTANCE);
        });
    }

    private void handleReplicate(ReplicateRequest request, Responder<Empty> responder) {
        Replica replica = replicas.findReplica(request.shardId());
        if (replica == null || replica.isSealed() || !request.members().contains(replicas.getSelf())) {
            refuseWrite(request.shardId(), responder);
            return;
        }
        replica.raiseCommittedFloor(request.committedFloorMillis());
        writeEntry(replica, request.entry(), responder);
    }

    private void handleSettle(SettleRequest request, Responder<Empty> responder) {
        Replica replica = replicas.findReplica(request.shardId());
        if (replica == null || replica.isSealed()) {
            refuseWrite(request.shardId(), responder);
        } else {
            writeEntry(replica, request.entry(), responder);
        }
    }

    private void writeEntry(Replica replica, LogEntry entry, Responder<Empty> responder) {
        if (store.getPendingBytes() > MAX_PENDING_LOG_BYTES) {
            responder.fail(ErrorCode.OVERLOADED, store.getPendingBytes() + " log bytes await fsync");
            return;
        }
        store.write(entry);
        store.awaitDurable(() -> {
            if (replica.isSealed()) {
                refuseWrite(replica.getShardId(), responder);
            } else {
                responder.respond(Empty.INSTANCE);
            }
        });
    }

    private void refuseWrite(ShardId shardId, Responder<Empty> responder) {
        responder.fail(
                ErrorCode.FAILED_PRECONDITION,
                "%s is not an unsealed member of shard %s".formatted(replicas.getSelf(), shardId));
    }

    private LockPageResponse readPage(LockPageRequest request) {
        MemberState state = replicas.getState(request.parent());
        RecordTable table = store.getTable();
        int pageBytes = config.pageBytes() * (state == MemberState.SERVING ? 1 : GuarantorConfig.SEALED_PAGE_FACTOR);
        LockPage page = store.readPage(request.range(), request.afterSequence(), request.cursor(), pageBytes);
        RangeSummary summary = page.next() == null && state != MemberState.SERVING
                ? table.summarize(request.range(), request.floorMillis())
                : null;
        return new LockPageResponse(replicas.getSelf(), state, table.getSequence(), page, summary);
    }

    private void handleInstall(InstallRequest request, Responder<Member> responder) {
        String refusal = replicas.install(request);
        if (refusal == null) {
            store.awaitDurable(() -> responder.respond(replicas.getSelf()));
        } else {
            responder.fail(ErrorCode.FAILED_PRECONDITION, refusal);
        }
    }
}
