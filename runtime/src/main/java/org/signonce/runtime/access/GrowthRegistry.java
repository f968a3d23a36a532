package org.signonce.runtime.access;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.GrowthReport;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.storage.CorruptDataException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operators that have told this ledger node or gateway that their shard map has several voters. A guarantor that starts
 * as the only voter learns here that its disk is from before that.
 */
public final class GrowthRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthRegistry.class);
    private static final String SNAPSHOT_NAME = "grown-operators";
    private static final int FORMAT_VERSION = 1;

    private final Environment environment;
    private final Set<String> organizations = new TreeSet<>();

    public GrowthRegistry(Environment environment) {
        this.environment = environment;
    }

    public void start(NetworkId networkId) {
        try {
            environment
                    .getStorage()
                    .readSnapshot(SNAPSHOT_NAME)
                    .ifPresent(content -> loadSnapshot(new ByteReader(networkId, content)));
        } catch (CorruptDataException exception) {
            LOG.error(
                    "snapshot {} is damaged, and is rebuilt from the operators' next reports",
                    SNAPSHOT_NAME,
                    exception);
            StorageScrubber.getDamageCounter(environment.getMetrics()).increment();
            writeSnapshot();
        }
        environment.getNetwork().register(AccessMethods.EXCHANGE_GROWTH, (caller, report, responder) -> {
            if (report.hasGrown()
                    && report.organization().equals(caller.organization())
                    && organizations.add(report.organization())) {
                writeSnapshot();
            }
            responder.respond(organizations.contains(report.organization()));
        });
    }

    private void loadSnapshot(ByteReader content) {
        organizations.addAll(content.readFully(reader -> {
            reader.expectVersion(SNAPSHOT_NAME, FORMAT_VERSION);
            return reader.readList(
                    "organization count",
                    Integer.MAX_VALUE,
                    names -> names.readString("organization", GrowthReport.MAX_ORGANIZATION_BYTES));
        }));
    }

    private void writeSnapshot() {
        ByteWriter writer = new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeList(List.copyOf(organizations), ByteWriter::writeString);
        environment.getStorage().writeSnapshotBlocking(SNAPSHOT_NAME, writer.toByteArray());
    }
}
