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
import java.util.Map;
import java.util.TreeMap;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Protects the committed entries of Ratis's log. Ratis reads its segments only as it starts, and then takes any damage in
 * the last one for a torn write. It never changes a committed entry, so that can be rewritten while it runs.
 */
record RaftLogScrubber(RaftServer.Division division) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftLogScrubber.class);
    private static final String SEGMENT_HEADER = "RaftLog1";
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

    /** Rewrites the damaged segments from Ratis's cache, and returns how many were damaged. Missing ones count as one. */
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
        boolean mayLackSegment = lacksSegment(commitIndex);
        // One listing can miss a segment that Ratis is renaming.
        if (mayLackSegment && lacksSegment(commitIndex)) {
            damagedCount++;
            LOGGER.error("a segment of the shard map's log is missing; replace this node's disk as a lost one");
        }
        return damagedCount;
    }

    /** Returns whether no file has one of the log's entries through {@code commitIndex}. */
    private boolean lacksSegment(long commitIndex) throws IOException {
        TreeMap<Long, Long> lastIndexesByStart = new TreeMap<>();
        for (Path file : listFiles()) {
            Matcher name = SEGMENT_NAME.matcher(file.toFile().getName());
            if (name.matches()) {
                lastIndexesByStart.put(Long.parseLong(name.group(1)), parseLastIndex(name, commitIndex));
            }
        }
        // Ratis removes a segment from its cache before it deletes the file, so this has to follow the listing.
        long index = division.getRaftLog().getStartIndex();
        while (index >= 0 && index <= commitIndex) {
            Map.Entry<Long, Long> segment = lastIndexesByStart.floorEntry(index);
            if (segment == null || segment.getValue() < index) {
                return true;
            }
            index = segment.getValue() + 1;
        }
        return false;
    }

    private static long parseLastIndex(Matcher segmentName, long commitIndex) {
        return segmentName.group(2) == null ? commitIndex : Math.min(commitIndex, Long.parseLong(segmentName.group(2)));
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
        long lastIndex = parseLastIndex(name, commitIndex);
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
        if (startsWith(RaftDirectory.readUncached(segment), expected)) {
            return false;
        }
        // Ratis's reader sees the page cache, so it cannot confirm damage under an intact page.
        if (!startsWith(Files.readAllBytes(segment), expected)
                && countReadableEntries(segment, division.getRaftServer()) > Math.max(0, lastIndex - startIndex)) {
            return false;
        }
        Files.write(segment, expected.toByteArray(), StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        return true;
    }

    private static boolean startsWith(byte[] content, ByteArrayOutputStream prefix) {
        return Arrays.equals(Arrays.copyOf(content, prefix.size()), prefix.toByteArray());
    }

    /** Ratis's own reader confirms the damage, so that an intact segment in another encoding is never overwritten. */
    static int countReadableEntries(Path segment, RaftServer server) throws IOException {
        LogSegmentPath path = LogSegmentPath.matchLogSegment(segment);
        if (path == null) {
            throw new NoSuchFileException(segment.toString());
        }
        return LogSegment.readSegmentFile(
                segment.toFile(),
                path.getStartEnd(),
                Log.Appender.bufferByteLimit(server.getProperties()),
                Log.CorruptionPolicy.WARN_AND_RETURN,
                null,
                null);
    }
}
