package org.signonce.watchtower;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRelay;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.watchtower.VoteReport;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.Node;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.Storage;

/** Detects equivocation in the votes that gateways report, and publishes the evidence. */
public final class WatchtowerNode implements Node {
    /** The ledger has this fraction of the index, and so have all untrusted callers together, and all statements. */
    private static final int PUBLIC_SHARE_DIVISOR = 16;

    /** This fraction of an acquirer's share holds its {@link UncertifiedVotes}. */
    private static final int UNCERTIFIED_SHARE_DIVISOR = 8;

    private static final int MAX_VERIFYING_SUBMISSIONS = 64;
    private static final int MAX_DEFERRED_EVIDENCE = 4096;

    private final Environment environment;
    private final WatchtowerConfig config;
    private final NetworkId networkId;
    private final OperatorTable operators = new OperatorTable();
    private final Map<String, ReportSource> trustedSources = new LinkedHashMap<>();
    private final ReportSource publicSource;

    /** Any owner can cause statements, so they take no space from votes. */
    private final ReportSource statementSource;

    private final Map<ReportSource, VoteLog> voteLogs = new LinkedHashMap<>();
    private final Map<ReportSource, UncertifiedVotes> uncertifiedVotes = new LinkedHashMap<>();
    private final VoteIndex index;
    private final LedgerLink ledger;
    private final LedgerRelay relay;
    private final OverlapDetector detector;
    private final PublicReportQueue publicReports;
    private final StorageScrubber scrubber;
    private final CommitteeStore committees;

    /** Evidence against keys of which the ledger may not have told this node yet, oldest first. */
    private final ArrayDeque<Evidence> deferredEvidence = new ArrayDeque<>();

    private @Nullable EvidenceStore feed;
    private int verifyingSubmissionCount;

    public WatchtowerNode(Environment environment, WatchtowerConfig config, NetworkDirectory directory) {
        this.environment = environment;
        this.config = config;
        this.networkId = directory.parameters().networkId();
        operators.addCommittees(directory.committees());
        long indexBytes = Math.min(config.maxIndexBytes(), Runtime.getRuntime().maxMemory() / 4 * 3);
        long publicBytes = indexBytes / PUBLIC_SHARE_DIVISOR;
        this.publicSource = new ReportSource("public", publicBytes);
        this.statementSource = new ReportSource("statements", publicBytes);
        List<String> acquirers = directory.gatewayGroups().stream()
                .map(group -> group.members().getFirst().organization())
                .distinct()
                .toList();
        long acquirerBytes = (indexBytes - 3 * publicBytes) / Math.max(1, acquirers.size());
        long uncertifiedBytes = acquirerBytes / UNCERTIFIED_SHARE_DIVISOR;
        for (String acquirer : acquirers) {
            trustedSources.put(acquirer, new ReportSource(acquirer, acquirerBytes - uncertifiedBytes));
        }
        for (NetworkDirectory.LedgerPartition partition : directory.ledgerPartitions()) {
            trustedSources.computeIfAbsent(
                    partition.primary().organization(), name -> new ReportSource(name, publicBytes));
        }
        this.index = new VoteIndex(environment.getRandom().nextLong(), config.maxRetentionMillis() / getTickMillis());
        this.relay = new LedgerRelay(environment, directory);
        this.committees = new CommitteeStore(environment.getStorage());
        this.ledger = new LedgerLink(environment, directory, this::addCommittees, this::addEvidence);
        this.detector = new OverlapDetector(
                environment,
                directory,
                operators,
                index,
                this::addEvidence,
                (source, entry) -> Objects.requireNonNull(voteLogs.get(source)).appendEntry(entry));
        for (String acquirer : acquirers) {
            uncertifiedVotes.put(
                    trustedSources.get(acquirer),
                    new UncertifiedVotes(detector, new ReportSource(acquirer, uncertifiedBytes)));
        }
        index.setEvictionListener(bundle -> {
            UncertifiedVotes retained = uncertifiedVotes.get(bundle.source());
            if (retained != null) {
                retained.addEvicted(bundle);
            }
        });
        this.publicReports = new PublicReportQueue(environment, networkId, detector, publicSource);
        this.scrubber = new StorageScrubber(environment, this::repairLog);
    }

    /** Creates the evidence log. A replacement needs nothing else: it reads earlier evidence from the ledger. */
    public static void initialize(Storage storage) {
        storage.createLog(EvidenceStore.LOG_NAME).close(() -> {});
    }

    @Override
    public void start() {
        EvidenceStore openedFeed = new EvidenceStore(environment, networkId, config.maxEvidencePerOperator());
        feed = openedFeed;
        // The previous process may have stopped between publishing a conviction and submitting it.
        openedFeed.listConvictions().forEach(this::convictOperator);
        operators.addCommittees(committees.loadCommittees(networkId));
        restoreIndex();
        ledger.start();
        scrubber.start();
        scheduleTick();

        Network network = environment.getNetwork();
        relay.registerMethods();
        network.register(
                WatchtowerMethods.GET_FEATURE_LEVEL,
                (_, _, responder) -> responder.respond(WatchtowerMethods.FEATURE_LEVEL));
        network.register(WatchtowerMethods.REPORT_VOTES, this::handleReport);
        network.register(WatchtowerMethods.READ_FEED, (_, query, responder) -> openedFeed.read(query, responder));

        network.register(WatchtowerMethods.REPORT_STATEMENTS, this::handleStatements);
        network.register(
                WatchtowerMethods.SUBMIT_EVIDENCE, (_, evidence, responder) -> handleEvidence(evidence, responder));

        Metrics metrics = environment.getMetrics();
        metrics.registerGauge("signonce_watchtower_index_bytes", "Memory of the vote index.", this::getIndexedBytes);
        metrics.registerGauge("signonce_watchtower_evidence", "Entries of the feed.", openedFeed::getEvidenceCount);
    }

    @Override
    public @Nullable String findUnreadyReason() {
        return feed == null ? "the watchtower has not started" : null;
    }

    @Override
    public Map<String, Object> getStatus() {
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("indexed_ranges", index.getEntryCount());
        status.put("index_bytes", getIndexedBytes());
        status.put("evidence_count", getFeed().getEvidenceCount());
        status.put(
                "convicted_operators",
                getFeed().listConvictions().stream()
                        .map(evidence -> evidence.operator().toString())
                        .toList());
        status.put("damaged_files", scrubber.getDamagedFiles());
        return status;
    }

    @Override
    public void stop(Runnable onStopped) {
        Runnable onDurable = onStopped;
        for (VoteLog log : voteLogs.values()) {
            Runnable next = onDurable;
            onDurable = () -> log.awaitDurable(next);
        }
        getFeed().awaitDurable(onDurable);
    }

    private void restoreIndex() {
        Map<String, ReportSource> sourcesByLogName = new LinkedHashMap<>();
        sourcesByLogName.put("public-votes", publicSource);
        sourcesByLogName.put("statements", statementSource);
        trustedSources.values().forEach(source -> sourcesByLogName.put(formatLogName(source), source));
        uncertifiedVotes.forEach((source, retained) ->
                sourcesByLogName.put("uncertified-" + formatLogName(source), retained.getTarget()));
        long lastTick = 0;
        for (Map.Entry<String, ReportSource> named : sourcesByLogName.entrySet()) {
            var log = new VoteLog(environment, named.getKey());
            voteLogs.put(named.getValue(), log);
            lastTick = Math.max(
                    lastTick, log.replayEntries(networkId, entry -> detector.restoreEntry(named.getValue(), entry)));
        }
        index.setTick(lastTick);
    }

    /** An organization's name need not be a valid log name. */
    private static String formatLogName(ReportSource source) {
        return "votes-" + UUID.nameUUIDFromBytes(source.name.getBytes(StandardCharsets.UTF_8));
    }

    private void repairLog(String name, long position) {
        voteLogs.values().stream()
                .filter(log -> log.getName().equals(name))
                .findFirst()
                .ifPresentOrElse(VoteLog::discardRecords, () -> getFeed().repairLog(position));
    }

    private void handleReport(Caller caller, VoteReport report, Responder<Empty> responder) {
        ReportSource source = trustedSources.get(caller.organization());
        if (source == null) {
            if (!publicSource.hasCapacity() || !publicReports.tryAdd(caller.connectionId(), report, responder)) {
                refuseReport(publicSource, responder);
            }
            return;
        }
        if (!source.hasCapacity()) {
            refuseReport(source, responder);
            return;
        }
        try {
            detector.addTrusted(source, report);
            responder.respond(Empty.INSTANCE);
        } catch (DecodeException exception) {
            responder.fail(ErrorCode.MALFORMED, "invalid certificate bundle: " + exception.getMessage());
        }
    }

    private void handleStatements(Caller caller, List<Statement> statements, Responder<Empty> responder) {
        if (!trustedSources.containsKey(caller.organization())) {
            responder.fail(ErrorCode.INVALID_ARGUMENT, "only gateways and the ledger report statements");
        } else if (statementSource.hasCapacity()) {
            detector.addStatements(statementSource, statements);
            responder.respond(Empty.INSTANCE);
        } else {
            refuseReport(statementSource, responder);
        }
    }

    private void refuseReport(ReportSource source, Responder<Empty> responder) {
        environment
                .getMetrics()
                .getCounter(
                        "signonce_watchtower_refused_reports_total",
                        "Vote reports refused because their source had used its share.",
                        "source",
                        source.name)
                .increment();
        responder.fail(ErrorCode.OVERLOADED, "source " + source.name + " has used its share of the watchtower");
    }

    private void handleEvidence(Evidence evidence, Responder<Empty> responder) {
        if (!operators.isRegistered(evidence.operator())) {
            responder.fail(ErrorCode.INVALID_ARGUMENT, "operator " + evidence.operator() + " is in no committee");
            return;
        }
        if (verifyingSubmissionCount >= MAX_VERIFYING_SUBMISSIONS) {
            responder.fail(ErrorCode.OVERLOADED, "too much evidence awaits verification");
            return;
        }
        verifyingSubmissionCount++;
        environment.offload(evidence::verify, valid -> {
            verifyingSubmissionCount--;
            if (valid) {
                addEvidence(evidence);
                getFeed().awaitDurable(() -> responder.respond(Empty.INSTANCE));
            } else {
                responder.fail(ErrorCode.INVALID_ARGUMENT, "the spends do not conflict, or a vote is invalid");
            }
        });
    }

    /** Anyone can make a key and equivocate with it, so only a registered operator's evidence is stored. */
    private void addEvidence(Evidence verified) {
        if (!operators.isRegistered(verified.operator())) {
            deferredEvidence.addLast(verified);
            if (deferredEvidence.size() > MAX_DEFERRED_EVIDENCE) {
                deferredEvidence.removeFirst();
            }
        } else if (getFeed().add(verified)) {
            convictOperator(verified);
        }
    }

    private void addCommittees(List<Committee> listed) {
        committees.storeIfNewer(listed);
        operators.addCommittees(listed);
        for (int count = deferredEvidence.size(); count > 0; count--) {
            addEvidence(deferredEvidence.removeFirst());
        }
    }

    private void convictOperator(Evidence verified) {
        operators.addConviction(verified.operator());
        ledger.submitEvidence(verified);
    }

    private void scheduleTick() {
        environment.schedule(Duration.ofMillis(getTickMillis()), () -> {
            index.advanceTick();
            voteLogs.forEach((source, log) -> log.deleteBeforeTick(index.getOldestTick(source)));
            scheduleTick();
        });
    }

    private long getTickMillis() {
        return Math.ceilDiv(config.retentionMillis(), VoteIndex.TICKS_PER_RETENTION);
    }

    private long getIndexedBytes() {
        return publicSource.indexedBytes
                + statementSource.indexedBytes
                + trustedSources.values().stream()
                        .mapToLong(source -> source.indexedBytes)
                        .sum();
    }

    private EvidenceStore getFeed() {
        return Objects.requireNonNull(feed, "the watchtower is not started");
    }
}
