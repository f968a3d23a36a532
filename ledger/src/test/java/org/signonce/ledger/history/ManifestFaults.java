package org.signonce.ledger.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.TreeMap;

/** Damage to the MANIFEST of a closed RocksDB database. */
enum ManifestFaults {
    /** RocksDB takes the record that lists a table for a torn tail, and opens without that table. */
    TRUNCATED,
    DELETED;

    private static final int RECORD_HEADER_BYTES = 7;

    void injectInto(Path database) throws IOException {
        Path manifest =
                database.resolve(Files.readString(database.resolve("CURRENT")).strip());
        if (this == DELETED) {
            Files.delete(manifest);
            return;
        }
        byte[] bytes = Files.readAllBytes(manifest);
        ByteBuffer records = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        TreeMap<Integer, Integer> offsetsByLength = new TreeMap<>();
        for (int offset = 0; offset < bytes.length; ) {
            int length = records.getShort(offset + Integer.BYTES);
            offsetsByLength.put(length, offset);
            offset += RECORD_HEADER_BYTES + length;
        }
        Files.write(manifest, Arrays.copyOf(bytes, offsetsByLength.lastEntry().getValue()));
    }
}
