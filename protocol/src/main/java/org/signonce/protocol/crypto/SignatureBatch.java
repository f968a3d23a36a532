package org.signonce.protocol.crypto;

import java.util.ArrayList;
import java.util.List;

/** Verifies many signatures together. Each result equals that of {@link PublicKey#verify}. Not thread-safe. */
public final class SignatureBatch {
    private record Entry(PublicKey key, Hash digest, Signature signature) {}

    private final List<Entry> entries = new ArrayList<>();

    /** Adds a signature and returns its index in the result of {@link #verify}. */
    public int add(PublicKey key, Hash digest, Signature signature) {
        entries.add(new Entry(key, digest, signature));
        return entries.size() - 1;
    }

    public int size() {
        return entries.size();
    }

    public boolean[] verify() {
        boolean[] valid = new boolean[entries.size()];
        for (int index = 0; index < valid.length; index++) {
            Entry entry = entries.get(index);
            valid[index] = entry.key.verify(entry.digest, entry.signature);
        }
        return valid;
    }
}
