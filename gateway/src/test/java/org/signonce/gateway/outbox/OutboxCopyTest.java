package org.signonce.gateway.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.storage.RepairableLog;

class OutboxCopyTest {
    private final NetworkId networkId = new NetworkId(Hash.ZERO);
    private final Simulation simulation = new Simulation(1, networkId);
    private final Environment environment =
            simulation.addClientMachine("gateway").boot();
    private final OutboxStore store = new OutboxStore(
            environment, networkId, (RepairableLog) environment.getStorage().createLog("outbox"), 32, _ -> {}, _ -> {});

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyIncludesARecordThatACompactionMoves(boolean movesDuringScan) {
        store.appendOwn(new OutboxRecord(1, 0, 0, 0, new byte[10]), false);
        store.release(store.appendOwn(new OutboxRecord(1, 1, 0, 0, new byte[1_000]), false));
        simulation.awaitCompletion(store::awaitDurable);

        OutboxStore.Page page = simulation.await(callback -> {
            if (!movesDuringScan) {
                store.compactLog(0);
            }
            store.readUnfinishedRecords(0, callback);
            store.compactLog(0);
        });
        List<OutboxRecord> records = new ArrayList<>(page.records());
        while (!page.isLast()) {
            long position = page.nextPosition();
            page = simulation.await(callback -> store.readUnfinishedRecords(position, callback));
            records.addAll(page.records());
        }

        assertThat(records).extracting(OutboxRecord::sequence).containsExactly(0L);
    }
}
