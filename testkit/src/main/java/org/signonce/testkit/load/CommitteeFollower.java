package org.signonce.testkit.load;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.wallet.CommitteeSelector;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.RegistryDetails;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.testkit.run.RunContext;

/** Follows the registry, and chooses the generated wallets' committees by the rules of the SDK's wallet. Thread-safe. */
final class CommitteeFollower {
    private static final long POLL_INTERVAL_MILLIS = 1_000;

    private final RunContext context;

    /** Null while every committee is open and has no conviction. A published instance is not modified. */
    private volatile @Nullable CommitteeSelector selector;

    CommitteeFollower(RunContext context) {
        this.context = context;
    }

    void startPolling() {
        context.startTask(() -> {
            while (true) {
                pollRegistry();
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        });
    }

    /** Returns the committee for the next locks of the wallet at {@code rank}. */
    int selectCommittee(WalletPool wallets, int rank) {
        int currentId = wallets.getCommitteeId(rank);
        CommitteeSelector current = selector;
        List<Integer> rankedIds = current == null
                ? List.of()
                : current.rankCommittees(wallets.getKeyHash(rank), Map.of(currentId, 1L), null);
        return rankedIds.isEmpty() ? currentId : rankedIds.getFirst();
    }

    boolean shouldMove(WalletPool wallets, int rank) {
        CommitteeSelector current = selector;
        if (current == null) {
            return false;
        }
        int currentId = wallets.getCommitteeId(rank);
        int targetId = selectCommittee(wallets, rank);
        return targetId != currentId && current.shouldMove(wallets.getKeyHash(rank), currentId, targetId);
    }

    private void pollRegistry() throws InterruptedException {
        RegistryDetails details;
        try {
            details = context.getLedger()
                    .runCall((client, callback) ->
                            client.getRegistryDetails(LedgerRouting.COORDINATOR_PARTITION, callback));
        } catch (CallFailedException _) {
            // A workload may stop the ledger.
            return;
        }
        Registry registry = details.registry();
        if (registry.retiredCommitteeIds().isEmpty() && registry.convictions().isEmpty()) {
            selector = null;
        } else {
            CommitteeSelector updated = new CommitteeSelector(List.of());
            updated.update(details);
            selector = updated;
        }
    }
}
