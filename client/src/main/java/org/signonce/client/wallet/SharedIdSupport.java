package org.signonce.client.wallet;

import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.api.ledger.NetworkPolicy;

/** Finds out whether the partition of a wallet's account takes the {@linkplain RequestNonces#deriveTypeScriptPaymentId shared ID} of a request. */
final class SharedIdSupport {
    private static final int RULES_VERSION = 6;

    private final WalletContext context;
    private boolean isSupported;

    SharedIdSupport(WalletContext context) {
        this.context = context;
    }

    /** Asks the ledger until it has once had the rules version, which never decreases. */
    CompletableFuture<Boolean> checkSupport() {
        if (isSupported) {
            return CompletableFuture.completedFuture(true);
        }
        int partition = context.ledger().getRouting().getAccountPartition(context.store().state.owner);
        return Futures.<NetworkPolicy>call(callback -> context.ledger().getPolicy(partition, callback))
                .thenApply(policy -> isSupported |= policy.rulesVersion() >= RULES_VERSION);
    }
}
