package org.signonce.protocol.api.gateway;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;

/** Encodes an enum constant as its index in declaration order. */
final class OrdinalCodec {
    private OrdinalCodec() {}

    @SuppressWarnings("EnumOrdinal") // Each encoded enum documents that its order is the wire format.
    static void write(ByteWriter writer, Enum<?> value) {
        writer.writeVarint(value.ordinal());
    }

    static <T extends Enum<T>> T read(ByteReader reader, String name, Class<T> type) {
        T[] values = type.getEnumConstants();
        return values[reader.readBoundedInt(name, values.length - 1)];
    }
}
