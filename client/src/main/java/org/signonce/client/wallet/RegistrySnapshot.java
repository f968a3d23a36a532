package org.signonce.client.wallet;

import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.Storage;

/** The registry that a wallet read last, by which it chooses committees and verifies certificates while the ledger is down. */
final class RegistrySnapshot {
    private static final String SNAPSHOT_NAME = "registry";
    private static final int VERSION = 1;

    private final Storage storage;
    private @Nullable Registry registry;

    RegistrySnapshot(Storage storage, NetworkId networkId) {
        this.storage = storage;
        try {
            registry = storage.readSnapshot(SNAPSHOT_NAME)
                    .map(bytes -> {
                        ByteReader reader = new ByteReader(networkId, bytes);
                        reader.expectVersion("registry snapshot", VERSION);
                        return reader.readFully(Registry::readFrom);
                    })
                    .orElse(null);
        } catch (CorruptDataException _) {
            // The next refresh replaces it.
        }
    }

    Optional<Registry> findRegistry() {
        return Optional.ofNullable(registry);
    }

    void saveRegistry(Registry current) {
        if (registry == null || !Arrays.equals(registry.encode(), current.encode())) {
            storage.writeSnapshotBlocking(
                    SNAPSHOT_NAME,
                    new ByteWriter().writeByte(VERSION).write(current).toByteArray());
            registry = current;
        }
    }
}
