package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;

import java.util.Arrays;

/**
 * Checks one equation for a set of signatures by Pippenger's bucket method, with one digit position (window) per lane. Not
 * thread-safe.
 *
 * <p>Each lane adds the points in descending order of their digit's magnitude, and copies its running sum whenever the
 * magnitude drops. A point with digit d is then in exactly d of the copies, so the sum of the copies is the window's sum.
 * Unlike separate buckets, this keeps all lanes busy and needs no store per addition.
 *
 * <p>The two halves of the scalars are summed separately, because the weights have no upper half. In each half, a lane owns
 * {@link #LANE_BITS} adjacent bits, and takes one window of them per pass.
 */
final class BucketSum {
    private static final int LANE_BITS = Scalars.SHORT_BITS / LANES;
    private static final int MAX_WINDOW_BITS = 8;
    private static final int MAX_BUCKET_COUNT = 1 << (MAX_WINDOW_BITS - 1);

    /** Relative costs. */
    private static final int POINT_COST = 10;

    private static final int BUCKET_COST = 18;

    private final Terms terms;
    private final SinglePointDoubler doubler = new SinglePointDoubler();
    private final VectorPoint result = new VectorPoint();
    private final VectorPoint total = new VectorPoint();
    private final VectorPoint running = new VectorPoint();
    private final VectorPoint partialSum = new VectorPoint();

    /** Element d - 1 has the coordinates of the sum of the points whose digit has a magnitude of at least d. */
    private final double[][] partialSums = new double[MAX_BUCKET_COUNT][VectorPoint.SAVED_LENGTH];

    /** For each lane and d, the number of points whose digit has a magnitude of at least d. */
    private final int[][] endSteps = new int[LANES][MAX_BUCKET_COUNT + 1];

    private final int[] nextMagnitudes = new int[LANES];

    /** For each step, the mask of the lanes whose magnitude drops before it. */
    private final int[] finishedLanes;

    private final int[] termIndexes;
    private final int[] digits;
    private final int[] references;

    BucketSum(Terms terms, int signatureCapacity) {
        this.terms = terms;
        this.termIndexes = new int[2 * signatureCapacity + 1];
        this.digits = new int[termIndexes.length];
        this.finishedLanes = new int[termIndexes.length + 1];
        this.references = new int[termIndexes.length * LANES];
    }

    /** Returns whether the equation holds for the first {@code count} of {@code signatureIndexes}. */
    boolean checkEquation(int[] signatureIndexes, int count) {
        terms.setBaseScalar(0, signatureIndexes, 0, count);
        int longTermCount = 1;
        // Consecutive signatures of one key, such as the ledger's lock proofs, share a term.
        for (int start = 0, end = 1; start < count; end++) {
            if (end == count || !terms.haveSameKey(signatureIndexes[start], signatureIndexes[end])) {
                termIndexes[longTermCount++] = terms.prepareKeyTerm(signatureIndexes, start, end);
                start = end;
            }
        }
        for (int position = 0; position < count; position++) {
            termIndexes[longTermCount + position] = Terms.getCommitmentTerm(signatureIndexes[position]);
        }
        result.setIdentity();
        addHalf(Scalars.SHORT_BITS, longTermCount);
        addHalf(0, longTermCount + count);
        return (result.getSmallOrderLanes() & 1) == 1;
    }

    /** Multiplies lane 0 of {@link #result} by 2^128 and adds the sum of one half. */
    private void addHalf(int firstBit, int termCount) {
        computeLaneTotals(firstBit, termCount);
        for (int lane = LANES - 1; lane >= 0; lane--) {
            doubler.doubleFirstLane(result, LANE_BITS);
            partialSum.copyLane(0, total, lane);
            result.addPoint(partialSum.prepareAddend());
        }
    }

    private void computeLaneTotals(int firstBit, int termCount) {
        total.setIdentity();
        int passCount = choosePassCount(termCount);
        for (int pass = passCount - 1; pass >= 0; pass--) {
            int lowBit = LANE_BITS * pass / passCount;
            int windowBits = LANE_BITS * (pass + 1) / passCount - lowBit;
            int bucketCount = 1 << (windowBits - 1);
            int stepCount = 0;
            Arrays.fill(finishedLanes, 0, termCount + 1, 0);
            for (int lane = 0; lane < LANES; lane++) {
                countDigits(endSteps[lane], termCount, firstBit + lane * LANE_BITS + lowBit, windowBits);
                sortPoints(lane, termCount, bucketCount);
                stepCount = Math.max(stepCount, endSteps[lane][1]);
            }
            computePartialSums(stepCount, bucketCount);
            total.doubleRepeatedly(windowBits);
            addPartialSums(bucketCount);
        }
    }

    private static int choosePassCount(int termCount) {
        int passCount = Math.ceilDiv(LANE_BITS, MAX_WINDOW_BITS);
        while (passCount < LANE_BITS && estimateCost(termCount, passCount + 1) < estimateCost(termCount, passCount)) {
            passCount++;
        }
        return passCount;
    }

    private static int estimateCost(int termCount, int passCount) {
        int bucketCount = (passCount + LANE_BITS % passCount) << (LANE_BITS / passCount - 1);
        return passCount * termCount * POINT_COST + bucketCount * BUCKET_COST;
    }

    private void countDigits(int[] counts, int termCount, int firstBit, int windowBits) {
        Arrays.fill(counts, 0, (1 << (windowBits - 1)) + 1, 0);
        for (int index = 0; index < termCount; index++) {
            int digit = Scalars.getDigit(terms.scalarWords, termIndexes[index], firstBit, windowBits);
            digits[index] = digit;
            counts[Math.abs(digit)]++;
        }
    }

    /** Completes a counting sort of {@link #digits} into one lane of {@link #references}. The digit 0 comes last. */
    private void sortPoints(int lane, int termCount, int bucketCount) {
        int[] steps = endSteps[lane];
        int step = 0;
        for (int magnitude = bucketCount; magnitude > 0; magnitude--) {
            int count = steps[magnitude];
            steps[magnitude] = step;
            step += count;
            finishedLanes[step] |= 1 << lane;
        }
        steps[0] = step;
        for (int index = 0; index < termCount; index++) {
            int digit = digits[index];
            references[steps[Math.abs(digit)]++ * LANES + lane] = PointTable.getReference(termIndexes[index], digit);
        }
    }

    private void computePartialSums(int stepCount, int bucketCount) {
        Arrays.fill(nextMagnitudes, bucketCount);
        running.setIdentity();
        for (int step = 0; step < stepCount; step++) {
            copyFinishedSums(step);
            terms.points.addPoints(running, references, step * LANES);
        }
        copyFinishedSums(stepCount);
    }

    private void copyFinishedSums(int step) {
        for (int lanes = finishedLanes[step]; lanes != 0; lanes &= lanes - 1) {
            int lane = Integer.numberOfTrailingZeros(lanes);
            do {
                running.saveLane(lane, partialSums[--nextMagnitudes[lane]]);
            } while (nextMagnitudes[lane] > 0 && endSteps[lane][nextMagnitudes[lane]] == step);
        }
    }

    private void addPartialSums(int bucketCount) {
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            partialSum.restoreLanes(partialSums[bucket]);
            total.addPoint(partialSum.prepareAddend());
        }
    }
}
