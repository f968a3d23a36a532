package org.signonce.watchtower;

import org.signonce.protocol.Arguments;

/**
 * The settings of a watchtower.
 *
 * @param retentionMillis how long a vote stays in the index at least; the ledger covers older certificates
 * @param maxRetentionMillis how long it stays while its source uses less than half of its share
 * @param maxIndexBytes the memory for votes, about 300 bytes per spend; a source that has used its share is refused
 * @param maxEvidencePerOperator bounds the feed; further equivocations of a convicted operator are not stored
 */
public record WatchtowerConfig(
        long retentionMillis, long maxRetentionMillis, long maxIndexBytes, int maxEvidencePerOperator) {
    public static final WatchtowerConfig DEFAULTS = new WatchtowerConfig(15_000, 86_400_000, 1_280L << 20, 20_000);

    public WatchtowerConfig {
        Arguments.requireInRange("retentionMillis", retentionMillis, 1_000, 86_400_000);
        Arguments.requireInRange("maxRetentionMillis", maxRetentionMillis, retentionMillis, Long.MAX_VALUE);
        Arguments.requireInRange("maxIndexBytes", maxIndexBytes, 1 << 20, 1L << 36);
        Arguments.requirePositive("maxEvidencePerOperator", maxEvidencePerOperator);
    }
}
