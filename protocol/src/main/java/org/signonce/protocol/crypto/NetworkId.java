package org.signonce.protocol.crypto;

import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Identifies one network. Every hash, and so every signature, binds it. */
public record NetworkId(Hash value) implements Encodable {
    private static final ThreadLocal<Hasher> HASHER = ThreadLocal.withInitial(Hasher::new);

    public static NetworkId fromHex(String hex) {
        return new NetworkId(Hash.fromHex(hex));
    }

    static Hasher getHasher() {
        return HASHER.get();
    }

    /** Returns {@code SHA-256(networkId || length-prefixed label || bytes)}. */
    public Hash hash(Domain domain, byte[] bytes) {
        return hash(domain, bytes, 0, bytes.length);
    }

    public Hash hash(Domain domain, byte[] bytes, int offset, int length) {
        Hasher hasher = HASHER.get();
        hasher.begin(value, domain);
        return hasher.finish(bytes, offset, length);
    }

    public Hash hash(Domain domain, ByteWriter body) {
        return hash(domain, body.getBuffer(), 0, body.size());
    }

    public Hash hash(Domain domain, Encodable body) {
        return hash(domain, new ByteWriter(128).write(body));
    }

    public Hash hash(Domain domain, Hash body) {
        Hasher hasher = HASHER.get();
        hasher.begin(value, domain).write(body);
        return hasher.finish();
    }

    public Hash hash(Domain domain, Hash first, Hash second) {
        Hasher hasher = HASHER.get();
        hasher.begin(value, domain).write(first).write(second);
        return hasher.finish();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(value);
    }

    @Override
    public String toString() {
        return value.toString();
    }
}
