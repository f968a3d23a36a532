package org.signonce.ledger.state.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.lock.SpendHistory;
import org.signonce.protocol.Input;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;

/**
 * One {@code find_conflicts} query. An owner chooses how many settled ranges a spend overlaps, so the query reads them in steps of
 * bounded size, between which other queries run. One thread at a time uses a scan.
 */
public final class ConflictScan {
    public static final int PAGE_RANGES = 1024;
    /** A step starts no further page after this many ranges. */
    private static final int STEP_RANGES = 4 * PAGE_RANGES;
    /** A query that lasts longer answers with what it has found, before a watchtower times out and repeats it. */
    private static final long MAX_DURATION_MILLIS = 8_000;

    /** The unread part, {@code range}, of the input of {@code spend} at {@code inputIndex}. */
    public record Task(Spend spend, int inputIndex, Input range) {
        boolean isFirstPage() {
            return range.equals(spend.inputs().get(inputIndex));
        }
    }

    record LoggedCertificate(long logPosition, int bundleIndex, MemberSet voters) {}

    /**
     * @param settled the result of {@link SpendHistory#findOverlaps} with {@link #PAGE_RANGES}
     * @param logged the overlaps after a mirror's snapshot, in the first page only
     * @param claimed the overlapping claims, in the first page only
     */
    public record Page(
            List<SpendHistory.SpentRange> settled,
            List<LoggedCertificate> logged,
            List<SpendHistory.SpentRange> claimed) {
        static final Page EMPTY = new Page(List.of(), List.of(), List.of());
    }

    /** Reads one page, and changes nothing. */
    @FunctionalInterface
    public interface PageReader {
        Page readPage(Task task);
    }

    private final Map<Hash, ConflictSelection> selectionsBySpendId = new LinkedHashMap<>();
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private final long deadlineMillis;

    public ConflictScan(List<Spend> spends, long nowMillis) {
        deadlineMillis = nowMillis + MAX_DURATION_MILLIS;
        for (Spend spend : spends) {
            if (selectionsBySpendId.putIfAbsent(spend.id(), new ConflictSelection(spend)) == null) {
                for (int index = 0; index < spend.inputs().size(); index++) {
                    tasks.add(new Task(spend, index, spend.inputs().get(index)));
                }
            }
        }
    }

    /** Returns the pages of the next step. It changes nothing, so it can be repeated after {@link DataNotLoaded}. */
    public List<Page> readStep(PageReader reader) {
        List<Page> pages = new ArrayList<>();
        var rangeCount = new AtomicInteger();
        DataNotLoaded.forEach(tasks, task -> {
            if (rangeCount.get() < STEP_RANGES) {
                // A page that is not loaded yet counts as a leaf, which bounds the reads that one step starts.
                rangeCount.addAndGet(SpendHistory.LEAF_CAPACITY);
                Page page = reader.readPage(task);
                rangeCount.addAndGet(page.settled.size() + page.logged.size() + page.claimed.size());
                pages.add(page);
            }
        });
        return pages;
    }

    /** Takes the result of {@link #readStep}, and returns whether the scan needs another step. */
    public boolean addStep(List<Page> pages, long nowMillis) {
        for (Page page : pages) {
            Task task = tasks.remove();
            ConflictSelection selection = Objects.requireNonNull(selectionsBySpendId.get(task.spend.id()));
            page.settled.forEach(selection::offerRecord);
            page.logged.forEach(
                    logged -> selection.offerCertificate(logged.logPosition, logged.bundleIndex, logged.voters));
            page.claimed.forEach(selection::offerRecord);
            if (page.settled.size() >= PAGE_RANGES) {
                // The leaves are read from right to left, so only the last one can have unread ranges among those of
                // the page.
                long end = page.settled.stream()
                        .mapToLong(SpendHistory.SpentRange::offset)
                        .sorted()
                        .toArray()[SpendHistory.LEAF_CAPACITY];
                Input range = task.range;
                tasks.add(new Task(
                        task.spend, task.inputIndex, new Input(range.lockId(), range.offset(), end - range.offset())));
            }
        }
        return !tasks.isEmpty() && nowMillis < deadlineMillis;
    }

    /** Returns the selected certificates, as their indexes in their bundles by log position. */
    public Map<Long, Set<Integer>> getIndexesByPosition() {
        Map<Long, Set<Integer>> indexesByPosition = new TreeMap<>();
        selectionsBySpendId.values().stream()
                .flatMap(selection -> selection.getLocations().stream())
                .forEach(location -> indexesByPosition
                        .computeIfAbsent(location.logPosition(), _ -> new TreeSet<>())
                        .add(location.bundleIndex()));
        return indexesByPosition;
    }
}
