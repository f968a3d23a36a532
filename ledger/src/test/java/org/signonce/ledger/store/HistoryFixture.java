package org.signonce.ledger.store;

import java.util.List;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.simulated.Simulation;

/** An empty history on a simulated disk, of which memory keeps nothing that has been written. */
public final class HistoryFixture {
    public final Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
    public final StreamStore store;
    public final HistoryFile history;

    public HistoryFixture() {
        Environment environment = simulation.addClientMachine("ledger").boot();
        simulation.awaitCompletion(onDurable -> MirroredLog.create(environment.getStorage(), List.of(), onDurable));
        store = new StreamStore(
                environment, new StreamStore.Setup(simulation.getNetworkId(), 0, true, null, null, 1 << 16, 1));
        history = new HistoryFile(
                store,
                new MirroredLog(environment, store, () -> 0),
                new HistoryExtent(1, 0, 0),
                environment.getStorage().createIoQueue());
    }

    public void writeAll() {
        history.finishBlocks();
        simulation.awaitCompletion(history::sync);
    }

    /** Returns the number of different blobs that {@code computation} reads. */
    public int countReads(Runnable computation) {
        ReadSet readSet = history.createReadSet();
        return history.run(readSet, false, () -> {
            computation.run();
            return readSet.getBlobCount();
        });
    }
}
