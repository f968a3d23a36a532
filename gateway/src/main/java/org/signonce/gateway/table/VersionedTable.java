package org.signonce.gateway.table;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.RecordLog;

/**
 * One gateway's durable copy of a sorted map. Entries are never removed, and a merge keeps the newer entry of each key, so all
 * copies become equal in whatever order they exchange entries. Used on the event loop.
 */
public final class VersionedTable {
    /** Bounds the time for which a page or a step of the compaction occupies the event loop. */
    public static final int MAX_PAGE_ENTRIES = 2048;

    private static final String LOG_NAME = "acquirer-table";
    private static final int VERSION = 1;
    private static final long MIN_COMPACTION_BYTES = 4 << 20;
    private static final Codec<List<TableEntry>> RECORD_CODEC =
            new Codec<>((writer, entries) -> writer.writeByte(VERSION).writeList(entries), reader -> {
                reader.expectVersion("acquirer table", VERSION);
                return reader.readList("entry count", Integer.MAX_VALUE, TableEntry::readFrom);
            });

    /** @param sequence numbers the changes that this process has seen */
    private record Row(TableEntry entry, long sequence) {}

    /** The changes up to {@code lastSequence}. */
    public record Changes(List<TableEntry> entries, long lastSequence, boolean hasMore) {}

    private final Environment environment;
    private final NavigableMap<String, Row> rowsByKey = new TreeMap<>();
    private final NavigableMap<Long, Row> rowsBySequence = new TreeMap<>();
    private final List<Consumer<List<TableEntry>>> listeners = new ArrayList<>();
    /** Null until the first entry. */
    private @Nullable RecordLog log;

    private long lastSequence;
    private long liveBytes;
    private long compactionPosition;
    private boolean isCompacting;

    /** Reads the stored entries. */
    public VersionedTable(Environment environment, NetworkId networkId) {
        this.environment = environment;
        if (environment.getStorage().listLogs().contains(LOG_NAME)) {
            log = environment.getStorage().openLog(LOG_NAME);
            compactionPosition = log.getStartPosition();
            log.replay(compactionPosition, record -> applyEntries(RECORD_CODEC.decode(networkId, record.payload())));
        }
    }

    /** Passes all present entries to {@code listener}, and from then on those that each merge changes. */
    public void addListener(Consumer<List<TableEntry>> listener) {
        listeners.add(listener);
        listener.accept(rowsByKey.values().stream().map(Row::entry).toList());
    }

    public int getEntryCount() {
        return rowsByKey.size();
    }

    public @Nullable String findValue(String key) {
        TableEntry entry = findEntry(key);
        return entry == null ? null : entry.value();
    }

    /** Returns the keys that start with {@code prefix}, without it, in order from the first above {@code prefix + after}. */
    public List<String> listKeys(String prefix, String after, int limit) {
        return rowsByKey.tailMap(prefix + after, false).keySet().stream()
                .takeWhile(key -> key.startsWith(prefix))
                .limit(limit)
                .map(key -> key.substring(prefix.length()))
                .toList();
    }

    /** Returns an entry that supersedes the present one of {@code key}. It takes effect in {@link #mergeEntries}. */
    public TableEntry createEntry(String key, String value) {
        TableEntry present = findEntry(key);
        return new TableEntry(key, present == null ? 1 : present.revision() + 1, environment.getWallMillis(), value);
    }

    /** Applies the newer ones of {@code entries} at once, and logs them as one record. */
    public void mergeEntries(Collection<TableEntry> entries) {
        List<TableEntry> changed = applyEntries(entries);
        if (changed.isEmpty()) {
            return;
        }
        if (log == null) {
            log = environment.getStorage().createLog(LOG_NAME);
        }
        // A record has a limit, which only the first copy of a very large table reaches.
        for (List<TableEntry> part : changed.stream()
                .gather(Gatherers.windowFixed(8 * MAX_PAGE_ENTRIES))
                .toList()) {
            log.append(RECORD_CODEC.encode(part));
        }
        if (log.getEndPosition() - compactionPosition > 2 * liveBytes + MIN_COMPACTION_BYTES) {
            compactLog(log);
        }
        listeners.forEach(listener -> listener.accept(changed));
    }

    /** Replaces a damaged log by the entries in memory, if {@code name} is this table's. */
    public void repairLog(String name) {
        if (log != null && name.equals(LOG_NAME)) {
            compactLog(log);
        }
    }

    public void awaitDurable(Runnable onDurable) {
        if (log == null) {
            environment.execute(onDurable);
        } else {
            log.awaitDurable(onDurable);
        }
    }

    public boolean isNew(TableEntry entry) {
        return entry.supersedes(findEntry(entry.key()));
    }

    public Changes listChanges(long afterSequence) {
        List<Row> rows = rowsBySequence.tailMap(afterSequence, false).values().stream()
                .limit(MAX_PAGE_ENTRIES)
                .toList();
        long endSequence = rows.isEmpty() ? lastSequence : rows.getLast().sequence();
        return new Changes(rows.stream().map(Row::entry).toList(), endSequence, endSequence < lastSequence);
    }

    public @Nullable TableEntry findEntry(String key) {
        Row row = rowsByKey.get(key);
        return row == null ? null : row.entry();
    }

    private List<TableEntry> applyEntries(Collection<TableEntry> entries) {
        List<TableEntry> changed = new ArrayList<>();
        for (TableEntry entry : entries) {
            if (isNew(entry)) {
                var row = new Row(entry, ++lastSequence);
                Row previous = rowsByKey.put(entry.key(), row);
                if (previous != null) {
                    rowsBySequence.remove(previous.sequence());
                    liveBytes -= previous.entry().estimateBytes();
                }
                rowsBySequence.put(row.sequence(), row);
                liveBytes += entry.estimateBytes();
                changed.add(entry);
            }
        }
        return changed;
    }

    /** Appends every entry again, and then deletes the earlier records. */
    private void compactLog(RecordLog openLog) {
        if (!isCompacting) {
            isCompacting = true;
            openLog.awaitDurable(() -> {
                openLog.closeSegment(openLog.getDurablePosition() - 1);
                compactionPosition = openLog.getEndPosition();
                rewriteEntries(openLog, "");
            });
        }
    }

    private void rewriteEntries(RecordLog openLog, String afterKey) {
        List<TableEntry> page = rowsByKey.tailMap(afterKey, false).values().stream()
                .limit(MAX_PAGE_ENTRIES)
                .map(Row::entry)
                .toList();
        if (page.isEmpty()) {
            openLog.deleteBefore(compactionPosition);
            isCompacting = false;
        } else {
            openLog.append(
                    RECORD_CODEC.encode(page),
                    () -> rewriteEntries(openLog, page.getLast().key()));
        }
    }
}
