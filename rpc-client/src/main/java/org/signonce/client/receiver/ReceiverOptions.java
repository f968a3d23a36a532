package org.signonce.client.receiver;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Committee;
import org.signonce.runtime.rpc.Endpoint;

/**
 * How a receiver asks for votes.
 *
 * @param askAllGuarantors whether every operator is asked at once; otherwise the fastest quorum is asked first
 * @param minHedgeDelayMillis the least wait for the rest of that quorum, once other operators could replace it
 * @param maxHedgeDelayMillis the longest such wait, which doubles while the usual latency is near it
 * @param trustedGateways gateways of the same acquirer, whose time bound is used while the ledger is unreachable
 * @param minQuorumOverlap the receiver's own floor on a committee's 2k - n
 */
public record ReceiverOptions(
        boolean askAllGuarantors,
        int minHedgeDelayMillis,
        int maxHedgeDelayMillis,
        List<Endpoint> trustedGateways,
        int minQuorumOverlap) {
    public static final ReceiverOptions DEFAULTS = new ReceiverOptions(false, 10, 150, List.of(), 1);

    public ReceiverOptions {
        Arguments.requirePositive("minHedgeDelayMillis", minHedgeDelayMillis);
        Arguments.requireInRange("maxHedgeDelayMillis", maxHedgeDelayMillis, minHedgeDelayMillis, 60_000);
        Arguments.requireInRange("minQuorumOverlap", minQuorumOverlap, 1, Committee.MAX_SIZE);
        trustedGateways = List.copyOf(trustedGateways);
    }

    /** Creates options without a floor on 2k - n. */
    public ReceiverOptions(
            boolean askAllGuarantors,
            int minHedgeDelayMillis,
            int maxHedgeDelayMillis,
            List<Endpoint> trustedGateways) {
        this(askAllGuarantors, minHedgeDelayMillis, maxHedgeDelayMillis, trustedGateways, 1);
    }
}
