package org.signonce.watchtower;

import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.Storage;

/** The committees that the ledger has listed, so that a restart during its outage forgets no operator. */
final class CommitteeStore {
    private static final String NAME = "committees";
    private static final int VERSION = 1;

    private final Storage storage;
    private List<Committee> committees = List.of();

    CommitteeStore(Storage storage) {
        this.storage = storage;
    }

    /** Returns none if the file is damaged; the ledger supplies them again. */
    List<Committee> loadCommittees(NetworkId networkId) {
        ByteWriter content = new ByteWriter();
        try {
            if (storage.readSnapshotChunks(NAME, content::writeRaw)) {
                var reader = new ByteReader(networkId, content.toByteArray());
                reader.expectVersion("watchtower committees", VERSION);
                committees = reader.readList("committee count", Integer.MAX_VALUE, Committee::readFrom);
            }
        } catch (CorruptDataException _) {
            committees = List.of();
        }
        // This also gives the scrubber a copy in memory.
        writeFile();
        return committees;
    }

    /** The registry only grows, so the longest list is the newest. */
    void storeIfNewer(List<Committee> listed) {
        if (listed.size() > committees.size()) {
            committees = listed;
            writeFile();
        }
    }

    private void writeFile() {
        storage.writeSnapshotBlocking(
                NAME, new ByteWriter().writeByte(VERSION).writeList(committees).toByteArray());
    }
}
