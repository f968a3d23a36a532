package org.signonce.client.wallet;

import java.util.Arrays;
import java.util.Optional;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.access.AnnouncementTable;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.Storage;
import org.signonce.runtime.storage.StorageException;
import org.slf4j.LoggerFactory;

/**
 * The registry and the operators' announcements that a wallet read last, by which it chooses committees, verifies certificates and
 * refuses revoked nodes while the ledger is down.
 */
final class RegistrySnapshot {
    private static final String SNAPSHOT_NAME = "registry";
    private static final int VERSION = 1;

    private final Storage storage;
    private final AnnouncementTable announcements;
    private byte[] savedBytes = new byte[0];

    RegistrySnapshot(Storage storage, AnnouncementTable announcements) {
        this.storage = storage;
        this.announcements = announcements;
    }

    /** Adopts the stored announcements, and returns the stored registry. */
    Optional<Registry> restoreRegistry(NetworkId networkId) {
        try {
            return storage.readSnapshot(SNAPSHOT_NAME).map(bytes -> {
                savedBytes = bytes;
                ByteReader reader = new ByteReader(networkId, bytes);
                reader.expectVersion("registry snapshot", VERSION);
                announcements.mergeAnnouncements(
                        reader.readList("announcement count", Integer.MAX_VALUE, OperatorAnnouncement::readFrom));
                return reader.readFully(Registry::readFrom);
            });
        } catch (CorruptDataException _) {
            // The next refresh replaces it.
            return Optional.empty();
        }
    }

    void saveRegistry(Registry registry) {
        byte[] bytes = new ByteWriter()
                .writeByte(VERSION)
                .writeList(announcements.listAnnouncements())
                .write(registry)
                .toByteArray();
        if (Arrays.equals(bytes, savedBytes)) {
            return;
        }
        try {
            storage.writeSnapshotBlocking(SNAPSHOT_NAME, bytes);
            savedBytes = bytes;
        } catch (StorageException exception) {
            // The registry is already in use, and the ledger keeps it.
            LoggerFactory.getLogger(RegistrySnapshot.class)
                    .warn("cannot store the registry; the next refresh tries again", exception);
        }
    }
}
