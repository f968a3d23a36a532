package org.signonce.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.storage.Storage;

class HistoryFileTest {
    @Test
    void readsBlobsOfEveryHeaderSizeFromTheBufferAndFromTheFile() {
        Storage storage = new Simulation(1, new NetworkId(Hash.ZERO))
                .addClientMachine("ledger")
                .boot()
                .getStorage();
        HistoryFile history = new HistoryFile(storage.getDisk(), storage.createIoQueue());
        Random random = new Random(1);
        Map<Long, byte[]> blobsByPointer = new LinkedHashMap<>();

        for (int length : new int[] {0, 1, 251, 252, 254, 255, 256, 65_527, 65_528, 200_000, 3}) {
            byte[] blob = new byte[length];
            random.nextBytes(blob);
            blobsByPointer.put(history.append(blob), blob);

            blobsByPointer.forEach(
                    (pointer, expected) -> assertThat(history.read(pointer)).isEqualTo(expected));
        }
    }
}
