package org.signonce.runtime.access;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
    private final Map<String, GrowthReport> reportsByOrganization = new TreeMap<>();
    private boolean isWriting;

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
                    && !report.equals(reportsByOrganization.put(report.organization(), report))) {
                writeSnapshot();
            }
            GrowthReport stored = reportsByOrganization.get(report.organization());
            // The report of a recovered map shows that every disk of the original lineage, 0, is outdated.
            responder.respond(stored != null && (report.lineageId() == 0 || report.lineageId() == stored.lineageId()));
        });
    }

    private void loadSnapshot(ByteReader content) {
        content.readFully(reader -> {
                    reader.expectVersion(SNAPSHOT_NAME, FORMAT_VERSION);
                    return reader.readList("report count", Integer.MAX_VALUE, GrowthReport::readFrom);
                })
                .forEach(report -> reportsByOrganization.put(report.organization(), report));
    }

    private void writeSnapshot() {
        if (isWriting) {
            return;
        }
        isWriting = true;
        List<GrowthReport> reports = List.copyOf(reportsByOrganization.values());
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeList(reports);
        environment.getStorage().writeSnapshot(SNAPSHOT_NAME, writer.toByteArray(), () -> {
            isWriting = false;
            if (!reports.containsAll(reportsByOrganization.values())) {
                writeSnapshot();
            }
        });
    }
}
