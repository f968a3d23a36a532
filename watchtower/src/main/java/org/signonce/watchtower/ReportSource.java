package org.signonce.watchtower;

import java.util.ArrayDeque;
import org.signonce.protocol.Certificate;

/** One acquirer, or all other callers together. Each has its own limits, so no source can displace another's votes. */
final class ReportSource {
    final String name;

    /** Whether its votes enter the index before they are verified. */
    final boolean acquirer;

    /** Verified votes for spends that met a conflict refusal, until the ledger has been asked about them. */
    final ArrayDeque<Certificate> conflictQueue = new ArrayDeque<>();

    long indexedBytes;
    long verifyingBytes;

    final long maxIndexedBytes;

    ReportSource(String name, boolean acquirer, long maxIndexedBytes) {
        this.name = name;
        this.acquirer = acquirer;
        this.maxIndexedBytes = maxIndexedBytes;
    }

    boolean hasCapacity() {
        return indexedBytes < maxIndexedBytes && verifyingBytes < (acquirer ? 16 << 20 : 64 << 10);
    }
}
