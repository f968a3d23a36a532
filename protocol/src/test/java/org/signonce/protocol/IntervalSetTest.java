package org.signonce.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class IntervalSetTest {
    @Test
    void agreesWithABitSet() {
        Random random = new Random(4);
        for (int trial = 0; trial < 300; trial++) {
            IntervalSet set = IntervalSet.EMPTY;
            BitSet expected = new BitSet();
            for (int step = 0; step < 25; step++) {
                int start = random.nextInt(60);
                int end = start + 1 + random.nextInt(6);
                assertThat(set.overlaps(start, end))
                        .isEqualTo(!expected.get(start, end).isEmpty());
                assertThat(set.contains(start, end)).isEqualTo(expected.nextClearBit(start) >= end);
                set = set.add(start, end);
                expected.set(start, end);
                assertThat(set.getTotalLength()).isEqualTo(expected.cardinality());
                assertThat(Codec.of(IntervalSet::readFrom).decode(new NetworkId(Hash.ZERO), set.encode()))
                        .isEqualTo(set);
            }
        }
    }
}
