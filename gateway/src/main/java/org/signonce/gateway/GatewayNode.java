package org.signonce.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRelay;
import org.signonce.client.receiver.Receiver;
import org.signonce.client.receiver.ReceiverOptions;
import org.signonce.gateway.admission.AdmissionControl;
import org.signonce.gateway.admission.ReturnBudget;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.gateway.deferred.DeferredService;
import org.signonce.gateway.health.HealthReporter;
import org.signonce.gateway.health.WeightTable;
import org.signonce.gateway.hold.CaptureService;
import org.signonce.gateway.lane.LaneRouter;
import org.signonce.gateway.lane.PaymentForwarder;
import org.signonce.gateway.lane.ReversalForwarder;
import org.signonce.gateway.migration.CompletionOutboxDrainer;
import org.signonce.gateway.migration.CompletionOutboxPeer;
import org.signonce.gateway.migration.DiscardLog;
import org.signonce.gateway.migration.FingerprintLogImporter;
import org.signonce.gateway.migration.MixedGroupTransport;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.payment.PaymentService;
import org.signonce.gateway.payment.RetryResolver;
import org.signonce.gateway.registry.EarlyReversals;
import org.signonce.gateway.registry.LedgerUpgradeMonitor;
import org.signonce.gateway.registry.MerchantRegistry;
import org.signonce.gateway.replication.AcquirerGroups;
import org.signonce.gateway.replication.ClaimElection;
import org.signonce.gateway.replication.GatewayRecovery;
import org.signonce.gateway.replication.GroupMembership;
import org.signonce.gateway.replication.GroupStateSynchronizer;
import org.signonce.gateway.replication.PaymentIdHomes;
import org.signonce.gateway.replication.ReversalAnnouncer;
import org.signonce.gateway.replication.RevokedKeyReplica;
import org.signonce.gateway.reversal.RecallPoller;
import org.signonce.gateway.reversal.ReleaseService;
import org.signonce.gateway.reversal.ReversalService;
import org.signonce.gateway.rpc.GatewayRpcServer;
import org.signonce.gateway.settlement.CertificateSubmitter;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.gateway.store.CertificateStore;
import org.signonce.gateway.store.Fingerprints;
import org.signonce.gateway.store.Outbox;
import org.signonce.gateway.store.PaymentIdLimits;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.gateway.store.RecentReversals;
import org.signonce.protocol.Committee;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.Node;
import org.signonce.runtime.access.AnnouncementRelay;
import org.signonce.runtime.access.AnnouncementReplica;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.Storage;

/** One gateway process: it wires the receiver, the outboxes and the services, and serves the binary protocol. */
public final class GatewayNode implements Node {
    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(20);
    private static final long MAX_DRAIN_MILLIS = 2_000;

    /** A paused peer counts as missing only after 1 s, and later on an overloaded machine. */
    private static final long MAX_HAND_OVER_MILLIS = 5_000;

    private final Environment environment;
    private final GatewayConfig config;
    private final NetworkDirectory directory;
    private final Endpoint self;
    private final AcquirerSecrets secrets;
    private final TokenAuthority tokens;
    private final int groupIndex;
    private final List<Consumer<String>> logRepairers = new ArrayList<>();

    private BooleanSupplier isLedgerUpgraded = () -> false;
    private @Nullable Components components;
    private @Nullable StorageScrubber scrubber;
    private @Nullable CaptureService captures;
    private @Nullable DeferredService deferredTaps;

    private record Components(
            Receiver receiver,
            GatewayRecovery recovery,
            MerchantRegistry merchants,
            AdmissionControl admission,
            Outbox certificateOutbox,
            CompletionOutboxDrainer formerCompletions,
            CertificateStore certificates,
            PaymentIdStore paymentIds,
            PaymentIdHomes homes,
            PaymentService payments,
            ReversalService reversals,
            SettlementService settlements,
            PaymentForwarder paymentForwarder,
            ReversalForwarder reversalForwarder) {}

    /** {@code self} must be a member of one of the directory's gateway groups. */
    public GatewayNode(
            Environment environment,
            GatewayConfig config,
            NetworkDirectory directory,
            Endpoint self,
            AcquirerSecrets secrets) {
        this.environment = environment;
        this.config = config;
        this.directory = directory;
        this.self = self;
        this.secrets = secrets;
        this.tokens = new TokenAuthority(secrets.tokenSecret());
        this.groupIndex = IntStream.range(0, directory.gatewayGroups().size())
                .filter(index -> directory.gatewayGroups().get(index).members().contains(self))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(self + " is in none of the gateway groups"));
        int memberCount = directory.gatewayGroups().get(groupIndex).members().size();
        if (!config.memberSites().isEmpty() && config.memberSites().size() != memberCount) {
            throw new IllegalArgumentException(
                    "member_sites must have one site for each of the group's %d members, got %s"
                            .formatted(memberCount, config.memberSites()));
        }
    }

    /** Creates the logs in an empty data directory. A replacement needs no more, because it copies the rest from its peers. */
    public static void initialize(Storage storage) {
        Outbox.initialize(storage);
    }

    @Override
    public void start() {
        NetworkId networkId = directory.parameters().networkId();
        AcquirerGroups groups = AcquirerGroups.of(directory, self);
        GroupMembership membership = groups.getMembership();
        List<Endpoint> peers = membership.listPeers();
        Receiver receiver = new Receiver(
                environment,
                directory,
                new ReceiverOptions(
                        config.askAllGuarantors(),
                        config.minHedgeDelayMillis(),
                        config.maxHedgeDelayMillis(),
                        peers,
                        config.minQuorumOverlap()));
        new AnnouncementReplica(environment, directory, receiver.getAnnouncements()).start();
        AnnouncementRelay.start(environment, directory, self, receiver.getAnnouncements());
        RevokedKeyReplica.start(environment, networkId, receiver);
        LedgerClient ledger = createLedgerClient(environment, Duration.ZERO);

        AdmissionControl admission = new AdmissionControl(environment, config);
        RecentReversals recentReversals = new RecentReversals();
        SequencedMap<Endpoint, Integer> sitesByPeer = membership.numberPeerSites(config.memberSites());
        Outbox certificateOutbox = new Outbox(environment, networkId, config, sitesByPeer);

        PaymentIdStore paymentIds = new PaymentIdStore(
                environment,
                networkId,
                PaymentIdLimits.forHeap(Runtime.getRuntime().maxMemory()));
        FingerprintLogImporter.importLog(environment.getStorage(), networkId, paymentIds);
        var ledgerUpgrade = new LedgerUpgradeMonitor(environment, ledger);
        ledgerUpgrade.start();
        isLedgerUpgraded = ledgerUpgrade::isLedgerUpgraded;
        // The ledger, and every gateway that may take an outbox entry over, must decode them.
        BooleanSupplier usesCompactBundles = () -> ledgerUpgrade.isLedgerUpgraded() && paymentIds.getLayout() > 0;
        Authorizer authorizer = new Authorizer(tokens, usesCompactBundles);
        CertificateStore certificates = new CertificateStore(
                environment, directory, certificateOutbox, receiver.getTimeBound(), usesCompactBundles);
        var transport = new MixedGroupTransport(environment.getNetwork(), membership, certificateOutbox, certificates);
        var fingerprints = new Fingerprints(secrets.deriveFingerprintSeed(networkId));
        var weights = new WeightTable(environment, groups.groups());
        PaymentIdHomes homes = new PaymentIdHomes(
                environment, networkId, groups, fingerprints, paymentIds, transport, weights::getPercent);

        MerchantRegistry merchants = new MerchantRegistry(
                environment, directory, ledger, () -> secrets.reversalKey().getPublicKey());
        GroupStateSynchronizer groupState =
                new GroupStateSynchronizer(environment, directory, membership, receiver.getRegistry(), merchants);
        EarlyReversals earlyReversals = new EarlyReversals(environment, ledger);
        GatewayRecovery recovery = new GatewayRecovery(state -> switch (state) {
            case COPYING_PAYMENT_IDS -> homes.isRecovered();
            case COPYING_GROUP_STATE -> groupState.mayAcceptAnyPayment();
            case READING_EARLY_REVERSALS -> earlyReversals.isLoaded();
            case AWAITING_LAYOUT -> homes.hasLayout();
            case JOINING_GROUP -> homes.canReplacePeer();
            case RECOVERED -> false;
        });
        PaymentService payments = new PaymentService(
                environment,
                config,
                authorizer,
                admission,
                receiver,
                certificates,
                recentReversals,
                earlyReversals,
                merchants,
                groupState,
                homes.getDecider(),
                recovery,
                new RetryResolver(environment, ledger, homes.getDecider()));
        ReturnBudget returnBudget = new ReturnBudget(
                environment, config, admission, directory.parameters().batchIntervalMillis());
        ReleaseService releases = new ReleaseService(environment, receiver, ledger, returnBudget);
        ReversalService reversalService = new ReversalService(
                environment,
                new ReversalService.Dependencies(
                        networkId,
                        groups,
                        authorizer,
                        secrets.reversalKeySource(),
                        ledger,
                        ledgerUpgrade,
                        receiver,
                        admission,
                        returnBudget,
                        recentReversals,
                        merchants,
                        releases));
        var formerCompletions = new CompletionOutboxDrainer(environment, networkId, reversalService);
        SettlementService settlements = new SettlementService(
                environment,
                networkId,
                authorizer,
                secrets.reversalKeySource(),
                ledger,
                reversalService,
                homes.getDecider());
        LaneRouter lanes = new LaneRouter(environment, directory, groups, homes, weights);
        var health = new HealthReporter(
                environment,
                groups,
                weights,
                homes,
                () -> payments.isAdmitting() && environment.isWarm(),
                admission::isCongested,
                config.deadlineMillis());
        components = new Components(
                receiver,
                recovery,
                merchants,
                admission,
                certificateOutbox,
                formerCompletions,
                certificates,
                paymentIds,
                homes,
                payments,
                reversalService,
                settlements,
                new PaymentForwarder(environment, lanes, authorizer, payments, health, config.deadlineMillis()),
                new ReversalForwarder(environment, lanes, authorizer, settlements, admission));

        groupState.start();
        homes.attachOutbox(certificateOutbox);
        homes.start();
        health.start();
        transport.start(homes);
        ReversalAnnouncer.start(environment, peers, recentReversals);
        merchants.start();
        earlyReversals.start(networkId, peers);
        ClaimElection claimElection = new ClaimElection(environment, membership);
        claimElection.start();
        certificateOutbox.start(
                new CertificateSubmitter(
                        environment, directory, self, receiver, ledger, certificateOutbox, claimElection),
                DiscardLog.readIds(environment.getStorage(), networkId));
        new LedgerRelay(environment, directory).registerMethods();
        captures = new CaptureService(environment, authorizer, secrets.reversalKeySource(), ledger);
        captures.registerMethods();
        reversalService.start();
        RecallPoller.startAll(environment, ledger, releases, groups);
        formerCompletions.start();
        deferredTaps = new DeferredService(
                environment,
                config,
                new DeferredService.Dependencies(
                        networkId,
                        groups.getGroupCount(),
                        groups.listOtherGateways(),
                        authorizer,
                        receiver,
                        ledger,
                        components.paymentForwarder,
                        admission::isCongested,
                        () -> ledgerUpgrade.isLedgerUpgraded() && paymentIds.getLayout() > 0));
        deferredTaps.start();
        CompletionOutboxPeer.registerMethods(environment.getNetwork(), networkId, reversalService);
        scrubber = new StorageScrubber(environment, (name, position) -> {
            certificateOutbox.repairLog(name, position);
            paymentIds.repairLog(name, position);
            logRepairers.forEach(repairer -> repairer.accept(name));
        });
        scrubber.start();
        receiver.start();
        directory.committees().stream().filter(this::isPreferredFor).forEach(receiver::connectToCommittee);
        new GatewayRpcServer(
                        environment,
                        config,
                        components.paymentForwarder,
                        components.reversalForwarder,
                        payments,
                        reversalService,
                        settlements,
                        releases,
                        receiver.getTimeBound(),
                        homes,
                        weights,
                        health)
                .registerMethods();
        environment
                .getMetrics()
                .registerGauge(
                        "signonce_gateway_backlog_age_seconds",
                        "How long the oldest certificate has waited for the ledger's receipt.",
                        () -> certificates.getBacklogAgeMillis() / 1e3);
    }

    /** Returns a client that may read the accounts of this acquirer's merchants. */
    public LedgerClient createLedgerClient(Environment clientEnvironment, Duration retryTimeout) {
        return new LedgerClient(clientEnvironment, directory, retryTimeout).setReaderKey(secrets.reversalKeySource());
    }

    public Endpoint getEndpoint() {
        return self;
    }

    public GatewayConfig getConfig() {
        return config;
    }

    public PublicKey getReversalKey() {
        return secrets.reversalKey().getPublicKey();
    }

    /** See {@link LedgerUpgradeMonitor#isLedgerUpgraded}. */
    public boolean isLedgerUpgraded() {
        return isLedgerUpgraded.getAsBoolean();
    }

    /** Passes the name of each log in which the scrubber finds damage to {@code repairer}. */
    public void addLogRepairer(Consumer<String> repairer) {
        logRepairers.add(repairer);
    }

    /** The node must be started. */
    public MerchantRegistry getMerchantRegistry() {
        return getComponents().merchants;
    }

    /** The node must be started. */
    public PaymentIdHomes getPaymentIdHomes() {
        return getComponents().homes;
    }

    /** Returns the authority that verifies every credential. Used on the event loop. */
    public TokenAuthority getTokenAuthority() {
        return tokens;
    }

    /** Returns the service that accepts payments. The node must be started. */
    public PaymentService getPaymentService() {
        return getComponents().payments;
    }

    /** See {@link AdmissionControl#isSaturated}. The node must be started. */
    public boolean isSaturated() {
        return getComponents().admission.isSaturated();
    }

    /** Returns the entry point for clients' payments. The node must be started. */
    public PaymentForwarder getPaymentForwarder() {
        return getComponents().paymentForwarder;
    }

    /** Returns the entry point for clients' reversals. The node must be started. */
    public ReversalForwarder getReversalForwarder() {
        return getComponents().reversalForwarder;
    }

    /** Returns the service for reversals and completions. The node must be started. */
    public ReversalService getReversalService() {
        return getComponents().reversals;
    }

    /** Returns the service that closes holds. The node must be started. */
    public CaptureService getCaptureService() {
        return Objects.requireNonNull(captures, "the gateway is not started");
    }

    /** Returns the service for offline terminals. The node must be started. */
    public DeferredService getDeferredService() {
        return Objects.requireNonNull(deferredTaps, "the gateway is not started");
    }

    /** Returns the service for refunds and status queries. The node must be started. */
    public SettlementService getSettlementService() {
        return getComponents().settlements;
    }

    @Override
    public @Nullable String findUnreadyReason() {
        if (components == null) {
            return "the gateway has not started";
        }
        String reason = components.homes.findProblem();
        reason = reason == null ? components.recovery.findUnreadyReason() : reason;
        if (reason != null) {
            return reason;
        }
        if (!components.payments.isAdmitting()) {
            return "the gateway is stopping, reaches no peer, or has a full outbox";
        }
        if (components.receiver.getTimeBound().getBoundMillis().isEmpty()) {
            return "waiting for a bound on ledger time from the ledger or a peer";
        }
        if (!components.receiver.hasCurrentRevocations()) {
            return "waiting for the list of revoked voting keys from the ledger or a peer";
        }
        return components.certificateOutbox.isRebuilt()
                ? null
                : "copying the outboxes of the other gateways; a new, old or damaged disk needs all of them";
    }

    @Override
    public Map<String, Object> getStatus() {
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("group_index", groupIndex);
        if (components != null) {
            status.put(
                    "recovery_state", components.recovery.updateState().name().toLowerCase(Locale.ROOT));
            status.put("payment_id_layout", components.homes.getLayout());
            Endpoint holder = components.homes.findHolder();
            if (holder != null) {
                status.put("payment_id_holder", holder.toAddress());
            }
            status.put("registered_merchants", components.merchants.countRegisteredMerchants());
            status.put("min_quorum_overlap", config.minQuorumOverlap());
            status.put("payments_in_flight", components.admission.getInFlightCount());
            status.put("congested", components.admission.isCongested());
            status.put("recent_conflicts", components.payments.listRecentConflicts());
            status.put("outbox_writable", components.certificates.isWritable());
            status.put("outbox_repaired", components.certificateOutbox.hasCopiedAllPeers());
            status.put("outbox_entries", components.certificateOutbox.getEntryCount());
            status.put(
                    "completion_entries",
                    components.reversals.countUnreturnedSpends() + components.formerCompletions.countPendingSpends());
            status.put("backlog_age_millis", components.certificates.getBacklogAgeMillis());
            status.put("convicted_operators", components.receiver.getRegistry().listConvictedOperators());
            status.put("revoked_operators", components.receiver.getRegistry().listRevokedKeys());
            components.receiver.getTimeBound().getBoundMillis().ifPresent(ms -> status.put("time_bound_millis", ms));
        }
        if (scrubber != null) {
            status.put("damaged_files", scrubber.getDamagedFiles());
        }
        return status;
    }

    @Override
    public void stop(Runnable onStopped) {
        if (components == null) {
            environment.execute(onStopped);
            return;
        }
        components.payments.stopAdmission();
        components.homes.prepareStop();
        awaitDrained(environment.getMonotonicMillis(), onStopped);
    }

    /** Waits for the admitted payments, their receipts and the hand-over. What remains after the timeouts is left to the peers. */
    private void awaitDrained(long startMillis, Runnable onStopped) {
        Components running = getComponents();
        long elapsedMillis = environment.getMonotonicMillis() - startMillis;
        boolean isDrained = running.admission.getInFlightCount() == 0
                && running.paymentForwarder.countOpenForwards() == 0
                && !running.certificateOutbox.hasOwnEntries();
        if ((isDrained || elapsedMillis >= MAX_DRAIN_MILLIS)
                && (!running.homes.isHandOverPending() || elapsedMillis >= MAX_HAND_OVER_MILLIS)) {
            running.certificateOutbox.flushAcknowledgments(() -> running.paymentIds.flush(onStopped));
        } else {
            environment.schedule(DRAIN_POLL_INTERVAL, () -> awaitDrained(startMillis, onStopped));
        }
    }

    private boolean isPreferredFor(Committee committee) {
        long firstKey = PartitionKey.of(committee.id(), 0);
        return directory.getGatewayGroupIndex(firstKey) <= groupIndex
                && groupIndex <= directory.getGatewayGroupIndex(firstKey + PartitionKey.HASH_COUNT - 1);
    }

    private Components getComponents() {
        return Objects.requireNonNull(components, "the gateway is not started");
    }
}
