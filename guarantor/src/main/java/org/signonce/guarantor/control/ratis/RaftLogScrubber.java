package org.signonce.guarantor.control.ratis;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.signonce.runtime.storage.CorruptDataException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Protects the committed entries of Ratis's log. Ratis reads its segments only as it starts, and then takes any damage in
 * the last one for a torn write. It never changes a committed entry, so that can be rewritten while it runs.
 */
record RaftLogScrubber(RaftServer.Division division, RaftDirectory directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftLogScrubber.class);
    private static final String SEGMENT_HEADER = "RaftLog1";
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

    /** Throws if the log that Ratis has opened lacks an entry that an earlier scrub saw committed. */
    void requireCommittedEntries() {
        long commitIndex = directory.readCommitIndex();
        RaftLog log = division.getRaftLog();
        long nextIndex = Math.max(log.getNextIndex(), log.getSnapshotIndex() + 1);
        if (nextIndex <= commitIndex) {
            throw new CorruptDataException(
                    "the log ends before index %d, but index %d was committed".formatted(nextIndex, commitIndex));
        }
    }

    /** Rewrites the damaged segments from Ratis's cache, stores the commit index, and returns how many were damaged. */
    int repairSegments() throws IOException {
        RaftLog log = division.getRaftLog();
        long commitIndex = Math.min(log.getLastCommittedIndex(), log.getFlushIndex());
        int damagedCount = 0;
        for (Path segment : listFiles()) {
            try {
                damagedCount += repairSegment(segment, commitIndex) ? 1 : 0;
            } catch (NoSuchFileException _) {
                // Ratis has renamed or purged the segment since the listing.
            } catch (IOException e) {
                damagedCount++;
                LOGGER.error("{} cannot be repaired, and is purged after a later snapshot", segment, e);
            }
        }
        if (commitIndex > directory.readCommitIndex()) {
            directory.writeCommitIndex(commitIndex);
        }
        return damagedCount;
    }

    /** Ratis's own listing deletes an empty open segment, which the log's writer may have just created. */
    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(
                division.getRaftStorage().getStorageDir().getCurrentDir().toPath())) {
            return files.filter(file -> file.toFile().length() > 0).toList();
        }
    }

    private boolean repairSegment(Path segment, long commitIndex) throws IOException {
        RaftLog log = division.getRaftLog();
        Matcher name = SEGMENT_NAME.matcher(segment.toFile().getName());
        if (!name.matches() || Long.parseLong(name.group(1)) > log.getFlushIndex()) {
            return false;
        }
        long startIndex = Long.parseLong(name.group(1));
        long lastIndex = name.group(2) == null ? commitIndex : Math.min(commitIndex, Long.parseLong(name.group(2)));
        var expected = new ByteArrayOutputStream();
        expected.writeBytes(SEGMENT_HEADER.getBytes(StandardCharsets.US_ASCII));
        for (long index = startIndex; index <= lastIndex; index++) {
            LogEntryProto entry = log.get(index);
            if (entry == null) {
                // Ratis is purging the segment.
                return false;
            }
            var checksum = new CRC32C();
            entry.writeDelimitedTo(new CheckedOutputStream(expected, checksum));
            new DataOutputStream(expected).writeInt((int) checksum.getValue());
        }
        byte[] stored = Arrays.copyOf(Files.readAllBytes(segment), expected.size());
        if (Arrays.equals(stored, expected.toByteArray())
                || countReadableEntries(segment) > Math.max(0, lastIndex - startIndex)) {
            return false;
        }
        Files.write(segment, expected.toByteArray(), StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        return true;
    }

    /** Ratis's own reader confirms the damage, so that an intact segment in another encoding is never overwritten. */
    private int countReadableEntries(Path segment) throws IOException {
        LogSegmentPath path = LogSegmentPath.matchLogSegment(segment);
        if (path == null) {
            throw new NoSuchFileException(segment.toString());
        }
        return LogSegment.readSegmentFile(
                segment.toFile(),
                path.getStartEnd(),
                Log.Appender.bufferByteLimit(division.getRaftServer().getProperties()),
                Log.CorruptionPolicy.WARN_AND_RETURN,
                null,
                null);
    }
}
