package org.signonce.testkit.adversary;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.testkit.ledger.FundedLocks;
import org.signonce.testkit.load.WalletKeys;
import org.signonce.testkit.run.RunContext;

/** Funded owners that hand out unused ranges in turn. Thread-safe. */
final class CoinPool {
    /** The amount of a range from {@link #allocateCoins}. */
    static final long RANGE_AMOUNT = 300;

    /** The distance between two ranges of one lock, which leaves room for shifted copies of a range. */
    static final long RANGE_STRIDE = 2 * RANGE_AMOUNT;

    private static final long LASTING_LOCK_AMOUNT = 1_000_000_000;
    private static final int LASTING_OWNER_COUNT = 1_024;

    private final NetworkId networkId;
    private final List<SigningKey> ownerKeys;
    private final FundedLocks locks;
    private final int locksPerGroup;
    private final AtomicLong allocatedCount = new AtomicLong();

    /**
     * What to fund. A group is {@code locksPerGroup} locks of one owner, and the groups go to the owners in turn.
     */
    record Order(WalletKeys owners, int groupCount, int locksPerGroup, long lockAmount, long fallbackTimeMillis) {}

    private CoinPool(NetworkId networkId, List<SigningKey> ownerKeys, FundedLocks locks, int locksPerGroup) {
        this.networkId = networkId;
        this.ownerKeys = ownerKeys;
        this.locks = locks;
        this.locksPerGroup = locksPerGroup;
    }

    /** Funds large locks that outlast the run. */
    static CoinPool fundLastingLocks(Attacker attacker, int locksPerOwner) throws InterruptedException {
        WalletKeys owners = attacker.createOwnerKeys(LASTING_OWNER_COUNT);
        return fundLocks(
                attacker,
                new Order(
                        owners,
                        LASTING_OWNER_COUNT,
                        locksPerOwner,
                        LASTING_LOCK_AMOUNT,
                        fetchLastingFallbackTimeMillis(attacker)));
    }

    /** Funds a group of locks for each attempt that this worker makes in the measured interval. */
    static CoinPool fundSingleUseLocks(
            Attacker attacker, double attemptsPerSecond, int locksPerAttempt, long lockAmount)
            throws InterruptedException {
        RunContext context = attacker.getContext();
        double attemptCount =
                attemptsPerSecond * (context.getWorkload().traffic().sumDurationSeconds() + 1);
        return fundLocks(
                attacker,
                new Order(
                        attacker.createOwnerKeys(LASTING_OWNER_COUNT),
                        1 + (int) (attemptCount / context.getShare().count()),
                        locksPerAttempt,
                        lockAmount,
                        fetchLastingFallbackTimeMillis(attacker)));
    }

    static long fetchLastingFallbackTimeMillis(Attacker attacker) throws InterruptedException {
        RunContext context = attacker.getContext();
        return context.getLedger().fetchTimeMillis()
                + context.getWorkload().traffic().lockLifetimeMillis();
    }

    static CoinPool fundLocks(Attacker attacker, Order order) throws InterruptedException {
        WalletKeys owners = order.owners();
        FundedLocks locks = attacker.getContext()
                .getFunder()
                .fundLocks(order.groupCount() * order.locksPerGroup(), lockIndex -> {
                    int owner = lockIndex / order.locksPerGroup() % owners.getCount();
                    var terms = new LockTerms(
                            owners.getPublicKey(owner), owners.getCommitteeId(owner), order.fallbackTimeMillis());
                    return new LockOrder(terms, order.lockAmount());
                });
        List<SigningKey> ownerKeys = IntStream.range(0, owners.getCount())
                .mapToObj(owners::deriveSigningKey)
                .toList();
        return new CoinPool(attacker.getParameters().networkId(), ownerKeys, locks, order.locksPerGroup());
    }

    int getGroupCount() {
        return locks.getCount() / locksPerGroup;
    }

    /** Returns whether the next allocation is the first one in its group of locks. */
    boolean hasUnusedGroup() {
        return allocatedCount.get() < getGroupCount();
    }

    /** Returns an unused range in every lock of the next group. */
    Coins allocateCoins() {
        long allocation = allocatedCount.getAndIncrement();
        return getCoins((int) (allocation % getGroupCount()), allocation / getGroupCount() * RANGE_STRIDE);
    }

    /** Returns the first range of a group that no other call has returned, or null if there is none. */
    @Nullable
    Coins allocateUnusedGroup() {
        long allocation = allocatedCount.getAndIncrement();
        return allocation < getGroupCount() ? getCoins((int) allocation, 0) : null;
    }

    List<Coins> allocateCoins(int count) {
        return Stream.generate(this::allocateCoins).limit(count).toList();
    }

    Coins getCoins(int groupIndex, long offset) {
        List<ProvenLock> groupLocks = IntStream.range(0, locksPerGroup)
                .mapToObj(index -> locks.createProvenLock(groupIndex * locksPerGroup + index))
                .toList();
        return new Coins(networkId, ownerKeys.get(groupIndex % ownerKeys.size()), groupLocks, offset, RANGE_AMOUNT);
    }
}
