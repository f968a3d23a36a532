package org.signonce.gateway.deferred;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.runtime.Environment;

/**
 * The proven double spends of an acquirer's deferred taps, one report for each tap. Used on the event loop.
 *
 * <p>The list keeps the reports that lapse last. That rule does not depend on the order of arrival, so gateways that exchange their
 * reports converge. Each process numbers the reports in the order in which it has added them, for its readers' cursors.
 */
final class DenyList {
    private static final String SNAPSHOT_NAME = "deny-list";
    private static final int VERSION = 1;
    private static final Duration MIN_WRITE_INTERVAL = Duration.ofMillis(500);

    /** {@code cursor} follows the last of {@code reports}. */
    record Page(List<DoubleSpendReport> reports, OfflinePolicy.Cursor cursor, boolean hasMore) {}

    private record Entry(DoubleSpendReport report, long sequence) {}

    private final Environment environment;
    private final int capacity;
    private final Map<Hash, Entry> entriesBySpendId = new HashMap<>();
    private final NavigableMap<Long, DoubleSpendReport> reportsBySequence = new TreeMap<>();
    private final NavigableSet<DoubleSpendReport> reportsByEnd = new TreeSet<>(
            Comparator.comparingLong(DoubleSpendReport::endMillis).thenComparing(DoubleSpendReport::getSpendId));

    private List<Runnable> waiters = new ArrayList<>();
    private long epoch;
    private long lastSequence;
    private long timeMillis;
    private boolean isWriting;

    DenyList(Environment environment, NetworkId networkId, int capacity) {
        this.environment = environment;
        this.capacity = capacity;
        environment
                .getStorage()
                .readSnapshot(SNAPSHOT_NAME)
                .ifPresent(bytes -> new ByteReader(networkId, bytes)
                        .readFully(DenyList::readReports)
                        .forEach(this::insertReport));
    }

    private static List<DoubleSpendReport> readReports(ByteReader reader) {
        reader.expectVersion("deny list", VERSION);
        return reader.readList("report count", OfflinePolicy.MAX_DENIALS, DoubleSpendReport::readFrom);
    }

    /** Identifies this process, and is never 0. */
    long getEpoch() {
        while (epoch == 0) {
            epoch = environment.getRandom().nextLong();
        }
        return epoch;
    }

    int size() {
        return entriesBySpendId.size();
    }

    @Nullable
    DoubleSpendReport findReport(Hash spendId) {
        Entry entry = entriesBySpendId.get(spendId);
        return entry == null ? null : entry.report();
    }

    /** Returns the reports, the latest end first. */
    Stream<DoubleSpendReport> streamReports() {
        return reportsByEnd.descendingSet().stream();
    }

    /** Runs {@code onDurable} once the list is durable with the reports that it keeps of {@code reports}. */
    void addReports(List<DoubleSpendReport> reports, Runnable onDurable) {
        long sequenceBefore = lastSequence;
        reports.forEach(this::insertReport);
        if (lastSequence == sequenceBefore && !isWriting) {
            onDurable.run();
            return;
        }
        waiters.add(onDurable);
        if (!isWriting) {
            writeSnapshot();
        }
    }

    /** Drops the reports that have lapsed at the ledger time {@code nowMillis}. The next write omits them. */
    void expireReports(long nowMillis) {
        timeMillis = nowMillis;
        while (!reportsByEnd.isEmpty() && reportsByEnd.getFirst().endMillis() <= nowMillis) {
            removeReport(reportsByEnd.getFirst());
        }
    }

    /** A cursor of another process starts at the first report. */
    Page readPage(OfflinePolicy.Cursor cursor, int maxSize) {
        long sequence = cursor.epoch() == getEpoch() ? cursor.sequence() : 0;
        List<DoubleSpendReport> reports = new ArrayList<>();
        for (Map.Entry<Long, DoubleSpendReport> entry :
                reportsBySequence.tailMap(sequence, false).entrySet()) {
            if (reports.size() == maxSize) {
                return new Page(reports, new OfflinePolicy.Cursor(epoch, sequence), true);
            }
            reports.add(entry.getValue());
            sequence = entry.getKey();
        }
        return new Page(reports, new OfflinePolicy.Cursor(epoch, lastSequence), false);
    }

    private void insertReport(DoubleSpendReport report) {
        DoubleSpendReport known = findReport(report.getSpendId());
        if (report.endMillis() <= timeMillis || (known != null && known.endMillis() >= report.endMillis())) {
            return;
        }
        if (known != null) {
            removeReport(known);
        } else if (size() == capacity) {
            if (reportsByEnd.lower(report) == null) {
                return;
            }
            removeReport(reportsByEnd.getFirst());
        }
        entriesBySpendId.put(report.getSpendId(), new Entry(report, ++lastSequence));
        reportsBySequence.put(lastSequence, report);
        reportsByEnd.add(report);
    }

    private void removeReport(DoubleSpendReport report) {
        reportsBySequence.remove(Objects.requireNonNull(entriesBySpendId.remove(report.getSpendId()))
                .sequence());
        reportsByEnd.remove(report);
    }

    private void writeSnapshot() {
        isWriting = !waiters.isEmpty();
        if (!isWriting) {
            return;
        }
        List<Runnable> covered = waiters;
        waiters = new ArrayList<>();
        List<DoubleSpendReport> reports = List.copyOf(reportsByEnd);
        environment.offload(
                () -> new ByteWriter().writeByte(VERSION).writeList(reports).toByteArray(),
                bytes -> environment.getStorage().writeSnapshot(SNAPSHOT_NAME, bytes, () -> {
                    environment.schedule(MIN_WRITE_INTERVAL, this::writeSnapshot);
                    covered.forEach(Runnable::run);
                }));
    }
}
