package org.signonce.ledger;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRelay;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.history.DiskSpace;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.LogMirror;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.ledger.replica.HistoryReplica;
import org.signonce.ledger.replica.SnapshotFollower;
import org.signonce.ledger.replica.SnapshotHead;
import org.signonce.ledger.service.AcquirerSubmitters;
import org.signonce.ledger.service.BatchCoordinator;
import org.signonce.ledger.service.BatchParticipant;
import org.signonce.ledger.service.ConflictService;
import org.signonce.ledger.service.LockAdvancer;
import org.signonce.ledger.service.MirrorConflictService;
import org.signonce.ledger.service.Partition;
import org.signonce.ledger.service.PartitionFacts;
import org.signonce.ledger.service.QueryService;
import org.signonce.ledger.service.RecallService;
import org.signonce.ledger.service.ReturnService;
import org.signonce.ledger.service.RevokedKeyService;
import org.signonce.ledger.service.SettlementFeedService;
import org.signonce.ledger.service.SpendFeedService;
import org.signonce.ledger.service.SubmissionQueue;
import org.signonce.ledger.service.SubmissionService;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.Node;
import org.signonce.runtime.access.LedgerFacts;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.Storage;

/** The primary or the mirror of one ledger partition, whichever the network directory lists {@code self} as. */
public final class LedgerNode implements Node {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final LedgerConfig config;
    private final LedgerRouting routing;
    private final SigningKey ledgerKey;
    private final int partitionIndex;
    private final boolean isPrimary;
    private final PartitionFacts facts = new PartitionFacts();
    private @Nullable Partition partition;
    private @Nullable StreamStore store;
    private @Nullable DiskSpace diskSpace;
    private @Nullable HistoryReplica replica;
    private @Nullable SnapshotFollower follower;
    private @Nullable MirrorConflictService mirrorConflicts;
    private boolean isStopped;

    public LedgerNode(
            Environment environment,
            LedgerConfig config,
            NetworkDirectory directory,
            SigningKey ledgerKey,
            Endpoint self) {
        if (!ledgerKey.getPublicKey().equals(directory.parameters().ledgerKey())) {
            throw new IllegalArgumentException("ledgerKey must be the network's ledger key %s, got %s"
                    .formatted(directory.parameters().ledgerKey(), ledgerKey.getPublicKey()));
        }
        this.environment = environment;
        this.config = config;
        this.routing = new LedgerRouting(directory);
        this.ledgerKey = ledgerKey;
        partitionIndex = findPartition(directory, self);
        isPrimary = routing.getPrimary(partitionIndex).equals(self);
    }

    /** Creates the log of a node of a new network. */
    public static void initialize(Storage storage, NetworkDirectory directory, Endpoint self, Runnable onDurable) {
        MirroredLog.create(
                storage,
                List.of(
                        Command.Genesis.of(directory, findPartition(directory, self))
                                .encode(),
                        new Command.ScheduleRules(2, 1).encode(),
                        new Command.ScheduleRules(3, 1).encode(),
                        new Command.ScheduleRules(5, 1).encode(),
                        new Command.ScheduleRules(6, 1).encode()),
                onDurable);
    }

    /** Creates the empty log of a node that lost its disk. It copies the other node's data. */
    public static void initializeReplacement(Storage storage, Runnable onDurable) {
        MirroredLog.create(storage, List.of(), onDurable);
    }

    private static int findPartition(NetworkDirectory directory, Endpoint self) {
        List<NetworkDirectory.LedgerPartition> partitions = directory.ledgerPartitions();
        Arguments.requireInRange("ledger partition count", partitions.size(), 1, SealedBatch.MAX_PARTITIONS);
        return IntStream.range(0, partitions.size())
                .filter(index -> self.equals(partitions.get(index).primary())
                        || self.equals(partitions.get(index).mirror()))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("the network directory lists no ledger node at " + self));
    }

    public LedgerFacts getFacts() {
        return facts;
    }

    @Override
    public void start() {
        NetworkDirectory.LedgerPartition nodes =
                routing.directory().ledgerPartitions().get(partitionIndex);
        store = new StreamStore(
                environment,
                new StreamStore.Setup(
                        routing.directory().parameters().networkId(),
                        partitionIndex,
                        isPrimary,
                        isPrimary ? nodes.mirror() : nodes.primary(),
                        config.archiveDirectory(),
                        config.archiveFileBytes(),
                        config.localHistoryBytes()));
        var relay = new LedgerRelay(environment, routing.directory());
        relay.registerMethods();
        replica = new HistoryReplica(environment, store);
        diskSpace = new DiskSpace(environment, SnapshotHead.SNAPSHOT_NAME);
        diskSpace.refreshPeriodically();
        if (isPrimary) {
            startPrimary(store, replica, diskSpace, relay);
        } else {
            var mirror = new LogMirror(environment, store, diskSpace, replica::markIncomplete);
            follower = new SnapshotFollower(environment, store, replica, mirror);
            follower.start();
            mirrorConflicts = new MirrorConflictService(environment, routing.directory(), store, follower);
            mirrorConflicts.start();
        }
    }

    private void startPrimary(StreamStore streams, HistoryReplica history, DiskSpace space, LedgerRelay relay) {
        long hashSeed = environment.getRandom().nextLong();
        Partition started = new Partition(
                environment,
                new PartitionSetup(routing, partitionIndex, ledgerKey, hashSeed),
                streams,
                history,
                space,
                config.snapshotIntervalBytes());
        partition = started;
        SubmissionQueue submissions = new SubmissionQueue(config.maxBacklogBytes());
        var settlementFeed = new SettlementFeedService(environment, started);
        settlementFeed.register();
        var recalls = new RecallService(environment, started);
        recalls.register();
        var submitters = new AcquirerSubmitters(started);
        SubmissionService submissionService = new SubmissionService(
                environment,
                started,
                submissions,
                settlementFeed,
                recalls,
                submitters,
                space,
                config.maxMerchantAccounts());
        submissionService.register();
        QueryService queries = new QueryService(environment, started, submissions);
        queries.register();
        new RevokedKeyService(environment, started, relay).register();
        new SpendFeedService(environment, started).register();
        new ConflictService(environment, started).register();
        ReturnService returns = new ReturnService(environment, started, submitters);
        returns.register();
        LockAdvancer advancer = new LockAdvancer(environment, started);
        advancer.register();
        NetworkParameters parameters = routing.directory().parameters();
        var windows = new Command.SetWindows(
                config.resolveReversalWindowMillis(parameters), Math.multiplyExact(2, parameters.acceptMarginMillis()));
        new BatchParticipant(
                        environment,
                        started,
                        submissionService,
                        space,
                        config.resolveClaimWindowMillis(parameters),
                        windows)
                .register();
        LedgerMetrics.registerGauges(environment.getMetrics(), started, submissions);
        started.recover(() -> {
            facts.start(environment, started);
            returns.start();
            recalls.start();
            queries.startIndexing();
            advancer.sendAdvances();
            if (partitionIndex == LedgerRouting.COORDINATOR_PARTITION) {
                new BatchCoordinator(environment, started)
                        .start(
                                Objects.requireNonNull(config.genesisMinBond()),
                                Objects.requireNonNull(config.genesisAcquirers()));
            }
        });
    }

    /** A node with a new disk serves before it is ready: while it copies the history, the peer must stay up. */
    @Override
    public @Nullable String findUnreadyReason() {
        if (diskSpace != null && diskSpace.getLevel() == DiskSpace.Level.EXHAUSTED) {
            return "the disk is nearly full; add space, or set archive_directory";
        }
        boolean isServing = partition != null ? partition.isAvailable() : follower != null && follower.hasCaughtUp();
        if (!isServing) {
            return "replaying the log, or waiting for the other node of partition " + partitionIndex;
        }
        return replica != null && replica.isComplete()
                ? null
                : "waiting for the archive, or copying the history from the other node of partition " + partitionIndex;
    }

    @Override
    public Map<String, Object> getStatus() {
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("partition", partitionIndex);
        status.put("replica", isPrimary ? "primary" : "mirror");
        if (store != null && replica != null) {
            status.put("log_bytes", store.getLog().getDurablePosition());
            status.putAll(replica.getStatus());
        }
        if (mirrorConflicts != null) {
            status.put("is_index_current", mirrorConflicts.isIndexCurrent());
        }
        if (diskSpace != null) {
            status.put("disk_space", diskSpace.getLevel().name().toLowerCase(Locale.ROOT));
        }
        if (partition != null) {
            status.putAll(LedgerMetrics.describe(partition));
        }
        return status;
    }

    /** Stops taking requests and waits, for a bounded time, until those in progress have their answers. */
    @Override
    public void stop(Runnable onStopped) {
        if (partition == null) {
            finishStop(onStopped);
            return;
        }
        Cancellable timeout = environment.schedule(STOP_TIMEOUT, () -> finishStop(onStopped));
        partition.stop(() -> {
            timeout.cancel();
            finishStop(onStopped);
        });
    }

    private void finishStop(Runnable onStopped) {
        if (!isStopped) {
            isStopped = true;
            onStopped.run();
        }
    }
}
