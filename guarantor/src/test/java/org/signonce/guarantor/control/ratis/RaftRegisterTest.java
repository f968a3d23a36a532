package org.signonce.guarantor.control.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.guarantor.control.ratis.RegisterStateMachine.Outcome;
import org.signonce.guarantor.control.ratis.RegisterStateMachine.Value;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.UnusableDataException;
import org.signonce.runtime.tls.CertificateAuthority;

/** One real Ratis follower, n0, to which the test sends the messages of the leaders n1 and n2. */
@Timeout(value = 3, unit = MINUTES)
@Tag("slow")
class RaftRegisterTest {
    private static final String LOG_WORKER_START = "SegmentedRaftLogWorker.runWorker";
    private static final String APPEND_SUBMITTED = "RaftServerImpl.appendEntries.logComplete";
    private static final int SNAPSHOT_INTERVAL_ENTRIES = 2;
    private static final byte[] LAST_CONTENT = "last content".getBytes(ISO_8859_1);
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate("operator");
    private static final UUID GROUP_ID = new UUID(1, 2);

    @TempDir
    Path dataDirectory;

    private final AtomicLong appliedVersion = new AtomicLong();
    private final CompletableFuture<Void> diskAvailable = new CompletableFuture<>();
    private int snapshotIntervalEntries = SNAPSHOT_INTERVAL_ENTRIES;
    private ProductionEnvironment environment;
    private RaftRegister register;
    private Endpoint endpoint;
    private List<Voter> voters;

    @AfterEach
    void stopFollower() {
        diskAvailable.complete(null);
        CodeInjectionForTesting.remove(LOG_WORKER_START);
        CodeInjectionForTesting.remove(APPEND_SUBMITTED);
        register.close();
        environment.close();
    }

    @Test
    void storesTheEntriesThatItAcknowledgesWhileAnEarlierLeadersWriteIsStalled() throws Exception {
        var submittedCount = new AtomicLong();
        CodeInjectionForTesting.put(LOG_WORKER_START, (_, _, _) -> diskAvailable.join() == null);
        CodeInjectionForTesting.put(APPEND_SUBMITTED, (_, _, _) -> submittedCount.incrementAndGet() > 0);
        startFollower();
        appendUntilAnswered(createAppend(1, null, -1));
        submittedCount.set(0);
        var _ = sendAppend(createAppend(1, null, -1, createEntry(1, 0, encodeValue(1))));
        waitUntil(() -> submittedCount.get() == 1);

        LogEntryProto lastEntry = createEntry(2, 1, encodeValue(8));
        var replacement = createAppend(2, null, -1, createEntry(2, 0, encodeValue(7)), lastEntry);
        var reply = sendAppend(replacement);
        waitUntil(() -> submittedCount.get() == 2 || reply.isDone());
        diskAvailable.complete(null);
        if (!(reply.get() instanceof CallResult.Success<?>)) {
            appendUntilAnswered(replacement);
        }

        assertThat(appendUntilAnswered(createAppend(2, lastEntry, 1))).isEqualTo(AppendResult.SUCCESS);
        waitUntil(() -> appliedVersion.get() == 8);
    }

    @Test
    void haltsAtAnEntryOfAnUnknownFormatVersion() throws Exception {
        startFollower();
        appendUntilAnswered(createAppend(1, null, -1));

        var _ = sendAppend(createAppend(1, null, 0, createEntry(1, 0, ByteString.copyFrom(new byte[] {9}))));

        assertHalted("format version 9");
    }

    @Test
    void haltsInsteadOfFollowingALeaderWhoseTermItCouldNotStore() throws Exception {
        startFollower();
        appendUntilAnswered(createAppend(1, null, -1));
        Files.createDirectories(dataDirectory.resolve("shard-map/" + GROUP_ID + "/current/raft-meta.tmp/obstacle"));

        assertThatThrownBy(() -> appendUntilAnswered(createAppend(2, null, -1)))
                .hasStackTraceContaining("could not store term 2");
    }

    @Test
    void refusesToStartWithoutTheLogThatItOnceHad() throws Exception {
        startFollower();
        appendUntilAnswered(createAppend(1, null, -1, createEntry(1, 0, encodeValue(1))));
        stopFollower();
        FileUtils.deleteFully(dataDirectory.resolve("shard-map"));

        startFollower();

        assertHalted("is missing");
        assertHalted(UnusableDataException.class.getName());
    }

    @Test
    void reportsADamagedLogAsUnusable() throws Exception {
        startFollower();
        // Each term starts a segment.
        LogEntryProto first = createEntry(1, 0, encodeValue(1));
        appendUntilAnswered(createAppend(1, null, -1, first));
        appendUntilAnswered(createAppend(2, first, -1, createEntry(2, 1, encodeValue(2))));
        stopFollower();
        Path segment = dataDirectory.resolve("shard-map/" + GROUP_ID + "/current/log_0-0");
        byte[] content = Files.readAllBytes(segment);
        content[content.length - 1] ^= 1;
        Files.write(segment, content);

        startFollower();

        assertHalted(UnusableDataException.class.getName());
    }

    @Test
    void refusesToStartWithAPurgedLogAndNoReadableSnapshot() throws Exception {
        startFollower();
        appendUntilPurged();
        stopFollower();
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            for (Path path :
                    paths.filter(file -> file.toString().endsWith(".md5")).toList()) {
                Files.writeString(path, "damaged");
            }
        }

        startFollower();

        assertHalted("no readable snapshot");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsADamagedSnapshotBeforeTheNextStart(boolean isDeleted) throws Exception {
        startFollower();
        appendUntilPurged();
        stopFollower();
        // Without a leader, the restarted peer applies its snapshot and writes no other.
        appliedVersion.set(0);
        startFollower();
        waitUntil(() -> appliedVersion.get() > 0);
        long version = appliedVersion.getAndSet(0);

        Path snapshot =
                dataDirectory.resolve("shard-map/%s/sm/snapshot.%d_%d".formatted(GROUP_ID, version, version - 1));
        if (isDeleted) {
            Files.delete(snapshot);
        } else {
            Files.writeString(snapshot, "damaged", StandardOpenOption.WRITE);
        }

        Counter damageCounter = StorageScrubber.getDamageCounter(environment.getMetrics());
        waitUntil(() -> damageCounter.getValue() > 0);
        assertThat(damageCounter.getValue()).as("the purged log is intact").isOne();
        stopFollower();
        startFollower();
        waitUntil(() -> appliedVersion.get() == version);
    }

    /** The repair of the snapshot shows that a scrub has run. */
    @Test
    void findsADamagedLogWhileItRuns() throws Exception {
        startFollower();
        appendUntilPurged();
        stopFollower();
        appliedVersion.set(0);
        startFollower();
        waitUntil(() -> appliedVersion.get() > 0 && !register.listVoters().isEmpty());
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            for (Path file : paths.filter(path -> path.getFileName().toString().matches("log_.*|snapshot\\.[0-9_]+"))
                    .sorted()
                    .toList()) {
                Files.writeString(file, "damaged", StandardOpenOption.WRITE);
            }
        }

        Counter damageCounter = StorageScrubber.getDamageCounter(environment.getMetrics());
        waitUntil(() -> damageCounter.getValue() > 0);

        assertThat(damageCounter.getValue()).isGreaterThan(1);
    }

    /** A segment is empty from its creation until its first write. */
    @Test
    void scrubKeepsAnEmptyOpenSegment() throws Exception {
        commitEntryAndAwaitScrub();
        Path emptySegment = Files.createFile(getFirstSegment().resolveSibling("log_inprogress_100"));

        Counter damageCounter = StorageScrubber.getDamageCounter(environment.getMetrics());
        for (long repairCount : List.of(1L, 2L)) {
            damageFirstEntry();
            waitUntil(() -> damageCounter.getValue() >= repairCount);
        }

        assertThat(emptySegment).exists();
    }

    @Test
    void repairsACommittedEntryOfItsLastSegment() throws Exception {
        byte[] content = commitEntryAndAwaitScrub();

        damageFirstEntry();
        waitUntil(
                () -> StorageScrubber.getDamageCounter(environment.getMetrics()).getValue() > 0);

        assertThat(getFirstSegment()).hasBinaryContent(content);
    }

    @Test
    void refusesToStartWithoutACommittedEntryOfItsLastSegment() throws Exception {
        commitEntryAndAwaitScrub();
        stopFollower();

        damageFirstEntry();
        startFollower();

        assertHalted("was committed");
    }

    /** The leader may have committed the entry with this acknowledgment. */
    @Test
    void refusesToStartWithoutAnEntryThatItHasJustAcknowledged() throws Exception {
        startFollower();
        appendUntilAnswered(createAppend(1, null, -1, createEntry(1, 0, encodeValue(1))));
        stopFollower();

        damageFirstEntry();
        startFollower();

        assertStartIsRefused();
    }

    @Test
    void refusesToStartWithoutAnEntryThatItHasJustCommittedAsTheLeader() throws Exception {
        snapshotIntervalEntries = 100;
        startPeer("n0");
        waitUntil(register::isLeader);
        environment
                .<CallResult<Outcome>>submit(callback -> register.propose(new Value(1, LAST_CONTENT), callback))
                .get()
                .getOrThrow();
        stopFollower();

        byte[] content = Files.readAllBytes(getFirstSegment());
        content[new String(content, ISO_8859_1).indexOf(new String(LAST_CONTENT, ISO_8859_1))] ^= 1;
        Files.write(getFirstSegment(), content);
        startFollower();

        assertStartIsRefused();
    }

    @Test
    void startsAfterALaterLeaderHasShortenedItsLog() throws Exception {
        startFollower();
        appendUntilAnswered(
                createAppend(1, null, -1, createEntry(1, 0, encodeValue(1)), createEntry(1, 1, encodeValue(2))));
        LogEntryProto replacement = createEntry(2, 0, encodeValue(7));
        appendUntilAnswered(createAppend(2, null, -1, replacement));
        stopFollower();

        startFollower();

        assertThat(appendUntilAnswered(createAppend(2, replacement, 0))).isEqualTo(AppendResult.SUCCESS);
        waitUntil(() -> appliedVersion.get() == 7);
    }

    /** On a full disk, Ratis renames an empty temporary file to each of these names. */
    @ParameterizedTest
    @ValueSource(strings = {"current/raft-meta", "current/raft-meta.conf", "sm/snapshot.2_9"})
    void startsWithItsTermAndVotersAfterAFailedWrite(String fileName) throws Exception {
        snapshotIntervalEntries = 100;
        startFollower();
        LogEntryProto configuration = createConfigurationEntry(0, List.of(), voters);
        appendUntilAnswered(createAppend(1, null, -1, configuration));
        appendUntilAnswered(createAppend(2, configuration, 1, createEntry(2, 1, encodeValue(1))));
        waitUntil(() -> appliedVersion.get() == 1);
        stopFollower();
        Path file = dataDirectory.resolve("shard-map/" + GROUP_ID).resolve(fileName);
        Files.deleteIfExists(file);
        Files.createFile(file);

        startFollower();

        waitUntil(() -> environment.isStopped() || !register.listVoters().isEmpty());
        assertThat(register.listVoters()).hasSize(4);
        assertThat(appendUntilAnswered(createAppend(1, null, -1))).isEqualTo(AppendResult.NOT_LEADER);
    }

    @Test
    void startsAfterAFailedWriteOfASnapshotsDigest() throws Exception {
        startFollower();
        appendUntilPurged();
        stopFollower();
        Path snapshot = dataDirectory.resolve("shard-map/" + GROUP_ID + "/sm/snapshot.9_9");
        Files.writeString(snapshot, "never read");
        Files.createFile(snapshot.resolveSibling("snapshot.9_9.md5"));

        startFollower();

        waitUntil(() -> environment.isStopped() || !register.listVoters().isEmpty());
        assertThat(register.listVoters()).hasSize(4);
    }

    /** Ratis stores the leader's snapshot before it closes the open segment, which ends at index 1. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void appendsAfterACrashDuringTheInstallationOfASnapshot(int snapshotIndex) throws Exception {
        startFollower();
        LogEntryProto first = createEntry(1, 0, encodeValue(1));
        appendUntilAnswered(createAppend(1, null, -1, first));
        appendUntilAnswered(createAppend(2, first, -1, createEntry(2, 1, encodeValue(2))));
        stopFollower();
        byte[] value = encodeValue(6).toByteArray();
        var checksum = new CRC32C();
        checksum.update(value);
        Files.write(
                dataDirectory.resolve("shard-map/%s/sm/snapshot.2_%d".formatted(GROUP_ID, snapshotIndex)),
                ByteBuffer.allocate(value.length + Integer.BYTES)
                        .put(value)
                        .putInt((int) checksum.getValue())
                        .array());
        LogEntryProto previous = createEntry(2, snapshotIndex, encodeValue(6));
        LogEntryProto next = createEntry(3, snapshotIndex + 1, encodeValue(7));

        startFollower();
        waitUntil(() -> !register.listVoters().isEmpty());

        assertThat(sendAppend(createAppend(3, previous, -1, next))
                        .get()
                        .getOrThrow()
                        .getResult())
                .isEqualTo(AppendResult.SUCCESS);
        stopFollower();
        startFollower();
        appendUntilAnswered(createAppend(3, next, next.getIndex()));
        waitUntil(() -> appliedVersion.get() == 7);
    }

    @Test
    void refusesToStartWithATruncatedTermFile() throws Exception {
        commitEntryAndAwaitScrub();
        stopFollower();
        Files.write(getFirstSegment().resolveSibling("raft-meta"), new byte[0]);

        startFollower();

        assertHalted("raft-meta");
    }

    /** The other segment is damaged, so its repair shows that a scrub has run. */
    @ParameterizedTest
    @CsvSource({"log_0-0, log_inprogress_1", "log_inprogress_1, log_0-0"})
    void reportsAMissingSegment(String missingName, String damagedName) throws Exception {
        snapshotIntervalEntries = 100;
        startFollower();
        LogEntryProto first = createEntry(1, 0, encodeValue(1));
        LogEntryProto second = createEntry(2, 1, encodeValue(2));
        appendUntilAnswered(createAppend(1, null, -1, first));
        appendUntilAnswered(createAppend(2, first, -1, second));
        appendUntilAnswered(createAppend(2, second, 1));

        Files.delete(getFirstSegment().resolveSibling(missingName));
        Files.writeString(getFirstSegment().resolveSibling(damagedName), "damaged", StandardOpenOption.WRITE);

        Counter damageCounter = StorageScrubber.getDamageCounter(environment.getMetrics());
        waitUntil(() -> damageCounter.getValue() > 0);
        assertThat(damageCounter.getValue()).isEqualTo(2);
    }

    @Test
    void listsNewVotersOnlyOnceTheirChangeIsCommitted() throws Exception {
        startFollower();
        List<Voter> next =
                List.of(voters.get(0), voters.get(1), voters.get(2), new Voter("n4", 1, endpoint.toAddress()));
        LogEntryProto joint = createConfigurationEntry(0, voters, next);
        LogEntryProto stable = createConfigurationEntry(2, List.of(), next);

        appendUntilAnswered(createAppend(1, null, -1, joint));
        assertThat(register.listCommittedVoters()).hasSameElementsAs(voters);
        appendUntilAnswered(createAppend(1, joint, 1, createEntry(1, 1, encodeValue(1)), stable));
        appendUntilAnswered(createAppend(1, stable, 1));
        waitUntil(() -> appliedVersion.get() == 1);
        assertThat(register.listCommittedVoters()).hasSameElementsAs(voters);

        appendUntilAnswered(createAppend(1, stable, 2));
        waitUntil(() -> register.listCommittedVoters().containsAll(next));
    }

    private static LogEntryProto createConfigurationEntry(long index, List<Voter> previous, List<Voter> next) {
        var configuration = RaftConfigurationProto.newBuilder();
        previous.forEach(voter -> configuration.addOldPeers(voter.toPeer().getRaftPeerProto()));
        next.forEach(voter -> configuration.addPeers(voter.toPeer().getRaftPeerProto()));
        return LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build();
    }

    /** Returns the content of the only segment. */
    private byte[] commitEntryAndAwaitScrub() throws Exception {
        startFollower();
        LogEntryProto entry = createEntry(1, 0, encodeValue(1));
        appendUntilAnswered(createAppend(1, null, -1, entry));
        appendUntilAnswered(createAppend(1, entry, 0));
        waitUntil(() -> appliedVersion.get() == 1);
        assertThat(environment.submit(register::runScrub).get().getOrThrow()).isZero();
        assertThat(StorageScrubber.getDamageCounter(environment.getMetrics()).getValue())
                .isZero();
        return Files.readAllBytes(getFirstSegment());
    }

    private void damageFirstEntry() throws Exception {
        byte[] content = Files.readAllBytes(getFirstSegment());
        content[20] ^= 1;
        Files.write(getFirstSegment(), content, StandardOpenOption.WRITE);
    }

    private Path getFirstSegment() {
        return dataDirectory.resolve("shard-map/" + GROUP_ID + "/current/log_inprogress_0");
    }

    private void appendUntilPurged() throws Exception {
        LogEntryProto previous = null;
        // Each term starts a segment, and only whole segments are purged.
        for (int index = 0; index < 3 * SNAPSHOT_INTERVAL_ENTRIES; index++) {
            LogEntryProto entry = createEntry(index + 1, index, encodeValue(index + 1));
            appendUntilAnswered(createAppend(index + 1, previous, index, entry));
            previous = entry;
        }
        waitUntil(() -> !Files.exists(dataDirectory.resolve("shard-map/" + GROUP_ID + "/current/log_0-0")));
    }

    private void startFollower() {
        startPeer("n0", "n1", "n2", "n3");
    }

    private void startPeer(String... voterNodeIds) {
        environment = ProductionEnvironment.builder("n0", new NetworkId(Hash.ZERO))
                .setIdentity(AUTHORITY.issue("n0"))
                .trustOrganization("operator", AUTHORITY.getCertificatePem())
                .build();
        endpoint = new Endpoint("operator", "127.0.0.1", environment.listen("127.0.0.1", 0));
        // The follower's own messages return to it, and it refuses them because they name another peer.
        voters = Stream.of(voterNodeIds)
                .map(nodeId -> new Voter(nodeId, Voter.GENESIS_DISK_ID, endpoint.toAddress()))
                .toList();
        register = new RaftRegister(
                environment,
                endpoint,
                new RaftDirectory(dataDirectory.resolve("shard-map"), GROUP_ID),
                new RaftSettings(Duration.ofMillis(300), Duration.ofMinutes(1), snapshotIntervalEntries),
                voters.getFirst(),
                voters,
                value -> appliedVersion.set(value.version()));
        environment.execute(register::start);
    }

    private void assertStartIsRefused() throws Exception {
        waitUntil(() -> environment.isStopped() || !register.listVoters().isEmpty());
        assertThat(register.listVoters()).isEmpty();
        assertHalted("was committed");
    }

    private void assertHalted(String expectedCause) {
        assertThatThrownBy(() -> environment.getTermination().get(1, MINUTES)).hasStackTraceContaining(expectedCause);
    }

    private AppendResult appendUntilAnswered(AppendEntriesRequestProto request) throws Exception {
        while (true) {
            if (sendAppend(request).get() instanceof CallResult.Success<AppendEntriesReplyProto>(var reply)) {
                return reply.getResult();
            }
            Thread.sleep(10);
        }
    }

    private CompletableFuture<CallResult<AppendEntriesReplyProto>> sendAppend(AppendEntriesRequestProto request) {
        return environment.submit(callback -> environment
                .getNetwork()
                .call(endpoint, RaftMethods.APPEND_ENTRIES, request, Duration.ofMinutes(1), callback));
    }

    private AppendEntriesRequestProto createAppend(
            int term, LogEntryProto previous, long commitIndex, LogEntryProto... entries) {
        var header = RaftRpcRequestProto.newBuilder()
                .setRequestorId(voters.get(1 + term % 2).toPeer().getId().toByteString())
                .setReplyId(voters.getFirst().toPeer().getId().toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder()
                        .setId(RaftGroupId.valueOf(GROUP_ID).toByteString()));
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header)
                .setLeaderTerm(term)
                .setLeaderCommit(commitIndex)
                .addAllEntries(List.of(entries));
        if (previous != null) {
            request.setPreviousLog(
                    TermIndexProto.newBuilder().setTerm(previous.getTerm()).setIndex(previous.getIndex()));
        }
        return request.build();
    }

    private static LogEntryProto createEntry(long term, long index, ByteString data) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(ClientId.randomId().toByteString())
                        .setLogData(data))
                .build();
    }

    private static ByteString encodeValue(long version) {
        return new Value(version, new byte[0]).encode();
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(10);
        }
    }
}
