package org.signonce.client.wallet;

import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;

/** What the parts of one wallet share. */
record WalletContext(
        Environment environment,
        SigningKey key,
        LedgerClient ledger,
        WalletStore store,
        LockSchedule schedule,
        CommitteeSelector committees) {}
