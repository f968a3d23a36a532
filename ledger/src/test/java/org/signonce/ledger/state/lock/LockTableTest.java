package org.signonce.ledger.state.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.store.HistoryFixture;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;

class LockTableTest {
    private final HistoryFixture fixture = new HistoryFixture();
    private final NetworkId networkId = fixture.simulation.getNetworkId();
    private final LockTable table = new LockTable(new HistoryIndex(networkId, fixture.history, 7), 7, _ -> {});
    private final Lock lock =
            new Lock(new LockTerms(SigningKey.generate(new Random(1)).getPublicKey(), 0, 1_000), 10, Hash.ZERO);

    @Test
    void reportsNoClosureForAReferenceThatNamesTwoLocks() {
        var reference = new LockReference(0, 1, 2);
        var firstId = new Hash(1, 2, 3, 4);
        var secondId = new Hash(1, 2, 5, 6);
        table.add(firstId, lock, 1, 0);
        table.close(table.find(firstId), LockStatus.State.RECLAIMED);
        assertThat(table.findClosed(reference)).isNotNull();

        table.add(secondId, lock, 1, 1);
        assertThat(table.findClosed(reference)).isNull();

        table.close(table.find(secondId), LockStatus.State.RECLAIMED);
        assertThat(table.findClosed(reference)).isNull();
    }
}
