package org.signonce.guarantor.feed;

import java.time.Duration;
import java.util.List;
import org.signonce.guarantor.member.ReplicaSet;
import org.signonce.guarantor.member.ShardPrimary;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.RestrictionRecords;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.RestrictionPage;
import org.signonce.protocol.api.ledger.SettlementFeedQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/** Reads the restrictions of each shard of which this process is the primary from the ledger, and writes them to all members. */
public final class RestrictionFollower {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final NetworkDirectory directory;
    private final PublicKey operator;
    private final RecordTable table;

    public RestrictionFollower(
            Environment environment, NetworkDirectory directory, PublicKey operator, RecordTable table) {
        this.environment = environment;
        this.directory = directory;
        this.operator = operator;
        this.table = table;
    }

    public void start(ReplicaSet replicas) {
        replicas.addPrimaryListener(primary -> SettlementFollower.streamPartitions(
                        directory, primary.getConfiguration().range())
                .forEach(partition -> readPage(primary, partition, 0)));
    }

    private void readPage(ShardPrimary primary, int partition, long cursor) {
        if (primary.isSealed()) {
            return;
        }
        environment
                .getNetwork()
                .call(
                        directory.ledgerPartitions().get(partition).primary(),
                        OwnerMethods.READ_RESTRICTIONS,
                        new SettlementFeedQuery(
                                operator, primary.getConfiguration().range(), cursor),
                        POLL_TIMEOUT,
                        result -> {
                            if (result instanceof CallResult.Success<RestrictionPage>(RestrictionPage page)
                                    && !primary.isSealed()) {
                                writePage(primary, partition, page);
                            } else {
                                environment.schedule(POLL_INTERVAL, () -> readPage(primary, partition, cursor));
                            }
                        });
    }

    private void writePage(ShardPrimary primary, int partition, RestrictionPage page) {
        List<SpendRecord> records = page.entries().stream()
                .map(entry ->
                        RestrictionRecords.createRecord(table.getNetworkId(), entry.committeeId(), entry.restriction()))
                .toList();
        records.forEach(record -> table.addSpend(record, LockStore.getTimeSeconds(environment)));
        primary.writeWithoutVote(
                records,
                () -> environment.schedule(
                        page.hasMore() ? Duration.ZERO : POLL_INTERVAL,
                        () -> readPage(primary, partition, page.cursor())));
    }
}
