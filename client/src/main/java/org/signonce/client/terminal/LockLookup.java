package org.signonce.client.terminal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/**
 * Fetches the lock proofs of a reversal from the ledger. The log leaves them out, because they are four fifths
 * of a payment. A gateway fetches those that are still missing, at the cost of its own time and ledger quota.
 */
final class LockLookup {
    private final LedgerClient ledger;

    LockLookup(Environment environment, NetworkDirectory directory) {
        this.ledger = new LedgerClient(environment, directory, Duration.ZERO);
    }

    /** Passes one proven lock per input to {@code callback}, or an empty list if any is unavailable. */
    void fetchLocks(Spend spend, Consumer<List<ProvenLock>> callback) {
        fetchNextLock(spend, new ArrayList<>(), callback);
    }

    private void fetchNextLock(Spend spend, List<ProvenLock> fetched, Consumer<List<ProvenLock>> callback) {
        if (fetched.size() == spend.inputs().size()) {
            callback.accept(fetched);
            return;
        }
        ledger.getLock(
                spend.committeeId(),
                spend.owner(),
                spend.inputs().get(fetched.size()).lockId(),
                result -> {
                    ProvenLock lock = result instanceof CallResult.Success<LockStatus>(LockStatus status)
                            ? status.getProvenLock()
                            : null;
                    if (lock == null) {
                        callback.accept(List.of());
                    } else {
                        fetched.add(lock);
                        fetchNextLock(spend, fetched, callback);
                    }
                });
    }
}
