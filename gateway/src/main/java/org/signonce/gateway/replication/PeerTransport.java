package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.signonce.gateway.replication.HomeMethods.AgreementRequest;
import org.signonce.gateway.replication.HomeMethods.CopyReply;
import org.signonce.gateway.replication.HomeMethods.CopyRequest;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;

/** Carries a home member's calls to its peers. During an upgrade, a subclass translates them for peers of the previous release. */
public class PeerTransport {
    protected static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    protected final Network network;

    public PeerTransport(Network network) {
        this.network = network;
    }

    protected void requestAgreement(
            Endpoint peer, AgreementRequest request, Consumer<CallResult<PaymentIdEntries>> callback) {
        network.call(peer, HomeMethods.AGREE, request, CALL_TIMEOUT, callback);
    }

    /**
     * Assigns {@code entries} at a group whose members cannot decide for a caller. {@code onDecided} receives the index of each entry on
     * which a majority agrees, and {@code onFinished} runs last. Only a group of the previous release needs this.
     */
    protected void assignAtOldGroup(
            List<Endpoint> members, PaymentIdEntries entries, IntConsumer onDecided, Runnable onFinished) {
        onFinished.run();
    }

    protected void requestCopy(Endpoint peer, CopyRequest request, Consumer<CallResult<CopyReply>> callback) {
        network.call(peer, HomeMethods.COPY, request, CALL_TIMEOUT, callback);
    }
}
