package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.simulator.network.BlockingLedger;
import org.signonce.simulator.network.Host;
import org.signonce.simulator.network.NetworkScenario;
import org.signonce.simulator.network.Servers;
import org.signonce.simulator.network.Testbed;

/** A whole 3-of-5 network, and coins that were settled with a certificate that no guarantor or gateway has seen. */
class SettledCoinsTest {
    private static final Duration DEADLINE = Duration.ofSeconds(5);
    private static final long LOCK_AMOUNT = 1_000;

    private final Testbed testbed =
            new Testbed(1, _ -> NetworkScenario.createScripted(1, NetworkScenario.Behavior.HONEST, 3_600_000));
    private final Simulation simulation = testbed.simulation;
    private final NetworkDirectory directory = testbed.directory;
    private final SigningKey ownerKey = SigningKey.generate(testbed.random);
    private final Environment cheater = simulation.addClientMachine("cheater").boot();
    private final LedgerClient ledger = new LedgerClient(cheater, directory);
    private final GuarantorClient guarantors = new GuarantorClient(cheater, directory);
    private final BlockingLedger issuer;
    private final ProvenLock lock;
    private final NetworkDirectory.LedgerPartition partition;

    SettledCoinsTest() {
        new Servers(testbed).start();
        issuer = new BlockingLedger(testbed);
        lock = fundLock(0);
        partition = directory.ledgerPartitions().get(ledger.getRouting().getLockPartition(0, ownerKey.getPublicKey()));
    }

    @Test
    void everyOperatorRefusesAFullySpentLockAndVotesForTheRetry() {
        Payment settled = settle(lock, 0, LOCK_AMOUNT);
        simulation.runFor(DEADLINE);

        assertRefusedByAll(createPayment(lock, 5, 1));
        assertThat(requestVote(4, settled)).isInstanceOf(VoteOutcome.Voted.class);
    }

    @Test
    void refusesTheCoinsThatAClaimConsumedAndStillVotesForTheWinner() {
        Payment winner = settle(lock, 0, 10);
        assertThat(submit(createPayment(lock, 5, 45))).isEqualTo(Outcome.CLAIMED);
        simulation.runFor(DEADLINE);

        assertRefusedByAll(createPayment(lock, 49, 1));
        assertThat(requestVote(4, winner)).isInstanceOf(VoteOutcome.Voted.class);
    }

    @Test
    void followsACommitteeThatIsRegisteredLater() {
        Committee committee =
                new Committee(1, directory.committees().getFirst().operators().reversed(), 3);
        issuer.submitOperation(new Operation.RegisterCommittee(committee), testbed.issuerKey);
        simulation.runFor(Duration.ofSeconds(3));
        ProvenLock laterLock = fundLock(1);

        settle(laterLock, 0, 10);
        simulation.runFor(DEADLINE);

        assertRefusedByAll(createPayment(laterLock, 0, 10));
    }

    @Test
    void learnsASpendWhoseReceiptPrecedesTheLossOfTheMirror() {
        Cancellable feedLoss =
                simulation.getNetwork().dropMessages(message -> message.hasMethod(SpendFeedMethods.READ_SPEND_FEED));
        settle(lock, 0, 10);
        stopHosts(partition.mirror()::equals);
        simulation.runFor(Duration.ofSeconds(2));
        feedLoss.cancel();
        simulation.runFor(Duration.ofSeconds(3));

        assertRefusedByAll(createPayment(lock, 0, 10));
    }

    /** The restarted ledger begins its feed at a snapshot, so the operator must read the exports. */
    @Test
    void anOperatorCatchesUpBeforeItVotesAfterALongOutage() {
        List<Host> operatorHosts = stopHosts(endpoint -> endpoint.organization().equals("operator-4"));
        for (int offset = 0; offset < 100; offset++) {
            settle(lock, offset, 1);
        }
        simulation.runFor(Duration.ofSeconds(30));
        stopHosts(partition.primary()::equals).forEach(Host::endOutage);
        simulation.runFor(Duration.ofSeconds(5));
        List<Message> exportRequests = new ArrayList<>();
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(LedgerMethods.EXPORT_BATCH)) {
                exportRequests.add(message);
            }
        });

        operatorHosts.forEach(Host::endOutage);

        assertThat(awaitFinalOutcome(4, createPayment(lock, 0, 1))).isInstanceOf(VoteOutcome.Refused.class);
        assertThat(exportRequests).isNotEmpty();
        assertRefusedByAll(createPayment(lock, 99, 2));
        assertThat(requestVote(4, createPayment(lock, 100, 1))).isInstanceOf(VoteOutcome.Voted.class);
    }

    @Test
    void readsOtherExportsWhileOneFailsAndStillReadsThatOneAfterARestart() {
        Predicate<Endpoint> isOperator = endpoint -> endpoint.organization().equals("operator-4");
        List<Host> operatorHosts = stopHosts(isOperator);
        Decision firstDecision = decide(createPayment(lock, 0, 1));
        simulation.runFor(Duration.ofSeconds(10));
        for (int offset = 1; offset < 100; offset++) {
            settle(lock, offset, 1);
        }
        simulation.runFor(Duration.ofSeconds(30));
        stopHosts(partition.primary()::equals).forEach(Host::endOutage);
        simulation.runFor(Duration.ofSeconds(5));
        List<Long> requestedHeights = new ArrayList<>();
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest()
                    && message.hasMethod(LedgerMethods.EXPORT_BATCH)
                    && isOperator.test(message.source())) {
                requestedHeights.add(
                        message.decodeRequest(LedgerMethods.EXPORT_BATCH).height());
            }
        });
        Cancellable loss = simulation
                .getNetwork()
                .dropMessages(message -> message.isRequest()
                        && message.hasMethod(LedgerMethods.EXPORT_BATCH)
                        && message.decodeRequest(LedgerMethods.EXPORT_BATCH).height() == firstDecision.height());

        operatorHosts.forEach(Host::endOutage);
        simulation.runFor(Duration.ofSeconds(40));
        assertThat(awaitFinalOutcome(4, createPayment(lock, 1, 1))).isInstanceOf(VoteOutcome.Refused.class);

        assertThat(requestedHeights).contains(firstDecision.height());
        stopHosts(isOperator);
        loss.cancel();
        operatorHosts.forEach(Host::endOutage);
        assertThat(awaitFinalOutcome(4, createPayment(lock, 0, 1))).isInstanceOf(VoteOutcome.Refused.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ledger mirror", "ledger primary", "watchtower", "gateway"})
    void evidenceAppearsInTimeWithOneNodeDown(String role) {
        settle(lock, 0, 10);
        simulation.runFor(Duration.ofSeconds(20));
        Endpoint stopped = switch (role) {
            case "ledger mirror" -> partition.mirror();
            case "ledger primary" -> partition.primary();
            case "watchtower" ->
                directory.watchtowerGroups().getFirst().members().getFirst();
            default -> directory.gatewayGroups().getFirst().members().getFirst();
        };
        stopHosts(endpoint -> endpoint.equals(stopped));
        simulation.runFor(Duration.ofSeconds(2));

        assertEvidenceInTime((watchtowers, bundle) -> watchtowers.reportVotes(0, bundle));
    }

    @Test
    void evidenceAppearsInTimeWithTheMirrorDownAfterTheWatchtowersForgotTheCertificate() {
        settle(lock, 0, 10);
        simulation.runFor(Duration.ofSeconds(1));
        stopHosts(endpoint -> endpoint.organization().equals("watchtower")).forEach(Host::endOutage);
        stopHosts(partition.mirror()::equals);
        simulation.runFor(Duration.ofSeconds(2));

        assertEvidenceInTime((watchtowers, bundle) -> watchtowers.reportConflicts(0, bundle));
    }

    /** Reports one vote of operator 0 for the coins {@code [0, 10)}, as a gateway does. */
    private void assertEvidenceInTime(BiConsumer<WatchtowerClient, byte[]> reporter) {
        Environment gateway = simulation
                .addMachine(new Endpoint(
                        directory
                                .gatewayGroups()
                                .getFirst()
                                .members()
                                .getFirst()
                                .organization(),
                        "reporter",
                        1))
                .boot();
        WatchtowerClient watchtowers = new WatchtowerClient(gateway, directory);
        List<Evidence> feed = new ArrayList<>();
        watchtowers.subscribeToEvidence(feed::add);

        reporter.accept(watchtowers, certify(createPayment(lock, 0, 10), 1).encode());
        simulation.runFor(DEADLINE);

        assertThat(feed)
                .extracting(Evidence::operator)
                .containsExactly(directory.operators().getFirst().key());
    }

    private ProvenLock fundLock(int committeeId) {
        issuer.issueFunds(ownerKey.getPublicKey(), LOCK_AMOUNT);
        LockTerms terms = new LockTerms(ownerKey.getPublicKey(), committeeId, Simulation.START_WALL_MILLIS + 3_600_000);
        SignedOperation funding =
                ledger.signOperation(new Operation.FundLocks(List.of(new LockOrder(terms, LOCK_AMOUNT))), ownerKey);
        issuer.awaitConfirmed(issuer.submitOperation(funding).height() + 1);
        Hash lockId = funding.getFundedLocks(testbed.networkId).getFirst().computeId(testbed.networkId);
        return simulation
                .<CallResult<LockStatus>>await(
                        callback -> ledger.getLock(committeeId, ownerKey.getPublicKey(), lockId, callback))
                .getOrThrow()
                .getProvenLock();
    }

    private Payment createPayment(ProvenLock spentLock, long offset, long amount) {
        Spend spend = new Spend(
                testbed.networkId,
                ownerKey.getPublicKey(),
                spentLock.lock().committeeId(),
                List.of(new Input(spentLock.lock().computeId(testbed.networkId), offset, amount)),
                new Payee.Account(ownerKey.getPublicKey()),
                PaymentId.createRandom(1, testbed.random));
        return new Payment(spend.sign(ownerKey), List.of(spentLock));
    }

    private Certificate certify(Payment payment, int voteCount) {
        return new Certificate(
                payment.signedSpend(),
                testbed.operatorKeys.stream()
                        .limit(voteCount)
                        .map(key -> Vote.sign(testbed.networkId, payment.id(), key))
                        .toList());
    }

    private Payment settle(ProvenLock spentLock, long offset, long amount) {
        Payment payment = createPayment(spentLock, offset, amount);
        assertThat(submit(payment)).isEqualTo(Outcome.SETTLED);
        return payment;
    }

    private Outcome submit(Payment payment) {
        return decide(payment).outcome();
    }

    private Decision decide(Payment payment) {
        CallResult<List<Decision>> result =
                simulation.await(callback -> ledger.submitCertificates(List.of(certify(payment, 3)), callback));
        return result.getOrThrow().getFirst();
    }

    private List<Host> stopHosts(Predicate<Endpoint> condition) {
        List<Host> hosts = testbed.hosts.stream()
                .filter(host -> condition.test(host.machine.getEndpoint()))
                .toList();
        for (Host host : hosts) {
            host.beginOutage();
            host.machine.losePower();
        }
        return hosts;
    }

    private VoteOutcome requestVote(int operatorIndex, Payment payment) {
        PublicKey operator = directory.operators().get(operatorIndex).key();
        return simulation
                .<List<VoteOutcome>>await(
                        callback -> guarantors.requestVotes(operator, List.of(payment), DEADLINE, callback))
                .getFirst();
    }

    /** Asks without a pause, so that it gets the operator's first decision. */
    private VoteOutcome awaitFinalOutcome(int operatorIndex, Payment payment) {
        long deadlineNanos = simulation.getNowNanos() + Duration.ofSeconds(30).toNanos();
        VoteOutcome outcome = requestVote(operatorIndex, payment);
        while (outcome instanceof VoteOutcome.Refused refused && refused.code().isRetryable()) {
            assertThat(simulation.getNowNanos()).isLessThan(deadlineNanos);
            outcome = requestVote(operatorIndex, payment);
        }
        return outcome;
    }

    private void assertRefusedByAll(Payment payment) {
        for (int index = 0; index < directory.operators().size(); index++) {
            assertThat(awaitFinalOutcome(index, payment))
                    .isInstanceOfSatisfying(
                            VoteOutcome.Refused.class,
                            refused -> assertThat(refused.code()).isEqualTo(RefusalCode.CONFLICT));
        }
    }
}
