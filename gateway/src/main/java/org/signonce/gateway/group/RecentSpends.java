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

/**
 * What the gateways of a group have recently done with spends: the payment IDs that they charged, the reversals that they
 * submitted and the claims that they saw. It holds 64-bit fingerprints in memory, which reach the peers within about
 * 100 ms and which a restarted gateway gets back from them.
 *
 * <p>Each gateway assigns a payment ID to one spend, and an acceptance needs the assignment on two: its claim travels with
 * the outbox record. So two spends of one payment ID cannot both be accepted in a group of three. See journal/duplicate-payment-ids.md.
 */
public final class RecentSpends {
    private static final String PAYMENT_ID_LOG_NAME = "payment-ids";
    /** Twice this many take 24 MB. */
    private static final int MIN_PAYMENT_IDS = 1 << 19;

    private static final int MIN_EVENTS = 1 << 16;

    /** Exceeds the time in which an entry reaches the peers. */
    private static final Duration CLAIM_ELECTION_DELAY = Duration.ofSeconds(1);

    /** The event of a reversal. That of a claim is the index of the member that saw it. */
    private static final int REVERSAL_EVENT = -1;

    private final Environment environment;
    private final GroupMembership membership;
    private final long seed;
    private final FingerprintTable spendsByPaymentId = new FingerprintTable(MIN_PAYMENT_IDS);
    private final FingerprintTable events = new FingerprintTable(MIN_EVENTS);
    private final FingerprintReplicator replicator;
    private final FingerprintLog paymentIdLog;

    /** {@code seed} is secret and equal in the group, so that no client can choose colliding fingerprints. */
    public RecentSpends(Environment environment, NetworkId networkId, GroupMembership membership, long seed) {
        this.environment = environment;
        this.membership = membership;
        this.seed = seed;
        this.paymentIdLog = new FingerprintLog(environment, networkId, PAYMENT_ID_LOG_NAME, spendsByPaymentId);
        this.replicator = new FingerprintReplicator(environment, membership, List.of(spendsByPaymentId, events));
    }

    public void start() {
        replicator.start();
        paymentIdLog.writePeriodically();
    }

    public void flushPaymentIds(Runnable onDurable) {
        paymentIdLog.flushEntries(onDurable);
    }

    public void repairLog(String name, long position) {
        if (name.equals(PAYMENT_ID_LOG_NAME)) {
            paymentIdLog.rewriteEntries(position);
        }
    }

    /** Returns whether another spend to the same payee has been charged for the payment ID of {@code spend}. */
    public boolean isPaymentIdTaken(Spend spend) {
        long chargedSpend = spendsByPaymentId.get(computePaymentKey(spend));
        return chargedSpend != FingerprintTable.ABSENT && chargedSpend != computeSpendValue(spend);
    }

    /** Returns whether a gateway of the group is known to have put the certificate of {@code spend} into its outbox. */
    public boolean isCharged(Spend spend) {
        return spendsByPaymentId.get(computePaymentKey(spend)) == computeSpendValue(spend);
    }

    public PaymentIdClaims createClaims(List<Spend> spends) {
        long[] keysAndValues = new long[2 * spends.size()];
        for (int index = 0; index < spends.size(); index++) {
            keysAndValues[2 * index] = computePaymentKey(spends.get(index));
            keysAndValues[2 * index + 1] = computeSpendValue(spends.get(index));
        }
        return new PaymentIdClaims(keysAndValues);
    }

    /**
     * Assigns each free payment ID of {@code claims}, and returns the existing assignments that contradict the others.
     *
     * @param isLocal false for claims that a peer has sent
     */
    public PaymentIdClaims assignPaymentIds(PaymentIdClaims claims, boolean isLocal) {
        long[] claimed = claims.keysAndValues();
        LongStream.Builder conflicts = LongStream.builder();
        for (int index = 0; index < claimed.length; index += 2) {
            long assignedSpend = spendsByPaymentId.putIfAbsent(claimed[index], claimed[index + 1], isLocal);
            if (assignedSpend != claimed[index + 1]) {
                conflicts.add(claimed[index]).add(assignedSpend);
            }
        }
        return new PaymentIdClaims(conflicts.build().toArray());
    }

    /** Returns whether {@code assignments} gives the payment ID of {@code spend} to another spend. */
    public boolean isContradicted(Spend spend, PaymentIdClaims assignments) {
        long[] assigned = assignments.keysAndValues();
        long key = computePaymentKey(spend);
        for (int index = 0; index < assigned.length; index += 2) {
            if (assigned[index] == key) {
                return assigned[index + 1] != computeSpendValue(spend);
            }
        }
        return false;
    }

    public void addReversals(List<Spend> spends) {
        spends.forEach(spend -> addEvent(spend.id(), REVERSAL_EVENT));
        replicator.sendEntries();
    }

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
        events.putIfAbsent(mix(mix(seed, spendId.word0()), event), spendId.word1() | 1, true);
    }

    private boolean hasEvent(Hash spendId, int event) {
        return events.get(mix(mix(seed, spendId.word0()), event)) == (spendId.word1() | 1);
    }

    private long computePaymentKey(Spend spend) {
        Hash payee = spend.payee().key().point();
        PaymentId paymentId = spend.paymentId();
        long key = mix(mix(seed, payee.word0()), payee.word1());
        return mix(mix(mix(key, paymentId.terminalId()), paymentId.nonceHigh()), paymentId.nonceLow());
    }

    private long computeSpendValue(Spend spend) {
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
