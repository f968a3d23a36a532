package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.List;
import org.signonce.gateway.store.RecentReversals;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Tells the peers of each reversal that this gateway submits, so that they refuse a payment of that spend that is collecting its votes. A lost
 * call is not repeated: that payment is then accepted and reversed.
 */
public final class ReversalAnnouncer {
    private static final Method<List<Hash>, Empty> ANNOUNCE = new Method<>(
            475,
            "gateway.announce_reversals",
            Access.SAME_ORGANIZATION,
            Hash.CODEC.toListCodec("spend count", 1 << 16),
            Empty.CODEC);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private ReversalAnnouncer() {}

    public static void start(Environment environment, List<Endpoint> peers, RecentReversals reversals) {
        environment.getNetwork().register(ANNOUNCE, (_, spendIds, responder) -> {
            reversals.addAnnounced(spendIds);
            responder.respond(Empty.INSTANCE);
        });
        reversals.setSubmissionListener(spendIds -> {
            var request = EncodedRequest.of(ANNOUNCE, spendIds);
            peers.forEach(peer -> environment.getNetwork().call(peer, request, CALL_TIMEOUT, _ -> {}));
        });
    }
}
