package org.signonce.checker;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.Wire;

/** Encodes test objects. A {@link TestKey} gets its scheme tag, and a number is a varint. */
final class TestEncoder {
    record TestKey(Bytes32 point) {
        byte[] encode() {
            return encodeFields(1, point);
        }
    }

    private TestEncoder() {}

    static byte[] encodeFields(Object... fields) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (Object field : fields) {
            switch (field) {
                case byte[] bytes -> output.writeBytes(bytes);
                case Bytes32 hash -> output.writeBytes(hash.toByteArray());
                case TestKey key -> output.writeBytes(key.encode());
                case Number number -> {
                    ByteBuffer varint = Wire.encodeVarint(number.longValue());
                    output.write(varint.array(), varint.arrayOffset(), varint.limit());
                }
                default -> throw new IllegalArgumentException("cannot encode " + field);
            }
        }
        return output.toByteArray();
    }

    static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }
}
