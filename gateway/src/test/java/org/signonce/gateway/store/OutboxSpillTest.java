package org.signonce.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.SourceMutant;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.gateway.replication.GroupMembership;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** Three outboxes whose backlog is far larger than their index, with a processor that stands for the ledger. */
class OutboxSpillTest {
    private static final int INDEX_CAPACITY = 32;
    private static final int BACKLOG_COUNT = 3_000;
    private static final int PAYLOAD_BYTES = 1_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private final NetworkId networkId = new NetworkId(Hash.ZERO);
    private final List<Member> members = new ArrayList<>();
    private final Set<Integer> durableNumbers = new HashSet<>();
    private final List<Integer> processedNumbers = new ArrayList<>();
    private Simulation simulation;
    private boolean isLedgerUp;
    private int nextNumber;

    /** One gateway. It fails the test if it is given more entries than its index may hold. */
    private final class Member implements Outbox.Processor {
        final SimulatedMachine machine;
        final List<OutboxEntry> entries = new ArrayList<>();
        Environment environment;
        Outbox outbox;
        boolean isCutOff;

        Member(int index) {
            machine = simulation.addMachine(new Endpoint("acquirer", "gateway-" + index, 7000));
        }

        void restart(boolean isDiskLost) {
            machine.losePower();
            if (isDiskLost) {
                machine.replaceDisk(new SimulatedDisk());
                Outbox.initialize(machine.boot().getStorage());
                machine.kill();
            }
            environment = machine.boot();
            entries.clear();
            var membership = new GroupMembership(
                    members.stream().map(member -> member.machine.getEndpoint()).toList(), members.indexOf(this));
            outbox = new Outbox(
                    environment,
                    networkId,
                    GatewayConfig.DEFAULTS,
                    membership.numberPeerSites(List.of()),
                    INDEX_CAPACITY);
            outbox.start(this, Set.of());
            submitEntries();
        }

        @Override
        public void processEntry(OutboxEntry entry) {
            entries.add(entry);
            assertThat(entries).hasSizeLessThanOrEqualTo(INDEX_CAPACITY);
        }

        @Override
        public boolean isStalled() {
            return !isLedgerUp || isCutOff;
        }

        private void submitEntries() {
            while (!isStalled() && !entries.isEmpty()) {
                OutboxEntry entry = entries.removeLast();
                outbox.readPayload(
                        entry,
                        payload -> {
                            processedNumbers.add(ByteBuffer.wrap(payload).getInt());
                            outbox.acknowledge(entry);
                        },
                        () -> {});
            }
            environment.schedule(Duration.ofMillis(10), this::submitEntries);
        }
    }

    @Test
    void backlogDrainsUnderLoadAndFreesTheDisk() {
        startGroup(1);
        appendRecords(BACKLOG_COUNT, 2);
        assertThat(durableNumbers).hasSize(BACKLOG_COUNT);
        assertThat(members).allMatch(member -> member.outbox.getBacklogAgeMillis(0) > 5_000);

        isLedgerUp = true;
        appendRecords(2_000, 20);

        assertThat(members).allMatch(member -> member.outbox.getEntryCount() < INDEX_CAPACITY);
        assertDrained();
        assertThat(processedNumbers).hasSizeLessThan(nextNumber + 10 * INDEX_CAPACITY);
        members.forEach(member -> member.restart(false));
        assertThat(members).allMatch(member -> member.outbox.getEntryCount() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartsKeepOneCopyOfEachRecordPerMember(boolean isDiskLost) {
        startGroup(2);
        appendRecords(BACKLOG_COUNT, 2);

        for (int step = 0; step < 6; step++) {
            members.get(step % 3).restart(isDiskLost);
            awaitRebuilt();
        }

        assertThat(members).allMatch(member -> member.outbox.getEntryCount() == BACKLOG_COUNT);
        assertDrained();
    }

    @Test
    void peersProcessTheSpilledRecordsOfAMemberThatIsCutOff() {
        startGroup(3);
        appendRecords(BACKLOG_COUNT, 2);

        members.getFirst().isCutOff = true;
        isLedgerUp = true;

        simulation.runFor(Duration.ofMinutes(1));
        assertThat(new HashSet<>(processedNumbers)).isEqualTo(durableNumbers);
    }

    @Test
    void refusesBeforeTheDiskIsFullAndResumesAfterTheDrain() {
        startGroup(5);
        members.forEach(member -> member.machine.getDisk().setReportedCapacityBytes(1_000_000));

        appendRecords(BACKLOG_COUNT, 2);

        assertThat(durableNumbers).hasSizeBetween(500, 1_500);
        assertThat(members)
                .allMatch(member ->
                        !member.outbox.isWritable() && member.machine.getDisk().getFreeBytes() > 0);
        assertDrained();
        assertThat(members).allMatch(member -> member.outbox.isWritable());
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 11, 12, 13, 14, 15, 16, 17})
    void randomFaultsLoseNoDurableRecord(long seed) {
        startGroup(seed);
        RandomGenerator random = simulation.getRandom();
        simulation.getNetwork().setLossProbability(0.02);
        simulation.getNetwork().setDuplicateProbability(0.05);
        for (int step = 0; step < 30; step++) {
            isLedgerUp = random.nextInt(3) == 0;
            appendRecords(random.nextInt(200), 1 + random.nextInt(10));
            members.forEach(member -> appendRecord(member));
            members.get(random.nextInt(3)).restart(random.nextBoolean());
            awaitRebuilt();
        }
        simulation.getNetwork().setLossProbability(0);

        assertDrained();
    }

    @Test
    void peersProcessTheRecordsOfAMemberWhoseDiskHangs() {
        startGroup(7);
        appendRecords(10 * INDEX_CAPACITY, 2);
        members.getFirst().machine.setDiskLatency(DelayRange.ofMillis(3_600_000, 3_600_000));
        appendRecords(10 * INDEX_CAPACITY, 2);

        isLedgerUp = true;
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(durableNumbers).hasSize(20 * INDEX_CAPACITY);
        assertThat(new HashSet<>(processedNumbers)).hasSameSizeAs(durableNumbers);
    }

    @Test
    void damagedRecordHaltsNoMember() {
        startGroup(6);
        appendRecords(10 * INDEX_CAPACITY, 2);
        SimulatedDisk disk = members.getFirst().machine.getDisk();
        disk.listFiles().stream()
                .filter(name -> disk.getFileSize(name) > PAYLOAD_BYTES)
                .forEach(name -> disk.corruptByte(name, PAYLOAD_BYTES / 2));
        isLedgerUp = true;

        Throwable halt = catchThrowable(() -> simulation.runFor(Duration.ofMinutes(1)));

        assertThat(halt).isNull();
        assertDrained();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "20, false", "20, true"})
    void damagedRecordsAreCopiedFromPeersThatCannotProcessThem(int firstSegmentIndex, boolean restarts) {
        startGroup(8);
        appendRecords(10 * INDEX_CAPACITY, 2);
        corruptLog(members.getFirst(), firstSegmentIndex);
        if (restarts) {
            members.getFirst().restart(false);
        }
        members.subList(1, 3).forEach(member -> member.isCutOff = true);

        isLedgerUp = true;
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(new HashSet<>(processedNumbers)).isEqualTo(durableNumbers);
        members.forEach(member -> member.isCutOff = false);
        appendRecords(10, 2);
        assertDrained();
        awaitRebuilt();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithDamagedRecordsIsNotRebuiltWhileAPeerIsDown(boolean restarts) {
        startGroup(9);
        appendRecords(10 * INDEX_CAPACITY, 2);
        members.get(1).machine.kill();
        corruptLog(members.getFirst(), 0);
        if (restarts) {
            members.getFirst().restart(false);
        }
        isLedgerUp = true;
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(members.getFirst().outbox.isRebuilt()).isFalse();

        members.get(1).restart(false);

        awaitRebuilt();
        assertDrained();
    }

    @Test
    void memberThatHasDeletedItsDamagedRecordsIsNotRebuiltAfterARestartWhileAPeerIsDown() {
        startGroup(9);
        appendRecords(10 * INDEX_CAPACITY, 2);
        members.get(1).machine.kill();
        corruptLog(members.getFirst(), 0);
        isLedgerUp = true;
        simulation.runFor(Duration.ofMinutes(1));

        members.getFirst().restart(false);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(members.getFirst().outbox.isRebuilt()).isFalse();

        members.get(1).restart(false);
        awaitRebuilt();
        assertDrained();
        members.get(1).machine.kill();
        members.getFirst().restart(false);
        awaitRebuilt();
    }

    /** The sizes lie on both sides of the index's capacity and of a page. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 1500", "20, 5", "1500, 40", "1500, 1500"})
    void recordsInTheCreatorsFsyncOutlastTheDiskOfTheirOtherHolder(int durableCount, int unsyncedCount) {
        startGroup(20 + durableCount + unsyncedCount);
        Member creator = members.getFirst();
        simulation
                .getNetwork()
                .blockLink(creator.machine.getEndpoint(), members.get(2).machine.getEndpoint());
        IntStream.range(0, durableCount).forEach(_ -> appendRecord(creator));
        simulation.runFor(Duration.ofSeconds(1));
        creator.machine.setDiskLatency(DelayRange.ofMillis(1_500, 1_500));
        IntStream.range(0, unsyncedCount).forEach(_ -> appendRecord(creator));
        simulation.runFor(Duration.ofMillis(100));

        members.get(1).restart(true);
        simulation.runFor(Duration.ofSeconds(1));
        creator.machine.setDiskLatency(SimulatedMachine.DEFAULT_DISK_LATENCY);
        simulation.runFor(Duration.ofSeconds(10));
        awaitRebuilt();
        simulation.getNetwork().heal();
        creator.restart(true);
        awaitRebuilt();

        assertThat(durableNumbers).hasSize(durableCount + unsyncedCount);
        assertDrained();
    }

    void loseBothHoldersOfARecordInTurn() {
        recordsInTheCreatorsFsyncOutlastTheDiskOfTheirOtherHolder(0, 1);
    }

    @Test
    void copyWithoutUnsyncedRecordsIsDetected(@TempDir Path directory) throws Exception {
        var edit = new SourceMutant.Edit("store/OutboxStore.java", "records.add(unsynced.getValue());", "");
        Class<?> mutated = new SourceMutant(directory, List.of(edit)).reloadClass(OutboxSpillTest.class);

        assertThatThrownBy(() -> SourceMutant.runScenario(mutated, "loseBothHoldersOfARecordInTurn"))
                .hasMessageContaining("every durable record is processed");
    }

    /** The model is the set of confirmed records. A disk is replaced only while every member reports that it is rebuilt. */
    @ParameterizedTest
    @ValueSource(longs = {30, 31, 32, 33, 34, 35, 36, 37})
    void randomStallsAndLostDisksLoseNoDurableRecord(long seed) {
        startGroup(seed);
        RandomGenerator random = simulation.getRandom();
        for (int step = 0; step < 20; step++) {
            int creatorIndex = random.nextInt(3);
            int holderIndex = (creatorIndex + 1 + random.nextInt(2)) % 3;
            Member creator = members.get(creatorIndex);
            simulation
                    .getNetwork()
                    .blockLink(
                            creator.machine.getEndpoint(),
                            members.get(3 - creatorIndex - holderIndex).machine.getEndpoint());
            creator.machine.setDiskLatency(DelayRange.ofMillis(1, 1_500));
            IntStream.range(0, random.nextInt(2 * INDEX_CAPACITY)).forEach(_ -> appendRecord(creator));
            simulation.runFor(Duration.ofMillis(random.nextInt(200)));
            members.get(holderIndex).restart(true);
            simulation.runFor(Duration.ofMillis(random.nextInt(4_000)));
            creator.machine.setDiskLatency(SimulatedMachine.DEFAULT_DISK_LATENCY);
            simulation.getNetwork().heal();
            awaitRebuilt();
            creator.restart(random.nextBoolean());
            awaitRebuilt();
        }

        assertThat(durableNumbers).isNotEmpty();
        assertDrained();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void memberOnARolledBackDiskIsNotRebuiltWhileAPeerIsDown(int downIndex) {
        startGroup(40);
        Member member = members.getFirst();
        SimulatedDisk backup = member.machine.getDisk().copyDurable();
        appendRecords(12, 2);
        members.get(downIndex).machine.kill();
        simulation.runFor(Duration.ofSeconds(1));

        for (boolean restoresBackup : List.of(true, false, true)) {
            member.machine.kill();
            if (restoresBackup) {
                member.machine.replaceDisk(backup.copyDurable());
            }
            member.restart(false);
            simulation.runFor(Duration.ofSeconds(10));
            assertThat(member.outbox.isRebuilt()).isFalse();
        }

        members.get(downIndex).restart(false);
        awaitRebuilt();
        assertThat(member.outbox.hasCopiedAllPeers()).isTrue();
        simulation.runFor(Duration.ofSeconds(1));
        members.get(downIndex).machine.kill();
        member.restart(false);
        awaitRebuilt();
        assertThat(member.outbox.hasCopiedAllPeers()).isFalse();
        members.get(downIndex).restart(false);
        assertDrained();
    }

    /** Damages the payload of a first record, and the following segments from one record header to their ends. */
    private static void corruptLog(Member member, int firstSegmentIndex) {
        SimulatedDisk disk = member.machine.getDisk();
        List<String> segments = disk.listFiles().stream()
                .filter(name -> name.matches("certificates\\..*log"))
                .sorted()
                .skip(firstSegmentIndex)
                .toList();
        disk.corruptByte(segments.getFirst(), PAYLOAD_BYTES / 2);
        segments.subList(1, 3)
                .forEach(name ->
                        IntStream.range(30, disk.getFileSize(name)).forEach(offset -> disk.corruptByte(name, offset)));
    }

    private void startGroup(long seed) {
        simulation = new Simulation(seed, networkId);
        IntStream.range(0, 3).forEach(index -> members.add(new Member(index)));
        members.forEach(member -> member.restart(true));
        simulation.runFor(Duration.ofSeconds(3));
    }

    private void appendRecords(int recordCount, int intervalMillis) {
        for (int index = 0; index < recordCount; index++) {
            appendRecord(members.get(index % 3));
            simulation.runFor(Duration.ofMillis(intervalMillis));
        }
        simulation.runFor(Duration.ofMillis(100));
    }

    private void appendRecord(Member member) {
        int number = nextNumber++;
        if (member.outbox.isWritable()) {
            member.outbox.append(
                    0, 0, ByteBuffer.allocate(PAYLOAD_BYTES).putInt(number).array(), isDurable -> {
                        if (isDurable) {
                            durableNumbers.add(number);
                        }
                    });
        }
    }

    private void awaitRebuilt() {
        simulation.runUntil(() -> members.stream().allMatch(member -> member.outbox.isRebuilt()), TIMEOUT);
    }

    private void assertDrained() {
        isLedgerUp = true;
        simulation.runUntil(() -> members.stream().allMatch(member -> member.outbox.getEntryCount() == 0), TIMEOUT);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(new HashSet<>(processedNumbers).containsAll(durableNumbers))
                .as("every durable record is processed")
                .isTrue();
    }
}
