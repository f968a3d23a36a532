package org.signonce.client.ledger;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.RevokedKeys;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Network;

/** Serves {@link RelayMethods}. It stores no certificate, because the gateway keeps each until it has the ledger's receipt. */
public final class LedgerRelay {
    public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    public static final Duration SUBMISSION_TIMEOUT = Duration.ofSeconds(10);

    /** Leaves time to answer with the held list within a gateway's timeout. */
    private static final Duration REVOCATION_TIMEOUT = PROBE_TIMEOUT.dividedBy(2);

    private static final int MAX_PENDING_BYTES = 8 << 20;
    private static final int CALL_OVERHEAD_BYTES = 1024;

    private final Network network;
    private final LedgerRouting routing;
    private int pendingBytes;
    private @Nullable RevokedKeys heldKeys;

    public LedgerRelay(Environment environment, NetworkDirectory directory) {
        this.network = environment.getNetwork();
        this.routing = new LedgerRouting(directory);
    }

    public void registerMethods() {
        network.register(
                RelayMethods.SUBMIT_ENDORSED_CERTIFICATES,
                (_, request, responder) -> forwardRequest(
                        EndorsementMethods.SUBMIT_CERTIFICATES,
                        request,
                        SUBMISSION_TIMEOUT,
                        result -> result.sendTo(responder)));
        network.register(RelayMethods.GET_REVOKED_KEYS, (_, request, responder) -> {
            RevokedKeys held = heldKeys;
            forwardRequest(
                    RevocationMethods.GET_REVOKED_KEYS,
                    request,
                    held == null ? PROBE_TIMEOUT : REVOCATION_TIMEOUT,
                    result -> (held != null && result instanceof CallResult.Failure
                                    ? new CallResult.Success<>(held)
                                    : result)
                            .sendTo(responder));
        });
        network.register(RelayMethods.PUT_REVOKED_KEYS, (_, revoked, responder) -> {
            if (revoked.verify(routing.directory().parameters())) {
                heldKeys = selectNewest(revoked);
                responder.respond(Empty.INSTANCE);
            } else {
                responder.fail(ErrorCode.INVALID_ARGUMENT, "the list lacks the ledger's signature");
            }
        });
        network.register(
                RelayMethods.GET_TIME,
                (_, request, responder) -> forwardRequest(
                        LedgerMethods.GET_TIME, request, PROBE_TIMEOUT, result -> result.sendTo(responder)));
        network.register(
                RelayMethods.SUBMIT_CERTIFICATES,
                (_, request, responder) -> forwardRequest(
                        LedgerMethods.SUBMIT_CERTIFICATES,
                        request,
                        SUBMISSION_TIMEOUT,
                        result -> result.sendTo(responder)));
    }

    /** Returns {@code revoked}, or the list that partition 0 has sent here if that is longer. A revocation is permanent. */
    public RevokedKeys selectNewest(RevokedKeys revoked) {
        return heldKeys != null && heldKeys.keys().size() > revoked.keys().size() ? heldKeys : revoked;
    }

    private <Q, R> void forwardRequest(
            Method<Q, R> method, RelayMethods.Request<Q> request, Duration timeout, Consumer<CallResult<R>> callback) {
        EncodedRequest<R> encoded = EncodedRequest.of(method, request.body());
        int byteCount = encoded.body().length + CALL_OVERHEAD_BYTES;
        if (request.partition() >= routing.getPartitionCount()) {
            callback.accept(new CallResult.Failure<>(
                    ErrorCode.INVALID_ARGUMENT,
                    "partition must be below %d, got %d".formatted(routing.getPartitionCount(), request.partition())));
        } else if (pendingBytes + byteCount > MAX_PENDING_BYTES) {
            callback.accept(new CallResult.Failure<>(ErrorCode.OVERLOADED, "pending_bytes=" + pendingBytes));
        } else {
            pendingBytes += byteCount;
            network.call(routing.getPrimary(request.partition()), encoded, timeout, result -> {
                pendingBytes -= byteCount;
                callback.accept(result);
            });
        }
    }
}
