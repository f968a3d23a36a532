package org.signonce.gateway.payment;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.LinkedHashSet;
import java.util.List;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;

/**
 * Fingerprints of the coins whose spends last conflicted with another spend. Every gateway derives the same one for all retries
 * of a spend and for its rivals, so the console can count a double spend once. They are too short to identify a lock.
 */
final class RecentConflicts {
    private static final int MAX_COUNT = 256;
    private static final int FINGERPRINT_BITS = 24;

    private final LinkedHashSet<Long> fingerprints = new LinkedHashSet<>();

    void addSpend(Spend spend) {
        Input input = spend.inputs().getFirst();
        fingerprints.add(
                HashCommon.murmurHash3(input.lockId().word0() + input.offset()) >>> (Long.SIZE - FINGERPRINT_BITS));
        if (fingerprints.size() > MAX_COUNT) {
            fingerprints.removeFirst();
        }
    }

    List<Long> listFingerprints() {
        return List.copyOf(fingerprints);
    }
}
