package org.signonce.runtime.transport;

import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.OrganizationTrust;

/** Adds timeouts and the decoding of replies to a {@link Transport}. Used on the transport's thread. */
public final class RpcCallSender implements CallSender {
    private final BiFunction<Duration, Runnable, Cancellable> scheduler;
    private final NetworkId networkId;
    private final Transport transport;

    public RpcCallSender(
            BiFunction<Duration, Runnable, Cancellable> scheduler, NetworkId networkId, Transport transport) {
        this.scheduler = scheduler;
        this.networkId = networkId;
        this.transport = transport;
    }

    @Override
    public <R> void call(
            Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback) {
        PendingCall<R> call = new PendingCall<>(request.method(), callback);
        call.timer = scheduler.apply(timeout, () -> call.expire(endpoint, timeout));
        call.exchange = transport.send(endpoint, request, call::complete);
    }

    @Override
    public void closeIdleConnection(Endpoint endpoint) {
        transport.closeIdleConnection(endpoint);
    }

    @Override
    public void trustOrganization(OrganizationTrust trust) {
        transport.trustOrganization(trust);
    }

    private final class PendingCall<R> {
        private final Method<?, R> method;
        private final Consumer<CallResult<R>> callback;
        private Cancellable timer = Cancellable.NONE;
        private Cancellable exchange = Cancellable.NONE;
        private boolean isCompleted;

        private PendingCall(Method<?, R> method, Consumer<CallResult<R>> callback) {
            this.method = method;
            this.callback = callback;
        }

        private void expire(Endpoint endpoint, Duration timeout) {
            exchange.cancel();
            complete(new CallResult.Failure<>(
                    ErrorCode.TIMEOUT,
                    endpoint + " did not answer " + method.name() + " within " + timeout.toMillis() + " ms"));
        }

        private void complete(CallResult<byte[]> reply) {
            if (!isCompleted) {
                isCompleted = true;
                timer.cancel();
                callback.accept(decodeReply(reply));
            }
        }

        private CallResult<R> decodeReply(CallResult<byte[]> reply) {
            try {
                return reply.map(body -> method.responseCodec().decode(networkId, body));
            } catch (DecodeException exception) {
                return new CallResult.Failure<>(
                        ErrorCode.MALFORMED,
                        "invalid %s response: %s".formatted(method.name(), exception.getMessage()));
            }
        }
    }
}
