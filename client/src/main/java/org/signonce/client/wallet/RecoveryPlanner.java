package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.crypto.Hash;

/** Decides which spends a wallet voids and which coins it has released. Both SDKs run sdk/recovery-cases.json against it. */
public final class RecoveryPlanner {
    public enum Role {
        /** A terminal submits or reverses it. */
        TAP,
        /** A transfer to another key that the wallet still submits. */
        PENDING_TRANSFER,
        /** A transfer to another key that the wallet no longer submits. */
        REFUSED_TRANSFER,
        /** A merge, a renewal or another spend to the owner. */
        OWN_TRANSFER
    }

    /**
     * @param overdueOffset every coin below it was signed at least one release delay ago
     * @param isExpired whether the lock is too close to its fallback time for its operators to serve it
     */
    public record LiveLock(Hash id, IntervalSet consumedRanges, long overdueOffset, boolean isExpired) {}

    public record KnownSpend(Role role, List<Input> inputs, boolean isOverdue, boolean isVoided) {}

    /** {@code voidIndexes} refers to the list of spends. Their coins are ordered by the plan that follows the voids. */
    public record Plan(List<Integer> voidIndexes, List<Input> orders) {}

    private RecoveryPlanner() {}

    /** Orders are cut at the bounds of the known spends, so that one held spend does not delay its neighbors. */
    public static Plan planRecovery(List<LiveLock> locks, List<KnownSpend> spends) {
        CoinSet assigned = new CoinSet();
        Set<Hash> servedIds = new HashSet<>();
        for (LiveLock lock : locks) {
            assigned.addIntervals(lock.id(), lock.consumedRanges());
            if (!lock.isExpired()) {
                servedIds.add(lock.id());
            }
        }
        List<Integer> voidIndexes = new ArrayList<>();
        List<Input> releasable = new ArrayList<>();
        for (int index = 0; index < spends.size(); index++) {
            KnownSpend spend = spends.get(index);
            List<Input> inputs = spend.inputs().stream()
                    .filter(input -> servedIds.contains(input.lockId()))
                    .toList();
            if (!spend.isOverdue() || spend.role() == Role.PENDING_TRANSFER) {
                assigned.addAll(inputs);
            } else if (spend.role() != Role.OWN_TRANSFER || spend.isVoided()) {
                releasable.addAll(inputs);
            } else if (!assigned.addAll(inputs).isEmpty()) {
                voidIndexes.add(index);
            }
        }
        List<Input> orders = new ArrayList<>(assigned.addAll(releasable));
        for (LiveLock lock : locks) {
            if (!lock.isExpired()) {
                orders.addAll(assigned.addPrefix(lock.id(), lock.overdueOffset()));
            }
        }
        return new Plan(voidIndexes, orders);
    }
}
