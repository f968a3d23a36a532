package org.signonce.checker.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The public parameters of the network under test, stored as {@code facts.json} in a history directory. Keys and IDs
 * are the hexadecimal form of their wire encoding.
 */
public record NetworkFacts(
        String networkId,
        String ledgerKey,
        long genesisTimeMs,
        long batchIntervalMs,
        int confirmationDepth,
        long settlementMarginMs,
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

    public long getLedgerTimeMs(long height) {
        return genesisTimeMs + height * batchIntervalMs;
    }
}
