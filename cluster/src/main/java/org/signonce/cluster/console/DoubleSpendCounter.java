package org.signonce.cluster.console;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.LinkedHashSet;
import org.signonce.runtime.config.Json;

/** Counts the distinct {@code recent_conflicts} in the gateways' status pages. Thread-safe. */
final class DoubleSpendCounter {
    /** More than the pages of 64 gateways list. */
    private static final int MAX_FINGERPRINTS = 32_768;

    private final LinkedHashSet<Long> fingerprints = new LinkedHashSet<>();
    private long count;

    synchronized void recordPage(String statusPage) throws IOException {
        for (JsonNode fingerprint : Json.getMapper().readTree(statusPage).path("recent_conflicts")) {
            count += fingerprints.contains(fingerprint.asLong()) ? 0 : 1;
            fingerprints.addLast(fingerprint.asLong());
            if (fingerprints.size() > MAX_FINGERPRINTS) {
                fingerprints.removeFirst();
            }
        }
    }

    synchronized long getCount() {
        return count;
    }
}
