package org.signonce.cluster;

import org.signonce.protocol.Committee;

/** The k and n of a committee: {@code threshold} of {@code size} operators must vote for a spend. */
public record CommitteeQuorum(int threshold, int size) {
    /** The least 2k - n of a committee whose threshold is not stated. */
    public static final int SAFE_QUORUM_OVERLAP = 3;

    public CommitteeQuorum {
        requireSupportedSize(size);
        if (threshold <= size / 2 || threshold > size) {
            throw new IllegalArgumentException("threshold must be in [%d, %d] for committee_size=%d, got %d"
                    .formatted(size / 2 + 1, size, size, threshold));
        }
    }

    public static CommitteeQuorum of(Committee committee) {
        return new CommitteeQuorum(committee.threshold(), committee.size());
    }

    /** Returns the quorum with the smallest k for which k >= 0.6 n and 2k - n >= 3. */
    public static CommitteeQuorum createDefault(int size) {
        requireSupportedSize(size);
        if (size < SAFE_QUORUM_OVERLAP) {
            throw new IllegalArgumentException(
                    ("no threshold is safe for a committee of %d, because 2k - n must be at least %d; use at least %d"
                                    + " operators, or state the threshold")
                            .formatted(size, SAFE_QUORUM_OVERLAP, SAFE_QUORUM_OVERLAP));
        }
        return new CommitteeQuorum(
                Math.max(Math.ceilDiv(3 * size, 5), Math.ceilDiv(size + SAFE_QUORUM_OVERLAP, 2)), size);
    }

    /** Returns the largest n, up to {@link Committee#MAX_SIZE}, whose default threshold is at most {@code threshold}. */
    static int getMaxSafeSize(int threshold) {
        return Math.clamp(Math.min(5L * threshold / 3, 2L * threshold - SAFE_QUORUM_OVERLAP), 0, Committee.MAX_SIZE);
    }

    /** Returns 2k - n, the number of operators that must collude for a double spend. */
    public int getQuorumOverlap() {
        return 2 * threshold - size;
    }

    /** Returns n - k, the number of operators that can be down while payments continue. */
    public int getToleratedFailures() {
        return size - threshold;
    }

    /** Returns one sentence with the collusion and the failures that this quorum tolerates. */
    public String describeTolerance() {
        String collusion = getQuorumOverlap() == 1
                ? "one dishonest operator can certify a double spend"
                : "a double spend needs %d colluding operators".formatted(getQuorumOverlap());
        String failures = getToleratedFailures() == 0
                ? "payments stop if any operator is down"
                : "payments continue with %d down".formatted(getToleratedFailures());
        return "%s: %s, and %s".formatted(this, collusion, failures);
    }

    @Override
    public String toString() {
        return threshold + "-of-" + size;
    }

    private static void requireSupportedSize(int size) {
        if (size < 1 || size > Committee.MAX_SIZE) {
            throw new IllegalArgumentException(
                    "committee_size must be in [1, %d], got %d".formatted(Committee.MAX_SIZE, size));
        }
    }
}
