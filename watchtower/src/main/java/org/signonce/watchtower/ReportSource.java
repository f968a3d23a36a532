package org.signonce.watchtower;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.signonce.protocol.Certificate;

/** One acquirer, the ledger, or all other callers together. Each has its own limits, so no source can displace another's votes. */
final class ReportSource {
    private static final int MAX_VERIFYING_BYTES = 16 << 20;

    final String name;

    /** Verified votes for spends that met a conflict refusal, by the ledger partition that has to be asked about them. */
    final Map<Integer, ArrayDeque<Certificate>> conflictQueues = new HashMap<>();

    long indexedBytes;
    long verifyingBytes;

    final long maxIndexedBytes;

    ReportSource(String name, long maxIndexedBytes) {
        this.name = name;

        this.maxIndexedBytes = maxIndexedBytes;
    }

    boolean hasCapacity() {
        return indexedBytes < maxIndexedBytes && verifyingBytes < MAX_VERIFYING_BYTES;
    }
}
