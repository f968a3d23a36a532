package org.signonce.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HistoryFileTest {
    @Test
    void readsBlobsOfEveryHeaderSizeFromTheBufferAndFromTheFile() {
        HistoryFixture fixture = new HistoryFixture();
        HistoryFile history = fixture.history;
        Random random = new Random(1);
        Map<Long, byte[]> blobsByPointer = new LinkedHashMap<>();

        for (int length : new int[] {0, 1, 251, 252, 254, 255, 256, 65_527, 65_528, 200_000, 3}) {
            byte[] blob = new byte[length];
            random.nextBytes(blob);
            fixture.simulation.runFor(Duration.ofSeconds(1));
            blobsByPointer.put(history.append(blob), blob);

            blobsByPointer.forEach(
                    (pointer, expected) -> assertThat(history.read(pointer)).isEqualTo(expected));
        }
    }
}
