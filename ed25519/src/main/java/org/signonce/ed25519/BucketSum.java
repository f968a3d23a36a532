package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Multi-scalar multiplication by Pippenger's bucket method, with one digit position (window) per lane. Not thread-safe.
 *
 * <p>Each lane adds the points in descending order of their digit's magnitude, and copies its running sum whenever the
 * magnitude drops. A point with digit d is then in exactly d of the copies, so the sum of the copies is the window's sum.
 * Unlike separate buckets, this keeps all lanes busy and needs no store per addition.
 */
final class BucketSum {
    private static final int MIN_WINDOW_BITS = 3;
    private static final int MAX_WINDOW_BITS = 8;

    /** Costs in field multiplications. */
    private static final int POINT_COST = 8;

    private static final int BUCKET_COST = 11;
    private static final int COFACTOR_BITS = 3;

    /** A multiple of the point at {@code pointIndex}; {@code scalar} fits in {@code bitCount} bits of two's complement. */
    record Term(int pointIndex, long[] scalar, int bitCount) {}

    private final PointTable points;
    private final VectorPoint total = new VectorPoint();
    private final VectorPoint running = new VectorPoint();
    private final VectorPoint.Addend[] addends = {new VectorPoint.Addend(), new VectorPoint.Addend()};

    /** Element d - 1 is the sum of the points whose digit has a magnitude of at least d. */
    private final List<VectorPoint> partialSums = new ArrayList<>();

    /** For each lane and d, the number of points whose digit has a magnitude of at least d. */
    private final int[][] endSteps = new int[LANES][(1 << (MAX_WINDOW_BITS - 1)) + 1];

    private short[] digits = new short[0];
    private int[] references = new int[0];

    BucketSum(PointTable points) {
        this.points = points;
    }

    /** Returns whether 8 times the sum of {@code terms} is the identity. */
    boolean hasSmallOrder(List<Term> terms) {
        int windowBits = chooseWindowBits(terms);
        int groupCount = countGroups(Scalars.REDUCED_BITS, windowBits);
        int bucketCount = 1 << (windowBits - 1);
        writeDigits(terms, windowBits, groupCount * LANES);
        while (partialSums.size() < bucketCount) {
            partialSums.add(new VectorPoint());
        }
        int[] pointIndexes = terms.stream().mapToInt(Term::pointIndex).toArray();
        total.setIdentity();
        for (int group = groupCount - 1; group >= 0; group--) {
            int stepCount = 0;
            for (int lane = 0; lane < LANES; lane++) {
                sortPoints(pointIndexes, group * LANES + lane, bucketCount);
                stepCount = Math.max(stepCount, endSteps[lane][1]);
            }
            computePartialSums(stepCount, bucketCount);
            for (int bucket = 0; bucket < bucketCount; bucket++) {
                addToTotal(partialSums.get(bucket));
            }
            total.doubleRepeatedly(group > 0 ? LANES * windowBits : COFACTOR_BITS);
        }
        combineLanes(windowBits);
        return total.isIdentity(0);
    }

    private static int chooseWindowBits(List<Term> terms) {
        int longestCount = 0;
        int shortBits = 0;
        for (Term term : terms) {
            longestCount += term.bitCount == Scalars.REDUCED_BITS ? 1 : 0;
            shortBits = term.bitCount == Scalars.REDUCED_BITS ? shortBits : term.bitCount;
        }
        int bestBits = MIN_WINDOW_BITS;
        int bestCost = Integer.MAX_VALUE;
        for (int bits = MIN_WINDOW_BITS; bits <= MAX_WINDOW_BITS; bits++) {
            int cost =
                    countGroups(Scalars.REDUCED_BITS, bits) * (longestCount * POINT_COST + (BUCKET_COST << (bits - 1)))
                            + countGroups(shortBits, bits) * (terms.size() - longestCount) * POINT_COST;
            if (cost < bestCost) {
                bestCost = cost;
                bestBits = bits;
            }
        }
        return bestBits;
    }

    /** A group is the windows that the lanes process together. */
    private static int countGroups(int bitCount, int windowBits) {
        return Math.ceilDiv(bitCount, windowBits * LANES);
    }

    private void writeDigits(List<Term> terms, int windowBits, int windowCount) {
        if (digits.length < terms.size() * windowCount) {
            digits = new short[2 * terms.size() * windowCount];
        }
        if (references.length < (terms.size() + 1) * LANES) {
            references = new int[2 * (terms.size() + 1) * LANES];
        }
        Arrays.fill(digits, 0, terms.size() * windowCount, (short) 0);
        for (int index = 0; index < terms.size(); index++) {
            Term term = terms.get(index);
            Scalars.writeDigits(
                    term.scalar, windowBits, Math.ceilDiv(term.bitCount, windowBits), digits, index, terms.size());
        }
    }

    /** A counting sort of one window into its lane of {@link #references}. Points with the digit 0 come last. */
    private void sortPoints(int[] pointIndexes, int window, int bucketCount) {
        int lane = window % LANES;
        int firstDigit = window * pointIndexes.length;
        int[] steps = endSteps[lane];
        Arrays.fill(steps, 0);
        for (int index = 0; index < pointIndexes.length; index++) {
            steps[Math.abs(digits[firstDigit + index])]++;
        }
        int startStep = 0;
        for (int magnitude = bucketCount; magnitude >= 0; magnitude--) {
            int count = steps[magnitude];
            steps[magnitude] = startStep;
            startStep += count;
        }
        for (int index = 0; index < pointIndexes.length; index++) {
            int digit = digits[firstDigit + index];
            references[steps[Math.abs(digit)]++ * LANES + lane] = pointIndexes[index] ^ (digit >> 31);
        }
    }

    private void computePartialSums(int stepCount, int bucketCount) {
        int[] nextMagnitudes = new int[LANES];
        Arrays.fill(nextMagnitudes, bucketCount);
        running.setIdentity();
        points.loadPoints(references, 0, addends[0]);
        for (int step = 0; step < stepCount; step++) {
            copyFinishedSums(step, nextMagnitudes);
            // One step ahead, because a vector load stalls until the scalar stores that it reads have retired.
            points.loadPoints(references, (step + 1) * LANES, addends[(step + 1) & 1]);
            running.addAffinePoint(addends[step & 1]);
        }
        copyFinishedSums(stepCount, nextMagnitudes);
    }

    private void copyFinishedSums(int step, int[] nextMagnitudes) {
        for (int lane = 0; lane < LANES; lane++) {
            while (nextMagnitudes[lane] > 0 && endSteps[lane][nextMagnitudes[lane]] == step) {
                partialSums.get(--nextMagnitudes[lane]).copyLane(lane, running, lane);
            }
        }
    }

    /** Leaves in lane 0 the sum of all lanes, each multiplied by its window's power of two. */
    private void combineLanes(int windowBits) {
        for (int width = LANES / 2; width > 0; width /= 2) {
            running.setIdentity();
            for (int lane = 0; lane < width; lane++) {
                running.copyLane(lane, total, width + lane);
            }
            running.doubleRepeatedly(width * windowBits);
            addToTotal(running);
        }
    }

    private void addToTotal(VectorPoint point) {
        point.prepareAddend(addends[0]);
        total.addPoint(addends[0]);
    }
}
