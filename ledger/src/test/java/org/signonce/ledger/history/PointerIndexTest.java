package org.signonce.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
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

    @ParameterizedTest
    @EnumSource
    void givesNoAnswerAfterItHasLostATable(ManifestFaults fault) throws IOException {
        fillIndex(directory.toString()).close();
        try (PointerIndex index = openIndex(directory.toString(), LINEAGE)) {
            index.addEntries(PointerIndex.encodeEntry(7000, ENTRY_COUNT + 1));
        }
        fault.injectInto(directory.resolve("ledger-index"));

        try (PointerIndex index = new PointerIndex(directory.toString())) {
            assertThatThrownBy(() -> index.prepare(LINEAGE)).isInstanceOf(IOException.class);
            assertThat(index.findPointer(new PointerQuery(LINEAGE, KEY_BYTES, 1, ENTRY_COUNT)))
                    .isEqualTo(PointerIndex.UNKNOWN);
            index.prepare(LINEAGE);
            assertThat(index.isDamaged()).isFalse();
            assertThat(index.getKeyBytes(LINEAGE)).isZero();
        }
    }

    @Test
    void indexOfAnEarlierVersionIsBuiltAgain() throws IOException {
        RocksKeys oldKeys = RocksKeys.open(directory.toString(), /* discardsContent= */ false);
        oldKeys.addAll(
                List.of(),
                ByteBuffer.allocate(17)
                        .put((byte) 1)
                        .putLong(LINEAGE)
                        .putLong(KEY_BYTES)
                        .array());
        oldKeys.close();

        try (PointerIndex index = openIndex(directory.toString(), LINEAGE)) {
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
