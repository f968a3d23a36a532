package org.signonce.guarantor.member;

import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.store.LockPage;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.RangeSummary;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.SlicedPageReader;
import org.signonce.guarantor.store.TableBudget;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/** Serves {@link MemberMethods}. */
public final class MemberService {
    private static final long MAX_PENDING_LOG_BYTES = 64 << 20;
    private static final int SETTLEMENTS_PER_SLICE = 256;

    /** Ends a page that finds few changes, or that a busy event loop delays, long before its caller's timeout. */
    private static final long MAX_PAGE_MILLIS = 100;

    private final Environment environment;
    private final GuarantorConfig config;
    private final LockStore store;
    private final ReplicaSet replicas;
    private final TableLevelReporter levelReporter;

    public MemberService(Environment environment, GuarantorConfig config, LockStore store, ReplicaSet replicas) {
        this.environment = environment;
        this.config = config;
        this.store = store;
        this.replicas = replicas;
        this.levelReporter = new TableLevelReporter(environment, store, replicas);
    }

    public void start() {
        Network network = environment.getNetwork();
        network.register(MemberMethods.STATUS, (_, _, responder) -> responder.respond(replicas.getStatus()));
        network.register(MemberMethods.REPLICATE, (_, request, responder) -> handleReplicate(request, responder));
        network.register(MemberMethods.SETTLE, (_, request, responder) -> handleSettle(request, responder));
        network.register(MemberMethods.INSPECT, (_, shard, responder) -> responder.respond(replicas.getState(shard)));
        network.register(MemberMethods.SEAL, (_, shard, responder) -> responder.respond(replicas.seal(shard)));
        network.register(MemberMethods.READ_PAGE, (_, request, responder) -> handleReadPage(request, responder));
        network.register(MemberMethods.GET_FORMAT_STATE, (_, _, responder) -> responder.respond(true));
        network.register(
                MemberMethods.COPY,
                (_, request, responder) -> replicas.getCopySessions().runStep(request, responder));
        network.register(MemberMethods.INSTALL, (_, request, responder) -> handleInstall(request, responder));
        network.register(
                MemberMethods.GET_DELAYS,
                (_, _, responder) ->
                        responder.respond(replicas.getDelayMeter().createReport(computeMaxCopiedLockCount())));
        network.register(
                MemberMethods.GET_INSTALL_SEQUENCE,
                (_, request, responder) -> handleGetInstallSequence(request, responder));
        network.register(
                MemberMethods.SUMMARIZE_CHANGES, (_, request, responder) -> handleSummarizeChanges(request, responder));
        network.register(
                MemberMethods.REPORT_TABLE_LEVEL, (_, report, responder) -> handleTableLevel(report, responder));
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
        replicas.getDelayMeter().recordReplication();
        replica.raiseCommittedFloor(request.committedFloorMillis());
        if (!refuseIfOverloaded(responder)) {
            store.write(request.entry());
            levelReporter.reportIfFuller();
            store.awaitDurable(() -> acknowledgeWrite(replica, responder));
        }
    }

    private void handleTableLevel(TableLevelReport report, Responder<Empty> responder) {
        Replica replica = replicas.findReplica(report.shardId());
        ShardPrimary primary = replica == null ? null : replica.getPrimary();
        if (primary != null) {
            primary.recordBackupLevel(report.level());
        }
        responder.respond(Empty.INSTANCE);
    }

    private void handleSettle(SettleRequest request, Responder<Empty> responder) {
        Replica replica = replicas.findReplica(request.shardId());
        if (replica == null) {
            refuseWrite(request.shardId(), responder);
        } else if (!refuseIfOverloaded(responder)) {
            writeSettlements(replica, request.entry(), 0, responder);
        }
    }

    /** The settlements of different locks are independent, so a seal may interrupt them. */
    private void writeSettlements(
            Replica replica, LogEntry.Settlements entry, int startIndex, Responder<Empty> responder) {
        environment.executeInBackground(() -> {
            if (replica.isSealed()) {
                refuseWrite(replica.getShardId(), responder);
                return;
            }
            int endIndex = Math.min(entry.locks().size(), startIndex + SETTLEMENTS_PER_SLICE);
            store.writeInBackground(
                    new LogEntry.Settlements(entry.timeSeconds(), entry.locks().subList(startIndex, endIndex)));
            if (endIndex < entry.locks().size()) {
                writeSettlements(replica, entry, endIndex, responder);
            } else {
                store.awaitDurableInBackground(() -> acknowledgeWrite(replica, responder));
            }
        });
    }

    private boolean refuseIfOverloaded(Responder<Empty> responder) {
        boolean isOverloaded = store.getPendingBytes() > MAX_PENDING_LOG_BYTES;
        if (isOverloaded) {
            responder.fail(ErrorCode.OVERLOADED, store.getPendingBytes() + " log bytes await fsync");
        }
        return isOverloaded;
    }

    private void acknowledgeWrite(Replica replica, Responder<Empty> responder) {
        if (replica.isSealed()) {
            refuseWrite(replica.getShardId(), responder);
        } else {
            responder.respond(Empty.INSTANCE);
        }
    }

    private void refuseWrite(ShardId shardId, Responder<Empty> responder) {
        responder.fail(
                ErrorCode.FAILED_PRECONDITION,
                "%s is not an unsealed member of shard %s".formatted(replicas.getSelf(), shardId));
    }

    private void handleReadPage(LockPageRequest request, Responder<LockPageResponse> responder) {
        var reader = new SlicedPageReader(
                store, request.range(), request.afterSequence(), request.cursor(), config.pageBytes());
        readNextSlice(
                request,
                reader,
                store.getTable().getSequence(),
                environment.getMonotonicMillis() + MAX_PAGE_MILLIS,
                responder);
    }

    /** The page of a shard that votes is read in the background. Any other is read at once, because its successor waits. */
    private void readNextSlice(
            LockPageRequest request,
            SlicedPageReader reader,
            long startSequence,
            long deadlineMillis,
            Responder<LockPageResponse> responder) {
        if (!replicas.isServing(request.parent())) {
            responder.respond(readWholePage(request));
            return;
        }
        LockPage page = reader.readSlice(/* isLast= */ environment.getMonotonicMillis() >= deadlineMillis);
        if (page == null) {
            environment.executeInBackground(
                    () -> readNextSlice(request, reader, startSequence, deadlineMillis, responder));
        } else {
            responder.respond(new LockPageResponse(replicas.getSelf(), MemberState.SERVING, startSequence, page, null));
        }
    }

    private LockPageResponse readWholePage(LockPageRequest request) {
        RecordTable table = store.getTable();
        int pageBytes = config.pageBytes() * GuarantorConfig.SEALED_PAGE_FACTOR;
        LockPage page = store.readPage(request.range(), request.afterSequence(), request.cursor(), pageBytes);
        RangeSummary summary = page.next() == null ? table.summarize(request.range(), request.floorMillis()) : null;
        return new LockPageResponse(
                replicas.getSelf(), replicas.getState(request.parent()), table.getSequence(), page, summary);
    }

    /** A larger shard gets a standby copy if it fits, and waits for that. */
    private long computeMaxCopiedLockCount() {
        long freeBytes = TableBudget.getSoftLimitBytes(config.maxTableBytes())
                - store.getTable().getLiveBytes();
        return Math.clamp(freeBytes / StandbyService.ESTIMATED_LOCK_BYTES, 0, config.standbyMinLockCount());
    }

    private void handleGetInstallSequence(InstallSequenceRequest request, Responder<Long> responder) {
        Replica replica = replicas.findReplica(request.child().getId());
        if (replica != null
                && request.child().members().contains(replicas.getSelf())
                && replica.hasParent(request.parentId())) {
            responder.respond(replica.getInstallSequence());
        } else {
            responder.fail(
                    ErrorCode.FAILED_PRECONDITION,
                    "%s has not installed shard %s as the successor of %s"
                            .formatted(replicas.getSelf(), request.child().getId(), request.parentId()));
        }
    }

    private void handleSummarizeChanges(ChangeSummaryRequest request, Responder<RangeSummary> responder) {
        if (request.source().equals(replicas.getSelf())) {
            responder.respond(store.getTable().summarizeChanges(request.range(), request.afterSequence()));
        } else {
            responder.fail(
                    ErrorCode.FAILED_PRECONDITION,
                    "this process is %s, not %s".formatted(replicas.getSelf(), request.source()));
        }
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
