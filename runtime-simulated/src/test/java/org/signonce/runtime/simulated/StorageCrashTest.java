package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.RecordLog;

/**
 * Appends, snapshots and deletes while the process crashes at random disk operations. After each restart the log must
 * hold a prefix of what was appended that includes every acknowledged record after the snapshot.
 */
class StorageCrashTest {
    @Test
    void shouldKeepEveryAcknowledgedRecordAcrossCrashesAndDiskErrors() {
        for (long seed = 0; seed < 300; seed++) {
            Scenario scenario = new Scenario(seed);
            scenario.run();
            assertThat(scenario.acknowledgedPosition).as("seed %d", seed).isPositive();
        }
    }

    /** Beyond its first MiB, a log fills new segments with zeros ahead of its commits. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 300_000})
    void shouldKeepEveryAcknowledgedRecordOfALongLog(int segmentBytes) {
        for (long seed = 0; seed < 40; seed++) {
            Scenario scenario = new Scenario(seed);
            scenario.machine.setSegmentBytes(segmentBytes);
            scenario.appendDurably(new byte[(1 << 20) - 500 + 25 * (int) seed]);
            scenario.appendDurably(new byte[500]);
            scenario.appendDurably(new byte[1]);
            SimulatedDisk disk = scenario.machine.getDisk();
            assertThat(disk.getFileSize(disk.listFiles().getLast())).isGreaterThanOrEqualTo(1000);

            scenario.run();
        }
    }

    @Test
    void shouldDetectLostRecordsWhenFsyncHasNoEffect() {
        Scenario scenario = new Scenario(1);
        scenario.machine.getDisk().setSyncIgnored(true);
        assertThatThrownBy(scenario::run).isInstanceOf(AssertionError.class);
    }

    private static final class Scenario {
        private final Simulation simulation;
        private final SimulatedMachine machine;
        private final RandomGenerator random;
        private final TreeMap<Long, byte[]> appended = new TreeMap<>();
        private long acknowledgedPosition;
        private long acknowledgedSnapshotPosition;

        private Scenario(long seed) {
            simulation = new Simulation(seed, new NetworkId(Hash.ZERO));
            machine = simulation.addClientMachine("node");
            machine.setSegmentBytes(1000);
            random = simulation.getRandom();
            machine.boot().getStorage().createLog("log");
            machine.losePower();
        }

        private void appendDurably(byte[] payload) {
            machine.boot(environment -> {
                RecordLog log = environment.getStorage().openLog("log");
                appended.put(log.append(payload), payload);
                log.awaitDurable(() -> acknowledgedPosition = log.getEndPosition());
            });
            simulation.runFor(Duration.ofSeconds(1));
            machine.losePower();
        }

        private void run() {
            for (int round = 0; round < 20; round++) {
                switch (random.nextInt(6)) {
                    case 0 -> machine.losePowerAfterDiskOperations(random.nextInt(30));
                    case 1 -> simulation.schedule(drawDelay(20), machine.getDisk()::failNextSync);
                    case 2 ->
                        simulation.schedule(
                                drawDelay(20), () -> machine.getDisk().setFull(true));
                    default -> {}
                }
                machine.boot(this::recoverLog);
                simulation.runFor(drawDelay(60));
                if (random.nextBoolean()) {
                    machine.kill();
                } else {
                    machine.losePower();
                }
                machine.getDisk().setFull(false);
            }
        }

        private void recoverLog(Environment environment) {
            RecordLog log = environment.getStorage().openLog("log");
            long snapshotPosition = environment
                    .getStorage()
                    .readSnapshot("state")
                    .map(bytes -> ByteBuffer.wrap(bytes).getLong())
                    .orElse(0L);
            assertThat(snapshotPosition).isGreaterThanOrEqualTo(acknowledgedSnapshotPosition);
            assertThat(log.getEndPosition()).isGreaterThanOrEqualTo(acknowledgedPosition);
            Map<Long, byte[]> recovered = new TreeMap<>();
            log.replay(snapshotPosition, entry -> recovered.put(entry.position(), entry.payload()));
            appended.tailMap(log.getEndPosition()).clear();
            assertThat(recovered).containsExactlyEntriesOf(appended.tailMap(snapshotPosition));
            // A recovered record may be acknowledged to a retry, so it must now be durable.
            acknowledgedPosition = log.getEndPosition();
            acknowledgedSnapshotPosition = snapshotPosition;
            appendRecord(environment, log);
        }

        private void appendRecord(Environment environment, RecordLog log) {
            // Few distinct lengths make new records align with stale ones.
            byte[] payload = new byte[48 * random.nextInt(4)];
            random.nextBytes(payload);
            appended.put(log.append(payload), payload);
            long endPosition = log.getEndPosition();
            log.awaitDurable(() -> {
                assertThat(endPosition).isGreaterThan(acknowledgedPosition);
                acknowledgedPosition = endPosition;
                if (random.nextInt(30) == 0) {
                    writeSnapshot(environment, log, endPosition);
                }
            });
            environment.schedule(drawDelay(1), () -> appendRecord(environment, log));
        }

        private void writeSnapshot(Environment environment, RecordLog log, long position) {
            environment
                    .getStorage()
                    .writeSnapshot(
                            "state", ByteBuffer.allocate(200).putLong(position).array(), () -> {
                                acknowledgedSnapshotPosition = position;
                                log.deleteBefore(position);
                            });
        }

        private Duration drawDelay(int maxMillis) {
            return Duration.ofNanos(random.nextLong(maxMillis * 1_000_000L));
        }
    }
}
