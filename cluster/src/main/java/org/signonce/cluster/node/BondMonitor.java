package org.signonce.cluster.node;

import java.time.Duration;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/** Exports an operator's bond, claims and conviction from each of its nodes, because an operator cannot scrape the ledger. */
final class BondMonitor {
    private static final Duration MIN_POLL_INTERVAL = Duration.ofSeconds(5);

    private final Environment environment;
    private final LedgerClient ledger;
    private final PublicKey operator;
    private final Duration pollInterval;
    private @Nullable BondDetails bond;
    private @Nullable NetworkPolicy policy;

    BondMonitor(Environment environment, NetworkDirectory directory, PublicKey operator) {
        this.environment = environment;
        this.ledger = new LedgerClient(environment, directory, Duration.ZERO);
        this.operator = operator;
        this.pollInterval = Duration.ofMillis(
                Math.max(MIN_POLL_INTERVAL.toMillis(), directory.parameters().batchIntervalMillis()));
    }

    void start() {
        registerGauge(
                "bond_amount",
                "The operator's bond.",
                details -> details.status().amount());
        registerGauge(
                "required_bond_amount",
                "The minimum bond, or 0 once the operator is in no unretired committee.",
                details -> policy == null || details.releasableHeight() != 0 ? 0 : policy.minBond());
        registerGauge(
                "convicted",
                "1 if the ledger holds evidence against the operator.",
                details -> details.status().isFrozen() ? 1 : 0);
        registerGauge(
                "pending_claim_amount",
                "Unpaid claims against the operator's bond.",
                details -> details.status().pendingClaimAmount());
        registerGauge(
                "paid_claim_amount",
                "What the operator's bond has paid for claims.",
                details -> details.status().paidClaimAmount());
        pollLedger();
    }

    private void registerGauge(String name, String help, ToLongFunction<BondDetails> reader) {
        environment
                .getMetrics()
                .registerGauge(
                        "signonce_operator_" + name,
                        help + " NaN until the ledger has answered.",
                        () -> bond == null ? Double.NaN : (double) reader.applyAsLong(bond));
    }

    private void pollLedger() {
        environment.schedule(pollInterval, this::pollLedger);
        ledger.getPolicy(LedgerRouting.COORDINATOR_PARTITION, result -> {
            if (result instanceof CallResult.Success<NetworkPolicy>(NetworkPolicy fetched)) {
                policy = fetched;
            }
        });
        ledger.getBondDetails(operator, result -> {
            if (result instanceof CallResult.Success<BondDetails>(BondDetails fetched)) {
                bond = fetched;
            }
        });
    }
}
