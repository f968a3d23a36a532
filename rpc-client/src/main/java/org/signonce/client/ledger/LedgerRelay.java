package org.signonce.client.ledger;

import java.time.Duration;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/** Serves {@link RelayMethods}. It stores nothing, because the gateway keeps each certificate until it has the ledger's receipt. */
public final class LedgerRelay {
    public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    public static final Duration SUBMISSION_TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_PENDING_BYTES = 8 << 20;
    private static final int CALL_OVERHEAD_BYTES = 1024;

    private final Network network;
    private final LedgerRouting routing;
    private int pendingBytes;

    public LedgerRelay(Environment environment, NetworkDirectory directory) {
        this.network = environment.getNetwork();
        this.routing = new LedgerRouting(directory);
    }

    public void registerMethods() {
        network.register(
                RelayMethods.SUBMIT_ENDORSED_CERTIFICATES,
                (_, request, responder) ->
                        forwardRequest(EndorsementMethods.SUBMIT_CERTIFICATES, request, SUBMISSION_TIMEOUT, responder));
        network.register(
                RelayMethods.GET_REVOKED_KEYS,
                (_, request, responder) ->
                        forwardRequest(RevocationMethods.GET_REVOKED_KEYS, request, PROBE_TIMEOUT, responder));
        network.register(
                RelayMethods.GET_TIME,
                (_, request, responder) -> forwardRequest(LedgerMethods.GET_TIME, request, PROBE_TIMEOUT, responder));
        network.register(
                RelayMethods.SUBMIT_CERTIFICATES,
                (_, request, responder) ->
                        forwardRequest(LedgerMethods.SUBMIT_CERTIFICATES, request, SUBMISSION_TIMEOUT, responder));
    }

    private <Q, R> void forwardRequest(
            Method<Q, R> method, RelayMethods.Request<Q> request, Duration timeout, Responder<R> responder) {
        EncodedRequest<R> encoded = EncodedRequest.of(method, request.body());
        int byteCount = encoded.body().length + CALL_OVERHEAD_BYTES;
        if (request.partition() >= routing.getPartitionCount()) {
            responder.fail(
                    ErrorCode.INVALID_ARGUMENT,
                    "partition must be below %d, got %d".formatted(routing.getPartitionCount(), request.partition()));
        } else if (pendingBytes + byteCount > MAX_PENDING_BYTES) {
            responder.fail(ErrorCode.OVERLOADED, "pending_bytes=" + pendingBytes);
        } else {
            pendingBytes += byteCount;
            network.call(routing.getPrimary(request.partition()), encoded, timeout, result -> {
                pendingBytes -= byteCount;
                result.sendTo(responder);
            });
        }
    }
}
