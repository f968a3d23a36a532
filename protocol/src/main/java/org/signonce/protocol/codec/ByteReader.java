package org.signonce.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Reads what {@link ByteWriter} writes and throws {@link DecodeException} for anything else. It carries the network
 * ID because decoded objects derive their hashes from it.
 */
public final class ByteReader {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final NetworkId networkId;
    private final byte[] buffer;
    private final int limit;
    private int position;

    public ByteReader(NetworkId networkId, byte[] bytes) {
        this(networkId, bytes, 0, bytes.length);
    }

    public ByteReader(NetworkId networkId, byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        this.networkId = networkId;
        this.buffer = bytes;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Reads one value that must fill the remaining bytes. A constructor's rejection becomes a DecodeException. */
    public <T> T readFully(Function<ByteReader, T> valueReader) {
        T value;
        try {
            value = valueReader.apply(this);
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new DecodeException(String.valueOf(e.getMessage()));
        }
        if (getRemaining() > 0) {
            throw new DecodeException(getRemaining() + " trailing bytes after the encoded value");
        }
        return value;
    }

    public NetworkId getNetworkId() {
        return networkId;
    }

    /** Returns the index of the next byte in the underlying array. */
    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }

    /** Returns a copy of the bytes read since {@link #getPosition()} returned {@code startPosition}. */
    public byte[] copySince(int startPosition) {
        return Arrays.copyOfRange(buffer, startPosition, position);
    }

    /** Returns an unsigned byte. */
    public int readByte() {
        return buffer[advance(1)] & 0xff;
    }

    public void expectVersion(String formatName, int expectedVersion) {
        int version = readByte();
        if (version != expectedVersion) {
            throw new DecodeException("%s version must be %d, got %d".formatted(formatName, expectedVersion, version));
        }
    }

    /** Returns the next byte without consuming it. */
    public int peekByte() {
        int value = readByte();
        position--;
        return value;
    }

    public boolean readBoolean() {
        int value = readByte();
        if (value > 1) {
            throw new DecodeException("boolean must be 0 or 1, got " + value);
        }
        return value == 1;
    }

    public int readInt() {
        return (int) INT.get(buffer, advance(Integer.BYTES));
    }

    public long readLong() {
        return (long) LONG.get(buffer, advance(Long.BYTES));
    }

    /** Reads a minimal unsigned LEB128 value below 2^63. */
    public long readVarint() {
        long value = readUnsignedVarint();
        if (value < 0) {
            throw new DecodeException("varint exceeds 63 bits");
        }
        return value;
    }

    /** Like {@link #readVarint}, for a value of up to 64 bits. */
    public long readUnsignedVarint() {
        if (limit - position >= Long.BYTES) {
            // Decodes up to 8 bytes at once, without a branch on the length.
            long word = Long.reverseBytes((long) LONG.get(buffer, position));
            int lastByteShift = Long.numberOfTrailingZeros(~word & 0x8080808080808080L) - 7;
            if (lastByteShift <= 56 && (byte) ((word | 1) >>> lastByteShift) != 0) {
                position += (lastByteShift >>> 3) + 1;
                long bits = word & (0x7f7f7f7f7f7f7f7fL >>> (56 - lastByteShift));
                bits = (bits & 0x007f007f007f007fL) | ((bits & 0x7f007f007f007f00L) >>> 1);
                bits = (bits & 0x00003fff00003fffL) | ((bits & 0x3fff00003fff0000L) >>> 2);
                return (bits & 0x000000000fffffffL) | ((bits & 0x0fffffff00000000L) >>> 4);
            }
        }
        return readVarintBytes();
    }

    private long readVarintBytes() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            int next = readByte();
            if (shift == 63 && next > 1) {
                throw new DecodeException("varint exceeds 64 bits");
            }
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                if (next == 0 && shift > 0) {
                    throw new DecodeException("varint is not minimal");
                }
                return value;
            }
        }
    }

    /** Reads a varint in {@code [0, max]}. */
    public int readBoundedInt(String name, int max) {
        long value = readVarint();
        if (value > max) {
            throw new DecodeException("%s must be at most %d, got %d".formatted(name, max, value));
        }
        return (int) value;
    }

    /** Reads an element count. Elements take at least one byte, so the remaining length bounds the count too. */
    public int readCount(String name, int maxCount) {
        int count = readBoundedInt(name, maxCount);
        requireRemaining(count);
        return count;
    }

    public byte[] readRaw(int length) {
        return copySince(advance(length));
    }

    /** Skips the next {@code length} bytes if they equal those that were read at {@code startPosition}. */
    public boolean skipIfRepeated(int startPosition, int length) {
        boolean isRepeated = length <= getRemaining()
                && Arrays.equals(buffer, startPosition, startPosition + length, buffer, position, position + length);
        position += isRepeated ? length : 0;
        return isRepeated;
    }

    public void skip(int length) {
        advance(length);
    }

    public byte[] readBytes(String name, int maxLength) {
        return readRaw(readBoundedInt(name, maxLength));
    }

    public String readString(String name, int maxLength) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(readBytes(name, maxLength)))
                    .toString();
        } catch (java.nio.charset.CharacterCodingException e) {
            throw new DecodeException(name + " is not valid UTF-8");
        }
    }

    public <T> @Nullable T readOptional(Function<ByteReader, T> valueReader) {
        return readBoolean() ? valueReader.apply(this) : null;
    }

    public <T> List<T> readList(String name, int maxCount, Function<ByteReader, T> elementReader) {
        int count = readCount(name, maxCount);
        List<T> values = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            values.add(elementReader.apply(this));
        }
        return values;
    }

    private int advance(int length) {
        requireRemaining(length);
        int start = position;
        position += length;
        return start;
    }

    private void requireRemaining(int length) {
        if (length < 0 || length > getRemaining()) {
            throw new DecodeException("input is truncated: needs %d bytes, has %d".formatted(length, getRemaining()));
        }
    }
}
