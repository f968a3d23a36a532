package org.signonce.guarantor.member;

import java.time.Duration;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.TableLevel;
import org.signonce.runtime.Environment;

/** A backup must store every record that it gets. So while its table is full, it makes its primaries refuse the votes. */
final class TableLevelReporter {
    /** A primary follows a report for this long. */
    static final Duration VALIDITY = Duration.ofSeconds(2);

    private static final Duration REPORT_INTERVAL = VALIDITY.dividedBy(4);

    private final Environment environment;
    private final LockStore store;
    private final ReplicaSet replicas;
    private TableLevel reportedLevel = TableLevel.HAS_ROOM;

    TableLevelReporter(Environment environment, LockStore store, ReplicaSet replicas) {
        this.environment = environment;
        this.store = store;
        this.replicas = replicas;
    }

    /** Call this after a replicated write. */
    void reportIfFuller() {
        if (reportedLevel == TableLevel.HAS_ROOM) {
            reportUntilDrained();
        } else if (store.getTableLevel().compareTo(reportedLevel) > 0) {
            sendReports();
        }
    }

    private void reportUntilDrained() {
        sendReports();
        if (reportedLevel != TableLevel.HAS_ROOM) {
            environment.schedule(REPORT_INTERVAL, this::reportUntilDrained);
        }
    }

    private void sendReports() {
        reportedLevel = store.getTableLevel();
        ShardMap map = replicas.getMap();
        if (map == null || reportedLevel == TableLevel.HAS_ROOM) {
            return;
        }
        for (ShardConfiguration shard : replicas.listServedShards()) {
            Member primary = shard.members().getFirst();
            if (!primary.equals(replicas.getSelf())) {
                environment
                        .getNetwork()
                        .call(
                                map.getEndpoint(primary.nodeId()),
                                MemberMethods.REPORT_TABLE_LEVEL,
                                new TableLevelReport(shard.getId(), reportedLevel),
                                VALIDITY,
                                _ -> {});
            }
        }
    }
}
