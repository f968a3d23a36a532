package org.signonce.protocol.crypto;

import org.signonce.protocol.codec.ByteWriter;

/** A label that separates one use of the hash function from all others. Each label has exactly one meaning. */
public final class Domain {
    private final byte[] prefix;

    public Domain(String label) {
        prefix = new ByteWriter().writeString(label).toByteArray();
    }

    byte[] getPrefix() {
        return prefix;
    }
}
