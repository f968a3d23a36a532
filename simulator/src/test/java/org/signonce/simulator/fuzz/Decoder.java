package org.signonce.simulator.fuzz;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;

/** One decoder of the project. {@code writer} is null if no matching encoder is known. */
record Decoder<T>(String name, Function<ByteReader, T> reader, BiConsumer<ByteWriter, T> writer) {
    static <T> Decoder<T> of(String name, Codec<T> codec) {
        return new Decoder<>(name, codec.reader(), codec.writer());
    }

    /**
     * Returns whether {@code input} decodes. Fails if the decoder throws anything but {@link DecodeException}, or if the
     * decoded value does not survive another round trip.
     */
    boolean checkInput(NetworkId networkId, byte[] input) {
        try {
            T value;
            try {
                value = new ByteReader(networkId, input).readFully(reader);
            } catch (DecodeException _) {
                return false;
            }
            if (writer != null) {
                Codec<T> codec = new Codec<>(writer, reader);
                byte[] encoded = codec.encode(value);
                if (!Arrays.equals(encoded, codec.encode(codec.decode(networkId, encoded)))) {
                    throw new IllegalStateException("the value changes in a round trip");
                }
            }
            return true;
        } catch (RuntimeException exception) {
            throw new AssertionError(
                    "%s fails with %s on %s"
                            .formatted(name, exception, HexFormat.of().formatHex(input)),
                    exception);
        }
    }
}
