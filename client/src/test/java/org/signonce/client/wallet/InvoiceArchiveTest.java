package org.signonce.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class InvoiceArchiveTest {
    @Test
    void holdsAMillionDigestsInFiveMebibytesWithFewFalsePositives() {
        InvoiceArchive archive = new InvoiceArchive();
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 10; count++) {
            archive.addAll(random.longs(100_000).boxed().toList());
        }
        archive.addAll(random.longs(1_000).boxed().toList());

        byte[] bytes = archive.encode();
        InvoiceArchive reopened = new ByteReader(new NetworkId(Hash.ZERO), bytes).readFully(InvoiceArchive::readFrom);

        assertThat(bytes.length).isLessThan(5 << 20);
        assertThat(new SplittableRandom(1).longs(1_001_000).allMatch(reopened::contains))
                .isTrue();
        assertThat(random.longs(1_000_000).filter(reopened::contains).count()).isLessThan(3);
    }
}
