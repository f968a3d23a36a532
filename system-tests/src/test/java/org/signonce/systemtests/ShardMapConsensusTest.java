package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.raftlog.segmented.LogWriterStall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.runtime.rpc.CallResult;

/** The shard map on real Ratis peers whose disks are rolled back, torn and lost. */
class ShardMapConsensusTest {
    private record Update(long version, long logIndex) {}

    @TempDir
    Path directory;

    @Test
    void storesOnlyTheNextVersionAndPublishesItToNodesThatAreNotVoters() throws Exception {
        try (var group = new ShardMapGroup(directory, 5)) {
            group.startNodes(0, 1, 2, 3, 4);
            ShardMap first = group.readMap();
            long version = group.commitUpdates(2);

            ShardMap stale = first.withNodes(first.nodes().subList(0, 4));
            waitUntil(
                    "the leader refuses a stale update",
                    () -> group.findLeader()
                            .filter(leader -> leader.compareAndSet(stale).equals(new CallResult.Success<>(false)))
                            .isPresent());

            assertThat(group.readMap().nodes()).hasSize(5);
            waitUntil(
                    "n4 learns the map", () -> group.getPeer(4).learnedVersion().get() == version);
        }
    }

    @Test
    void nodeThatIsRestoredAsTheOnlyVoterStoresNoMap() throws Exception {
        try (var group = new ShardMapGroup(directory, 4, 1)) {
            ShardMap first = backUpFirstNodeAndGrow(group);

            group.restoreDisk(0);
            group.startNodes(0);
            ShardMapGroup.Peer restored = group.getPeer(0);
            waitForLeadershipOrReason(restored, "waits for the announced nodes");

            assertThat(restored.compareAndSet(first.withNodes(first.nodes()))).isInstanceOf(CallResult.Failure.class);
            group.startNodes(1, 2, 3);
            waitForLeadershipOrReason(restored, "run 'signonce init'");
            assertThat(restored.compareAndSet(first.withNodes(first.nodes()))).isInstanceOf(CallResult.Failure.class);
            assertThat(group.readMap().nodes()).hasSize(4);
        }
    }

    @Test
    void restoredFirstNodeOfAnOperatorThatGrewUnderAnEarlierVersionDoesNotLead() throws Exception {
        try (var group = new ShardMapGroup(directory, 4, 1)) {
            group.withdrawAnnouncement();
            backUpFirstNodeAndGrow(group);

            group.restoreDisk(0);
            group.startNodes(0);
            waitForLeadershipOrReason(group.getPeer(0), "so it is an old copy");
            assertThat(group.findLeader()).isEmpty();
        }
    }

    @Test
    void recoveryFromATotalLossNeedsNoAbsentNodeAndItsRestoredFirstNodeDoesNotLead() throws Exception {
        try (var group = new ShardMapGroup(directory, 5)) {
            group.initializeAfterTotalLoss(0, 1, 2, 3);
            group.backUpDisk(0);
            group.startNodes(0, 1, 2, 3);
            group.waitForVoters(0, 1, 2, 3);
            group.waitForGrowthReport();
            group.stopNodes(0, 1, 2, 3);

            group.restoreDisk(0);
            group.startNodes(0);

            waitForLeadershipOrReason(group.getPeer(0), "so it is an old copy");
            assertThat(group.findLeader()).isEmpty();
        }
    }

    @Test
    void nodeThatRecoveredAloneWaitsForTheAnnouncedNodesWithoutAGrowthReport() throws Exception {
        try (var group = new ShardMapGroup(directory, 4, 1)) {
            group.initializeAfterTotalLoss(group.getNodes().subList(0, 1), 0);

            group.startNodes(0);

            waitForLeadershipOrReason(group.getPeer(0), "waits for the announced nodes");
            assertThat(group.findLeader()).isEmpty();
        }
    }

    /** To a restored first node, the two look like the spares of a map whose other three voters are down. */
    @Test
    void firstNodeOfARecoveryDoesNotLeadWhileAllOtherVotersMayBeSilent() throws Exception {
        try (var group = new ShardMapGroup(directory, 6)) {
            group.initializeAfterTotalLoss(0, 1, 2, 3, 4, 5);

            group.startNodes(4, 5, 0);

            var silentPeers = group.getNodes().subList(1, 4).stream()
                    .map(node -> node.endpoint())
                    .toList();
            waitForLeadershipOrReason(group.getPeer(0), "waits for more of " + silentPeers);
            assertThat(group.findLeader()).isEmpty();
            group.startNodes(1);
            group.waitForVoters(0, 1, 4, 5);
        }
    }

    /** Returns the map in the backup. All nodes are stopped. */
    private static ShardMap backUpFirstNodeAndGrow(ShardMapGroup group) throws Exception {
        group.startNodes(0, 1, 2, 3);
        ShardMap first = group.readMap();
        group.stopNodes(0);
        group.backUpDisk(0);
        group.startNodes(0);
        group.getPeer(0)
                .compareAndSet(group.readMap().withNodes(group.getNodes()))
                .getOrThrow();
        group.waitForVoters(0, 1, 2, 3);
        group.waitForGrowthReport();
        group.stopNodes(0, 1, 2, 3);
        return first;
    }

    private static void waitForLeadershipOrReason(ShardMapGroup.Peer peer, String reason) throws Exception {
        waitUntil(
                "the peer leads, or is not ready because it " + reason,
                () -> peer.environment()
                        .callOnLoop(() -> peer.store().isLeader()
                                || String.valueOf(peer.store().findUnreadyReason())
                                        .contains(reason)));
    }

    @Test
    void fourVotersKeepAnUpdateThatOneRolledBackDiskForgot() throws Exception {
        try (var group = new ShardMapGroup(directory, 4)) {
            Update update = commitWithoutNodeZeroAndRollBackNodeOne(group, 1, 2, 3);

            // The two peers that lack the update are not a majority, and any third peer holds it. A candidate that is
            // granted the other's vote repeatedly has lost the elections in between.
            group.startNodes(0, 1);
            RaftCallRecorder candidate = group.getPeer(1).calls();
            waitUntil(
                    "n0 has voted for n1 in three elections, or n1 leads",
                    () -> candidate.listSupportedLogIndexes().size() >= 3 || candidate.hasLed());
            assertThat(candidate.listSupportedLogIndexes()).allMatch(index -> index < update.logIndex());
            assertThat(candidate.hasLed()).isFalse();
            assertThat(group.getPeer(0).calls().hasLed()).isFalse();
            group.startNodes(2);

            assertThat(group.readMap().version()).isEqualTo(update.version());
        }
    }

    /** Shows that the previous test can fail, and why the number of voters is even. */
    @Test
    void threeVotersLoseAnUpdateThatOneRolledBackDiskForgot() throws Exception {
        try (var group = new ShardMapGroup(directory, 3)) {
            Update update = commitWithoutNodeZeroAndRollBackNodeOne(group, 1, 2);

            group.startNodes(0, 1);

            assertThat(group.readMap().version()).isLessThan(update.version());
            assertThat(group.getPeer(1).calls().hasLed()).isTrue();
        }
    }

    @Test
    void voterThatIsRolledBackWhileTheOthersRunCatchesUp() throws Exception {
        try (var group = new ShardMapGroup(directory, 4)) {
            writeEveryLogAndStopNodeZero(group);
            group.backUpDisk(0);
            group.startNodes(0);
            long version = group.commitUpdates(3);
            waitUntil(
                    "n0 learns the map", () -> group.getPeer(0).learnedVersion().get() == version);

            group.stopNodes(0);
            group.restoreDisk(0);
            group.startNodes(0);
            group.stopNodes(1);

            assertThat(group.commitUpdates(1)).isEqualTo(version + 1);
        }
    }

    @Test
    void voterThatIsRolledBackToItsTimeAsASpareCatchesUpWithoutAnUpdate() throws Exception {
        try (var group = new ShardMapGroup(directory, 5)) {
            group.backUpDisk(4);
            group.startNodes(1, 2, 3, 4);
            group.readMap();
            group.waitForVoters(1, 2, 3, 4);

            group.stopNodes(4);
            group.restoreDisk(4);
            group.startNodes(4);

            waitUntil(
                    "n4 has the log again",
                    () -> group.getPeer(4).store().listVoterIds().size() == 4);
        }
    }

    @Test
    void leaderWhoseDiskStallsIsReplaced() throws Exception {
        try (var group = new ShardMapGroup(directory, 4);
                var stall = new LogWriterStall()) {
            group.startNodes(0, 1, 2, 3);
            group.waitForVoters(0, 1, 2, 3);
            var stalled = new AtomicReference<ShardMapGroup.Peer>();
            waitUntil(
                    "a peer leads",
                    () -> stalled.updateAndGet(_ -> group.findLeader().orElse(null)) != null);

            stall.stallWriter(stalled.get().store().getPeerId());

            waitUntil(
                    "another peer leads",
                    () -> group.findLeader()
                            .filter(peer -> !peer.equals(stalled.get()))
                            .isPresent());
            group.commitUpdates(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeOnADiskFromBeforeATotalLossHaltsAndLeavesTheNewMap(boolean isSecondLoss) throws Exception {
        try (var group = new ShardMapGroup(directory, 4)) {
            if (isSecondLoss) {
                group.initializeAfterTotalLoss(0, 1, 2, 3);
            }
            group.startNodes(0, 1, 2, 3);
            group.waitForVoters(0, 1, 2, 3);
            group.commitUpdates(2 * ShardMapGroup.SNAPSHOT_INTERVAL_ENTRIES);
            group.stopNodes(0, 1, 2, 3);
            group.backUpDisk(0);
            group.initializeAfterTotalLoss(0, 1, 2, 3);
            group.startNodes(0, 1, 2, 3);
            group.waitForVoters(0, 1, 2, 3);
            long version = group.readMap().version();

            group.stopNodes(0);
            group.restoreDisk(0);
            group.startNodes(0);

            waitUntil("n0 halts", () -> group.getPeer(0).environment().isStopped());
            group.stopNodes(0);
            group.replaceDisk(0);
            group.startNodes(0);
            group.waitForVoters(0, 1, 2, 3);
            assertThat(group.readMap().version()).isEqualTo(version + 1);
        }
    }

    /** Both maps list n3, and the second recovery omits a majority of the first one's voters. */
    @Test
    void leaderFromBeforeASecondTotalLossHaltsNoRecoveredNode() throws Exception {
        try (var group = new ShardMapGroup(directory, 4)) {
            group.initializeAfterTotalLoss(0, 1, 2, 3);
            group.startNodes(0, 1, 2, 3);
            group.waitForVoters(0, 1, 2, 3);
            group.stopNodes(0, 1, 2, 3);
            group.initializeAfterTotalLoss(group.getNodes().subList(3, 4), 3);
            group.startNodes(3);
            ShardMapGroup.Peer recovered = group.getPeer(3);

            group.startNodes(0, 1, 2);

            waitUntil(
                    "n3 halts, or refuses the earlier leader",
                    () -> recovered.environment().isStopped()
                            || IntStream.range(0, 3)
                                    .anyMatch(index -> group.getPeer(index)
                                            .calls()
                                            .wasLineageRefusedBy(
                                                    group.getNodes().get(3).endpoint())));
            assertThat(recovered.environment().isStopped()).isFalse();
        }
    }

    @Test
    void everyDiskCanBeReplacedInTurnUnderANewPeerId() throws Exception {
        try (var group = new ShardMapGroup(directory, 4)) {
            writeEveryLogAndStopNodeZero(group);
            group.startNodes(0);
            long version = group.commitUpdates(2 * ShardMapGroup.SNAPSHOT_INTERVAL_ENTRIES);

            for (int index = 0; index < 4; index++) {
                String lostPeerId = group.getPeer(index).store().getPeerId();
                group.stopNodes(index);
                group.replaceDisk(index);
                group.startNodes(index);
                assertThat(group.getPeer(index).store().getPeerId()).isNotEqualTo(lostPeerId);
                group.waitForVoters(0, 1, 2, 3);
            }
            group.stopNodes(0, 1, 2, 3);
            group.startNodes(0, 1, 2);

            assertThat(group.readMap().version()).isEqualTo(version + 4);
        }
    }

    @Test
    void spareNodeReplacesAVoterThatStaysDown() throws Exception {
        try (var group = new ShardMapGroup(directory, 5)) {
            group.startNodes(1, 2, 3, 4);
            group.readMap();

            group.waitForVoters(1, 2, 3, 4);
            group.stopNodes(1);

            assertThat(group.commitUpdates(1)).isEqualTo(3);
        }
    }

    @Test
    void recoversFromATornLastEntryOnEveryVoter() throws Exception {
        try (var group = new ShardMapGroup(directory, 4)) {
            group.startNodes(0, 1, 2);
            long version = group.commitUpdates(2);
            group.stopNodes(0, 1, 2);
            for (int index = 0; index < 3; index++) {
                appendTornEntry(group.getDataDirectory(index));
            }

            group.startNodes(0, 1, 2);
            assertThat(group.commitUpdates(1)).isEqualTo(version + 1);
            group.stopNodes(0, 1, 2);
            group.startNodes(0, 1, 2);

            assertThat(group.readMap().version()).isEqualTo(version + 1);
        }
    }

    /** Ratis treats a voter with an empty log as a lost disk, so a test that fails a voter first fills all four. */
    private static void writeEveryLogAndStopNodeZero(ShardMapGroup group) throws Exception {
        group.startNodes(0, 1, 2);
        group.commitUpdates(1);
        group.stopNodes(0, 1, 2);
        group.startNodes(1, 2, 3);
        group.commitUpdates(1);
    }

    /** Returns an update that only the voters after n1 still hold. All nodes are stopped. */
    private static Update commitWithoutNodeZeroAndRollBackNodeOne(ShardMapGroup group, int... majority)
            throws Exception {
        group.startNodes(majority);
        group.commitUpdates(1);
        group.stopNodes(1);
        group.backUpDisk(1);
        group.startNodes(1);
        long version = group.commitUpdates(1);
        long logIndex = IntStream.of(majority)
                .mapToLong(index -> group.getPeer(index).calls().getMaxReplicatedIndex())
                .max()
                .orElseThrow();
        group.stopNodes(majority);
        group.restoreDisk(1);
        // The update is followed by the read that confirmed it.
        return new Update(version, logIndex - 1);
    }

    /** Appends the first bytes of an entry and then preallocated zeros, as a power loss during a write leaves them. */
    private static void appendTornEntry(Path dataDirectory) throws IOException {
        List<Path> segments;
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            segments = paths.filter(path -> path.getFileName().toString().startsWith("log_inprogress"))
                    .toList();
        }
        assertThat(segments).hasSize(1);
        byte[] tornEntry = Arrays.copyOf(new byte[] {100, 8, 1, 16, 99, 26, 90}, 4096);
        Files.write(segments.getFirst(), tornEntry, StandardOpenOption.APPEND);
    }
}
