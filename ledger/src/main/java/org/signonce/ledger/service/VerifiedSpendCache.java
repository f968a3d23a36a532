package org.signonce.ledger.service;

import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The recently reversed spends whose owners' signatures are valid, so that the certificates of their returns need no second verification.
 * It is direct-mapped, and a miss costs that verification. Thread-safe: a race can only lose an entry.
 */
final class VerifiedSpendCache {
    private static final Domain DOMAIN = new Domain("ledger/spend-cache");

    /** An entry is a word of the ID, which rejects other spends without hashing, and a fingerprint of the ID and signature. 8 MiB in all. */
    private static final int ENTRY_COUNT = 1 << 19;

    /** Secret, so that nobody can search for a forged signature with the fingerprint of a valid one. It affects no result. */
    private static final long SALT = new SecureRandom().nextLong();

    private final NetworkId networkId;
    private volatile @Nullable AtomicLongArray entries;

    VerifiedSpendCache(NetworkId networkId) {
        this.networkId = networkId;
    }

    boolean containsSpend(SignedSpend spend) {
        AtomicLongArray words = entries;
        int start = getEntryStart(spend);
        return words != null
                && words.getOpaque(start) == spend.id().word1()
                && words.getOpaque(start + 1) == computeFingerprint(spend);
    }

    /** Requires that the owner's signature of {@code spend} is valid. */
    void addSpend(SignedSpend spend) {
        AtomicLongArray words = entries;
        if (words == null) {
            words = new AtomicLongArray(2 * ENTRY_COUNT);
            entries = words;
        }
        int start = getEntryStart(spend);
        words.setOpaque(start, spend.id().word1());
        words.setOpaque(start + 1, computeFingerprint(spend));
    }

    private static int getEntryStart(SignedSpend spend) {
        return 2 * ((int) spend.id().word0() & (ENTRY_COUNT - 1));
    }

    private long computeFingerprint(SignedSpend spend) {
        Encodable body = writer -> writer.writeLong(SALT).write(spend.id()).write(spend.signature());
        return networkId.hash(DOMAIN, body).word0() | 1;
    }
}
