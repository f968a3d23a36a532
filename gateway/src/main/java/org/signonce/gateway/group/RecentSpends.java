package org.signonce.gateway.group;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.Storage;

/**
 * What the gateways of a group have recently done with spends: the payment IDs that they charged, the reversals that they
 * submitted and the claims that they saw. It holds 64-bit fingerprints in memory, which reach the peers within about
 * 100 ms and which a restarted gateway gets back from them.
 *
 * <p>Each gateway durably assigns a payment ID to one spend, and an acceptance needs the assignment on two: its claim travels with
 * the outbox record. So two spends of one payment ID cannot both be accepted in a group of three. The third gateway may have assigned
 * another spend, so a refusal needs the {@link SpendInspector}. See journal/duplicate-payment-ids.md.
 */
public final class RecentSpends {
    private static final String PAYMENT_ID_LOG_NAME = "payment-ids";
    /** Twice this many take 24 MB. The distance to 2^19 is for the entries that reach a generation after its end. */
    static final int MIN_PAYMENT_IDS = 505_000;

    private static final int MIN_TRANSFERS = 1 << 17;

    private static final int MIN_EVENTS = 1 << 17;

    /** Exceeds the time in which an entry reaches the peers. */
    private static final Duration CLAIM_ELECTION_DELAY = Duration.ofSeconds(1);

    /** The event of a reversal. That of a claim is the index of the member that saw it. */
    private static final int REVERSAL_EVENT = -1;

    private static final int REVERSAL_RECEIPT_EVENT = -2;
    private static final int REVERSED_ASSIGNMENT_EVENT = -3;

    private final Environment environment;
    private final GroupMembership membership;
    private final long seed;
    private final FingerprintTable spendsByPaymentId = new FingerprintTable(MIN_PAYMENT_IDS);
    private final FingerprintTable events = new FingerprintTable(MIN_EVENTS);

    /** The stored spends that pay no merchant. The key of such a claim equals its value. */
    private final FingerprintTable transfers = new FingerprintTable(MIN_TRANSFERS);

    /** The assignments of which a member has {@linkplain #confirmAssignment confirmed} that they exclude every other. */
    private final FingerprintTable confirmations = new FingerprintTable(MIN_PAYMENT_IDS);

    private final FingerprintReplicator replicator;
    private final FingerprintCopier copier;
    private final FingerprintLog paymentIdLog;

    /** {@code seed} is secret and equal in the group, so that no client can choose colliding fingerprints. */
    public RecentSpends(Environment environment, NetworkId networkId, GroupMembership membership, long seed) {
        this.environment = environment;
        this.membership = membership;
        this.seed = seed;
        Storage storage = environment.getStorage();
        if (!storage.listLogs().contains(PAYMENT_ID_LOG_NAME)) {
            FingerprintCopier.initialize(storage);
        }
        this.paymentIdLog = new FingerprintLog(environment, networkId, PAYMENT_ID_LOG_NAME, spendsByPaymentId);
        List<FingerprintTable> tables = List.of(spendsByPaymentId, events, confirmations);
        this.replicator = new FingerprintReplicator(environment, membership, tables);
        this.copier = new FingerprintCopier(environment, membership.listPeers(), tables, paymentIdLog, replicator);
    }

    public void start() {
        replicator.start(copier::isLoaded);
        copier.start();
        paymentIdLog.writePeriodically();
    }

    /** Until this returns true, the gateway must assign no payment ID. */
    public boolean isLoaded() {
        return copier.isLoaded();
    }

    /** Returns false while a member that has been down since the whole group stopped may be the only holder of a payment ID. */
    public boolean isComplete() {
        return copier.isComplete();
    }

    /** See {@link FingerprintCopier#getGapCount}. */
    long getGapCount() {
        return copier.getGapCount();
    }

    /** Returns whether this process has just started and lacks its peers' tables, so that {@link #isOverruled} may soon change. */
    public boolean isCopying() {
        return copier.isCopying();
    }

    public boolean hasOverruledSpends() {
        return !copier.getOverruledValues().isEmpty();
    }

    /** Returns true only if the group has accepted no recent spend for the payment ID of {@code spend}. */
    public boolean isPaymentIdUnused(Spend spend) {
        return isComplete()
                && spend.isMerchantPayment()
                && spendsByPaymentId.get(computePaymentKey(spend)) == FingerprintTable.ABSENT;
    }

    /**
     * Tells the group that no other spend of this payment ID has been accepted. The assignment must be durable on two members, and the ID must
     * have been {@linkplain #isPaymentIdUnused unused} before, because a majority with a rolled-back disk excludes nothing.
     */
    public void confirmAssignment(Spend spend) {
        if (isComplete()) {
            confirmations.putIfAbsent(computePaymentKey(spend), computeSpendValue(spend));
        }
    }

    /** Returns whether a majority has assigned the payment ID of {@code spend} otherwise, and has never stored it. */
    public boolean isOverruled(Spend spend) {
        return copier.getOverruledValues().contains(computeSpendValue(spend));
    }

    public void flushPaymentIds(Runnable onDurable) {
        paymentIdLog.flushEntries(onDurable);
    }

    public void repairLog(String name, long position) {
        if (name.equals(PAYMENT_ID_LOG_NAME)) {
            paymentIdLog.rewriteEntries(position);
        }
    }

    /** Returns whether this gateway cannot assign the payment ID of {@code spend} to it. */
    public boolean isPaymentIdTaken(Spend spend) {
        long value = computeSpendValue(spend);
        long assignedValue = getAssignment(computeClaimKey(spend), value);
        return assignedValue != FingerprintTable.ABSENT && assignedValue != value;
    }

    /** Returns whether a gateway of the group is known to have put the certificate of {@code spend} into its outbox. */
    public boolean isCharged(Spend spend) {
        long value = computeSpendValue(spend);
        return getAssignment(computeClaimKey(spend), value) == value;
    }

    /** Assigns the payment ID of {@code spend} to it, and returns false if it is taken. */
    public boolean tryAssignPaymentId(Spend spend) {
        long key = computeClaimKey(spend);
        long value = computeSpendValue(spend);
        return selectTable(key, value).putIfAbsent(key, value) == value;
    }

    /** Returns the value that this gateway has for the key of a claim. */
    long getAssignment(long key, long claimedValue) {
        return selectTable(key, claimedValue).get(key);
    }

    /** Requires that a majority of the group has assigned {@code value}. */
    void replaceAssignment(long key, long value) {
        spendsByPaymentId.replaceValue(key, value);
    }

    public PaymentIdClaims createClaims(List<Spend> spends) {
        long[] keysAndValues = new long[2 * spends.size()];
        for (int index = 0; index < spends.size(); index++) {
            keysAndValues[2 * index] = computeClaimKey(spends.get(index));
            keysAndValues[2 * index + 1] = computeSpendValue(spends.get(index));
        }
        return new PaymentIdClaims(keysAndValues);
    }

    /** Assigns each free payment ID of {@code claims}, and returns the existing assignments that contradict the others. */
    public PaymentIdClaims assignPaymentIds(PaymentIdClaims claims) {
        long[] claimed = claims.keysAndValues();
        LongStream.Builder conflicts = LongStream.builder();
        for (int index = 0; index < claimed.length; index += 2) {
            long assignedSpend =
                    selectTable(claimed[index], claimed[index + 1]).putIfAbsent(claimed[index], claimed[index + 1]);
            if (assignedSpend != claimed[index + 1]) {
                conflicts.add(claimed[index]).add(assignedSpend);
            }
        }
        return new PaymentIdClaims(conflicts.build().toArray());
    }

    /** Returns whether {@code assignments} gives the payment ID of {@code spend} to another spend. */
    public boolean isContradicted(Spend spend, PaymentIdClaims assignments) {
        long[] assigned = assignments.keysAndValues();
        long key = computeClaimKey(spend);
        for (int index = 0; index < assigned.length; index += 2) {
            if (assigned[index] == key && assigned[index + 1] != computeSpendValue(spend)) {
                return true;
            }
        }
        return false;
    }

    public void addReversals(List<Spend> spends) {
        spends.forEach(spend -> addEvent(spend.id(), REVERSAL_EVENT));
        replicator.sendEntries();
    }

    /** Notes that the ledger holds the reversals of {@code spends}. */
    public void addReversalReceipts(List<Spend> spends) {
        spends.forEach(spend -> addEvent(spend.id(), REVERSAL_RECEIPT_EVENT));
        long[] values = spends.stream()
                .filter(this::isCharged)
                .mapToLong(this::computeSpendValue)
                .toArray();
        for (long value : values) {
            events.putIfAbsent(mix(value, REVERSED_ASSIGNMENT_EVENT), value);
        }
        if (values.length > 0) {
            replicator.sendEntries();
        }
    }

    /** Like {@link #hasReversalReceipt}, for a spend of which only the assigned {@code value} is known. */
    boolean isAssignmentReversed(long value) {
        return value != FingerprintTable.ABSENT && events.get(mix(value, REVERSED_ASSIGNMENT_EVENT)) == value;
    }

    public boolean hasReversalReceipt(Spend spend) {
        return hasEvent(spend.id(), REVERSAL_RECEIPT_EVENT);
    }

    /** Returns whether the reversal of {@code spend} has been submitted. The ledger may never get it. */
    public boolean isReversed(Spend spend) {
        return hasEvent(spend.id(), REVERSAL_EVENT);
    }

    /**
     * Runs {@code onElected} on one gateway of the group, however many get a receipt for the claim, and however often.
     * Of those that announce it at about the same time, the member with the lowest index is elected.
     */
    public void announceClaim(Hash spendId, Runnable onElected) {
        if (!isClaimAnnounced(spendId, membership.members().size())) {
            addEvent(spendId, membership.ownIndex());
            environment.schedule(CLAIM_ELECTION_DELAY, () -> {
                if (!isClaimAnnounced(spendId, membership.ownIndex())) {
                    onElected.run();
                }
            });
        }
    }

    private boolean isClaimAnnounced(Hash spendId, int memberCount) {
        return IntStream.range(0, memberCount).anyMatch(member -> hasEvent(spendId, member));
    }

    private void addEvent(Hash spendId, int event) {
        events.putIfAbsent(mix(mix(seed, spendId.word0()), event), spendId.word1() | 1);
    }

    private boolean hasEvent(Hash spendId, int event) {
        return events.get(mix(mix(seed, spendId.word0()), event)) == (spendId.word1() | 1);
    }

    private FingerprintTable selectTable(long key, long claimedValue) {
        return key == claimedValue ? transfers : spendsByPaymentId;
    }

    private long computeClaimKey(Spend spend) {
        return spend.isMerchantPayment() ? computePaymentKey(spend) : computeSpendValue(spend);
    }

    long computePaymentKey(Spend spend) {
        Hash payee = spend.payee().key().point();
        PaymentId paymentId = spend.paymentId();
        long key = mix(mix(seed, payee.word0()), payee.word1());
        return mix(mix(mix(key, paymentId.terminalId()), paymentId.nonceHigh()), paymentId.nonceLow());
    }

    long computeSpendValue(Spend spend) {
        return mix(mix(seed, spend.id().word0()), spend.id().word1()) | 1;
    }

    /** The finalizer of SplitMix64. */
    private static long mix(long state, long word) {
        long mixed = state ^ word;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
