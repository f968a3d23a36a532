package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.function.Consumer;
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

    protected void requestCopy(Endpoint peer, CopyRequest request, Consumer<CallResult<CopyReply>> callback) {
        network.call(peer, HomeMethods.COPY, request, CALL_TIMEOUT, callback);
    }
}
