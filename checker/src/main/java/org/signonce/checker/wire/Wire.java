package org.signonce.checker.wire;

import java.nio.ByteBuffer;

/** The primitive encodings of docs/protocol.md. */
public final class Wire {
    private static final int MAX_VARINT_BITS = 63;

    private Wire() {}

    public static long readVarint(ByteBuffer input) {
        long value = readUnsignedVarint(input);
        if (value < 0) {
            throw new IllegalArgumentException("varint exceeds 63 bits");
        }
        return value;
    }

    /** Reads a varint of up to 64 bits, such as a voter mask. */
    public static long readUnsignedVarint(ByteBuffer input) {
        long value = 0;
        for (int shift = 0; shift <= MAX_VARINT_BITS; shift += 7) {
            byte group = input.get();
            value |= (group & 0x7FL) << shift;
            if (group >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("varint exceeds 10 bytes");
    }

    public static ByteBuffer encodeVarint(long value) {
        ByteBuffer output = ByteBuffer.allocate(MAX_VARINT_BITS / 7);
        writeVarint(output, value);
        return output.flip();
    }

    public static void writeVarint(ByteBuffer output, long value) {
        long remaining = value;
        for (; remaining >= 0x80; remaining >>>= 7) {
            output.put((byte) (remaining | 0x80));
        }
        output.put((byte) remaining);
    }

    public static int readIntVarint(ByteBuffer input) {
        return Math.toIntExact(readVarint(input));
    }

    /** Consumes a varint length and that many bytes, and returns a view of them. */
    public static ByteBuffer readBytes(ByteBuffer input) {
        int length = readIntVarint(input);
        int start = input.position();
        input.position(start + length);
        return input.slice(start, length);
    }

    static void expectByte(ByteBuffer input, String name, int expected) {
        int actual = input.get();
        if (actual != expected) {
            throw new IllegalArgumentException("%s must be %d, got %d".formatted(name, expected, actual));
        }
    }

    /** Returns a view of the bytes that were consumed from {@code input} since position {@code start}. */
    static ByteBuffer sliceSince(ByteBuffer input, int start) {
        return input.slice(start, input.position() - start);
    }
}
