package org.signonce.simulator.common;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Derives nearly valid inputs from valid encodings. */
public final class ByteMutator {
    /** Boundary values as varints: 0, 1, 2^31 - 1, 2^31, 2^63 - 1, 2^64 - 1, and a non-canonical 0. */
    private static final byte[][] BOUNDARY_VALUES = {
        {0},
        {1},
        {-1, -1, -1, -1, 7},
        {-128, -128, -128, -128, 8},
        {-1, -1, -1, -1, -1, -1, -1, -1, 127},
        {-1, -1, -1, -1, -1, -1, -1, -1, -1, 1},
        {-128, 0}
    };

    private ByteMutator() {}

    /** Returns a copy of {@code input} with one to three random edits. */
    public static byte[] mutate(byte[] input, RandomGenerator random) {
        byte[] output = applyEdit(input, random);
        for (int count = 0; count < 2 && random.nextInt(4) == 0; count++) {
            output = applyEdit(output, random);
        }
        return output;
    }

    private static byte[] applyEdit(byte[] input, RandomGenerator random) {
        if (input.length == 0) {
            return new byte[] {(byte) random.nextInt()};
        }
        int index = random.nextInt(input.length);
        int length = random.nextInt(Math.min(128, input.length - index) + 1);
        return switch (random.nextInt(8)) {
            case 0, 1 -> replaceRange(input, index, 1, (byte) (input[index] ^ (1 << random.nextInt(8))));
            case 2 -> replaceRange(input, index, 1, (byte) (input[index] + (random.nextBoolean() ? 1 : -1)));
            case 3, 4 -> {
                int varintEnd = index;
                while (varintEnd < input.length - 1 && input[varintEnd] < 0) {
                    varintEnd++;
                }
                byte[] value = BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
                yield replaceRange(input, index, varintEnd - index + 1, value);
            }
            case 5 -> replaceRange(input, index, length);
            case 6 -> replaceRange(input, index, 0, Arrays.copyOfRange(input, index, index + length));
            default -> Arrays.copyOf(input, index);
        };
    }

    private static byte[] replaceRange(byte[] input, int index, int length, byte... replacement) {
        byte[] output = Arrays.copyOf(input, input.length - length + replacement.length);
        System.arraycopy(replacement, 0, output, index, replacement.length);
        System.arraycopy(input, index + length, output, index + replacement.length, input.length - index - length);
        return output;
    }
}
