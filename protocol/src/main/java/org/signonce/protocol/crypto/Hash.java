package org.signonce.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.ed25519.Encoding;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/** 32 bytes, held as four big-endian words and ordered as unsigned bytes. */
public record Hash(long word0, long word1, long word2, long word3) implements Encoding, Encodable, Comparable<Hash> {
    public static final Hash ZERO = new Hash(0, 0, 0, 0);
    public static final Codec<Hash> CODEC = Codec.of(Hash::readFrom);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    public static Hash readFrom(ByteReader reader) {
        return new Hash(reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    public static Hash fromBytes(byte[] bytes, int offset) {
        return new Hash(
                (long) LONG.get(bytes, offset),
                (long) LONG.get(bytes, offset + 8),
                (long) LONG.get(bytes, offset + 16),
                (long) LONG.get(bytes, offset + 24));
    }

    public static Hash fromHex(String hex) {
        return fromBytes(Hex.parse("hash", hex, BYTES), 0);
    }

    public static Hash copyOf(Encoding encoding) {
        return new Hash(encoding.word0(), encoding.word1(), encoding.word2(), encoding.word3());
    }

    public static Hash createRandom(RandomGenerator random) {
        return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    @Override
    public void copyTo(byte[] bytes, int offset) {
        LONG.set(bytes, offset, word0);
        LONG.set(bytes, offset + 8, word1);
        LONG.set(bytes, offset + 16, word2);
        LONG.set(bytes, offset + 24, word3);
    }

    @Override
    public byte[] encode() {
        byte[] bytes = new byte[BYTES];
        copyTo(bytes, 0);
        return bytes;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(word0).writeLong(word1).writeLong(word2).writeLong(word3);
    }

    @Override
    public int compareTo(Hash other) {
        if (word0 != other.word0) {
            return Long.compareUnsigned(word0, other.word0);
        }
        return Arrays.compareUnsigned(encode(), other.encode());
    }

    /** Written out because the generated method is a chain of method handles, which is slow until it is inlined. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Hash hash
                && word0 == hash.word0
                && word1 == hash.word1
                && word2 == hash.word2
                && word3 == hash.word3;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(((word0 * 31 + word1) * 31 + word2) * 31 + word3);
    }

    /** Returns lowercase hexadecimal. */
    @Override
    public String toString() {
        return HexFormat.of().formatHex(encode());
    }
}
