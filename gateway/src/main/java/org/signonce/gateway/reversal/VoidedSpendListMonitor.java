package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Finds the ledger partitions that list no voided spends yet, because the ledger's upgrade from 0.4.0 is not finished. */
final class VoidedSpendListMonitor {
    private static final int FIRST_RULES_VERSION = 5;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final Environment environment;
    private final LedgerClient ledger;
    private final BitSet partitionsWithoutList = new BitSet();

    VoidedSpendListMonitor(Environment environment, LedgerClient ledger) {
        this.environment = environment;
        this.ledger = ledger;
    }

    void start() {
        IntStream.range(0, ledger.getRouting().getPartitionCount()).forEach(this::pollRulesVersion);
    }

    /** True until the partition has reported otherwise. One without the list fails such a reversal retryably. */
    boolean canList(Spend spend) {
        return !partitionsWithoutList.get(ledger.getRouting().getSpendPartition(spend));
    }

    private void pollRulesVersion(int partition) {
        ledger.getPolicy(partition, result -> {
            if (result instanceof CallResult.Success<NetworkPolicy>(NetworkPolicy policy)) {
                partitionsWithoutList.set(partition, policy.rulesVersion() < FIRST_RULES_VERSION);
                if (!partitionsWithoutList.get(partition)) {
                    return;
                }
            }
            environment.schedule(POLL_INTERVAL, () -> pollRulesVersion(partition));
        });
    }
}
