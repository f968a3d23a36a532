package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** The whole registry, and one migration for each of its retired committees. */
public record RegistryDetails(Registry registry, List<Migration> migrations) implements Encodable {
    /** Advises the owners whose {@linkplain PartitionKey#hashKey key hash} is below {@code endKeyHash} to leave a committee. */
    public record Migration(int committeeId, long endKeyHash) implements Encodable {
        public static Migration readFrom(ByteReader reader) {
            return new Migration(Committee.readId(reader), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(committeeId).writeVarint(endKeyHash);
        }
    }

    public RegistryDetails {
        migrations = List.copyOf(migrations);
    }

    public static RegistryDetails readFrom(ByteReader reader) {
        Registry registry = Registry.readFrom(reader);
        return new RegistryDetails(
                registry,
                reader.readList("migration count", registry.committees().size(), Migration::readFrom));
    }

    /** Returns whether the owner with {@code keyHash} should leave {@code committeeId} now. */
    public boolean isMigrationDue(int committeeId, long keyHash) {
        return migrations.stream()
                .anyMatch(migration -> migration.committeeId == committeeId && keyHash < migration.endKeyHash);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(registry).writeList(migrations);
    }
}
