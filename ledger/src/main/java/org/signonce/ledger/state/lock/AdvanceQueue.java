package org.signonce.ledger.state.lock;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.command.Command;
import org.signonce.protocol.Lock;

/** The certified locks that other partitions do not have yet. It is in no snapshot and affects no decision; a replay refills it. */
public final class AdvanceQueue {
    /** A lock that does not fit reaches its partition at the end of the batch. */
    private static final int MAX_LOCKS_PER_TARGET = 1 << 16;

    private record Entry(long height, Lock lock) {}

    private final List<ArrayDeque<Entry>> entriesByTarget;

    AdvanceQueue(int partitionCount) {
        entriesByTarget =
                Stream.generate(ArrayDeque<Entry>::new).limit(partitionCount).toList();
    }

    /** Removes and returns the oldest locks of one batch for partition {@code target}, or null if there are none. */
    public Command.@Nullable AdvanceLocks pollAdvance(int target) {
        ArrayDeque<Entry> entries = entriesByTarget.get(target);
        if (entries.isEmpty()) {
            return null;
        }
        long height = entries.element().height();
        List<Lock> locks = new ArrayList<>();
        while (locks.size() < Command.AdvanceLocks.MAX_LOCKS
                && !entries.isEmpty()
                && entries.element().height() == height) {
            locks.add(entries.remove().lock());
        }
        return new Command.AdvanceLocks(height, locks);
    }

    void addLock(int target, long height, Lock lock) {
        if (entriesByTarget.get(target).size() < MAX_LOCKS_PER_TARGET) {
            entriesByTarget.get(target).add(new Entry(height, lock));
        }
    }

    public void removeSealed(long sealedHeight) {
        entriesByTarget.forEach(entries -> entries.removeIf(entry -> entry.height() <= sealedHeight));
    }
}
