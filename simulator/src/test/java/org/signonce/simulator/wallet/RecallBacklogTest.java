package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.wallet.OwnerOrders;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.simulator.guarantor.Decorators;
import org.signonce.simulator.network.Host;
import org.signonce.simulator.network.Testbed;

/** A restricted owner gets no new vote and loses its unvoted coins, whatever it has prepared. The committees are 3-of-5. */
@Tag("slow")
class RecallBacklogTest {
    private static final int LOCKS_PER_FUNDING = 1_000;
    private static final Duration DEADLINE = Duration.ofSeconds(10);
    private static final int[] RUNNING_OPERATORS = {0, 1, 2};

    private Shop shop = new Shop(1);
    private final SigningKey ownerKey = SigningKey.generate(shop.testbed.random);
    private final SigningKey authorityKey = SigningKey.generate(shop.testbed.random);
    private final PublicKey owner = ownerKey.getPublicKey();

    @Test
    void equalLocksAreEmptyTenSecondsAfterTheSeal() {
        fundLocks(ownerKey, 0, 2_000, 20);
        stopHosts(endpoint -> endpoint.host().startsWith("gateway") && !endpoint.equals(getGateway()));

        recoverOwner();
        shop.simulation.runFor(DEADLINE);

        assertThat(shop.ledger.listLocks(owner)).isEmpty();
    }

    @Test
    void statusInTheBatchOfTheOrderCountsTheLocksOfEveryPartition() {
        shop = Shop.createWithCommittees(1, 3, 5, 2, 1);
        fundLocks(ownerKey, 0, 1, 100);
        fundLocks(ownerKey, 1, 1, 100);
        var client = new LedgerClient(shop.simulation.addClientMachine("owner").boot(), shop.testbed.directory)
                .setReaderKey(() -> ownerKey);
        shop.ledger.tryOperation(new Operation.RecoverOwner(owner, authorityKey.getPublicKey()), authorityKey);

        OwnerStatus status = shop.await(new OwnerOrders(client, ownerKey).fetchStatus(owner));

        assertThat(status.restriction().isRecovered()).isTrue();
        assertThat(status.recalledAmount()).isEqualTo(200);
    }

    @Test
    void twentyThousandLocksGetNoVoteAndAreEmptied() {
        fundLocks(ownerKey, 0, 20_000, 20);
        stopHosts(endpoint -> endpoint.host().startsWith("gateway") && !endpoint.equals(getGateway()));
        startFaults();

        recoverOwner();
        failOverOperator();

        List<LockStatus> remaining = shop.ledger.listLocks(owner);
        assertThat(remaining).hasSizeGreaterThan(5_000);
        assertNoVote(createPayment(remaining.getLast(), 0, 20));
        awaitUnspentAmount(0, Duration.ofSeconds(90));
    }

    /** With {@code stride} 2, a gap follows each spend, and filling the gaps exceeds a lock's limit of records. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 30"})
    void thirtyThousandVotedSpendsHoldOnlyTheirOwnCoins(int stride, int extraSeconds) {
        fundLocks(ownerKey, 0, 1, 1_000_000);
        LockStatus lock = shop.ledger.listLocks(owner).getFirst();
        startFaults();
        recordVotes(IntStream.range(0, 30_000)
                .mapToObj(index -> createPayment(lock, (long) stride * index, 1))
                .toList());

        recoverOwner();
        failOverOperator();

        assertNoVote(createPayment(lock, 999_000, 1_000));
        awaitUnspentAmount(30_000, Duration.ofSeconds(extraSeconds));
    }

    /** Such a guarantor answers with one statement, and 2,100 spends need more than 64 of them. */
    @Test
    void recallFinishesWithGuarantorsThatKnowNoSteps() {
        var testbed = new Testbed(1, _ -> shop.testbed.scenario);
        testbed.environmentDecorator = (_, environment) -> Decorators.rewriteResponses(
                environment, GuarantorMethods.GET_FEATURE_LEVEL, _ -> GuarantorMethods.COMPACT_ENTRY_LEVEL);
        shop = new Shop(testbed);
        shop.simulation.getNetwork().addObserver(message -> {
            if (message.hasMethod(GuarantorMethods.REQUEST_STATEMENTS)) {
                assertThat(message.decodeRequest(GuarantorMethods.REQUEST_STATEMENTS))
                        .noneMatch(RecallStep.class::isInstance);
            }
        });
        fundLocks(ownerKey, 0, 1, 1_000_000);
        LockStatus lock = shop.ledger.listLocks(owner).getFirst();
        recordVotes(IntStream.range(0, 2_100)
                .mapToObj(index -> createPayment(lock, index, 1))
                .toList());

        recoverOwner();

        awaitUnspentAmount(2_100, DEADLINE);
    }

    @Test
    void restrictionNeedsNoGatewayAndSurvivesAFailoverWhileTheLedgerIsDown() {
        fundLocks(ownerKey, 0, 1, 1_000);
        LockStatus lock = shop.ledger.listLocks(owner).getFirst();
        Payment recorded = createPayment(lock, 0, 10);
        shop.recordAt(recorded, 0);
        stopHosts(endpoint -> endpoint.host().startsWith("gateway"));
        recoverOwner();
        shop.simulation.runFor(Duration.ofSeconds(2));

        stopHosts(shop.testbed.directory.listLedgerNodes()::contains);
        failOverOperator();

        assertNoVote(createPayment(lock, 10, 10));
        assertThat(requestVote(recorded, 0)).isInstanceOf(VoteOutcome.Voted.class);
    }

    @Test
    void gatewaysCarryTheRestrictionToGuarantorsThatCannotReadIt() {
        fundLocks(ownerKey, 0, 3_000, 20);
        stopHosts(endpoint -> endpoint.host().startsWith("gateway") && !endpoint.equals(getGateway()));
        shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(OwnerMethods.READ_RESTRICTIONS));
        shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_RELEASES));
        recoverOwner();
        shop.simulation.runFor(Duration.ofSeconds(1));
        stopHosts(getGateway()::equals);

        // The recall has reached few locks, and the refusal for such a lock names RELEASED.
        assertThat(shop.ledger.listLocks(owner).stream()
                        .gather(Gatherers.windowFixed(100))
                        .map(List::getFirst)
                        .map(lock -> shop.requestVote(createPayment(lock, 0, 20), 0)))
                .hasOnlyElementsOfType(VoteOutcome.Refused.class)
                .contains(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, null));
    }

    @Test
    void committeeThatIsDownDelaysNoOther() {
        shop = Shop.createWithCommittees(1, 3, 5, 2, 1);
        SigningKey blockedKey = SigningKey.generate(shop.testbed.random);
        fundLocks(blockedKey, 1, 3_000, 100_000);
        fundLocks(ownerKey, 0, 1, 5);
        shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(GuarantorMethods.REQUEST_STATEMENTS)
                        && message.isRequest()
                        && message.decodeRequest(GuarantorMethods.REQUEST_STATEMENTS).stream()
                                .allMatch(request -> request.getCommitteeId() == 1));
        stopHosts(endpoint -> endpoint.host().startsWith("gateway") && !endpoint.equals(getGateway()));
        shop.ledger.submitOperation(
                new Operation.RecoverOwner(blockedKey.getPublicKey(), authorityKey.getPublicKey()), authorityKey);
        shop.runBatches(5);

        recoverOwner();

        awaitUnspentAmount(0, Duration.ofSeconds(2));
    }

    private void fundLocks(SigningKey key, int committeeId, int lockCount, long amount) {
        PublicKey funded = key.getPublicKey();
        var order = new LockOrder(
                new LockTerms(funded, committeeId, shop.simulation.getWallMillis() + Shop.LONG_LIFETIME_MILLIS),
                amount);
        shop.ledger.issueFunds(funded, amount * lockCount);
        for (int count = 0; count < lockCount; count += LOCKS_PER_FUNDING) {
            shop.ledger.submitOperation(
                    new Operation.FundLocks(Collections.nCopies(Math.min(LOCKS_PER_FUNDING, lockCount), order)), key);
        }
        shop.ledger.submitOperation(new Operation.SetRecoveryKey(funded, authorityKey.getPublicKey(), null), key);
        shop.runBatches(3);
    }

    private void recoverOwner() {
        shop.ledger.awaitConfirmed(shop.ledger
                .tryOperation(new Operation.RecoverOwner(owner, authorityKey.getPublicKey()), authorityKey)
                .height());
    }

    /** Stops n - k operators, and keeps 40 invalid anonymous calls for statements open at each node of the others. */
    private void startFaults() {
        List<NetworkDirectory.Operator> operators = shop.testbed.directory.operators();
        stopHosts(endpoint -> operators.subList(RUNNING_OPERATORS.length, operators.size()).stream()
                .anyMatch(operator -> operator.organization().equals(endpoint.organization())));
        ProvenLock lock = shop.ledger.listLocks(owner).getFirst().getProvenLock();
        List<ReleaseRequest> requests = Collections.nCopies(
                ReleaseRequest.MAX_LIST_SIZE,
                ReleaseOrder.sign(shop.testbed.networkId, lock, 0, lock.lock().amount() + 1, ownerKey));
        for (int index = 0; index < 40; index++) {
            Network network =
                    shop.simulation.addClientMachine("flooder-" + index).boot().getNetwork();
            operators.subList(0, RUNNING_OPERATORS.length).stream()
                    .flatMap(operator -> operator.seedEndpoints().stream())
                    .forEach(node -> repeatCall(network, node, requests));
        }
    }

    private void repeatCall(Network network, Endpoint node, List<ReleaseRequest> requests) {
        network.call(
                node,
                GuarantorMethods.REQUEST_STATEMENTS,
                requests,
                DEADLINE,
                _ -> shop.simulation.schedule(Duration.ofMillis(100), () -> repeatCall(network, node, requests)));
    }

    /** Kills the owner's primary at one of the running operators, and runs until the deadline. */
    private void failOverOperator() {
        Endpoint seed =
                shop.testbed.directory.operators().getFirst().seedEndpoints().getFirst();
        Network network = shop.simulation.addClientMachine("router").boot().getNetwork();
        RoutingTable table = shop.simulation
                .<CallResult<RoutingTable>>await(callback ->
                        network.call(seed, GuarantorMethods.GET_ROUTING_TABLE, Empty.INSTANCE, DEADLINE, callback))
                .getOrThrow();
        String address = table.addresses()
                .get(table.routes()
                        .get(table.findRouteIndex(PartitionKey.compute(shop.testbed.networkId, 0, owner)))
                        .addressIndex());
        stopHosts(endpoint ->
                endpoint.organization().equals(seed.organization()) && address.startsWith(endpoint.host() + ":"));
        shop.simulation.runFor(DEADLINE);
    }

    private void stopHosts(Predicate<Endpoint> isStopped) {
        List<Host> hosts = shop.testbed.hosts.stream()
                .filter(host -> isStopped.test(host.machine.getEndpoint()))
                .toList();
        assertThat(hosts).isNotEmpty();
        for (Host host : hosts) {
            host.beginOutage();
            host.machine.kill();
        }
    }

    private Endpoint getGateway() {
        return shop.testbed.directory.gatewayGroups().getFirst().members().getFirst();
    }

    private Payment createPayment(LockStatus lock, long offset, long amount) {
        var spend = new Spend(
                shop.testbed.networkId,
                owner,
                0,
                List.of(new Input(lock.lock().computeId(shop.testbed.networkId), offset, amount)),
                new Payee.Account(authorityKey.getPublicKey()),
                PaymentId.createRandom(0, shop.testbed.random));
        return new Payment(spend.sign(ownerKey), List.of(lock.getProvenLock()));
    }

    private void recordVotes(List<Payment> payments) {
        var client =
                new GuarantorClient(shop.simulation.addClientMachine("thief").boot(), shop.testbed.directory);
        payments.stream().gather(Gatherers.windowFixed(500)).forEach(batch -> {
            for (int index : RUNNING_OPERATORS) {
                List<VoteOutcome> outcomes = shop.simulation.await(callback -> client.requestVotes(
                        shop.testbed.operatorKeys.get(index).getPublicKey(), batch, DEADLINE, callback));
                assertThat(outcomes).hasSameSizeAs(batch).hasOnlyElementsOfType(VoteOutcome.Voted.class);
            }
        });
    }

    /** Reads the routing table first, because a seed node may be down. */
    private VoteOutcome requestVote(Payment payment, int operatorIndex) {
        var client = new GuarantorClient(
                shop.simulation
                        .addClientMachine(
                                "thief-" + shop.simulation.getMachines().size())
                        .boot(),
                shop.testbed.directory);
        PublicKey operator = shop.testbed.operatorKeys.get(operatorIndex).getPublicKey();
        client.prefetch(operator);
        shop.simulation.runFor(Duration.ofMillis(20));
        return shop.simulation
                .<List<VoteOutcome>>await(
                        callback -> client.requestVotes(operator, List.of(payment), DEADLINE, callback))
                .getFirst();
    }

    private void assertNoVote(Payment payment) {
        for (int index : RUNNING_OPERATORS) {
            assertThat(requestVote(payment, index))
                    .isInstanceOfSatisfying(
                            VoteOutcome.Refused.class,
                            refused -> assertThat(refused.code()).isEqualTo(RefusalCode.CONFLICT));
        }
    }

    private void awaitUnspentAmount(long expectedAmount, Duration timeout) {
        long deadlineNanos = shop.simulation.getNowNanos() + timeout.toNanos();
        while (sumUnspentCoins() != expectedAmount && shop.simulation.getNowNanos() < deadlineNanos) {
            shop.simulation.runFor(timeout.dividedBy(10));
        }
        assertThat(sumUnspentCoins()).isEqualTo(expectedAmount);
    }

    private long sumUnspentCoins() {
        return shop.ledger.listLocks(owner).stream()
                .mapToLong(LockStatus::getUnspentAmount)
                .sum();
    }
}
