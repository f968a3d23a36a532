package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.guarantor.reconfiguration.Reconfigurer;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Vote;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.Simulation;

/** A four-node operator with one shard on {@code n0}, {@code n1} and {@code n2}, and blocking calls to drive it. */
abstract class OperatorFixture {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    final SimulatedOperator operator;
    final Simulation simulation;
    final PaymentFactory payments;
    final Environment driverEnvironment;
    final Reconfigurer reconfigurer;
    final GuarantorClient client;
    final PaymentFactory.OwnedLock lock;
    final Payment payment;
    final Payment conflictingPayment;

    OperatorFixture() {
        this(Map.of());
    }

    OperatorFixture(Map<String, ?> settings) {
        operator = new SimulatedOperator(1, 4, 1, null, this::decorateNode, settings);
        simulation = operator.getSimulation();
        payments = operator.getPayments();
        driverEnvironment = operator.addMachine("driver").boot();
        reconfigurer =
                new Reconfigurer(driverEnvironment, operator.getShardMap().createClient(driverEnvironment, "driver"));
        client = new GuarantorClient(simulation.addClientMachine("client").boot(), operator.getDirectory());
        lock = payments.createLock();
        payment = payments.createPayment(lock, 0, 100);
        conflictingPayment = payments.createPayment(lock, 50, 100);
    }

    @BeforeEach
    void activateShard() {
        moveShard("n0", "n1", "n2");
    }

    Environment decorateNode(Environment environment) {
        return environment;
    }

    ShardMap getMap() {
        return operator.getShardMap().getMap();
    }

    ShardConfiguration getShard() {
        return getMap().shards().getFirst();
    }

    ReconfigurationResult reconfigure(ReconfigurationPlan plan) {
        return simulation.await(callback -> reconfigurer.reconfigure(plan, _ -> {}, callback));
    }

    ReconfigurationResult tryMoveShard(String... nodeIds) {
        return reconfigure(ReconfigurationPlan.createFailover(getShard(), List.of(nodeIds)));
    }

    void moveShard(String... nodeIds) {
        assertThat(tryMoveShard(nodeIds)).isInstanceOf(ReconfigurationResult.Activated.class);
        client.prefetch(operator.getOperatorKey());
        simulation.runFor(Duration.ofMillis(20));
    }

    /** Leaves the lower half of the keys with primary {@code n0} and the upper half with primary {@code n3}. */
    void splitShard() {
        long middleKey = PartitionKey.HASH_COUNT / 2;
        reconfigure(new ReconfigurationPlan(
                List.of(getShard()),
                List.of(
                        new ReconfigurationPlan.Child(new KeyRange(0, middleKey), List.of("n0", "n1", "n3")),
                        new ReconfigurationPlan.Child(
                                new KeyRange(middleKey, PartitionKey.LIMIT), List.of("n3", "n2", "n1"))),
                10_000));
        assertThat(getMap().shards()).hasSize(2);
    }

    void mergeShards() {
        reconfigure(new ReconfigurationPlan(
                getMap().shards(),
                List.of(new ReconfigurationPlan.Child(KeyRange.ALL, List.of("n2", "n0", "n1"))),
                10_000));
        assertThat(getMap().shards()).hasSize(1);
    }

    void restartNodes(String... nodeIds) {
        for (String nodeId : nodeIds) {
            restartNode(nodeId, operator.getMachine(nodeId).getDisk());
        }
    }

    /** Cuts the node's power and starts it on {@code disk}. */
    void restartNode(String nodeId, SimulatedDisk disk) {
        operator.getMachine(nodeId).losePower();
        operator.getMachine(nodeId).replaceDisk(disk);
        operator.startNode(nodeId);
        simulation.runFor(Duration.ofMillis(20));
    }

    void restartWithEmptyDisk(String nodeId) {
        operator.getMachine(nodeId).losePower();
        operator.installEmptyDisk(nodeId);
        operator.startNode(nodeId);
    }

    SimulatedDisk backUpDisk(String nodeId) {
        return operator.getMachine(nodeId).getDisk().copyDurable();
    }

    <Q, R> CallResult<R> call(String nodeId, Method<Q, R> method, Q request) {
        return call(operator.getMachine(nodeId).getEndpoint(), method, request);
    }

    <Q, R> CallResult<R> call(Endpoint endpoint, Method<Q, R> method, Q request) {
        return simulation.await(
                callback -> driverEnvironment.getNetwork().call(endpoint, method, request, TIMEOUT, callback));
    }

    /** Returns the outcomes in the order of {@code batch}. */
    List<VoteOutcome> requestVotes(List<Payment> batch) {
        return awaitOutcomes(
                batch.size(), callback -> client.requestVotes(operator.getOperatorKey(), batch, TIMEOUT, callback));
    }

    List<VoteOutcome> markReversed(List<Payment> batch) {
        return awaitOutcomes(
                batch.size(),
                callback -> client.markReversed(
                        operator.getOperatorKey(), batch, payments.proveReversals(batch), TIMEOUT, callback));
    }

    private List<VoteOutcome> awaitOutcomes(int expectedCount, Consumer<Consumer<List<VoteOutcome>>> call) {
        List<VoteOutcome> outcomes = new ArrayList<>();
        call.accept(outcomes::addAll);
        simulation.runUntil(() -> outcomes.size() >= expectedCount, TIMEOUT.multipliedBy(2));
        outcomes.sort(Comparator.comparingInt(VoteOutcome::index));
        return outcomes;
    }

    void assertVoted(Payment... batch) {
        assertVoted(List.of(batch));
    }

    void assertVoted(List<Payment> batch) {
        List<VoteOutcome> outcomes = requestVotes(batch);
        assertThat(outcomes).hasSameSizeAs(batch).hasOnlyElementsOfType(VoteOutcome.Voted.class);
        for (VoteOutcome outcome : outcomes) {
            Vote vote = ((VoteOutcome.Voted) outcome).vote();
            assertThat(vote.spendId()).isEqualTo(batch.get(outcome.index()).id());
            assertThat(vote.operator()).isEqualTo(operator.getOperatorKey());
            assertThat(vote.verify()).isTrue();
        }
    }

    void assertRefused(RefusalCode expectedCode, Payment refusedPayment) {
        assertRefused(expectedCode, List.of(refusedPayment));
    }

    void assertRefused(RefusalCode expectedCode, List<Payment> batch) {
        assertThat(requestVotes(batch))
                .hasSameSizeAs(batch)
                .allSatisfy(outcome -> assertThat(outcome)
                        .isInstanceOfSatisfying(
                                VoteOutcome.Refused.class,
                                refused -> assertThat(refused.code()).isEqualTo(expectedCode)));
    }

    long getLockCount(String nodeId) {
        return (Long) operator.getNode(nodeId).getStatus().get("lock_count");
    }

    List<PaymentFactory.OwnedLock> createLocks(int lockCount) {
        return Stream.generate(payments::createLock).limit(lockCount).toList();
    }

    List<Payment> spendEach(List<PaymentFactory.OwnedLock> locks, long offset) {
        return locks.stream()
                .map(owned -> payments.createPayment(owned, offset, 10))
                .toList();
    }
}
