package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Committee;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.AccessGuard;
import org.signonce.runtime.access.AccessPolicyReplica;
import org.signonce.runtime.access.AccessReplicas;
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
    private final OperatorRecord operator = new OperatorRecord(issuer, "acme", "CA", List.of("guarantor:1"));
    private final Environment client = simulation.addClientMachine("client").boot();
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
            List.of(),
            List.of());

    @BeforeEach
    void startPublicNetwork() {
        List.of(primary, mirror, guarantor).forEach(machine -> startNode(machine.boot()));
        simulation.runFor(TIMEOUT);
        assertThat(List.of(readAnonymously(primary), readAnonymously(guarantor)))
                .containsOnly("served");
    }

    @Test
    void nodesOnOldDisksServeNothingThatTheNewestPolicyForbids() {
        SimulatedDisk primaryBackup = primary.getDisk().copyDurable();
        SimulatedDisk guarantorBackup = guarantor.getDisk().copyDurable();
        var privatePolicy = new AccessPolicy(2, true, List.of(), List.of());
        callAsIssuer(primary, AccessMethods.SET_ACCESS_POLICY, privatePolicy).getOrThrow();
        callAsIssuer(mirror, AccessMethods.SET_ACCESS_POLICY, privatePolicy).getOrThrow();

        mirror.losePower();
        startNode(reboot(primary, primaryBackup));
        startNode(reboot(guarantor, guarantorBackup));
        simulation.runFor(TIMEOUT);

        assertThat(readAnonymously(primary)).isEqualTo("UNAVAILABLE");
        assertThat(readAnonymously(guarantor)).isEqualTo("UNAUTHENTICATED");
        var secondValue = new AccessPolicy(2, false, List.of(issuer), List.of());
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
    void newDiskBesideAPeerWithoutPoliciesIsPublic() {
        reboot(mirror, new SimulatedDisk());

        startWithNewDisk(primary);

        assertThat(readAnonymously(primary)).isEqualTo("served");
    }

    @Test
    void refusesAChangeWhoseWriterHasNotReadTheLastOne() {
        long firstSerial = Serials.computeNextSerial(1, 1_000);
        long secondSerial = Serials.computeNextSerial(1, 2_000);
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
    void copiesADamagedPolicyFromThePeer() throws IOException {
        var policy = new AccessPolicy(2, true, List.of(issuer), List.of());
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
        var announcement = OperatorAnnouncement.sign(networkId, 1, operator, List.of("acme-4"), issuerKey);
        peers.forEach(peer -> startNode(peer.boot()));
        callAsIssuer(primary, AccessMethods.PUT_ANNOUNCEMENT, announcement).getOrThrow();
        simulation.runFor(TIMEOUT);
        primary.losePower();
        mirror.losePower();

        startWithNewDisk(guarantor);

        assertThat(callAsIssuer(peers.getFirst(), AccessMethods.GET_ANNOUNCEMENTS, Hash.ZERO)
                        .getOrThrow())
                .containsExactly(announcement);
        List<OperatorAnnouncement> learned = callAsIssuer(guarantor, AccessMethods.GET_ANNOUNCEMENTS, Hash.ZERO)
                .getOrThrow();
        expectFailure(
                "a guarantor learns revocations and new CAs only from the ledger",
                () -> assertThat(learned).containsExactly(announcement));
    }

    private void startWithNewDisk(SimulatedMachine machine) {
        SimulatedEnvironment environment = reboot(machine, new SimulatedDisk());
        AccessPolicyReplica.initialize(environment.getStorage(), directory, false);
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
        AccessReplicas replicas = AccessReplicas.start(environment, directory, self, facts);
        environment
                .getNetwork()
                .installGuard(new AccessGuard(environment, directory, self.organization(), replicas, facts));
        environment
                .getNetwork()
                .register(LedgerMethods.GET_CLAIM_TOTALS, (_, _, responder) -> responder.respond(ClaimTotals.ZERO));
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
