package org.signonce.watchtower;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.ExpectedFailure;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.Vote;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.RegistryDetails;
import org.signonce.protocol.api.watchtower.VoteReport;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** Two watchtowers and a subscriber, with the ledger down unless a test starts a partition. */
class WatchtowerNodeTest {
    private static final Endpoint GATEWAY = Endpoint.parse("acquirer@gateway:1");
    private static final Endpoint RIVAL_GATEWAY = Endpoint.parse("rival@gateway:1");
    private static final List<Endpoint> WATCHTOWERS =
            List.of(Endpoint.parse("watch@first:1"), Endpoint.parse("watch@second:1"));
    private static final WatchtowerConfig CONFIG = new WatchtowerConfig(15_000, 600_000, 1 << 20, 3);

    private TestNetwork network;
    private Simulation simulation;
    private NetworkDirectory directory;
    private SigningKey owner;
    private ProvenLock lock;
    private Environment gateway;
    private Environment rivalGateway;
    private Environment stranger;
    private WatchtowerNode firstNode;
    private final List<Evidence> feed = new ArrayList<>();

    WatchtowerNodeTest() {
        startNetwork(3, 5);
    }

    @ParameterizedTest
    @CsvSource({"3,5", "4,5", "5,7"})
    void namesEverySharedSignerOfTwoCertificatesFromDifferentGateways(int threshold, int size) {
        startNetwork(threshold, size);
        reportFrom(gateway, certify(0, 100, IntStream.range(0, threshold).toArray()));
        reportFrom(
                rivalGateway,
                certify(99, 5, IntStream.range(size - threshold, size).toArray()));

        assertThat(listConvicted()).containsExactlyInAnyOrderElementsOf(listOperators(size - threshold, threshold));
        assertThat(feed).allMatch(Evidence::verify);
    }

    /** The second watchtower never states its level, like one of 0.4.0. */
    @Test
    void sendsCompactBundlesOnlyToAWatchtowerThatHasStatedItsLevel() {
        simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(WatchtowerMethods.GET_FEATURE_LEVEL)
                        && message.destination().equals(WATCHTOWERS.getLast()));
        List<Endpoint> compactReceivers = new ArrayList<>();
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest()
                    && message.hasMethod(WatchtowerMethods.REPORT_VOTES)
                    && CertificateBundle.isCompact(message.decodeRequest(WatchtowerMethods.REPORT_VOTES)
                            .encodedBundle())) {
                compactReceivers.add(message.destination());
            }
        });
        var client = new WatchtowerClient(gateway, directory);

        for (Certificate certificate : List.of(certify(0, 100, 0, 1, 2), certify(0, 100, 2, 3, 4))) {
            client.reportVotes(0, new CertificateBundle(List.of(certificate)).encode(/* isCompact= */ true));
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(compactReceivers).containsExactly(WATCHTOWERS.getFirst());
        assertThat(firstNode.getStatus().get("evidence_count")).hasToString("1");
        assertThat(listConvicted()).containsExactlyElementsOf(listOperators(2, 3));
    }

    @Test
    void findsNoEquivocationInAdjacentRangesSplitVotesAndLateVotes() {
        Payment repeated = network.createPayment(owner, lock, 0, 100);
        reportFrom(gateway, network.certify(repeated, 0, 1, 2), certify(100, 50, 0, 1, 2));
        reportFrom(gateway, network.certify(repeated, 3, 4), network.certify(repeated, 0, 1, 2));
        reportFrom(gateway, certify(500, 10, 0, 1), certify(500, 10, 2, 3), certify(505, 10, 4));

        assertThat(feed).isEmpty();
        assertThat(firstNode.getStatus()).containsEntry("indexed_ranges", 7L);
    }

    @ParameterizedTest
    @CsvSource({"0", "0.2", "0.999"})
    void repairsDamageToItsLogWhileItRuns(double relativeOffset) {
        for (int operatorIndex = 0; operatorIndex < 3; operatorIndex++) {
            reportFrom(gateway, certify(0, 100, operatorIndex), certify(0, 100, operatorIndex));
        }
        SimulatedDisk disk = getMachine(0).getDisk();
        String fileName = "evidence.0000000000000000.log";
        disk.corruptByte(fileName, (int) (relativeOffset * disk.getFileSize(fileName)));

        simulation.runFor(StorageScrubber.PASS_DELAY.multipliedBy(2));

        assertThat(firstNode.getStatus()).containsEntry("damaged_files", List.of());
        getMachine(0).losePower();
        assertThat(startWatchtower(getMachine(0), false).getStatus()).containsEntry("evidence_count", 3);
    }

    @Test
    void findsAVoteThatAStatementDeniesInEitherOrder() {
        reportFrom(gateway, certify(0, 100, 0));
        reportStatements(gateway, signStatement(0, Statement.RELEASED), signStatement(1, Statement.RELEASED));
        reportFrom(rivalGateway, certify(149, 10, 1));

        assertThat(listConvicted()).containsExactlyElementsOf(listOperators(0, 2));
        assertThat(feed).hasOnlyElementsOfType(Evidence.DeniedVote.class);
    }

    @Test
    void statementsConvictNobodyWithoutAVoteThatTheyDeny() {
        Payment listed = network.createPayment(owner, lock, 50, 100);
        Statement denial = signStatement(0, Statement.RELEASED);
        Statement forged = new Statement(
                network.networkId,
                denial.operator(),
                denial.range(),
                denial.entries(),
                listed.signedSpend().signature());
        reportFrom(gateway, network.certify(listed, 0), certify(0, 50, 0, 1));

        for (int repetition = 0; repetition < 3; repetition++) {
            reportStatements(
                    gateway,
                    forged,
                    signStatement(0, listed.id()),
                    signStatement(1, listed.id()),
                    signStatement(1, Statement.RELEASED));
        }
        reportStatements(stranger, signStatement(2, Statement.RELEASED));
        reportFrom(gateway, certify(150, 50, 0, 1));

        assertThat(feed).isEmpty();
        assertThat(firstNode.getStatus()).containsEntry("indexed_ranges", 6L);
    }

    @Test
    void repeatedStatementIsNotVerifiedAgainUnlessItsFirstCopyWasForged() {
        Statement denial = signStatement(0, Statement.RELEASED);
        Statement other = signStatement(1, Statement.RELEASED);
        reportFrom(gateway, certify(0, 100, 0));
        reportStatements(
                gateway,
                new Statement(
                        network.networkId, denial.operator(), denial.range(), denial.entries(), other.signature()));

        for (int repetition = 0; repetition < 5; repetition++) {
            reportStatements(gateway, denial, other);
        }

        assertThat(listConvicted()).containsExactlyElementsOf(listOperators(0, 1));
        assertThat(getMachine(0)
                        .getEnvironment()
                        .getMetrics()
                        .getCounter("signonce_watchtower_verified_statements_total", "")
                        .getValue())
                .isEqualTo(3);
    }

    @Test
    void forgedVotesConvictNobody() {
        reportFrom(gateway, certify(0, 100, 0, 1, 2));
        reportFrom(gateway, forge(network.createPayment(owner, lock, 0, 100), 0));
        reportFrom(stranger, forge(network.createPayment(owner, lock, 0, 100), 1));

        assertThat(feed).isEmpty();
    }

    @Test
    void forgedVotesForTheSameSpendsDoNotMaskRealOnes() {
        Payment first = network.createPayment(owner, lock, 0, 100);
        Payment second = network.createPayment(owner, lock, 0, 100);
        for (int index = 0; index < 40; index++) {
            reportFrom(rivalGateway, forge(first, 2), forge(second, 2));
        }
        reportFrom(gateway, network.certify(first, 2));
        reportFrom(gateway, network.certify(second, 2));

        assertThat(listConvicted()).containsExactlyElementsOf(listOperators(2, 3));
    }

    @Test
    void anonymousCallerCannotFillTheIndexWithOverlapsOfAnUnregisteredOrConvictedKey() {
        SigningKey outsider = network.createKey();
        for (int index = 0; index < 10; index++) {
            Payment payment = network.createPayment(owner, lock, 0, 100);
            Vote vote = Vote.sign(network.networkId, payment.id(), outsider);
            reportFrom(stranger, new Certificate(payment.signedSpend(), List.of(vote)));
        }
        assertThat(firstNode.getStatus()).containsEntry("indexed_ranges", 0L);

        for (int index = 0; index < 10; index++) {
            reportFrom(stranger, certify(0, 100, 0));
        }
        assertThat(listConvicted()).containsExactlyElementsOf(listOperators(0, 1));
        assertThat(firstNode.getStatus()).containsEntry("indexed_ranges", 2L);
    }

    @Test
    void aLargeAnonymousReportDelaysNoEvidence() {
        Environment flooder = simulation.addClientMachine("flooder").boot();
        List<Certificate> forged = IntStream.range(0, CertificateBundle.MAX_CERTIFICATES)
                .mapToObj(index -> forge(network.createPayment(owner, lock, 1_000 + index, 1), 0))
                .map(certificate -> new Certificate(
                        certificate.signedSpend(),
                        Collections.nCopies(16, certificate.votes().getFirst())))
                .toList();
        for (int index = 0; index < WATCHTOWERS.size(); index++) {
            getMachine(index).setOffloadLatency(DelayRange.ofMicros(10_000, 10_001));
        }
        reportFrom(flooder, forged.toArray(Certificate[]::new));

        reportFrom(stranger, certify(0, 100, 0, 1, 2));
        reportFrom(stranger, certify(0, 100, 2, 3, 4));

        assertThat(listConvicted()).containsExactlyElementsOf(listOperators(2, 3));
        assertThat(getErrorCode(call(flooder, new CertificateBundle(List.of()).encode())))
                .isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void aFloodIsRefusedAndEvictsNoVoteOfAnotherSource() {
        reportFrom(gateway, certify(0, 100, 0, 1, 2));
        List<ErrorCode> errors = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            int firstOffset = 1_000 + 100 * round;
            List<Certificate> forged = IntStream.range(firstOffset, firstOffset + 100)
                    .mapToObj(offset -> forge(network.createPayment(owner, lock, offset, 1), 0))
                    .toList();
            if (call(rivalGateway, new CertificateBundle(forged).encode())
                    instanceof CallResult.Failure<Empty> failure) {
                errors.add(failure.code());
            }
        }
        assertThat(errors).isNotEmpty().containsOnly(ErrorCode.OVERLOADED);
        assertThat((Long) firstNode.getStatus().get("index_bytes")).isLessThan(CONFIG.maxIndexBytes());

        long floodedBytes = (Long) firstNode.getStatus().get("index_bytes");
        simulation.runFor(Duration.ofMillis(CONFIG.retentionMillis() - 1_000));
        assertThat(firstNode.getStatus()).containsEntry("index_bytes", floodedBytes);
        simulation.runFor(Duration.ofMillis(CONFIG.retentionMillis()));
        assertThat((Long) firstNode.getStatus().get("index_bytes")).isLessThan(floodedBytes / 2);

        reportFrom(gateway, certify(50, 100, 2, 3, 4));
        assertThat(listConvicted()).containsExactlyElementsOf(listOperators(2, 3));
    }

    @Test
    void keepsVotesForTheLongestRetentionWhileMemoryIsFreeAndThenFreesThem() {
        reportFrom(gateway, certify(0, 100, 0, 1, 2));
        simulation.runFor(Duration.ofMillis(CONFIG.maxRetentionMillis() - 1_000));
        reportFrom(stranger, certify(0, 100, 2));
        assertThat(feed).hasSize(1);

        simulation.runFor(Duration.ofMillis(2 * CONFIG.maxRetentionMillis()));
        assertThat(firstNode.getStatus()).containsEntry("indexed_ranges", 0L).containsEntry("index_bytes", 0L);
    }

    @Test
    void publishesWithOneWatchtowerDeadAndRepeatsReportsWhenItReturns() {
        WatchtowerClient client = new WatchtowerClient(gateway, directory);
        getMachine(0).losePower();
        client.reportVotes(0, new CertificateBundle(List.of(certify(0, 100, 0, 1, 2))).encode());
        client.reportVotes(0, new CertificateBundle(List.of(certify(0, 100, 2, 3, 4))).encode());
        simulation.runUntil(() -> !feed.isEmpty(), Duration.ofMillis(500));

        firstNode = startWatchtower(getMachine(0), false);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(firstNode.getStatus()).containsEntry("evidence_count", 1);
        assertThat(feed).hasSize(1);
    }

    @Test
    void publishedEvidenceSurvivesPowerLoss() {
        call(gateway, new CertificateBundle(List.of(certify(0, 100, 2), certify(0, 100, 2))).encode());
        simulation.runUntil(() -> !feed.isEmpty(), Duration.ofSeconds(1));
        getMachine(0).losePower();

        assertThat(startWatchtower(getMachine(0), false).getStatus()).containsEntry("evidence_count", 1);
    }

    @Test
    void evidenceIsPublishedOnlyAfterItsFsync() {
        getMachine(0).setDiskLatency(DelayRange.ofMillis(1_000, 1_000));
        call(gateway, new CertificateBundle(List.of(certify(0, 100, 2), certify(0, 100, 2))).encode());
        simulation.runFor(Duration.ofMillis(900));
        assertThat(feed).isEmpty();

        simulation.runUntil(() -> !feed.isEmpty(), Duration.ofSeconds(5));
    }

    @Test
    void subscriberMissesNothingAfterAWatchtowerLosesItsDisk() {
        getMachine(1).kill();
        reportFrom(gateway, certify(0, 100, 2), certify(0, 100, 2));
        getMachine(0).kill();
        getMachine(0).replaceDisk(new SimulatedDisk());
        startWatchtower(getMachine(0), true);
        call(gateway, new CertificateBundle(List.of(certify(200, 100, 3), certify(200, 100, 3))).encode());
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(listConvicted()).containsExactlyElementsOf(listOperators(2, 4));
    }

    @Test
    void boundsTheEvidenceAgainstOneOperatorAndStillConvictsAnother() {
        for (int offset = 0; offset < 10; offset++) {
            reportFrom(gateway, certify(offset, 1, 0), certify(offset, 1, 0));
        }
        reportFrom(gateway, certify(100, 1, 1), certify(100, 1, 1));

        assertThat(firstNode.getStatus()).containsEntry("evidence_count", CONFIG.maxEvidencePerOperator() + 1);
        assertThat(listConvicted()).contains(network.committee.operators().get(1));
    }

    /** Member 1 equivocates on one end of the spend, and member 0 on each other coin. */
    @ParameterizedTest
    @CsvSource({"0", "299"})
    void manyEquivocationsOfOneOperatorHideNoOther(int hiddenOffset) {
        reportFrom(
                gateway,
                IntStream.range(0, 300)
                        .mapToObj(offset -> certify(offset, 1, offset == hiddenOffset ? 1 : 0))
                        .toArray(Certificate[]::new));

        reportFrom(gateway, certify(0, 300, 0, 1));

        assertThat(listConvicted()).contains(network.committee.operators().get(1));
    }

    @Test
    void acceptsSubmittedEvidenceOnlyIfItIsValidAndAgainstARegisteredOperator() {
        Certificate first = certify(0, 100, 0);
        Certificate second = certify(0, 100, 0);
        Payment third = network.createPayment(owner, lock, 0, 100);
        SigningKey outsider = network.createKey();
        List<Evidence> invalid = List.of(
                pair(first, certify(100, 1, 0)),
                pair(first, certify(0, 100, 1)),
                pair(first, forge(third, 0)),
                new Evidence.DoubleVote(
                        first.spend(),
                        Vote.sign(network.networkId, first.id(), outsider),
                        second.spend(),
                        Vote.sign(network.networkId, second.id(), outsider)));
        for (Evidence evidence : invalid) {
            assertThat(getErrorCode(submit(evidence))).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        }
        assertThat(firstNode.getStatus()).containsEntry("evidence_count", 0);

        assertThat(submit(pair(first, second))).isInstanceOf(CallResult.Success.class);
        assertThat(submit(pair(second, first))).isInstanceOf(CallResult.Success.class);
        assertThat(firstNode.getStatus()).containsEntry("evidence_count", 1);
    }

    @Test
    void survivesEveryTruncationAndByteFlipOfAReport() {
        byte[] encoded = new CertificateBundle(List.of(certify(0, 100, 0, 1), certify(100, 1, 1))).encode();
        for (int length = 0; length < encoded.length; length++) {
            assertThat(getErrorCode(call(gateway, Arrays.copyOf(encoded, length))))
                    .isEqualTo(ErrorCode.MALFORMED);
        }
        assertThat(firstNode.getStatus()).containsEntry("indexed_ranges", 0L);
        for (int index = 0; index < encoded.length; index++) {
            byte[] flipped = encoded.clone();
            flipped[index] ^= 1;
            call(gateway, flipped);
        }
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(feed).isEmpty();
    }

    @Test
    void partitionThatIsDownDelaysNoEvidenceOfAnother() {
        LedgerRouting routing = new LedgerRouting(directory);
        Certificate settled = certify(0, 100, 0, 1, 2);
        int partition = routing.getSpendPartition(settled.spend());
        startLedgerNode(routing.getPrimary(partition), settled);
        Certificate otherRace = Stream.generate(network::createKey)
                .map(key -> network.certify(network.createPayment(key, network.createLock(key, 10), 0, 10), 1))
                .filter(certificate -> routing.getSpendPartition(certificate.spend()) != partition)
                .findFirst()
                .orElseThrow();
        var report = new VoteReport(true, new CertificateBundle(List.of(otherRace, certify(0, 50, 0))).encode());

        gateway.getNetwork()
                .call(WATCHTOWERS.getFirst(), WatchtowerMethods.REPORT_VOTES, report, Duration.ofSeconds(1), _ -> {});
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(listConvicted()).isEqualTo(listOperators(0, 1));
    }

    @Test
    void restartForgetsNoVoteOrStatement() {
        reportFrom(gateway, certify(0, 100, 0));
        reportFrom(stranger, certify(0, 100, 1));
        reportStatements(gateway, signStatement(2, Statement.RELEASED));
        for (int count = 0; count < 2 * WATCHTOWERS.size(); count++) {
            getMachine(count % WATCHTOWERS.size()).kill();
            startWatchtower(getMachine(count % WATCHTOWERS.size()), false);
        }

        reportFrom(gateway, certify(0, 150, 0, 1, 2, 3));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listConvicted()).containsExactlyInAnyOrderElementsOf(listOperators(0, 3));
    }

    @Test
    void busySourceForgetsNoUnsettledVote() {
        reportFrom(gateway, certify(0, 1, 0));
        for (int offset = 1; offset < 500; offset++) {
            reportFrom(gateway, certify(offset, 1, 0, 1, 2, 3, 4));
        }
        simulation.runFor(Duration.ofMillis(2 * CONFIG.retentionMillis()));

        reportFrom(gateway, certify(0, 1, 0));

        assertThat(listConvicted()).isEqualTo(listOperators(0, 1));
    }

    /** The ledger never sees the surplus vote, so no node can supply it. */
    @Test
    void forgottenVoteThatIsInNoCertificateYieldsNoEvidence() {
        Payment payment = network.createPayment(owner, lock, 0, 1);
        Certificate settled = network.certify(payment, 0, 1, 2);
        startLedgerNode(getLedgerNodes(settled).mirror(), settled);
        reportFrom(gateway, settled, network.certify(payment, 3));
        for (int offset = 1; offset < 500; offset++) {
            reportFrom(gateway, certify(offset, 1, 0, 1, 2, 3, 4));
        }

        reportFrom(gateway, certify(0, 1, 2, 3));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listConvicted()).isEqualTo(listOperators(2, 3));
    }

    /** The partition is down, so the first certificate waits in a gateway's outbox. */
    @Test
    void busySourceForgetsNoCertificateThatTheLedgerLacks() {
        reportFrom(gateway, certify(0, 1, 0, 1, 2));
        for (int offset = 1; offset < 500; offset++) {
            reportFrom(gateway, certify(offset, 1, 0, 1, 2, 3, 4));
        }

        reportFrom(gateway, certify(0, 1, 2, 3, 4));
        simulation.runFor(Duration.ofSeconds(5));

        ExpectedFailure.expectFailure(
                "in a long ledger outage, a busy watchtower forgets a certificate that has not settled",
                () -> assertThat(listConvicted()).isEqualTo(listOperators(2, 3)));
    }

    @Test
    void surplusVotesAndRestartsDisplaceNoUncertifiedVote() {
        reportFrom(gateway, certify(0, 1, 0));
        for (int offset = 1; offset < 600; offset++) {
            Payment payment = network.createPayment(owner, lock, offset, 1);
            reportFrom(gateway, network.certify(payment, 3));
            reportFrom(gateway, network.certify(payment, 0, 1, 2), network.certify(payment, 4));
        }
        for (int index = 0; index < WATCHTOWERS.size(); index++) {
            getMachine(index).losePower();
            startWatchtower(getMachine(index), false);
        }

        reportFrom(gateway, certify(0, 1, 0));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listConvicted()).isEqualTo(listOperators(0, 1));
    }

    /** The watchtowers have never seen the settled certificate. Without a conflict refusal, the second spend has a certificate too. */
    @ParameterizedTest
    @CsvSource({
        "true, false, true", "true, true, true", "false, false, true", "false, true, true",
        "true, false, false", "true, true, false", "false, false, false", "false, true, false"
    })
    void otherLedgerNodeIsAskedWhileOneIsDownOrSilent(boolean isPrimaryDown, boolean isSilent, boolean isRefused) {
        Certificate settled = certify(0, 100, 0, 1, 2);
        NetworkDirectory.LedgerPartition nodes = getLedgerNodes(settled);
        startLedgerNode(isPrimaryDown ? nodes.mirror() : nodes.primary(), settled);
        if (isSilent) {
            startLedgerNode(isPrimaryDown ? nodes.primary() : nodes.mirror(), settled)
                    .pause();
        }
        var client = new WatchtowerClient(gateway, directory);

        if (isRefused) {
            client.reportConflicts(0, new CertificateBundle(List.of(certify(0, 50, 0))).encode());
        } else {
            client.reportVotes(
                    0, new CertificateBundle(List.of(certify(100, 1, 0, 1, 2), certify(0, 50, 0, 3, 4))).encode());
        }
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(listConvicted()).isEqualTo(listOperators(0, 1));
    }

    /** The ledger never finishes a query about the first owner, like one for a spend that overlaps millions of others. */
    @Test
    void repeatedVotesOfOneOwnerTakeOneQueryAndDelayNoOtherEvidence() {
        Certificate costly = certify(0, 100, 4);
        var routing = new LedgerRouting(directory);
        owner = Stream.generate(network::createKey)
                .filter(key ->
                        routing.getLockPartition(0, key.getPublicKey()) == routing.getSpendPartition(costly.spend()))
                .findFirst()
                .orElseThrow();
        lock = network.createLock(owner, 1_000);
        Certificate settled = certify(0, 100, 0, 1, 2);
        List<Spend> costlySpends = new ArrayList<>();
        getMachine(1).kill();
        simulation
                .addMachine(getLedgerNodes(settled).mirror())
                .boot()
                .getNetwork()
                .register(LedgerMethods.FIND_CONFLICTS, (_, spends, responder) -> {
                    if (spends.stream().anyMatch(spend -> spend.id().equals(costly.id()))) {
                        costlySpends.addAll(spends);
                    } else {
                        responder.respond(new CertificateBundle(List.of(settled)));
                    }
                });
        var client = new WatchtowerClient(gateway, directory);
        client.reportConflicts(0, new CertificateBundle(Collections.nCopies(1_024, costly)).encode());
        simulation.runFor(Duration.ofSeconds(1));

        client.reportConflicts(0, new CertificateBundle(List.of(certify(0, 50, 0))).encode());
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(listConvicted()).isEqualTo(listOperators(0, 1));
        assertThat(costlySpends).hasSize(1);
    }

    /** Each tree is one run over all spends, so a report of 63 kB decodes to about 8 MB. */
    @Test
    void anonymousReportsCountAtTheirDecodedSize() {
        List<Payment> payments = IntStream.range(0, 290)
                .mapToObj(offset -> network.createPayment(owner, lock, offset, 1))
                .toList();
        ByteWriter bundle = new ByteWriter().writeByte(2).writeVarint(payments.size());
        payments.forEach(payment -> bundle.write(payment.signedSpend()));
        bundle.writeList(listOperators(0, 1)).writeVarint(Certificate.MAX_VOTES);
        for (int count = 0; count < Certificate.MAX_VOTES; count++) {
            bundle.writeVarint(1)
                    .writeVarint(0)
                    .write(payments.get(count).signedSpend().signature());
            bundle.writeByte(3).writeVarint(0).writeVarint(payments.size());
        }
        getMachine(0).setOffloadLatency(DelayRange.ofMicros(10_000, 10_001));
        List<ErrorCode> errors = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            simulation
                    .addClientMachine("flooder-" + index)
                    .boot()
                    .getNetwork()
                    .call(
                            WATCHTOWERS.getFirst(),
                            WatchtowerMethods.REPORT_VOTES,
                            new VoteReport(false, bundle.toByteArray()),
                            Duration.ofSeconds(5),
                            result -> errors.add(getErrorCode(result)));
        }
        simulation.runUntil(() -> errors.size() == 10, Duration.ofSeconds(5));

        assertThat(errors).containsOnlyOnce((ErrorCode) null).containsOnly(null, ErrorCode.OVERLOADED);
        assertThat(getErrorCode(call(stranger, new CertificateBundle(List.of(certify(0, 1, 0))).encode())))
                .isNull();
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(getErrorCode(call(stranger, bundle.toByteArray()))).isNull();
    }

    @Test
    void anonymousReportIsComparedWithTheLedger() {
        Certificate settled = certify(0, 100, 0, 1, 2);
        startLedgerNode(getLedgerNodes(settled).mirror(), settled);

        reportFrom(stranger, certify(100, 1, 0), certify(0, 50, 1));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(listConvicted()).isEqualTo(listOperators(1, 2));
    }

    @Test
    void reportWaitsForAPartitionWhoseNodesAreBothDown() {
        Certificate settled = certify(0, 100, 0, 1, 2);
        reportFrom(gateway, certify(0, 50, 0, 3, 4));
        simulation.runFor(Duration.ofSeconds(20));

        startLedgerNode(getLedgerNodes(settled).primary(), settled);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(listConvicted()).isEqualTo(listOperators(0, 1));
    }

    private NetworkDirectory.LedgerPartition getLedgerNodes(Certificate certificate) {
        return directory.ledgerPartitions().get(new LedgerRouting(directory).getSpendPartition(certificate.spend()));
    }

    private SimulatedMachine startLedgerNode(Endpoint endpoint, Certificate settled) {
        SimulatedMachine machine = simulation.addMachine(endpoint);
        Environment node = machine.boot();
        Input settledInput = settled.spend().inputs().getFirst();
        node.getNetwork()
                .register(
                        OverlapMethods.FIND_OVERLAPS,
                        (_, ranges, responder) -> responder.respond(OverlapMethods.listOverlapped(ranges.stream()
                                .map(range -> range.input().overlaps(settledInput))
                                .toList())));
        node.getNetwork()
                .register(
                        LedgerMethods.FIND_CONFLICTS,
                        (_, _, responder) -> responder.respond(new CertificateBundle(List.of(settled))));
        return machine;
    }

    @Test
    void restartRestoresNoExpiredVote() {
        reportFrom(gateway, certify(0, 100, 0));
        simulation.runFor(Duration.ofMillis(CONFIG.maxRetentionMillis() + CONFIG.retentionMillis()));
        reportFrom(stranger, certify(100, 100, 0));

        getMachine(0).losePower();

        assertThat(startWatchtower(getMachine(0), false).getStatus()).containsEntry("indexed_ranges", 1L);
    }

    @ParameterizedTest
    @CsvSource({"0,0", "0.2,0", "0.999,0", "0,90", "0.2,90", "0.999,90"})
    void damagedVoteLogStopsNothing(double relativeOffset, int scrubSeconds) {
        reportFrom(stranger, certify(500, 10, 1));
        reportFrom(stranger, certify(510, 10, 1));
        SimulatedDisk disk = getMachine(0).getDisk();
        String fileName = "public-votes.0000000000000000.log";
        disk.corruptByte(fileName, (int) (relativeOffset * disk.getFileSize(fileName)));
        simulation.runFor(Duration.ofSeconds(scrubSeconds));
        assertThat(firstNode.getStatus()).containsEntry("damaged_files", List.of());
        getMachine(0).kill();
        long restoredCount =
                (Long) startWatchtower(getMachine(0), false).getStatus().getOrDefault("indexed_ranges", -1L);

        reportFrom(stranger, certify(0, 100, 0));

        getMachine(0).losePower();
        assertThat(startWatchtower(getMachine(0), false).getStatus())
                .containsEntry("indexed_ranges", restoredCount + 1);
    }

    @Test
    void votesLeaveTheLastDiskSpaceToEvidence() {
        getMachine(0).kill();
        getMachine(0).getDisk().setReportedCapacityBytes(1 << 20);
        startWatchtower(getMachine(0), false);

        reportFrom(gateway, certify(0, 100, 0), certify(0, 50, 0));

        getMachine(0).losePower();
        assertThat(startWatchtower(getMachine(0), false).getStatus())
                .containsEntry("indexed_ranges", 0L)
                .containsEntry("evidence_count", 1);
    }

    @Test
    void joinedOperatorIsLearnedFromAnyPartitionAndSurvivesARestart() {
        SigningKey joined = network.createKey();
        var registry = new Registry(
                List.of(network.committee, new Committee(1, List.of(joined.getPublicKey()), 1)),
                List.of(),
                List.of(),
                List.of());
        reportEquivocation(joined, 0);
        SimulatedMachine partition =
                simulation.addMachine(directory.ledgerPartitions().getLast().primary());
        partition
                .boot()
                .getNetwork()
                .register(
                        LedgerMethods.GET_REGISTRY_DETAILS,
                        (_, _, responder) -> responder.respond(new RegistryDetails(registry, List.of())));
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(firstNode.getStatus()).containsEntry("evidence_count", 1);

        partition.kill();
        getMachine(0).kill();
        WatchtowerNode restarted = startWatchtower(getMachine(0), false);
        reportEquivocation(joined, 100);

        assertThat(restarted.getStatus()).containsEntry("evidence_count", 2);
    }

    private void reportEquivocation(SigningKey operatorKey, long offset) {
        for (int count = 0; count < 2; count++) {
            Payment payment = network.createPayment(owner, lock, offset, 10);
            reportFrom(
                    gateway,
                    new Certificate(
                            payment.signedSpend(), List.of(Vote.sign(network.networkId, payment.id(), operatorKey))));
        }
    }

    private void startNetwork(int threshold, int size) {
        network = new TestNetwork(1, threshold, size);
        simulation = new Simulation(1, network.networkId);
        owner = network.createKey();
        lock = network.createLock(owner, 1_000_000);
        directory = new NetworkDirectory(
                network.parameters,
                List.of(),
                List.of(),
                List.of(network.committee),
                List.of(
                        new NetworkDirectory.LedgerPartition(
                                Endpoint.parse("ledger@ledger:1"), Endpoint.parse("ledger@mirror:1")),
                        new NetworkDirectory.LedgerPartition(
                                Endpoint.parse("ledger@ledger:2"), Endpoint.parse("ledger@mirror:2"))),
                List.of(
                        new NetworkDirectory.GatewayGroup(List.of(GATEWAY)),
                        new NetworkDirectory.GatewayGroup(List.of(RIVAL_GATEWAY))),
                List.of(new NetworkDirectory.WatchtowerGroup(WATCHTOWERS)));
        firstNode = startWatchtower(simulation.addMachine(WATCHTOWERS.get(0)), true);
        startWatchtower(simulation.addMachine(WATCHTOWERS.get(1)), true);
        gateway = simulation.addMachine(GATEWAY).boot();
        rivalGateway = simulation.addMachine(RIVAL_GATEWAY).boot();
        stranger = simulation.addClientMachine("stranger").boot();
        new WatchtowerClient(stranger, directory).subscribeToEvidence(feed::add);
    }

    private WatchtowerNode startWatchtower(SimulatedMachine machine, boolean initializing) {
        if (initializing) {
            WatchtowerNode.initialize(machine.boot().getStorage());
            machine.kill();
        }
        WatchtowerNode node = new WatchtowerNode(machine.boot(), CONFIG, directory);
        node.start();
        return node;
    }

    private SimulatedMachine getMachine(int watchtowerIndex) {
        return simulation.getMachines().get(WATCHTOWERS.get(watchtowerIndex));
    }

    private Certificate certify(long offset, long amount, int... operatorIndexes) {
        return network.certify(network.createPayment(owner, lock, offset, amount), operatorIndexes);
    }

    /** Returns a vote in the operator's name with the owner's signature. */
    private Certificate forge(Payment payment, int operatorIndex) {
        SignedRoot root = new SignedRoot(
                network.committee.operators().get(operatorIndex),
                VoteTree.build(network.networkId, List.of(payment.id())),
                payment.signedSpend().signature());
        return new Certificate(payment.signedSpend(), List.of(root.getVote(0)));
    }

    private static Evidence pair(Certificate first, Certificate second) {
        return new Evidence.DoubleVote(
                first.spend(),
                first.votes().getFirst(),
                second.spend(),
                second.votes().getFirst());
    }

    /** Returns a statement about the coins 0 to 199 that lists only the coins 50 to 149. */
    private Statement signStatement(int operatorIndex, Hash spendId) {
        return Statement.sign(
                network.networkId,
                new Input(lock.lock().computeId(network.networkId), 0, 200),
                List.of(new Statement.Entry(50, 150, spendId)),
                network.operatorKeys.get(operatorIndex));
    }

    private void reportStatements(Environment sender, Statement... statements) {
        new WatchtowerClient(sender, directory)
                .reportStatements(List.of(new CoinRelease(0, owner.getPublicKey(), List.of(statements))));
        simulation.runFor(Duration.ofMillis(200));
    }

    private void reportFrom(Environment sender, Certificate... certificates) {
        new WatchtowerClient(sender, directory).reportVotes(0, new CertificateBundle(List.of(certificates)).encode());
        simulation.runFor(Duration.ofMillis(200));
    }

    private CallResult<Empty> call(Environment sender, byte[] encodedBundle) {
        VoteReport report = new VoteReport(false, encodedBundle);
        return simulation.await(callback -> sender.getNetwork()
                .call(WATCHTOWERS.getFirst(), WatchtowerMethods.REPORT_VOTES, report, Duration.ofSeconds(1), callback));
    }

    private CallResult<Empty> submit(Evidence evidence) {
        return simulation.await(callback ->
                new WatchtowerClient(stranger, directory).submitEvidence(WATCHTOWERS.getFirst(), evidence, callback));
    }

    private static ErrorCode getErrorCode(CallResult<Empty> result) {
        return result instanceof CallResult.Failure<Empty> failure ? failure.code() : null;
    }

    private List<PublicKey> listConvicted() {
        return feed.stream().map(Evidence::operator).toList();
    }

    private List<PublicKey> listOperators(int fromIndex, int toIndex) {
        return network.committee.operators().subList(fromIndex, toIndex);
    }
}
