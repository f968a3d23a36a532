package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Tells whether the outbox may hold compact bundles: the ledger, and every gateway that may take an entry over, must decode them. */
public final class CompactBundleSwitch {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private final Environment environment;
    private final LedgerClient ledger;
    private final BooleanSupplier areGatewaysUpgraded;
    private boolean isLedgerUpgraded;

    public CompactBundleSwitch(Environment environment, LedgerClient ledger, BooleanSupplier areGatewaysUpgraded) {
        this.environment = environment;
        this.ledger = ledger;
        this.areGatewaysUpgraded = areGatewaysUpgraded;
    }

    /** Polls the ledger until it runs the rules that permit compact bundles. */
    public void start() {
        ledger.getPolicy(result -> {
            isLedgerUpgraded = result instanceof CallResult.Success<NetworkPolicy>(NetworkPolicy policy)
                    && policy.rulesVersion() >= LedgerMethods.COMPACT_BUNDLE_RULES_VERSION;
            if (!isLedgerUpgraded) {
                environment.schedule(POLL_INTERVAL, this::start);
            }
        });
    }

    public boolean isOn() {
        return isLedgerUpgraded && areGatewaysUpgraded.getAsBoolean();
    }
}
