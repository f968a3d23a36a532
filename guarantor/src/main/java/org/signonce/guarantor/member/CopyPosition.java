package org.signonce.guarantor.member;

import org.signonce.guarantor.map.Member;

/**
 * How far this node's table follows that of the process {@code source}, in some key range and whatever the epoch. This node has every
 * record with a vote that the source holds in a lock whose sequence number is at most {@code afterSequence}.
 *
 * <p>A position is inherited if this node did not read the source's whole table, but was a member of the preceding configuration.
 *
 * @param closedAfterSequence like {@code afterSequence}, for the closed locks
 * @param sourceBaseSequence the {@code afterSequence} that was inherited, or 0
 * @param localBaseSequence this node's own sequence number at that time, or 0
 */
record CopyPosition(
        Member source, long afterSequence, long closedAfterSequence, long sourceBaseSequence, long localBaseSequence) {
    static CopyPosition createInitial(Member source) {
        return new CopyPosition(source, 0, 0, 0, 0);
    }

    static CopyPosition createInherited(Member source, long installSequence, long localSequence) {
        return new CopyPosition(source, installSequence, 0, installSequence, localSequence);
    }

    boolean isInherited() {
        return sourceBaseSequence > 0;
    }

    /** Returns the position after a pass that began at {@code sequence}. */
    CopyPosition advanceTo(long sequence) {
        return new CopyPosition(source, sequence, sequence, sourceBaseSequence, localBaseSequence);
    }

    /** Returns a position that holds for the keys of this one and of {@code other}, which has the same source. */
    CopyPosition combineWith(CopyPosition other) {
        return new CopyPosition(
                source,
                Math.min(afterSequence, other.afterSequence),
                Math.min(closedAfterSequence, other.closedAfterSequence),
                Math.max(sourceBaseSequence, other.sourceBaseSequence),
                Math.min(localBaseSequence, other.localBaseSequence));
    }
}
