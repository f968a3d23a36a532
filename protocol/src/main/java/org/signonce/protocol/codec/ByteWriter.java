package org.signonce.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Appends canonical encodings to a growing buffer. Fixed-width integers are big-endian. */
public final class ByteWriter {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_VARINT_BYTES = 10;

    private static final int MAX_REUSED_BYTES = 1 << 20;
    /** Each thread's spare writer. It is absent while in use, so an encoder may call {@link #encode} itself. */
    private static final ThreadLocal<@Nullable ByteWriter> SPARE_WRITER = new ThreadLocal<>();

    private byte[] buffer;
    private int size;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    /** Encodes {@code value} in a reused buffer, so that a large message is allocated once and not at every doubling. */
    static <T> byte[] encode(BiConsumer<ByteWriter, T> valueWriter, T value) {
        ByteWriter spare = SPARE_WRITER.get();
        ByteWriter writer = spare == null ? new ByteWriter() : spare.reset();
        SPARE_WRITER.set(null);
        valueWriter.accept(writer, value);
        if (writer.buffer.length <= MAX_REUSED_BYTES) {
            SPARE_WRITER.set(writer);
        }
        return writer.toByteArray();
    }

    /** Writes the low 8 bits of {@code value}. */
    public ByteWriter writeByte(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeInt(int value) {
        reserve(Integer.BYTES);
        INT.set(buffer, size, value);
        size += Integer.BYTES;
        return this;
    }

    public ByteWriter writeLong(long value) {
        reserve(Long.BYTES);
        LONG.set(buffer, size, value);
        size += Long.BYTES;
        return this;
    }

    /** Writes a non-negative {@code value} as minimal unsigned LEB128. */
    public ByteWriter writeVarint(long value) {
        if (value < 0) {
            throw new IllegalArgumentException("varint value must be non-negative, got " + value);
        }
        return writeUnsignedVarint(value);
    }

    /** Like {@link #writeVarint}, for all 64 bits of {@code value}. */
    public ByteWriter writeUnsignedVarint(long value) {
        reserve(MAX_VARINT_BYTES);
        if (value >>> 56 == 0) {
            // Encodes up to 8 bytes at once, without a branch on the length.
            long bits = (value & 0x000000000fffffffL) | ((value << 4) & 0x0fffffff00000000L);
            bits = (bits & 0x00003fff00003fffL) | ((bits << 2) & 0x3fff00003fff0000L);
            bits = (bits & 0x007f007f007f007fL) | ((bits << 1) & 0x7f007f007f007f00L);
            int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bits | 1)) & -Byte.SIZE;
            LONG.set(buffer, size, Long.reverseBytes(bits | (0x8080808080808080L & ((1L << lastByteShift) - 1))));
            size += (lastByteShift >>> 3) + 1;
            return this;
        }
        long remaining = value;
        while ((remaining >>> 7) != 0) {
            buffer[size++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        buffer[size++] = (byte) remaining;
        return this;
    }

    /** Writes {@code bytes} without a length prefix. */
    public ByteWriter writeRaw(byte[] bytes) {
        return writeRaw(bytes, 0, bytes.length);
    }

    public ByteWriter writeRaw(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
        return this;
    }

    /** Writes a varint length, then {@code bytes}. */
    public ByteWriter writeBytes(byte[] bytes) {
        return writeVarint(bytes.length).writeRaw(bytes);
    }

    public ByteWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public ByteWriter write(Encodable value) {
        value.writeTo(this);
        return this;
    }

    /** Writes a presence byte, then {@code value} if it is not null. */
    public ByteWriter writeOptional(@Nullable Encodable value) {
        writeBoolean(value != null);
        return value == null ? this : write(value);
    }

    /** Writes a varint count, then each element. */
    public ByteWriter writeList(List<? extends Encodable> values) {
        return writeList(values, ByteWriter::write);
    }

    public <T> ByteWriter writeList(List<? extends T> values, BiConsumer<ByteWriter, T> elementWriter) {
        writeVarint(values.size());
        for (T value : values) {
            elementWriter.accept(this, value);
        }
        return this;
    }

    public int size() {
        return size;
    }

    /** Returns the backing array, whose first {@link #size()} bytes are valid until the next write. */
    public byte[] getBuffer() {
        return buffer;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    /** Discards the content and keeps the capacity. */
    public ByteWriter reset() {
        size = 0;
        return this;
    }

    private void reserve(int byteCount) {
        if (buffer.length - size < byteCount) {
            buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, byteCount), buffer.length * 2));
        }
    }
}
