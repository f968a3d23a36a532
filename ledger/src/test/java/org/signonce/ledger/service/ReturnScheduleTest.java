package org.signonce.ledger.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.state.spend.VoidedSpends;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.ReturnObstacle;
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

class ReturnScheduleTest {
    private static final ReturnTiming TIMING = new ReturnTiming(1_000);
    private static final long PROBE_INTERVAL_MILLIS = TIMING.getPollInterval().toMillis();
    private static final ReturnObstacle SILENT = new ReturnObstacle(ReturnObstacle.Kind.OPERATORS, MemberSet.of(0));
    private static final ReturnObstacle CONTESTED = new ReturnObstacle(ReturnObstacle.Kind.CONTESTED, MemberSet.of(0));

    private final TestNetwork keys = new TestNetwork(1);
    private final PublicKey merchant = keys.createKey().getPublicKey();
    private final ReturnSchedule schedule = new ReturnSchedule(TIMING);

    @Test
    void spendHasOneLeaseAtATime() {
        VoidedSpends.Entry entry = createEntry(merchant, 1);
        schedule.addLeased(entry, 0);
        long dueMillis = TIMING.getFirstLeaseMillis();

        assertThat(takeSpends(1, dueMillis - 1)).isEmpty();
        assertThat(takeSpends(1, dueMillis)).containsExactly(entry.spendId());
        assertThat(takeSpends(2, dueMillis + TIMING.getLeaseMillis() - 1)).isEmpty();
        assertThat(takeSpends(2, dueMillis + TIMING.getLeaseMillis())).containsExactly(entry.spendId());
    }

    @Test
    void committeesTakeTurnsWithAndWithoutLeases() {
        IntStream.range(0, 1_000).forEach(owner -> addSpends(merchant, PartitionKey.of(1, owner), 1));
        Hash otherCommittee = addSpends(merchant, PartitionKey.of(2, 0), 1).getFirst();

        assertThat(schedule.takeSpends(1, 100, /* takesLease= */ false, 0))
                .hasSize(2)
                .contains(otherCommittee);
        assertThat(schedule.takeSpends(1, 2, /* takesLease= */ true, 0))
                .hasSize(2)
                .contains(otherCommittee);
    }

    @Test
    void merchantsAndTheirOwnersTakeTurns() {
        addSpends(merchant, 1, 1_000);
        Hash otherOwner = addSpends(merchant, 2, 1).getFirst();
        IntStream.range(0, 1_000).forEach(owner -> addSpends(merchant, 3 + owner, 1));
        Hash otherMerchant = addSpends(keys.createKey().getPublicKey(), 1, 1).getFirst();

        assertThat(schedule.takeSpends(1, 3, true, 0)).contains(otherOwner, otherMerchant);
        assertThat(schedule.getBacklogMillis()).isPositive();
    }

    @Test
    void overdueSpendsGoFirstAndStillLeaveTurnsToOthers() {
        List<Hash> oldest = addSpends(merchant, 1, 1_000);
        List<Hash> others = Stream.generate(
                        () -> addSpends(keys.createKey().getPublicKey(), 1, 1).getFirst())
                .limit(1_000)
                .toList();

        List<Hash> taken = takeSpends(1, ReturnSchedule.OVERDUE_MILLIS);

        assertThat(taken).containsAll(oldest.subList(0, 75)).containsAll(others.subList(0, 24));
        assertThat(schedule.getBacklogMillis()).isEqualTo(ReturnSchedule.OVERDUE_MILLIS);
    }

    @Test
    void blockedSpendsAreProbedUntilOneGetsFurther() {
        List<Hash> spendIds = addSpends(merchant, 1, 50);
        spendIds.forEach(spendId -> schedule.recordFailure(spendId, SILENT, 1, 0));
        assertThat(takeSpends(1, PROBE_INTERVAL_MILLIS - 1)).isEmpty();
        List<Hash> probes = takeSpends(1, PROBE_INTERVAL_MILLIS);
        assertThat(probes).hasSize(1);

        schedule.recordFailure(probes.getFirst(), CONTESTED, 1, 300);

        assertThat(takeSpends(1, 300)).hasSize(49).doesNotContain(probes.getFirst());
    }

    @Test
    void everyGatewayGetsAProbeOfOneSpend() {
        Hash spendId = addSpends(merchant, 1, 1).getFirst();
        schedule.recordFailure(spendId, CONTESTED, 0, 0);
        long periodMillis = ReturnSchedule.INTERVALS_PER_GATEWAY_PROBE
                * ReturnSchedule.POLLS_PER_REFUSED_PROBE
                * PROBE_INTERVAL_MILLIS;

        for (long startMillis = 0; startMillis < 5 * periodMillis; startMillis += periodMillis + 200) {
            Set<Integer> probingGateways = new HashSet<>();
            for (long nowMillis = startMillis; nowMillis <= startMillis + periodMillis; nowMillis += 200) {
                for (int gateway = 0; gateway < 36; gateway++) {
                    if (!takeSpends(gateway, nowMillis).isEmpty()) {
                        probingGateways.add(gateway);
                        schedule.recordFailure(spendId, CONTESTED, gateway, nowMillis);
                    }
                }
            }
            assertThat(probingGateways).hasSize(36);
        }
    }

    @Test
    void gatewayWithoutAQuorumKeepsNoSpendFromTheOthers() {
        List<Hash> spendIds = addSpends(merchant, 1, 10);

        assertThat(schedule.takeSpends(1, 100, false, 0)).hasSize(1);

        assertThat(takeSpends(2, 0)).containsExactlyInAnyOrderElementsOf(spendIds);
    }

    @Test
    void returnOfAHeldSpendMakesNoOtherDue() {
        List<Hash> spendIds = addSpends(merchant, 1, 10);
        spendIds.forEach(spendId -> schedule.recordFailure(spendId, ReturnObstacle.HELD, 1, 0));

        schedule.removeSpend(spendIds.getFirst());

        assertThat(takeSpends(1, 1)).isEmpty();
        assertThat(schedule.countUnheldSpends()).isZero();
        assertThat(schedule.getSize()).isEqualTo(9);
    }

    @Test
    void spendThatReachesItsReleaseIsLeasedAndOpensOnlyAnEarlierObstacle() {
        List<Hash> silent = addSpends(merchant, 1, 5);
        silent.forEach(spendId -> schedule.recordFailure(spendId, SILENT, 1, 0));
        List<Hash> contested = addSpends(merchant, 2, 5);
        contested.forEach(spendId -> schedule.recordFailure(spendId, CONTESTED, 1, 0));

        schedule.recordFailure(silent.getFirst(), ReturnObstacle.RELEASING, 1, 100);
        schedule.recordFailure(contested.getFirst(), ReturnObstacle.RELEASING, 1, 100);

        assertThat(takeSpends(1, 100)).containsExactlyInAnyOrderElementsOf(silent.subList(1, 5));
        assertThat(takeSpends(2, 100 + TIMING.getLeaseMillis()))
                .containsAll(silent)
                .hasSize(6);
    }

    @Test
    void refusedSpendsAreRetriedAtABoundedRateUntilTheyBeginToReturn() {
        addSpends(merchant, 1, 5_000)
                .forEach(spendId -> schedule.recordFailure(spendId, drawContestedObstacle(), 1, 0));
        int attemptCount = 0;
        long nowMillis = 0;
        for (; nowMillis < 20_000; nowMillis += 100) {
            for (Hash spendId : takeSpends(1, nowMillis)) {
                attemptCount++;
                schedule.recordFailure(spendId, drawContestedObstacle(), 1, nowMillis);
            }
        }
        assertThat(attemptCount).isBetween(200, 21 * RetryBudget.ATTEMPTS_PER_INTERVAL);

        for (; nowMillis < 22_000; nowMillis += 100) {
            schedule.takeSpends(1, 512, true, nowMillis).forEach(schedule::removeSpend);
        }

        assertThat(schedule.getSize()).isZero();
    }

    /** One of two dead operators comes back. Its statement releases one spend, and the others still need the second operator. */
    @Test
    void releasableSpendAmongThousandsOfStuckOnesIsRetriedInTime() {
        List<Hash> spendIds = addSpends(merchant, 1, 5_000);
        spendIds.forEach(spendId -> schedule.recordFailure(spendId, CONTESTED, 1, 0));
        var laterObstacle = new ReturnObstacle(
                ReturnObstacle.Kind.CONTESTED, MemberSet.of(0).with(1));
        Set<Hash> retriedIds = new HashSet<>();

        for (long nowMillis = 0; nowMillis < 15_000; nowMillis += PROBE_INTERVAL_MILLIS) {
            for (Hash spendId : takeSpends(1, nowMillis)) {
                retriedIds.add(spendId);
                schedule.recordFailure(spendId, laterObstacle, 1, nowMillis);
            }
        }

        assertThat(retriedIds).hasSizeGreaterThan(300);
        expectFailure(
                "a race that becomes releasable waits behind those that stay stuck",
                () -> assertThat(retriedIds.contains(spendIds.get(2_500))).isTrue());
    }

    /** In an overload, different operators answer each attempt. */
    private ReturnObstacle drawContestedObstacle() {
        return new ReturnObstacle(ReturnObstacle.Kind.CONTESTED, new MemberSet(keys.random.nextLong(64)));
    }

    private List<Hash> takeSpends(long connectionId, long nowMillis) {
        return schedule.takeSpends(connectionId, 100, true, nowMillis);
    }

    private List<Hash> addSpends(PublicKey payee, long ownerKeyHash, int spendCount) {
        List<VoidedSpends.Entry> entries = Stream.generate(() -> createEntry(payee, ownerKeyHash))
                .limit(spendCount)
                .toList();
        entries.forEach(entry -> schedule.addDue(entry, 0));
        return entries.stream().map(VoidedSpends.Entry::spendId).toList();
    }

    private VoidedSpends.Entry createEntry(PublicKey payee, long ownerKeyHash) {
        return new VoidedSpends.Entry(Hash.createRandom(keys.random), merchant, payee, ownerKeyHash, List.of(), 1, 0);
    }
}
