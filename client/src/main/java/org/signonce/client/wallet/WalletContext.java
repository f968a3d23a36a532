package org.signonce.client.wallet;

import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;

/** What the parts of one wallet share. */
record WalletContext(
        Environment environment,
        SigningKey key,
        LedgerClient ledger,
        WalletStore store,
        LockSchedule schedule,
        CommitteeSelector committees) {
    /** Returns false while the key is restricted, and after an early unfreeze until the ledger would not recall a new lock. */
    boolean canCreateLocks() {
        LockRestriction recalled = store.state.lockRestriction;
        return !store.state.restriction.isRestricted()
                && (recalled == null
                        || store.clock.ledgerTimeMillis()
                                >= schedule.parameters().getBatchTimeMillis(recalled.maxHeight()));
    }
}
