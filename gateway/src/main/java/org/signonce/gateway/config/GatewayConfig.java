package org.signonce.gateway.config;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Committee;

/**
 * The tuning of one gateway. A configuration file overrides keys of {@link #DEFAULTS}.
 *
 * @param maxBatchSize the largest number of payments in one batch
 * @param batchIntervalMicros the least time between two batches of one committee; it doubles for wide committees and while
 *     payments queue
 * @param replyLingerMillis how long a decided payment waits for the others of its request
 * @param askAllGuarantors whether every operator is asked at once, not a quorum first. It removes the hedge delay when an
 *     operator stalls, and is off because it costs n / k times the guarantors' work. Turn it on where capacity is ample
 *     and the latency tail matters most. See journal/decisions/ask-all-or-hedge.md.
 * @param minHedgeDelayMillis the least wait for the first operators before the others are asked
 * @param maxHedgeDelayMillis the longest such wait, which doubles while the usual latency is near it
 * @param minPaymentsInFlight how many payments with a whole deadline left a committee may work on at once, or a quarter of that while they are late
 * @param maxPaymentsInFlight the limit on undecided payments of all committees
 * @param deadlineMillis the latency at which a payment is too late; in an overload, accepted payments stay below it
 * @param extraVoteAmount the amount from which {@code extraVotes} applies
 * @param extraVotes the number of votes beyond the threshold that such a payment requires
 * @param takeoverDelayMillis how long a peer must be silent before this gateway settles the peer's outbox
 * @param maxOutboxBytes the outbox size at which payments are refused, if the disk is not full before
 * @param minQuorumOverlap the acquirer's floor on a committee's 2k - n
 * @param memberSites the site of each member of the group, in the order of the network directory; empty if none is declared
 * @param webhookAllowedNetworks the {@link AddressRange}s that the acquirer's and the merchants' webhooks may reach besides public
 *     addresses, also without TLS
 */
public record GatewayConfig(
        int maxBatchSize,
        int batchIntervalMicros,
        int replyLingerMillis,
        boolean askAllGuarantors,
        int minHedgeDelayMillis,
        int maxHedgeDelayMillis,
        int minPaymentsInFlight,
        int maxPaymentsInFlight,
        int deadlineMillis,
        long extraVoteAmount,
        int extraVotes,
        int takeoverDelayMillis,
        long maxOutboxBytes,
        int minQuorumOverlap,
        List<String> memberSites,
        List<String> webhookAllowedNetworks) {
    public static final GatewayConfig DEFAULTS = new GatewayConfig(
            1_024, 10_000, 40, false, 10, 150, 32, 16_384, 300, 0, 0, 1_000, 1L << 50, 1, List.of(), List.of());

    public GatewayConfig {
        Arguments.requireInRange("max_batch_size", maxBatchSize, 1, CertificateBundle.MAX_CERTIFICATES);
        Arguments.requireInRange("batch_interval_micros", batchIntervalMicros, 0, 1_000_000);
        Arguments.requirePositive("reply_linger_millis", replyLingerMillis);
        Arguments.requirePositive("min_hedge_delay_millis", minHedgeDelayMillis);
        Arguments.requireInRange("max_hedge_delay_millis", maxHedgeDelayMillis, minHedgeDelayMillis, 60_000);
        Arguments.requirePositive("min_payments_in_flight", minPaymentsInFlight);
        Arguments.requireInRange("max_payments_in_flight", maxPaymentsInFlight, minPaymentsInFlight, Integer.MAX_VALUE);
        Arguments.requirePositive("deadline_millis", deadlineMillis);
        Arguments.requireNonNegative("extra_vote_amount", extraVoteAmount);
        Arguments.requireInRange("extra_votes", extraVotes, 0, Committee.MAX_SIZE);
        Arguments.requireInRange("takeover_delay_millis", takeoverDelayMillis, 500, 3_600_000);
        Arguments.requirePositive("max_outbox_bytes", maxOutboxBytes);
        Arguments.requireInRange("min_quorum_overlap", minQuorumOverlap, 1, Committee.MAX_SIZE);
        webhookAllowedNetworks = List.copyOf(webhookAllowedNetworks);
        webhookAllowedNetworks.forEach(AddressRange::parse);
        memberSites = List.copyOf(memberSites);
        if (memberSites.stream().distinct().count() == 1) {
            throw new IllegalArgumentException(
                    "member_sites must be empty or name at least two sites, got " + memberSites);
        }
    }
}
