package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.ledger.state.query.ConflictScan;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.api.ledger.OverlapMethods.RangeIndex;
import org.signonce.protocol.api.ledger.OverlapMethods.VotedRange;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Each node of a partition tells the watchtowers which certificates a spend overlaps, also while the other is down. */
class MirrorConflictTest {
    private static final int LOCK_AMOUNT = 400;

    private SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1), 1, 1, 1);
    private final SigningKey merchant = ledger.keys.createKey();

    /** Small spends without the vote of member 0 precede the first certificate in the search. */
    @Test
    void mirrorFindsCertificatesOfItsSnapshotAndItsLogWithoutReadingTheSnapshot() throws IOException {
        List<OwnedLock> locks = fundLocks(1100, 100);
        Certificate inLiveLock = settle(locks.getLast(), 0, 10, 0, 1, 2);
        for (int offset = 10; offset < 50; offset++) {
            settle(locks.getLast(), offset, 1, 2, 3, 4);
        }
        Certificate inClosedLock = settle(locks.getFirst(), 0, 100, 0, 1, 2);
        ledger.simulation.runFor(Duration.ofSeconds(70));
        Certificate inLog = settle(locks.get(1), 0, 10, 0, 1, 2);
        Certificate unrelated = settle(locks.get(1), 50, 10, 0, 1, 2);
        List<Spend> spends = Stream.of(locks.getLast(), locks.getFirst(), locks.get(1))
                .map(lock -> ledger.createSpend(lock, 0, 50, merchant).spend())
                .toList();

        ledger.getPrimary(0).kill();
        ledger.getMirror(0).getDisk().delete(SimulatedLedger.SNAPSHOT_FILE);

        assertThat(query(ledger.getMirror(0), LedgerMethods.FIND_CONFLICTS, spends)
                        .certificates())
                .extracting(Certificate::id)
                .contains(inLiveLock.id(), inClosedLock.id(), inLog.id())
                .doesNotContain(unrelated.id())
                .hasSizeLessThan(10);
    }

    /** Member 0 has voted only for the spend of the first coin, which the widths put on each side of the end of a page. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void wideSpendIsReadInStepsThatSkipNothingAndDelayNoOtherQuery(int machineIndex) {
        int coinCount = 2 * ConflictScan.PAGE_RANGES + 100;
        OwnedLock lock = ledger.fundLock(coinCount + 1);
        Certificate first = settle(lock, 0, 1, 0, 1, 2);
        List<Certificate> others = new ArrayList<>(IntStream.range(1, coinCount)
                .mapToObj(offset -> ledger.certify(ledger.createSpend(lock, offset, 1, merchant), 2, 3, 4))
                .toList());
        Collections.shuffle(others, new Random(1));
        for (int start = 0; start < others.size(); start += 500) {
            ledger.submit(others.subList(start, Math.min(others.size(), start + 500)));
        }
        ledger.simulation.runFor(Duration.ofSeconds(70));
        SimulatedMachine node = ledger.machines.get(machineIndex);
        List<Spend> wideSpends = IntStream.concat(
                        IntStream.range(ConflictScan.PAGE_RANGES - 20, ConflictScan.PAGE_RANGES + 20),
                        IntStream.range(coinCount - 24, coinCount))
                .mapToObj(width -> ledger.createSpend(lock, 0, width, merchant).spend())
                .toList();
        for (Spend spend : wideSpends) {
            assertThat(query(node, LedgerMethods.FIND_CONFLICTS, List.of(spend)).certificates())
                    .extracting(Certificate::id)
                    .contains(first.id());
        }

        List<Integer> answeredSizes = new ArrayList<>();
        for (List<Spend> spends : List.of(
                wideSpends, List.of(ledger.createSpend(lock, 0, 2, merchant).spend()))) {
            ledger.clientEnvironment
                    .getNetwork()
                    .call(
                            node.getEndpoint(),
                            LedgerMethods.FIND_CONFLICTS,
                            spends,
                            Duration.ofSeconds(30),
                            result -> answeredSizes.add(
                                    result.map(_ -> spends.size()).getOrThrow()));
        }
        ledger.simulation.runUntil(() -> answeredSizes.size() == 2, Duration.ofSeconds(30));

        assertThat(answeredSizes).containsExactly(1, wideSpends.size());
    }

    /** Members 3 and 4 voted only for the claim, which consumed no coin. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void eachNodeFindsAnOldClaim(int machineIndex) {
        OwnedLock lock = ledger.fundLock(100);
        Certificate settled = settle(lock, 0, 10, 0, 1, 2);
        Certificate claimed = settle(lock, 0, 10, 2, 3, 4);
        ledger.simulation.runFor(Duration.ofSeconds(70));
        ledger.machines.get(1 - machineIndex).kill();
        List<Spend> spends = List.of(ledger.createSpend(lock, 9, 10, merchant).spend());

        assertThat(query(ledger.machines.get(machineIndex), LedgerMethods.FIND_CONFLICTS, spends)
                        .certificates())
                .extracting(Certificate::id)
                .containsExactly(settled.id(), claimed.id());
    }

    @Test
    void mirrorWithAnOldDiskAnswersLaterThanARunningPrimary() {
        OwnedLock lock = ledger.fundLock(100);
        SimulatedMachine mirror = ledger.getMirror(0);
        SimulatedDisk backup = mirror.getDisk().copyDurable();
        settle(lock, 0, 10);
        mirror.losePower();
        mirror.replaceDisk(backup);
        ledger.simulation.getNetwork().blockLink(ledger.getPrimary(0).getEndpoint(), mirror.getEndpoint());
        ledger.start(mirror);
        ledger.simulation.runFor(Duration.ofSeconds(3));
        List<VotedRange> ranges =
                listRanges(List.of(ledger.createSpend(lock, 0, 10, merchant).spend()));
        long startNanos = ledger.simulation.getNowNanos();

        assertThat(query(mirror, OverlapMethods.FIND_OVERLAPS, ranges)).isEmpty();
        assertThat(Duration.ofNanos(ledger.simulation.getNowNanos() - startNanos))
                .isGreaterThan(Duration.ofSeconds(1));
        assertThat(query(ledger.getPrimary(0), OverlapMethods.FIND_OVERLAPS, ranges))
                .hasSize(1);
    }

    /**
     * The model is the list of settled certificates. A lock has up to 400 of them, which fill several leaves of its history, in any
     * order. With 1,100 locks the table has a second chunk, and new locks reuse the rows of closed ones.
     */
    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 40", "4, 1100"})
    void bothNodesAgreeWithAModelThroughSnapshotsRestartsAndLostDisks(long seed, int lockCount) {
        ledger = new SimulatedLedger(new TestNetwork(seed), seed, 1, 1);
        var random = new Random(seed);
        List<OwnedLock> locks = new ArrayList<>(fundLocks(lockCount, LOCK_AMOUNT));
        locks.subList(1, Math.max(1, lockCount - 5)).clear();
        List<Certificate> settled = new ArrayList<>();
        int overlapCount = 0;
        for (int round = 0; round < 24; round++) {
            if (random.nextInt(4) == 0) {
                locks.addAll(fundLocks(2, LOCK_AMOUNT));
                settled.add(settle(locks.getLast(), 0, LOCK_AMOUNT));
            }
            settleRandomSpends(locks, settled, random);
            ledger.simulation.runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(3_000)));
            int stoppedIndex = random.nextInt(2);
            SimulatedMachine stopped = ledger.machines.get(stoppedIndex);
            if (random.nextInt(4) == 0) {
                ledger.destroyDisk(stopped);
            } else {
                stopped.losePower();
            }

            overlapCount += compareWithModel(ledger.machines.get(1 - stoppedIndex), locks, settled, random);

            ledger.start(stopped);
            ledger.awaitReady();
            ledger.simulation.runUntil(
                    () -> Boolean.TRUE.equals(
                            ledger.getNode(ledger.getMirror(0)).getStatus().get("is_index_current")),
                    Duration.ofSeconds(5));
        }
        assertThat(overlapCount).isGreaterThan(50);
    }

    private void settleRandomSpends(List<OwnedLock> locks, List<Certificate> settled, Random random) {
        int firstIndex = settled.size();
        for (int count = random.nextInt(40); count > 0; count--) {
            SignedSpend spend = drawSpend(locks, 3, random);
            if (listConflicts(settled, spend.spend()).isEmpty()) {
                settled.add(ledger.certify(
                        spend, random.ints(0, 5).distinct().limit(3).sorted().toArray()));
            }
        }
        assertThat(ledger.submit(settled.subList(firstIndex, settled.size())))
                .allMatch(decision -> decision.outcome() == Outcome.SETTLED);
    }

    /** Returns the number of overlapped spends among those that it has asked about. */
    private int compareWithModel(
            SimulatedMachine node, List<OwnedLock> locks, List<Certificate> settled, Random random) {
        List<Spend> spends = new ArrayList<>();
        for (int count = 0; count < 12; count++) {
            spends.add(drawSpend(locks, random.nextBoolean() ? 2 : 100, random).spend());
            if (!settled.isEmpty()) {
                spends.add(settled.get(random.nextInt(settled.size())).spend());
            }
        }
        List<Integer> expectedIndexes = IntStream.range(0, spends.size())
                .filter(index -> !listConflicts(settled, spends.get(index)).isEmpty())
                .boxed()
                .toList();
        assertThat(query(node, OverlapMethods.FIND_OVERLAPS, listRanges(spends)))
                .extracting(RangeIndex::value)
                .isEqualTo(expectedIndexes);
        for (Spend spend : spends) {
            List<Certificate> expected = listConflicts(settled, spend);
            List<Certificate> found =
                    query(node, LedgerMethods.FIND_CONFLICTS, List.of(spend)).certificates();
            assertThat(found)
                    .extracting(Certificate::id)
                    .isSubsetOf(expected.stream().map(Certificate::id).toList());
            assertThat(listVoters(found)).isEqualTo(listVoters(expected));
        }
        return expectedIndexes.size();
    }

    /** Most spends of every third lock start at offset 0, so that some locks have no gap. */
    private SignedSpend drawSpend(List<OwnedLock> locks, int maxAmount, Random random) {
        int amount = random.nextInt(1, maxAmount + 1);
        int lockIndex = random.nextInt(locks.size());
        int offset = lockIndex % 3 == 1 && random.nextInt(20) > 0 ? 0 : random.nextInt(LOCK_AMOUNT - amount + 1);
        return ledger.createSpend(locks.get(lockIndex), offset, amount, merchant);
    }

    private static List<Certificate> listConflicts(List<Certificate> settled, Spend spend) {
        return settled.stream()
                .filter(certificate -> certificate.spend().conflictsWith(spend))
                .toList();
    }

    private static Set<PublicKey> listVoters(List<Certificate> certificates) {
        return certificates.stream()
                .flatMap(certificate -> certificate.votes().stream())
                .map(Vote::operator)
                .collect(Collectors.toSet());
    }

    private static List<VotedRange> listRanges(List<Spend> spends) {
        return spends.stream()
                .map(spend -> new VotedRange(spend.id(), spend.inputs().getFirst()))
                .toList();
    }

    private List<OwnedLock> fundLocks(int count, long amount) {
        return ledger.fundLocks(
                Stream.generate(ledger.keys::createKey).limit(count).toList(), amount, SimulatedLedger.DISTANT_HEIGHT);
    }

    private Certificate settle(OwnedLock lock, long offset, long amount, int... memberIndexes) {
        Certificate certificate = ledger.certify(ledger.createSpend(lock, offset, amount, merchant), memberIndexes);
        ledger.submit(certificate);
        return certificate;
    }

    private <Q, R> R query(SimulatedMachine node, Method<Q, R> method, Q request) {
        return ledger.call(callback -> ledger.clientEnvironment
                .getNetwork()
                .call(node.getEndpoint(), method, request, Duration.ofSeconds(5), callback));
    }
}
