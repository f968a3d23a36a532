package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Committee;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.access.EndorsedAnnouncement;
import org.signonce.protocol.access.GrowthReport;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.AccessGuard;
import org.signonce.runtime.access.AccessPolicyReplica;
import org.signonce.runtime.access.AccessReplicas;
import org.signonce.runtime.access.AnnouncementRelay;
import org.signonce.runtime.access.AnnouncementReplica;
import org.signonce.runtime.access.AnnouncementTable;
import org.signonce.runtime.access.GrowthRegistry;
import org.signonce.runtime.access.LedgerFacts;
import org.signonce.runtime.access.QuerySigner;
import org.signonce.runtime.access.Serials;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.DiskFile;

/** The access policy and the announcements of a ledger pair and a guarantor, across old and new disks. */
class AccessReplicasTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Method<Empty, Empty> INTERNAL_METHOD =
            new Method<>(900, "test.internal", Access.SAME_ORGANIZATION, Empty.CODEC, Empty.CODEC);

    private final Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
    private final NetworkId networkId = simulation.getNetworkId();
    private final SigningKey issuerKey = SigningKey.generate(new Random(1));
    private final PublicKey issuer = issuerKey.getPublicKey();
    private final SimulatedMachine primary = simulation.addMachine(new Endpoint("ledger", "primary", 1));
    private final SimulatedMachine mirror = simulation.addMachine(new Endpoint("ledger", "mirror", 1));
    private final SimulatedMachine guarantor = simulation.addMachine(new Endpoint("acme", "guarantor", 1));
    private final List<SimulatedMachine> peers = Stream.of("peer-1", "peer-2", "peer-3")
            .map(host -> simulation.addMachine(new Endpoint("acme", host, 1)))
            .toList();
    private final List<SimulatedMachine> gateways = Stream.of("gateway-1", "gateway-2")
            .map(host -> simulation.addMachine(new Endpoint("acquirer", host, 1)))
            .toList();
    private final OperatorRecord operator = new OperatorRecord(issuer, "acme", "CA", List.of("guarantor:1"));
    private final Environment client = simulation.addClientMachine("client").boot();
    private final Environment internalCaller =
            simulation.addMachine(new Endpoint("acme", "caller", 1)).boot();
    private final NetworkDirectory directory = new NetworkDirectory(
            new NetworkParameters(
                    networkId,
                    issuer,
                    issuer,
                    0,
                    1_000,
                    1,
                    NetworkParameters.DEFAULT_ACCEPT_MARGIN_MILLIS,
                    NetworkParameters.DEFAULT_LOCK_LIFETIME_MILLIS),
            List.of(),
            List.of(new NetworkDirectory.Operator(
                    "acme",
                    issuer,
                    peers.stream().map(SimulatedMachine::getEndpoint).toList())),
            List.of(new Committee(0, List.of(issuer), 1)),
            List.of(new NetworkDirectory.LedgerPartition(primary.getEndpoint(), mirror.getEndpoint())),
            List.of(new NetworkDirectory.GatewayGroup(
                    gateways.stream().map(SimulatedMachine::getEndpoint).toList())),
            List.of());

    @BeforeEach
    void startPublicNetwork() {
        List.of(primary, mirror, guarantor).forEach(machine -> startNode(machine.boot()));
        simulation.runFor(TIMEOUT);
        assertThat(List.of(readAnonymously(primary), readAnonymously(guarantor)))
                .as("disks without a policy")
                .containsOnly("UNAUTHENTICATED");
        var publicPolicy = new AccessPolicy(2, false, List.of(), List.of());
        callAsIssuer(primary, AccessMethods.SET_ACCESS_POLICY, publicPolicy).getOrThrow();
        simulation.runFor(TIMEOUT);
        assertThat(List.of(readAnonymously(primary), readAnonymously(guarantor)))
                .containsOnly("served");
    }

    /** A node that joined an upgraded network before 0.6.0 has stored such a policy. */
    @Test
    void publicModeThatNobodyChoseTurnsPrivate() {
        mirror.losePower();
        for (SimulatedMachine machine : List.of(primary, mirror)) {
            SimulatedEnvironment environment = reboot(machine, new SimulatedDisk());
            environment
                    .getStorage()
                    .writeSnapshotBlocking("access-policy", new AccessPolicy(1, false, List.of(), List.of()).encode());
            startNode(environment);
        }
        simulation.runFor(TIMEOUT);

        assertThat(readAnonymously(primary)).isEqualTo("UNAUTHENTICATED");
    }

    @Test
    void nodesOnOldDisksServeNothingThatTheNewestPolicyForbids() {
        SimulatedDisk primaryBackup = primary.getDisk().copyDurable();
        SimulatedDisk guarantorBackup = guarantor.getDisk().copyDurable();
        var privatePolicy = new AccessPolicy(3, true, List.of(), List.of());
        callAsIssuer(primary, AccessMethods.SET_ACCESS_POLICY, privatePolicy).getOrThrow();
        callAsIssuer(mirror, AccessMethods.SET_ACCESS_POLICY, privatePolicy).getOrThrow();

        mirror.losePower();
        startNode(reboot(primary, primaryBackup));
        startNode(reboot(guarantor, guarantorBackup));
        simulation.runFor(TIMEOUT);

        assertThat(readAnonymously(primary)).isEqualTo("UNAVAILABLE");
        assertThat(readAnonymously(guarantor)).isEqualTo("UNAUTHENTICATED");
        var secondValue = new AccessPolicy(3, false, List.of(issuer), List.of());
        assertThat(describeResult(callAsIssuer(primary, AccessMethods.SET_ACCESS_POLICY, secondValue)))
                .isEqualTo("UNAVAILABLE");
        startNode(mirror.boot());
        simulation.runFor(TIMEOUT);
        assertThat(readAnonymously(primary)).isEqualTo("UNAUTHENTICATED");
    }

    @Test
    void confirmsAnAnnouncementOnlyOnceItSurvivesTheLossOfTheDisk() {
        var announcement = OperatorAnnouncement.sign(networkId, 1, operator, List.of("acme-4"), issuerKey);
        mirror.losePower();
        assertThat(describeResult(callAsIssuer(primary, AccessMethods.PUT_ANNOUNCEMENT, announcement)))
                .isEqualTo("UNAVAILABLE");

        startNode(mirror.boot());
        callAsIssuer(primary, AccessMethods.PUT_ANNOUNCEMENT, announcement).getOrThrow();
        startWithNewDisk(primary);

        assertThat(callAsIssuer(primary, AccessMethods.GET_ANNOUNCEMENTS, Hash.ZERO)
                        .getOrThrow())
                .containsExactly(announcement);
    }

    @Test
    void refusesAChangeWhoseWriterHasNotReadTheLastOne() {
        long firstSerial = Serials.computeNextSerial(2, 1_000);
        long secondSerial = Serials.computeNextSerial(2, 2_000);
        callAsIssuer(
                        primary,
                        AccessMethods.SET_ACCESS_POLICY,
                        new AccessPolicy(firstSerial, true, List.of(), List.of()))
                .getOrThrow();

        var concurrent = new AccessPolicy(secondSerial, false, List.of(), List.of());

        assertThat(secondSerial).isGreaterThan(firstSerial);
        assertThat(describeResult(callAsIssuer(primary, AccessMethods.SET_ACCESS_POLICY, concurrent)))
                .isEqualTo("FAILED_PRECONDITION");
    }

    @Test
    void refusesASerialThatLeavesNoRoomForALaterAnnouncement() {
        var announcement = OperatorAnnouncement.sign(networkId, Long.MAX_VALUE, operator, List.of(), issuerKey);

        assertThat(describeResult(callAsIssuer(primary, AccessMethods.PUT_ANNOUNCEMENT, announcement)))
                .isEqualTo("INVALID_ARGUMENT");
    }

    @Test
    void limitsTheAnnouncementsOfAnAdministratorButNotTheIssuersReset() {
        Environment administrator =
                simulation.addMachine(new Endpoint("acme", "admin", 1)).boot();
        LongFunction<String> announce =
                serial -> describeResult(simulation.<CallResult<Empty>>await(callback -> administrator
                        .getNetwork()
                        .call(
                                primary.getEndpoint(),
                                AccessMethods.PUT_ANNOUNCEMENT,
                                signAnnouncement(serial),
                                TIMEOUT,
                                callback)));

        List<String> results = LongStream.rangeClosed(1, 40).mapToObj(announce).toList();

        assertThat(results.subList(0, 32)).containsOnly("served");
        assertThat(results.subList(32, 40)).filteredOn("OVERLOADED"::equals).hasSizeGreaterThanOrEqualTo(7);
        callAsIssuer(primary, AccessMethods.PUT_ANNOUNCEMENT, signAnnouncement(41))
                .getOrThrow();
        assertThat(announce.apply(41)).isEqualTo("served");
        simulation.runFor(TIMEOUT);
        assertThat(announce.apply(42)).isEqualTo("served");
    }

    @Test
    void copiesADamagedPolicyFromThePeer() throws IOException {
        var policy = new AccessPolicy(3, true, List.of(issuer), List.of());
        callAsIssuer(primary, AccessMethods.SET_ACCESS_POLICY, policy).getOrThrow();
        callAsIssuer(mirror, AccessMethods.SET_ACCESS_POLICY, policy).getOrThrow();
        SimulatedDisk disk = primary.getDisk().copyDurable();
        try (DiskFile file = disk.open("access-policy.snapshot")) {
            file.write(20, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));
        }

        startNode(reboot(primary, disk));
        simulation.runFor(TIMEOUT);

        assertThat(callAsIssuer(primary, AccessMethods.GET_ACCESS_POLICY, Empty.INSTANCE)
                        .getOrThrow())
                .isEqualTo(policy);
    }

    @Test
    void guarantorWithANewDiskLearnsRevocationsDuringALedgerOutage() {
        peers.forEach(peer -> startNode(peer.boot()));
        OperatorAnnouncement announcement = revokeNodeAndStopLedger();

        startWithNewDisk(guarantor);

        assertThat(fetchAnnouncements().getOrThrow()).containsExactly(announcement);
    }

    @Test
    void guarantorWithAnOldDiskLearnsRevocationsFromARestartedGateway() {
        SimulatedDisk backup = guarantor.getDisk().copyDurable();
        SimulatedMachine gateway = gateways.getFirst();
        startGateway(gateway.boot());
        OperatorAnnouncement announcement = revokeNodeAndStopLedger();
        startGateway(reboot(gateway, gateway.getDisk().copyDurable()));

        startNode(reboot(guarantor, backup));
        assertThat(callInternalMethod()).isEqualTo("UNAVAILABLE");
        simulation.runFor(TIMEOUT);

        assertThat(fetchAnnouncements().getOrThrow()).containsExactly(announcement);
    }

    @Test
    void gatewayWithANewDiskLearnsAnnouncementsDuringALedgerOutage() {
        gateways.forEach(gateway -> startGateway(gateway.boot()));
        OperatorAnnouncement announcement = revokeNodeAndStopLedger();

        AnnouncementTable table = startGateway(reboot(gateways.getFirst(), new SimulatedDisk()));
        simulation.runFor(TIMEOUT);

        assertThat(table.listAnnouncements()).containsExactly(announcement);
    }

    @Test
    void onePeerCanNeitherForgeNorRollBackAnAnnouncement() {
        startGateway(gateways.getFirst().boot());
        OperatorAnnouncement announcement = revokeNodeAndStopLedger();
        gateways.getFirst().losePower();
        var outdated = EndorsedAnnouncement.sign(networkId, signAnnouncement(1), issuerKey);
        var forged = new EndorsedAnnouncement(signAnnouncement(3), outdated.ledgerSignature());
        var answer = new AtomicReference<>(forged);
        peers.getFirst()
                .boot()
                .getNetwork()
                .register(
                        AccessMethods.GET_ENDORSED_ANNOUNCEMENTS,
                        (_, _, responder) -> responder.respond(List.of(answer.getAndSet(outdated))));

        startWithNewDisk(guarantor);
        assertThat(answer).hasValue(outdated);
        assertThat(callInternalMethod()).isEqualTo("UNAVAILABLE");

        startGateway(gateways.getFirst().boot());
        simulation.runFor(TIMEOUT.multipliedBy(2));
        assertThat(callInternalMethod()).isEqualTo("served");
        assertThat(fetchAnnouncements().getOrThrow()).containsExactly(announcement);
    }

    @Test
    void gatewayWithANewDiskDoesNotCompleteAnotherNewDisk() {
        revokeNodeAndStopLedger();
        SimulatedEnvironment gateway = gateways.getFirst().boot();
        AnnouncementRelay.initializeReplacement(gateway.getStorage());
        startGateway(gateway);

        startWithNewDisk(guarantor);

        assertThat(callInternalMethod()).isEqualTo("UNAVAILABLE");
    }

    @Test
    void onlyTheOperatorReportsItsGrowthAndARecoveryDoesNotEraseIt() {
        new GrowthRegistry(gateways.getFirst().boot()).start(networkId);

        assertThat(exchangeGrowth(client, 0, true)).isFalse();
        assertThat(exchangeGrowth(internalCaller, 0, true)).isTrue();
        assertThat(exchangeGrowth(internalCaller, 7, false)).isFalse();
        assertThat(exchangeGrowth(internalCaller, 7, true)).isTrue();
        assertThat(exchangeGrowth(internalCaller, 0, false)).isTrue();
    }

    private boolean exchangeGrowth(Environment caller, long lineageId, boolean hasGrown) {
        var report = new GrowthReport("acme", lineageId, hasGrown);
        return simulation
                .<CallResult<Boolean>>await(callback -> caller.getNetwork()
                        .call(
                                gateways.getFirst().getEndpoint(),
                                AccessMethods.EXCHANGE_GROWTH,
                                report,
                                TIMEOUT,
                                callback))
                .getOrThrow();
    }

    private OperatorAnnouncement signAnnouncement(long serial, String... revokedNames) {
        return OperatorAnnouncement.sign(networkId, serial, operator, List.of(revokedNames), issuerKey);
    }

    private OperatorAnnouncement revokeNodeAndStopLedger() {
        OperatorAnnouncement announcement = signAnnouncement(2, "acme-4");
        callAsIssuer(primary, AccessMethods.PUT_ANNOUNCEMENT, announcement).getOrThrow();
        simulation.runFor(TIMEOUT);
        primary.losePower();
        mirror.losePower();
        return announcement;
    }

    private CallResult<List<OperatorAnnouncement>> fetchAnnouncements() {
        return simulation.await(callback -> client.getNetwork()
                .call(guarantor.getEndpoint(), AccessMethods.GET_ANNOUNCEMENTS, Hash.ZERO, TIMEOUT, callback));
    }

    private AnnouncementTable startGateway(SimulatedEnvironment environment) {
        var table = new AnnouncementTable(environment, directory);
        new AnnouncementReplica(environment, directory, table).start();
        AnnouncementRelay.start(environment, directory, environment.getMachine().getEndpoint(), table);
        table.startPolling();
        return table;
    }

    private void startWithNewDisk(SimulatedMachine machine) {
        SimulatedEnvironment environment = reboot(machine, new SimulatedDisk());
        AccessPolicyReplica.initialize(environment.getStorage(), directory, false);
        if (machine.equals(guarantor)) {
            AnnouncementRelay.initializeReplacement(environment.getStorage());
        }
        startNode(environment);
        simulation.runFor(TIMEOUT);
    }

    private static SimulatedEnvironment reboot(SimulatedMachine machine, SimulatedDisk disk) {
        machine.losePower();
        machine.replaceDisk(disk);
        return machine.boot();
    }

    private void startNode(SimulatedEnvironment environment) {
        Endpoint self = environment.getMachine().getEndpoint();
        LedgerFacts facts = LedgerFacts.NONE;
        AccessReplicas replicas = AccessReplicas.start(environment, directory, self, facts, issuerKey);
        environment
                .getNetwork()
                .installGuard(new AccessGuard(environment, directory, self.organization(), replicas, facts));
        environment
                .getNetwork()
                .register(LedgerMethods.GET_CLAIM_TOTALS, (_, _, responder) -> responder.respond(ClaimTotals.ZERO));
        environment.getNetwork().register(INTERNAL_METHOD, (_, request, responder) -> responder.respond(request));
    }

    private String callInternalMethod() {
        return describeResult(simulation.<CallResult<Empty>>await(callback -> internalCaller
                .getNetwork()
                .call(guarantor.getEndpoint(), INTERNAL_METHOD, Empty.INSTANCE, TIMEOUT, callback)));
    }

    private String readAnonymously(SimulatedMachine server) {
        return describeResult(simulation.<CallResult<ClaimTotals>>await(callback -> client.getNetwork()
                .call(server.getEndpoint(), LedgerMethods.GET_CLAIM_TOTALS, issuer, TIMEOUT, callback)));
    }

    private <Q, R> CallResult<R> callAsIssuer(SimulatedMachine server, Method<Q, R> method, Q request) {
        var signer = new QuerySigner(client, networkId);
        signer.setReaderKey(() -> issuerKey);
        return simulation.await(callback -> signer.sendQuery(
                server.getEndpoint(), EncodedRequest.of(method, request), List.of(), TIMEOUT, callback));
    }

    private static String describeResult(CallResult<?> result) {
        return result instanceof CallResult.Failure<?> failure ? failure.code().name() : "served";
    }
}
