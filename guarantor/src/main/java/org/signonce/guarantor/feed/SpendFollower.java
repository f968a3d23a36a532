package org.signonce.guarantor.feed;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.guarantor.member.ReplicaSet;
import org.signonce.guarantor.member.ShardPrimary;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Counter;

/**
 * Makes each shard of which this process is the primary record the spends that the ledger has settled, for the committees
 * in which fewer than three equivocators suffice for a double spend. An operator that never voted for a spend then still
 * refuses its coins.
 */
public final class SpendFollower {
    /** What the followers of one node share. */
    record Context(
            Environment environment,
            NetworkDirectory directory,
            PublicKey operator,
            RecordTable table,
            ProgressTable progress,
            Counter recordCounter) {}

    private final Context context;
    private final ReplicaSet replicas;
    private final IntSet unfollowedCommitteeIds = new IntOpenHashSet();
    private final Map<ShardPrimary, List<PartitionFollower>> followersByPrimary = new LinkedHashMap<>();

    public SpendFollower(
            Environment environment,
            NetworkDirectory directory,
            PublicKey operator,
            RecordTable table,
            ReplicaSet replicas) {
        Counter recordCounter = environment
                .getMetrics()
                .getCounter(
                        "signonce_guarantor_followed_records_total",
                        "Records written for settled spends without a recent vote.");
        this.context = new Context(environment, directory, operator, table, new ProgressTable(), recordCounter);
        this.replicas = replicas;
        directory.committees().stream()
                .filter(committee -> !SpendFeedMethods.isFollowed(committee))
                .forEach(committee -> unfollowedCommitteeIds.add(committee.id()));
    }

    public void start() {
        new ProgressExchange(
                        context.environment(),
                        context.directory().parameters().networkId(),
                        replicas,
                        context.progress())
                .start();
        replicas.addPrimaryListener(this::startFollowers);
        context.environment()
                .getMetrics()
                .registerGauge(
                        "signonce_guarantor_feed_lag_seconds",
                        "The longest time since a shard of this primary held all settled spends that it follows.",
                        () -> streamFollowers()
                                        .mapToLong(PartitionFollower::getLagMillis)
                                        .max()
                                        .orElse(0)
                                / 1000.0);
    }

    /** Returns the committees for which {@code primary} must not vote now, because it is catching up. */
    public IntPredicate getSuspendedCommittees(ShardPrimary primary) {
        IntPredicate isSuspended = _ -> false;
        for (PartitionFollower follower : followersByPrimary.getOrDefault(primary, List.of())) {
            if (follower.isAwaitingFirstPage()) {
                return committeeId -> !unfollowedCommitteeIds.contains(committeeId);
            }
            if (follower.isCatchingUp()) {
                isSuspended = isSuspended.or(follower::isBehindOnCommittee);
            }
        }
        return isSuspended;
    }

    public boolean isCatchingUp() {
        return streamFollowers().anyMatch(follower -> follower.hasCommittees() && follower.isCatchingUp());
    }

    private Stream<PartitionFollower> streamFollowers() {
        followersByPrimary.keySet().removeIf(ShardPrimary::isSealed);
        return followersByPrimary.values().stream().flatMap(List::stream);
    }

    private void startFollowers(ShardPrimary primary) {
        followersByPrimary.keySet().removeIf(ShardPrimary::isSealed);
        KeyRange keys = primary.getConfiguration().range();
        // Every shard would otherwise poll every partition. Only the last shard has the keys of committees that are
        // registered later.
        if (IntStream.rangeClosed(
                        PartitionKey.getCommitteeId(keys.start()), PartitionKey.getCommitteeId(keys.end() - 1))
                .allMatch(unfollowedCommitteeIds::contains)) {
            return;
        }
        List<PartitionFollower> followers = IntStream.range(
                        0, context.directory().ledgerPartitions().size())
                .mapToObj(partition -> new PartitionFollower(context, primary, partition))
                .toList();
        followersByPrimary.put(primary, followers);
        followers.forEach(PartitionFollower::poll);
    }
}
