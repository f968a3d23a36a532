package org.signonce.gateway.registry;

import java.time.Duration;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.ReversalBatch;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Polls each ledger partition until it runs rules version 6. Version 5 starts once no node of the ledger runs 0.4.0. */
public final class LedgerUpgradeMonitor {
    private static final int RULES_VERSION = 5;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final Environment environment;
    private final LedgerClient ledger;
    private final BitSet oldPartitions = new BitSet();
    private final BitSet version6Partitions = new BitSet();
    private boolean isLedgerUpgraded;

    public LedgerUpgradeMonitor(Environment environment, LedgerClient ledger) {
        this.environment = environment;
        this.ledger = ledger;
    }

    public void start() {
        IntStream.range(0, ledger.getRouting().getPartitionCount()).forEach(this::pollRulesVersion);
    }

    /** Returns whether a partition has reported that version, so that every node of the ledger decodes this release's formats. */
    public boolean isLedgerUpgraded() {
        return isLedgerUpgraded;
    }

    /** True until the partition of {@code spend} has reported an older version. Such a partition fails the listing retryably. */
    public boolean canListVoidedSpend(Spend spend) {
        return !oldPartitions.get(ledger.getRouting().getSpendPartition(spend));
    }

    /** Returns whether {@code partition} has reported a version that accepts a {@link ReversalBatch}. */
    public boolean acceptsReversalBatch(int partition) {
        return version6Partitions.get(partition);
    }

    private void pollRulesVersion(int partition) {
        ledger.getPolicy(partition, result -> {
            if (result instanceof CallResult.Success<NetworkPolicy>(NetworkPolicy policy)) {
                oldPartitions.set(partition, policy.rulesVersion() < RULES_VERSION);
                isLedgerUpgraded |= !oldPartitions.get(partition);
                if (policy.rulesVersion() >= ReversalBatch.MIN_RULES_VERSION) {
                    version6Partitions.set(partition);
                    return;
                }
            }
            environment.schedule(POLL_INTERVAL, () -> pollRulesVersion(partition));
        });
    }
}
