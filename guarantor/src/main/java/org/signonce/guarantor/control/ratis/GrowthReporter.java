package org.signonce.guarantor.control.ratis;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.GrowthReport;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Tells the {@link GrowthWitnesses} that the shard map has several voters. */
final class GrowthReporter {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

    /** A witness can lose its disk. */
    private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(30);

    private final Environment environment;
    private final String organization;
    private final Map<Endpoint, Long> dueMillisByWitness = new LinkedHashMap<>();

    GrowthReporter(Environment environment, String organization, GrowthWitnesses witnesses) {
        this.environment = environment;
        this.organization = organization;
        witnesses.listNodes().forEach(witness -> dueMillisByWitness.put(witness, Long.MIN_VALUE));
    }

    void sendDueReports(long lineageId) {
        var report = new GrowthReport(organization, lineageId, true);
        long nowMillis = environment.getMonotonicMillis();
        for (Map.Entry<Endpoint, Long> entry : dueMillisByWitness.entrySet()) {
            if (entry.getValue() <= nowMillis) {
                entry.setValue(nowMillis + RETRY_INTERVAL.toMillis());
                Endpoint witness = entry.getKey();
                environment
                        .getNetwork()
                        .call(witness, AccessMethods.EXCHANGE_GROWTH, report, RETRY_INTERVAL, result -> {
                            if (result instanceof CallResult.Success<Boolean>(Boolean isStored) && isStored) {
                                dueMillisByWitness.put(witness, nowMillis + REPEAT_INTERVAL.toMillis());
                            }
                        });
            }
        }
    }
}
