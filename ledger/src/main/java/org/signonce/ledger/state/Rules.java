package org.signonce.ledger.state;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;

/**
 * Which settlement rules apply to a batch. Each version starts at a logged height, the same in all partitions, so a log
 * of an earlier release replays to the batches that were signed.
 */
public final class Rules {
    /** A reserve is summed per payee and period, and a reversal window spans at most this many periods. */
    private static final int PERIODS_PER_WINDOW = 24;

    private final long batchIntervalMillis;

    /** By the first batch to which they apply. They are logged, because settings and margins can change. */
    private final TreeMap<Long, Command.SetWindows> windowsByHeight = new TreeMap<>();

    private long version2Height;
    private long version3Height;
    private long version4Height;

    Rules(long batchIntervalMillis) {
        this.batchIntervalMillis = batchIntervalMillis;
    }

    /** Returns the first batch under {@code version}, which is 2 to 4, or 0 while none is scheduled. */
    public long getFirstHeight(int version) {
        return version == 2 ? version2Height : version == 3 ? version3Height : version4Height;
    }

    /** Returns the newest logged windows, or null if there are none. */
    public Command.@Nullable SetWindows findWindows() {
        return windowsByHeight.isEmpty() ? null : windowsByHeight.lastEntry().getValue();
    }

    boolean isVersion2(long height) {
        return version2Height != 0 && height >= version2Height;
    }

    boolean isVersion3(long height) {
        return version3Height != 0 && height >= version3Height;
    }

    /** Version 4 changes no message between partitions, so each starts it at a height of its own. */
    boolean isVersion4(long height) {
        return isVersion3(height) && version4Height != 0 && height >= version4Height;
    }

    void scheduleVersion(Command.ScheduleRules schedule) {
        if (schedule.version() == 2) {
            version2Height = schedule.height();
        } else if (schedule.version() == 3) {
            version3Height = schedule.height();
        } else {
            version4Height = schedule.height();
        }
    }

    void setWindows(long firstHeight, Command.SetWindows windows) {
        windowsByHeight.put(firstHeight, windows);
    }

    /** Returns the last batch of the reversal window of a payment in batch {@code height}, or 0 if it has none. */
    long getWindowEndHeight(long height) {
        Map.Entry<Long, Command.SetWindows> windows = windowsByHeight.floorEntry(height);
        if (windows == null || !isVersion2(height)) {
            return 0;
        }
        long windowBatches = Math.ceilDiv(windows.getValue().reversalWindowMillis(), batchIntervalMillis);
        long periodBatches = Math.ceilDiv(windowBatches, PERIODS_PER_WINDOW);
        return Math.ceilDiv(height + windowBatches, periodBatches) * periodBatches;
    }

    /** Returns the last batch of the grace period of a reversal key replaced in batch {@code height}, or 0 if it has none. */
    long getGraceEndHeight(long height) {
        Command.SetWindows windows = findWindows();
        return windows == null || !isVersion2(height)
                ? 0
                : height + Math.ceilDiv(windows.gracePeriodMillis(), batchIntervalMillis);
    }

    void save(ByteWriter writer) {
        writer.writeVarint(version2Height).writeVarint(version3Height).writeVarint(windowsByHeight.size());
        windowsByHeight.forEach((height, windows) -> writer.writeVarint(height).write(windows));
    }

    void restore(ByteReader reader, int rulesVersion) {
        version2Height = reader.readVarint();
        version3Height = rulesVersion >= 3 ? reader.readVarint() : 0;
        SnapshotParts.readEach(
                reader,
                () -> windowsByHeight.put(reader.readVarint(), (Command.SetWindows) Command.CODEC.read(reader)));
    }
}
