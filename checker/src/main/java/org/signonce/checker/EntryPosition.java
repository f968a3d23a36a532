package org.signonce.checker;

/** The position of an entry in the history of its partition. */
record EntryPosition(long height, long order) implements Comparable<EntryPosition> {
    boolean isBefore(EntryPosition other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(EntryPosition other) {
        return height == other.height ? Long.compare(order, other.order) : Long.compare(height, other.height);
    }
}
