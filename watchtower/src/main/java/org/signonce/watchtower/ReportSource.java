package org.signonce.watchtower;

/** One acquirer, the ledger, or all other callers together. Each has its own limits, so no source can displace another's votes. */
final class ReportSource {
    private static final int MAX_VERIFYING_BYTES = 16 << 20;

    final String name;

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
