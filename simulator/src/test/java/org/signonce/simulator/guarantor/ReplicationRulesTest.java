package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.guarantor.member.CopyRequest;
import org.signonce.guarantor.member.CopyResponse;
import org.signonce.guarantor.member.InstallRequest;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.member.MemberState;
import org.signonce.guarantor.member.NodeStatus;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.guarantor.reconfiguration.Reconfigurer;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.codec.Empty;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedDisk;

/** One test for each mistake in the reconfiguration procedure that is known to allow a double signature. */
class ReplicationRulesTest extends OperatorFixture {
    @Test
    void doesNotAcknowledgeAWriteThatWasInFlightAtTheSeal() {
        operator.getMachine("n2").setDiskLatency(DelayRange.ofMillis(100, 100));
        simulation.schedule(
                Duration.ofMillis(50),
                () -> driverEnvironment
                        .getNetwork()
                        .call(
                                operator.getMachine("n2").getEndpoint(),
                                MemberMethods.SEAL,
                                getShard(),
                                TIMEOUT,
                                _ -> {}));

        assertRefused(RefusalCode.UNAVAILABLE, payment);

        assertThat(getLockCount("n2")).isOne();
    }

    @Test
    void staysSealedAfterADuplicateInstallAndActivation() {
        ShardConfiguration shard = getShard();
        for (String nodeId : shard.getNodeIds()) {
            call(nodeId, MemberMethods.SEAL, shard).getOrThrow();
            call(nodeId, MemberMethods.INSTALL, new InstallRequest(shard.getId(), List.of()))
                    .getOrThrow();
            call(nodeId, MemberMethods.PUBLISH_MAP, getMap()).getOrThrow();
            call(nodeId, MemberMethods.PUBLISH_MAP, getMap().withNodes(getMap().nodes()))
                    .getOrThrow();

            assertThat(inspect(nodeId)).isEqualTo(MemberState.SEALED);
        }
        assertRefused(RefusalCode.UNAVAILABLE, payment);
    }

    @Test
    void doesNotInstallACopyOfUnsealedMembers() {
        assertThat(copyToSpareNode("n1").complete()).isFalse();
        assertThat(copyToSpareNode("n2").complete()).isFalse();

        assertInstallRefused();
    }

    @Test
    void doesNotCountAPassThatBeganBeforeTheSeal() {
        assertVoted(spendEach(createLocks(30), 0));
        CopyRequest throttled = new CopyRequest(getShard(), KeyRange.ALL, getMap().getNode("n1"), 500);
        assertThat(call("n3", MemberMethods.COPY, throttled).getOrThrow().isPassFinished())
                .isFalse();
        call("n1", MemberMethods.SEAL, getShard()).getOrThrow();

        assertThat(copyToSpareNode("n1").complete()).isFalse();
        assertInstallRefused();
        assertThat(copyToSpareNode("n1").complete()).isTrue();
    }

    @Test
    void refusesARetryWhileItHoldsBothRecords() {
        Cancellable drop = simulation.getNetwork().dropMessages(message -> message.hasMethod(MemberMethods.REPLICATE));
        assertRefused(RefusalCode.UNAVAILABLE, payment);
        drop.cancel();
        moveShard("n1", "n2", "n0");
        assertVoted(conflictingPayment);

        moveShard("n0", "n1", "n2");

        assertRefused(RefusalCode.CONFLICT, payment);
    }

    @Test
    void replicatesARetryOfARecordThatOnlyThePrimaryHolds() {
        Cancellable drop = simulation.getNetwork().dropMessages(message -> message.hasMethod(MemberMethods.REPLICATE));
        assertRefused(RefusalCode.UNAVAILABLE, payment);
        drop.cancel();
        moveShard("n0", "n1", "n2");
        assertVoted(payment);

        operator.getMachine("n0").kill();
        moveShard("n1", "n2", "n3");

        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }

    @Test
    void installsByUnionWhenTheSourceIsTheRolledBackDisk() {
        assertVoted(payments.createPayment(lock, 500, 10));
        SimulatedDisk oldDisk = backUpDisk("n1");
        assertVoted(payment);
        operator.getMachine("n2").kill();
        restartNodes("n0");
        restartNode("n1", oldDisk);

        moveShard("n0", "n1", "n3");

        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }

    @Test
    void doesNotActivateACopyOfAnEarlierEpoch() {
        List<ReconfigurationResult> staleResults = new ArrayList<>();
        Endpoint spareEndpoint = operator.getMachine("n3").getEndpoint();
        Cancellable delay = simulation
                .getNetwork()
                .delayMessages(
                        message -> message.hasMethod(MemberMethods.INSTALL)
                                && message.source().equals(spareEndpoint),
                        Duration.ofSeconds(1));
        reconfigurer.reconfigure(
                ReconfigurationPlan.createFailover(getShard(), List.of("n3", "n1", "n2")), _ -> {}, staleResults::add);
        simulation.runFor(Duration.ofMillis(100));
        delay.cancel();
        moveShard("n0", "n1", "n2");
        assertVoted(payment);

        simulation.runUntil(() -> !staleResults.isEmpty(), TIMEOUT);

        assertThat(staleResults).hasOnlyElementsOfType(ReconfigurationResult.Superseded.class);
        assertInstallRefused();
        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }

    @Test
    void voidsACopyWhenTheTargetRestarts() {
        sealAndCopyToSpareNode();

        restartNodes("n3");

        assertInstallRefused();
    }

    @Test
    void voidsACopyWhenTheTargetDeletesTheRange() {
        sealAndCopyToSpareNode();

        simulation.runUntil(() -> getLockCount("n3") == 0, Duration.ofMinutes(5));

        assertInstallRefused();
    }

    @Test
    void keepsARangeForWhichItHoldsALaterInstallRecord() {
        sealAndCopyToSpareNode();
        installOnSpareNode().getOrThrow();

        simulation.runFor(Duration.ofMinutes(3));

        assertThat(getLockCount("n3")).isOne();
    }

    @Test
    void namesOnlyTheIncarnationThatAcknowledged() {
        assertVoted(payment);
        simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest()
                                && message.request().method().name().equals("map.compare_and_set"),
                        Duration.ofMillis(500));
        simulation.schedule(Duration.ofMillis(200), () -> restartWithEmptyDisk("n3"));

        moveShard("n3", "n1", "n2");

        NodeStatus status = call("n3", MemberMethods.STATUS, Empty.INSTANCE).getOrThrow();
        assertThat(getShard().members()).doesNotContain(status.member());
        assertRefused(RefusalCode.UNAVAILABLE, conflictingPayment);
    }

    @Test
    void ignoresAnInstallRecordOfAnotherIncarnation() {
        sealAndCopyToSpareNode();
        installOnSpareNode().getOrThrow();
        SimulatedDisk diskOfAbandonedAttempt = backUpDisk("n3");
        restartNodes("n3");
        moveShard("n3", "n1", "n2");

        restartNode("n3", diskOfAbandonedAttempt);

        assertThat(inspect("n3")).isEqualTo(MemberState.NOT_INSTALLED);
    }

    /** The store's own test shows that it keeps committed updates; members that saw the successor are a second defense. */
    @Test
    void failsClosedWhenTheShardMapLosesACommittedUpdate() {
        ShardMap oldMap = getMap();
        moveShard("n3", "n1", "n2");
        assertVoted(payment);

        ShardMapStore rolledBackStore = new ShardMapStore() {
            @Override
            public void read(Consumer<CallResult<ShardMap>> callback) {
                callback.accept(new CallResult.Success<>(oldMap));
            }

            @Override
            public void compareAndSet(ShardMap next, Consumer<CallResult<Boolean>> callback) {
                callback.accept(new CallResult.Success<>(true));
            }

            @Override
            public void subscribe(Consumer<ShardMap> listener) {
                listener.accept(oldMap);
            }
        };
        ReconfigurationPlan plan =
                ReconfigurationPlan.createFailover(oldMap.shards().getFirst(), List.of("n0", "n1", "n2"));

        ReconfigurationResult result = simulation.await(
                callback -> new Reconfigurer(driverEnvironment, rolledBackStore).reconfigure(plan, _ -> {}, callback));

        assertThat(result).isInstanceOf(ReconfigurationResult.Unreadable.class);
        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }

    private MemberState inspect(String nodeId) {
        return call(nodeId, MemberMethods.INSPECT, getShard()).getOrThrow();
    }

    private CopyResponse copyToSpareNode(String sourceId) {
        return call("n3", MemberMethods.COPY, new CopyRequest(getShard(), KeyRange.ALL, getMap().getNode(sourceId), 0))
                .getOrThrow();
    }

    private void sealAndCopyToSpareNode() {
        assertVoted(payment);
        call("n1", MemberMethods.SEAL, getShard()).getOrThrow();
        assertThat(copyToSpareNode("n1").complete()).isTrue();
    }

    private CallResult<Member> installOnSpareNode() {
        ShardId successorId = new ShardId(KeyRange.ALL, getMap().version() + 1);
        return call("n3", MemberMethods.INSTALL, new InstallRequest(successorId, List.of(getShard())));
    }

    private void assertInstallRefused() {
        assertThatThrownBy(() -> installOnSpareNode().getOrThrow()).hasMessageContaining("needs the records of");
    }
}
