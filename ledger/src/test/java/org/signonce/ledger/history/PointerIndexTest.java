package org.signonce.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.protocol.codec.ByteWriter;

/** Runs on RocksDB, which the simulator replaces. */
class PointerIndexTest {
    private static final long LINEAGE = 9;
    private static final int ENTRY_COUNT = 20_000;
    private static final long KEY_BYTES = (long) ENTRY_COUNT * PointerIndex.ENTRY_BYTES;

    @TempDir
    Path directory;

    @Test
    void answersLikeTheSimulatedIndexAfterReopening() throws IOException {
        fillIndex(directory.toString()).close();
        try (PointerIndex reopened = openIndex(directory.toString(), LINEAGE);
                PointerIndex simulated = fillIndex(null)) {
            Random random = new Random(2);
            for (int count = 0; count < 5000; count++) {
                var query =
                        new PointerQuery(LINEAGE, KEY_BYTES, random.nextLong(-6000, 6000), random.nextInt(ENTRY_COUNT));
                assertThat(reopened.findPointer(query)).isEqualTo(simulated.findPointer(query));
            }
            assertThat(reopened.findPointer(new PointerQuery(LINEAGE, KEY_BYTES, -4999, ENTRY_COUNT)))
                    .isEqualTo(10_001);
            assertThat(reopened.findPointer(new PointerQuery(LINEAGE, KEY_BYTES, -4999, 10_000)))
                    .isEqualTo(1);
        }
    }

    @Test
    void givesNoAnswerForKeysThatItLacks() throws IOException {
        try (PointerIndex index = fillIndex(directory.toString())) {
            assertThat(index.findPointer(new PointerQuery(LINEAGE, KEY_BYTES + 16, 1, 1)))
                    .isEqualTo(PointerIndex.UNKNOWN);
            assertThat(index.findPointer(new PointerQuery(LINEAGE + 1, 16, 1, 1)))
                    .isEqualTo(PointerIndex.UNKNOWN);
        }
        try (PointerIndex index = openIndex(directory.toString(), LINEAGE + 1)) {
            assertThat(index.getKeyBytes(LINEAGE + 1)).isZero();
            assertThat(index.findPointer(new PointerQuery(LINEAGE + 1, 0, 1, ENTRY_COUNT)))
                    .isZero();
        }
    }

    @Test
    void isEmptiedAfterVerificationFindsDamage() throws IOException {
        fillIndex(directory.toString()).close();
        try (PointerIndex index = openIndex(directory.toString(), LINEAGE);
                DirectoryStream<Path> tables = Files.newDirectoryStream(directory.resolve("ledger-index"), "*.sst")) {
            assertThat(index.verify()).isPositive();
            Path table = tables.iterator().next();
            byte[] bytes = Files.readAllBytes(table);
            bytes[bytes.length / 3] ^= 1;
            Files.write(table, bytes);

            index.verify();

            assertThat(index.isDamaged()).isTrue();
            assertThat(index.findPointer(new PointerQuery(LINEAGE, KEY_BYTES, 1, 1)))
                    .isEqualTo(PointerIndex.UNKNOWN);
            index.prepare(LINEAGE);
            assertThat(index.isDamaged()).isFalse();
            assertThat(index.getKeyBytes(LINEAGE)).isZero();
        }
    }

    private static PointerIndex openIndex(String path, long lineage) throws IOException {
        PointerIndex index = new PointerIndex(path);
        index.prepare(lineage);
        return index;
    }

    /** Each hash in [-5000, 5000) gets two pointers. */
    private static PointerIndex fillIndex(String path) throws IOException {
        PointerIndex index = openIndex(path, LINEAGE);
        ByteWriter entries = new ByteWriter();
        for (long pointer = 1; pointer <= ENTRY_COUNT; pointer++) {
            entries.writeRaw(PointerIndex.encodeEntry(pointer % 10_000 - 5000, pointer));
        }
        index.addEntries(entries.toByteArray());
        return index;
    }
}
