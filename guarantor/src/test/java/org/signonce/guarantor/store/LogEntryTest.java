package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.guarantor.map.ShardId;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** Fixes the bytes of format version 1. A change to them needs a new version. */
class LogEntryTest {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final String SPEND_ID_HEX = "0000000000000001000000000000000200000000000000030000000000000004";
    private static final String LOCK_KEY_HEX = "05" + "0000000000000006" + "0000000000000007";
    private static final SpendRecord SPEND =
            new SpendRecord(new Hash(1, 2, 3, 4), List.of(new SpendRecord.Range(new LockKey(5, 6, 7), 8, 9, 19)));
    private static final InstallRecord INSTALL_RECORD = new InstallRecord(new ShardId(new KeyRange(1, 2), 3), 4);

    @Test
    void encodesSpends() {
        assertEncoding(
                new LogEntry.Spends(2, 3, List.of(SPEND)),
                "0101" + "020301" + SPEND_ID_HEX + "01" + LOCK_KEY_HEX + "08090a");
    }

    @Test
    void encodesLockStates() {
        RecordTable table = new RecordTable(NETWORK_ID, 0);
        table.addSpend(SPEND, 3);
        String stateHex = "00000000" + "090a03" + SPEND_ID_HEX;
        String pageHex = "02013c" + LOCK_KEY_HEX + "08130a27" + stateHex;

        assertEncoding(
                table.readPage(KeyRange.ALL, 0, ScanCursor.START, 1_000, 2).locks(), "0107" + pageHex);
        assertThat(encodeEntry(decodeEntry("0102" + pageHex))).isEqualTo("0107" + pageHex);
    }

    @Test
    void encodesInstallsDeletionsAndCheckpoints() {
        assertEncoding(new LogEntry.Install(INSTALL_RECORD), "0103" + "0102030000000000000004");
        assertEncoding(new LogEntry.Deletion(new KeyRange(1, 2)), "0104" + "0102");
        assertEncoding(
                new LogEntry.Checkpoint(5, 6, List.of(INSTALL_RECORD)), "0105" + "050601" + "0102030000000000000004");
    }

    @Test
    void rejectsALaterFormatVersion() {
        assertThatThrownBy(() -> decodeEntry("02040102")).hasMessage("guarantor log entry version must be 1, got 2");
    }

    private static void assertEncoding(LogEntry entry, String expectedHex) {
        assertThat(encodeEntry(entry)).isEqualTo(expectedHex);
        assertThat(encodeEntry(decodeEntry(expectedHex))).isEqualTo(expectedHex);
    }

    private static String encodeEntry(LogEntry entry) {
        ByteWriter writer = new ByteWriter();
        LogEntry.writeTagged(writer, entry);
        return HexFormat.of().formatHex(writer.toByteArray());
    }

    private static LogEntry decodeEntry(String hex) {
        return new ByteReader(NETWORK_ID, HexFormat.of().parseHex(hex)).readFully(LogEntry::readTagged);
    }
}
