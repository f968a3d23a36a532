package org.signonce.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.PointerIndex;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;

class HistoryIndexTest {
    @Test
    void findsTheNewestValueAmongKeysWithOneHashInMemoryAndInTheIndex() throws IOException {
        HistoryFixture fixture = new HistoryFixture();
        HistoryIndex index = new HistoryIndex(fixture.simulation.getNetworkId(), fixture.history, 7);
        PointerIndex pointers = fixture.store.getIndex();
        pointers.prepare(1);
        Random random = new Random(1);
        Map<Hash, Long> expected = new HashMap<>();
        for (int round = 0; round < 10; round++) {
            for (int count = 0; count < 10; count++) {
                Hash key = new Hash(5, random.nextInt(30), 0, 0);
                long value = random.nextLong();
                expected.put(key, value);
                index.put(HistoryIndex.Kind.REFUND, key, writer -> writer.writeLong(value));
            }
            for (int word = 0; word < 30; word++) {
                Hash key = new Hash(5, word, 0, 0);
                assertThat(index.find(HistoryIndex.Kind.REFUND, key, ByteReader::readLong))
                        .isEqualTo(expected.get(key));
                assertThat(index.find(HistoryIndex.Kind.EVIDENCE, new Hash(6, word, 0, 0), ByteReader::readLong))
                        .isNull();
            }
            fixture.writeAll();
            index.startGeneration();
            HistoryExtent extent = fixture.history.getExtent();
            long offset = pointers.getKeyBytes(1);
            pointers.addEntries(fixture.store.callBlocking(
                    reader -> reader.read(extent.getKeyStream(), offset, (int) (extent.keyBytes() - offset))));
        }
    }
}
