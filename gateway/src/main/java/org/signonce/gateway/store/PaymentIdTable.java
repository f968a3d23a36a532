package org.signonce.gateway.store;

import static org.signonce.gateway.store.PaymentIdEntries.ABSENT;
import static org.signonce.gateway.store.PaymentIdEntries.CONTESTED;
import static org.signonce.gateway.store.PaymentIdIndex.NOT_FOUND;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One gateway's assignments of payment IDs to spends, in memory. A key gets a value once, and can then only become {@code CONTESTED} or
 * expire. Every change and every renewal is appended to a journal, which the log and other gateways read from a cursor.
 *
 * <p>A merged value that differs makes its key <em>disputed</em>. The journal then shows it as contested, but this table keeps its value until
 * {@link #contestDisputedKeys}. So a gateway can read its peers' journals all the time without undoing the decision of every race.
 *
 * <p>The lowest bit of a journal value is cleared if the entry was merely {@linkplain #followEntries followed}. Such an entry renews
 * nothing at its readers, or two gateways would renew each other's entries forever.
 *
 * <p>Ages are measured in <em>table time</em>, which the log preserves. It stands still from the last record of one process to the recovery of
 * the next, so it never runs ahead of real time, and all copies of a recovery count as made at its end.
 */
public final class PaymentIdTable {
    private static final long RENEWING_BIT = 1;
    private static final int MAX_PAGE_ENTRIES = 1 << 15;

    /** A reader that follows also decides, and merging this many entries takes it a few milliseconds. */
    private static final int MAX_FOLLOW_PAGE_ENTRIES = 1 << 13;

    private final PaymentIdLimits limits;
    private final LongSupplier clock;
    private final long runId;
    private final PaymentIdJournal journal;
    private final PaymentIdIndex index;

    /** The position of the {@code CONTESTED} entry of each disputed key. The index does not have it. */
    private final Long2LongMap disputePositions = new Long2LongLinkedOpenHashMap();

    /** Counts the payment IDs that this gateway was asked to assign. Copies do not count, because they may be old. */
    private long paymentCount;

    /** The table time at the last {@link #readClock}. */
    private long nowMillis;

    /** The table time of the last replayed record. */
    private long replayedMillis;

    /** The {@link #clock} when this table was created, and then when it started to age. */
    private long startMillis;

    private boolean isAging;
    private long runStartPosition;

    /** Both peers have read the entries before this position. */
    private long peerReadPosition;

    /** The {@link #clock} until which a member of another group may be reading the journal. */
    private long mergeEndMillis = Long.MIN_VALUE;

    /** The entries from here on need no renewal. */
    private long youngPosition;

    private long intervalStartPosition;
    private long intervalStartMillis;

    /** {@code clock} supplies monotonic milliseconds. {@code runId} is random. */
    public PaymentIdTable(PaymentIdLimits limits, LongSupplier clock, long runId) {
        this.limits = limits;
        this.clock = clock;
        this.runId = runId;
        this.journal = new PaymentIdJournal(limits.blockBits());
        this.index = new PaymentIdIndex(journal);
        this.startMillis = clock.getAsLong();
        this.intervalStartMillis = startMillis;
        disputePositions.defaultReturnValue(NOT_FOUND);
    }

    public long getValue(long key) {
        return getValueAt(index.findPosition(key));
    }

    public long getEntryCount() {
        return journal.getEndPosition() - journal.getStartPosition();
    }

    /** Returns whether copies that can wait must do so. */
    public boolean hasReachedLimit() {
        return getEntryCount() >= limits.maxEntryCount();
    }

    /** Returns whether a recovery or a hand-over must wait too. It waits only for time to pass, because later payments may depend on it. */
    public boolean isFullForCopies() {
        return getEntryCount() >= limits.getCopyLimit() && isFull();
    }

    boolean isNearLimit() {
        return getEntryCount() >= limits.maxEntryCount() - limits.maxEntryCount() / 4;
    }

    /** A table whose oldest entries still wait for later payments is not full, because only new payments let it shrink. */
    public boolean isFull() {
        return hasReachedLimit() && hasEnoughLaterPayments();
    }

    /**
     * Gives each free key its value, renews the others, and returns the values of all keys afterwards. The value {@code ABSENT} leaves
     * a free key free. A key whose renewal has no space is returned as {@code CONTESTED}, so that it is not decided. The caller checks
     * {@link #isFull}.
     */
    public PaymentIdEntries assignEntries(PaymentIdEntries requested) {
        readClock();
        index.prefetchSlots(requested);
        PaymentIdEntries assigned = PaymentIdEntries.allocate(requested.getCount());
        for (int entry = 0; entry < requested.getCount(); entry++) {
            long key = requested.getKey(entry);
            long position = index.findPosition(key);
            long value = position == NOT_FOUND ? requested.getValue(entry) : getValueAt(position);
            boolean needsEntry = position == NOT_FOUND
                    ? value != ABSENT && value != CONTESTED
                    : !(position >= youngPosition && isRenewing(position));
            if (needsEntry && position != NOT_FOUND && !hasSpaceForRenewal()) {
                value = CONTESTED;
            } else if (needsEntry) {
                paymentCount += position == NOT_FOUND ? 1 : 0;
                putEntry(key, value | RENEWING_BIT, requested.slots()[entry]);
            }
            assigned.setEntry(entry, key, value);
        }
        return assigned;
    }

    /** Merges entries of another journal that a recovery needs. They may replace lost agreements, so they renew at their readers too. */
    public void copyEntries(PaymentIdEntries entries) {
        index.prefetchSlots(entries);
        readClock();
        for (int entry = 0; entry < entries.getCount(); entry++) {
            long position = index.findPosition(entries.getKey(entry));
            boolean needsRenewal = position < runStartPosition || !isRenewing(position);
            mergeEntry(entries, entry, position, needsRenewal, RENEWING_BIT);
        }
    }

    /** Merges entries of another journal that this gateway reads in the background. */
    public void followEntries(PaymentIdEntries entries) {
        index.prefetchSlots(entries);
        readClock();
        for (int entry = 0; entry < entries.getCount(); entry++) {
            long position = index.findPosition(entries.getKey(entry));
            boolean needsRenewal = position < youngPosition && (entries.getValue(entry) & RENEWING_BIT) != 0;
            mergeEntry(entries, entry, position, needsRenewal, 0);
        }
    }

    /** Completes a merge: afterwards no key has a value that a merged entry contradicts. */
    public void contestDisputedKeys() {
        readClock();
        for (Long2LongMap.Entry dispute : disputePositions.long2LongEntrySet()) {
            putEntry(dispute.getLongKey(), CONTESTED, journal.getSlot(dispute.getLongValue()));
        }
        disputePositions.clear();
    }

    /** Starts the retention time of all entries again. */
    void renewEntries() {
        journal.renewBlocks(getTableMillis());
    }

    public JournalPage readPage(JournalCursor cursor) {
        return readPage(cursor, MAX_PAGE_ENTRIES);
    }

    /** Like {@link #readPage(JournalCursor)}, for a reader that will {@linkplain #followEntries follow} the entries between its decisions. */
    public JournalPage readFollowPage(JournalCursor cursor) {
        return readPage(cursor, MAX_FOLLOW_PAGE_ENTRIES);
    }

    /** Like {@link #readPage(JournalCursor)}, for a layout switch, whose reader must not miss a superseded entry either. */
    public JournalPage readMergePage(JournalCursor cursor) {
        mergeEndMillis = clock.getAsLong() + limits.retentionMillis();
        return readPage(cursor);
    }

    /** {@code cursors} has the last cursor with which each peer has asked for a page. */
    public void recordPeerCursors(List<JournalCursor> cursors) {
        peerReadPosition =
                cursors.stream().mapToLong(journal::findUnreadPosition).min().orElse(Long.MAX_VALUE);
    }

    /** Lets the table time run. Requires that the recovery has ended. */
    void startAging() {
        startMillis = clock.getAsLong();
        isAging = true;
    }

    long getTableMillis() {
        return replayedMillis + (isAging ? clock.getAsLong() - startMillis : 0);
    }

    /** Returns whether any entry was still inside its retention time at the table time {@code millis}. */
    boolean hasUnexpiredEntry(long millis) {
        return getEntryCount() > 0
                && millis - journal.getBlock(journal.getEndPosition() - 1).renewalMillis < limits.retentionMillis();
    }

    /** Drops the oldest block if it is outside the idempotency window, and returns whether it was. */
    boolean tryExpireBlock() {
        if (getEntryCount() == 0 || !hasRetentionTimeEnded() || !hasEnoughLaterPayments()) {
            return false;
        }
        dropBefore(journal.getFirstBlockEnd());
        return true;
    }

    /**
     * Frees the superseded entries of an oldest block that cannot expire, and returns whether it did.
     *
     * <p>A block without a current entry is dropped once its readers have passed it, because the later entries may not renew at them. A block
     * that only waits for later payments is moved if renewals are short of space. That starts its count of later payments again, so it stops
     * when the current entries take half of the limit.
     */
    boolean tryCompactBlock() {
        if (!isAging || getSupersededCount() == 0) {
            return false;
        }
        if (journal.getFirstBlockEnd() <= peerReadPosition
                && clock.getAsLong() >= mergeEndMillis
                && isOldestBlockSuperseded()) {
            dropBefore(journal.getFirstBlockEnd());
            return true;
        }
        if (hasRetentionTimeEnded()
                && getSupersededCount() >= limits.getMaxSupersededCount() / 2
                && index.getKeyCount() < limits.maxEntryCount() / 2) {
            moveOldestBlock(~RENEWING_BIT);
            return true;
        }
        return false;
    }

    /** Appends the current entries of the oldest block again, so that the log no longer needs their first copy. */
    void moveOldestBlock() {
        moveOldestBlock(~0L);
    }

    private void moveOldestBlock(long valueMask) {
        readClock();
        long endPosition = journal.getFirstBlockEnd();
        for (long position = journal.getStartPosition(); position < endPosition; position++) {
            long key = journal.getKey(position);
            long value = journal.getValue(position) & valueMask;
            if (index.findPosition(key) == position) {
                putEntry(key, value, journal.getSlot(position));
            } else if (disputePositions.get(key) == position) {
                disputePositions.put(key, appendEntry(key, value, journal.getSlot(position)));
            }
        }
        dropBefore(endPosition);
    }

    void dropBefore(long endPosition) {
        long limit = Math.min(endPosition, journal.getEndPosition());
        for (long position = journal.getStartPosition(); position < limit; position++) {
            long key = journal.getKey(position);
            if (!index.removePosition(key, position)) {
                disputePositions.remove(key, position);
            }
        }
        journal.dropBefore(Math.max(endPosition, journal.getStartPosition()));
    }

    /** Sets the table time to that of the record that is replayed next. */
    void replayTime(long loggedMillis) {
        replayedMillis = Math.max(replayedMillis, loggedMillis);
        nowMillis = replayedMillis;
    }

    /** Appends logged entries at {@code position}. Any before it that the log has lost stay {@code ABSENT}. */
    void replayEntries(long loggedRunId, long position, long loggedPaymentCount, PaymentIdEntries entries) {
        paymentCount = loggedPaymentCount;
        if (getEntryCount() == 0) {
            dropBefore(position);
        }
        while (journal.getEndPosition() < position) {
            journal.append(loggedRunId, 0, ABSENT, HomeSlots.UNKNOWN, nowMillis, paymentCount);
        }
        index.prefetchSlots(entries);
        for (int entry = 0; entry < entries.getCount(); entry++) {
            long key = entries.getKey(entry);
            long value = entries.getValue(entry);
            long presentValue = getValue(key);
            boolean isEqual = presentValue == ABSENT || presentValue == (value | RENEWING_BIT);
            long mergedValue = isEqual ? value : (CONTESTED & ~RENEWING_BIT) | (value & RENEWING_BIT);
            index.putPosition(
                    key,
                    journal.append(loggedRunId, key, mergedValue, entries.slots()[entry], nowMillis, paymentCount));
        }
        runStartPosition = journal.getEndPosition();
        youngPosition = runStartPosition;
        intervalStartPosition = runStartPosition;
    }

    PaymentIdJournal getJournal() {
        return journal;
    }

    long getRunId() {
        return runId;
    }

    long getPaymentCount() {
        return paymentCount;
    }

    private PaymentIdJournal.Block getOldestBlock() {
        return journal.getBlock(journal.getStartPosition());
    }

    private JournalPage readPage(JournalCursor cursor, int maxCount) {
        return journal.readPage(cursor, Math.min(maxCount, 8 << limits.blockBits()));
    }

    private long getSupersededCount() {
        return getEntryCount() - index.getKeyCount() - disputePositions.size();
    }

    private boolean hasSpaceForRenewal() {
        return getSupersededCount() < limits.getMaxSupersededCount() && getEntryCount() < limits.getCopyLimit();
    }

    private boolean isOldestBlockSuperseded() {
        long endPosition = journal.getFirstBlockEnd();
        for (long position = journal.getStartPosition(); position < endPosition; position++) {
            long key = journal.getKey(position);
            if (index.findPosition(key) == position || disputePositions.get(key) == position) {
                return false;
            }
        }
        return true;
    }

    /** Counts the time of an unfinished recovery too. Its copies do not expire, because they have no later payments. */
    private boolean hasRetentionTimeEnded() {
        long tableMillis = replayedMillis + clock.getAsLong() - startMillis;
        return tableMillis - getOldestBlock().renewalMillis >= limits.retentionMillis();
    }

    private boolean hasEnoughLaterPayments() {
        return paymentCount - getOldestBlock().paymentCount >= limits.laterPaymentCount();
    }

    private void mergeEntry(
            PaymentIdEntries entries, int entry, long position, boolean needsRenewal, long renewingBit) {
        long key = entries.getKey(entry);
        long journalValue = entries.getValue(entry);
        if (journalValue == ABSENT) {
            return;
        }
        long value = journalValue | RENEWING_BIT;
        long presentValue = position == NOT_FOUND ? value : getValueAt(position);
        boolean isDisputed = presentValue != value && presentValue != CONTESTED;
        boolean isNewDispute = isDisputed && !disputePositions.containsKey(key);
        if (position == NOT_FOUND || needsRenewal || isNewDispute) {
            putEntry(key, (presentValue & ~RENEWING_BIT) | renewingBit, entries.slots()[entry]);
            if (isDisputed) {
                disputePositions.put(
                        key, appendEntry(key, (CONTESTED & ~RENEWING_BIT) | renewingBit, entries.slots()[entry]));
            }
        }
    }

    private void putEntry(long key, long journalValue, char slot) {
        index.putPosition(key, appendEntry(key, journalValue, slot));
    }

    private long appendEntry(long key, long journalValue, char slot) {
        if (getEntryCount() >= PaymentIdIndex.MAX_SPAN - 1) {
            throw new IllegalStateException("the payment ID table cannot index entryCount=" + getEntryCount());
        }
        return journal.append(runId, key, journalValue, slot, nowMillis, paymentCount);
    }

    private long getValueAt(long position) {
        return position == NOT_FOUND ? ABSENT : journal.getValue(position) | RENEWING_BIT;
    }

    private boolean isRenewing(long position) {
        return (journal.getValue(position) & RENEWING_BIT) != 0;
    }

    private void readClock() {
        nowMillis = getTableMillis();
        long clockMillis = clock.getAsLong();
        long elapsedMillis = clockMillis - intervalStartMillis;
        if (elapsedMillis >= limits.renewalIntervalMillis()) {
            boolean isIntervalYoung = elapsedMillis < 2 * limits.renewalIntervalMillis();
            youngPosition = isIntervalYoung ? intervalStartPosition : journal.getEndPosition();
            intervalStartPosition = journal.getEndPosition();
            intervalStartMillis = clockMillis;
        }
    }
}
