package org.signonce.checker.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The public parameters of the network under test, stored as {@code facts.json} in a history directory. Keys and IDs
 * are the hexadecimal form of their wire encoding.
 *
 * @param rulesHeight the first batch under rules version 2, or 0 if there is none
 * @param rulesVersion6Height the first batch that is known to be under rules version 6, or 0 if there is none
 * @param claimWindowMillis the ledger time from the first claim against a bond until it pays, or 0 if unknown
 */
public record NetworkFacts(
        String networkId,
        String ledgerKey,
        @JsonProperty("genesisTimeMs") long genesisTimeMillis,
        @JsonProperty("batchIntervalMs") long batchIntervalMillis,
        int confirmationDepth,
        @JsonProperty("settlementMarginMs") long settlementMarginMillis,
        long rulesHeight,
        long rulesVersion6Height,
        @JsonProperty("reversalWindowMs") long reversalWindowMillis,
        @JsonProperty("claimWindowMs") long claimWindowMillis,
        int ledgerPartitionCount,
        List<CommitteeFacts> committees) {
    private static final String FILE_NAME = "facts.json";

    /** Bit {@code i} of a voter mask stands for {@code operatorKeys.get(i)}. */
    public record CommitteeFacts(int id, int threshold, List<String> operatorKeys) {}

    public static NetworkFacts readFrom(Path historyDirectory) throws IOException {
        return new ObjectMapper().readValue(historyDirectory.resolve(FILE_NAME).toFile(), NetworkFacts.class);
    }

    public void writeTo(Path historyDirectory) throws IOException {
        Files.createDirectories(historyDirectory);
        new ObjectMapper().writeValue(historyDirectory.resolve(FILE_NAME).toFile(), this);
    }

    public boolean hasRulesVersion2(long height) {
        return rulesHeight > 0 && height >= rulesHeight;
    }

    public boolean hasRulesVersion6(long height) {
        return rulesVersion6Height > 0 && height >= rulesVersion6Height;
    }

    /** Returns a lower bound on the last batch of the reversal window of a payment in batch {@code height}. */
    public long getMinReleaseHeight(long height) {
        return height + reversalWindowMillis / batchIntervalMillis;
    }

    public long getLedgerTimeMillis(long height) {
        return genesisTimeMillis + height * batchIntervalMillis;
    }
}
