package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.runtime.storage.DiskFile;

class DirectFileTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "4095, 2", "28, 2100000", "2199990, 100", "2200000, 1", "3000000, 1"})
    void readsUnalignedRangesUpToTheEndOfTheFile(int offset, int length, @TempDir Path directory) throws IOException {
        byte[] content = new byte[2_200_000];
        new Random(1).nextBytes(content);
        Files.write(directory.resolve("file"), content);
        ByteBuffer actual = ByteBuffer.allocate(length);

        try (LocalDisk disk = LocalDisk.openUnlocked(directory);
                DiskFile file = disk.openUncached("file")) {
            file.read(offset, actual);
            assertThat(disk.openUncached("missing")).isNull();
        }

        int start = Math.min(offset, content.length);
        assertThat(actual.flip()).isEqualTo(ByteBuffer.wrap(content, start, Math.min(length, content.length - start)));
    }
}
