package org.signonce.protocol.codec;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.signonce.protocol.crypto.NetworkId;

/** The encoder and decoder of one type. */
public record Codec<T>(BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    public static <T extends Encodable> Codec<T> of(Function<ByteReader, T> reader) {
        return new Codec<>(ByteWriter::write, reader);
    }

    /** Returns the codec of a counted list of at most {@code maxCount} values. */
    public Codec<List<T>> toListCodec(String name, int maxCount) {
        return new Codec<>(
                (output, values) -> output.writeList(values, writer), input -> input.readList(name, maxCount, reader));
    }

    public void write(ByteWriter output, T value) {
        writer.accept(output, value);
    }

    public T read(ByteReader input) {
        return reader.apply(input);
    }

    public byte[] encode(T value) {
        return ByteWriter.encode(writer, value);
    }

    /** Decodes all of {@code bytes}; throws only {@link DecodeException}. */
    public T decode(NetworkId networkId, byte[] bytes) {
        return new ByteReader(networkId, bytes).readFully(reader);
    }
}
