package org.signonce.protocol.codec;

/** A value with one canonical encoding. By convention its class has a static {@code readFrom(ByteReader)}. */
public interface Encodable {
    void writeTo(ByteWriter writer);

    default byte[] encode() {
        return ByteWriter.encode(ByteWriter::write, this);
    }
}
