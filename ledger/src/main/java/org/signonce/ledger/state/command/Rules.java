package org.signonce.ledger.state.command;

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
    public static final int NEWEST_VERSION = 6;

    /** A reserve is summed per payee and period, and a reversal window spans at most this many periods. */
    private static final int PERIODS_PER_WINDOW = 24;

    private final long batchIntervalMillis;

    /** By the first batch to which they apply. They are logged, because settings and margins can change. */
    private final TreeMap<Long, Command.SetWindows> windowsByHeight = new TreeMap<>();

    /** By version, or 0 while it is not scheduled. */
    private final long[] firstHeights = new long[NEWEST_VERSION + 1];

    public Rules(long batchIntervalMillis) {
        this.batchIntervalMillis = batchIntervalMillis;
    }

    /** Returns the first batch under {@code version}, which is at least 2, or 0 while none is scheduled. */
    public long getFirstHeight(int version) {
        return firstHeights[version];
    }

    /** Returns the newest logged windows, or null if there are none. */
    public Command.@Nullable SetWindows findWindows() {
        return windowsByHeight.isEmpty() ? null : windowsByHeight.lastEntry().getValue();
    }

    /** Returns the version of batch {@code height}. A version applies only once all earlier ones do. */
    public int getVersion(long height) {
        int version = 1;
        while (version < NEWEST_VERSION && firstHeights[version + 1] != 0 && height >= firstHeights[version + 1]) {
            version++;
        }
        return version;
    }

    public boolean isVersion2(long height) {
        return getVersion(height) >= 2;
    }

    public boolean isVersion3(long height) {
        return getVersion(height) >= 3;
    }

    /** Version 4 changes no message between partitions, so each starts it at a height of its own. */
    public boolean isVersion4(long height) {
        return getVersion(height) >= 4;
    }

    /** Version 5 starts at the same height in all partitions. */
    public boolean isVersion5(long height) {
        return getVersion(height) >= 5;
    }

    /** Version 6 starts at the same height in all partitions. */
    public boolean isVersion6(long height) {
        return getVersion(height) >= 6;
    }

    public void scheduleVersion(Command.ScheduleRules schedule) {
        firstHeights[schedule.version()] = schedule.height();
    }

    public void setWindows(long firstHeight, Command.SetWindows windows) {
        windowsByHeight.put(firstHeight, windows);
    }

    /** Returns the last batch of the reversal window of a payment in batch {@code height}, or 0 if it has none. */
    public long getWindowEndHeight(long height) {
        Map.Entry<Long, Command.SetWindows> windows = windowsByHeight.floorEntry(height);
        if (windows == null || !isVersion2(height)) {
            return 0;
        }
        long windowBatches = Math.ceilDiv(windows.getValue().reversalWindowMillis(), batchIntervalMillis);
        long periodBatches = Math.ceilDiv(windowBatches, PERIODS_PER_WINDOW);
        return Math.ceilDiv(height + windowBatches, periodBatches) * periodBatches;
    }

    /** Returns the last batch of the grace period of a reversal key replaced in batch {@code height}, or 0 if it has none. */
    public long getGraceEndHeight(long height) {
        Command.SetWindows windows = findWindows();
        return windows == null || !isVersion2(height)
                ? 0
                : height + Math.ceilDiv(windows.gracePeriodMillis(), batchIntervalMillis);
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(firstHeights[2]).writeVarint(firstHeights[3]).writeVarint(windowsByHeight.size());
        windowsByHeight.forEach((height, windows) -> writer.writeVarint(height).write(windows));
    }

    public void restore(ByteReader reader, int rulesVersion) {
        firstHeights[2] = reader.readVarint();
        firstHeights[3] = rulesVersion >= 3 ? reader.readVarint() : 0;
        SnapshotParts.readEach(
                reader,
                () -> windowsByHeight.put(reader.readVarint(), (Command.SetWindows) Command.CODEC.read(reader)));
    }
}
