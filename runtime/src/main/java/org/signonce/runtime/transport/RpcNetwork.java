package org.signonce.runtime.transport;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessRule;
import org.signonce.protocol.access.AccessTable;
import org.signonce.protocol.access.SignedQuery;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.AccessGuard;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.transport.Transport.ReplyChannel;

/** Method dispatch, access control, decoding and timeouts on any {@link Transport}. */
public final class RpcNetwork implements Network {
    private record Registration<Q, R>(
            Method<Q, R> method, @Nullable AccessRule<Q, R> rule, Handler<Q, R> handler) {}

    private final Environment environment;
    private final NetworkId networkId;
    private final @Nullable String organization;
    private final CallSender sender;
    private final Map<Integer, Registration<?, ?>> registrations = new ConcurrentHashMap<>();
    private volatile @Nullable AccessGuard guard;

    /** {@code organization} is this process's own, or null if it is anonymous. */
    public RpcNetwork(
            Environment environment, NetworkId networkId, @Nullable String organization, Transport transport) {
        this(environment, networkId, organization, new RpcCallSender(environment::schedule, networkId, transport));
    }

    /** {@code sender} may use other threads, but runs its callbacks on the event loop. */
    public RpcNetwork(Environment environment, NetworkId networkId, @Nullable String organization, CallSender sender) {
        this.environment = environment;
        this.networkId = networkId;
        this.organization = organization;
        this.sender = sender;
    }

    /** Enforces {@link AccessTable} and serves key proofs. A node calls this before it listens. */
    public void installGuard(AccessGuard installed) {
        guard = installed;
        register(
                AccessMethods.GET_CHALLENGE,
                (caller, _, responder) -> responder.respond(installed.createChallenge(caller)));
        register(AccessMethods.RUN_SIGNED_QUERY, (caller, query, responder) -> {
            Registration<?, ?> target = registrations.get(query.methodId());
            if (target == null) {
                responder.fail(ErrorCode.UNKNOWN_METHOD, "this server has no method with ID " + query.methodId());
            } else if (target.rule() == null || !target.rule().acceptsKeyProof()) {
                responder.fail(ErrorCode.INVALID_ARGUMENT, target.method().name() + " takes no key proof");
            } else if (!installed.verifyProof(caller, query)) {
                responder.fail(
                        ErrorCode.UNAUTHENTICATED, "the key proof is invalid, expired or for another connection");
            } else {
                decodeRegistered(target, caller, query, query.body(), ((ChannelResponder<?>) responder).channel)
                        .run();
            }
        });
    }

    /** Serves {@link AccessMethods#RUN_ATTESTED_CALL}, whose responses a worker signs with {@code key}. */
    public void serveAttestedCalls(SigningKey key, int partitionIndex) {
        register(AccessMethods.RUN_ATTESTED_CALL, (caller, call, responder) -> {
            if (call.methodId() == AccessMethods.RUN_ATTESTED_CALL.id()) {
                responder.fail(ErrorCode.INVALID_ARGUMENT, "an attested call cannot enclose another");
                return;
            }
            ReplyChannel channel = ((ChannelResponder<?>) responder).channel;
            UnaryOperator<byte[]> signResponse = body -> call.signResponse(networkId, key, partitionIndex, body);
            BiFunction<ErrorCode, String, String> signFailure =
                    (code, message) -> call.signFailure(networkId, key, partitionIndex, code, message);
            decodeRequest(
                            caller,
                            call.methodId(),
                            call.body(),
                            new AttestingChannel(environment, channel, responder, signResponse, signFailure))
                    .run();
        });
    }

    public @Nullable AccessGuard findGuard() {
        return guard;
    }

    @Override
    public <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {
        AccessRule<Q, R> rule = AccessTable.findRule(method);
        if (rule != null && rule.responseFilter() != null && !rule.method().equals(method)) {
            throw new IllegalArgumentException(
                    "cannot register %s with other codecs, because its responses are filtered"
                            .formatted(method.name()));
        }
        Registration<?, ?> existing = registrations.putIfAbsent(method.id(), new Registration<>(method, rule, handler));
        if (existing != null) {
            throw new IllegalStateException("cannot register %s: method ID %d belongs to %s"
                    .formatted(method.name(), method.id(), existing.method().name()));
        }
    }

    @Override
    public <R> void call(
            Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback) {
        if (request.body().length > MAX_MESSAGE_BYTES) {
            String message = describeOversized(request.method().name() + " request", request.body().length);
            environment.execute(() -> callback.accept(new CallResult.Failure<>(ErrorCode.TOO_LARGE, message)));
            return;
        }
        sender.call(endpoint, request, timeout, callback);
    }

    @Override
    public void closeIdleConnection(Endpoint endpoint) {
        sender.closeIdleConnection(endpoint);
    }

    @Override
    public void trustOrganization(OrganizationTrust trust) {
        sender.trustOrganization(trust);
    }

    /** Returns the message of a {@code TOO_LARGE} error. */
    public static String describeOversized(String subject, long byteCount) {
        return "%s has %d bytes, the limit is %d".formatted(subject, byteCount, MAX_MESSAGE_BYTES);
    }

    /**
     * Returns the task that handles a received request on the event loop. The handler sees the request only if the caller
     * is authorized and the body decodes. Thread-safe.
     */
    public Runnable decodeRequest(Caller caller, int methodId, byte[] body, ReplyChannel channel) {
        Registration<?, ?> registration = registrations.get(methodId);
        return registration == null
                ? () -> sendError(channel, ErrorCode.UNKNOWN_METHOD, "this server has no method with ID " + methodId)
                : decodeRegistered(registration, caller, null, body, channel);
    }

    private <Q, R> Runnable decodeRegistered(
            Registration<Q, R> registration,
            Caller caller,
            @Nullable SignedQuery proof,
            byte[] body,
            ReplyChannel channel) {
        Method<Q, R> method = registration.method();
        if (method.access() == Access.SAME_ORGANIZATION
                && (organization == null || !organization.equals(caller.organization()))) {
            return () -> sendError(
                    channel,
                    caller.isAnonymous() ? ErrorCode.UNAUTHENTICATED : ErrorCode.FORBIDDEN,
                    "%s requires a client certificate of organization %s".formatted(method.name(), organization));
        }
        AccessGuard installed = method.access() == Access.PUBLIC ? guard : null;
        AccessRule<Q, R> rule = registration.rule();
        if (installed != null) {
            if (rule == null) {
                return () ->
                        sendError(channel, ErrorCode.FORBIDDEN, method.name() + " has no entry in the access table");
            }
            if (proof == null && !installed.tryAdmit(rule, caller)) {
                return () -> sendError(channel, ErrorCode.OVERLOADED, "this address makes too many calls");
            }
        }
        try {
            Q request = method.requestCodec().decode(networkId, body);
            if (installed != null && rule != null && rule.acceptsKeyProof()) {
                return () -> installed.handleRequest(
                        rule, registration.handler(), caller, proof, request, new ChannelResponder<>(method, channel));
            }
            AccessGuard internalGuard = installed == null ? guard : null;
            if (internalGuard != null) {
                return () -> internalGuard.handleInternalRequest(
                        registration.handler(), caller, request, new ChannelResponder<>(method, channel));
            }
            return () -> registration.handler().handle(caller, request, new ChannelResponder<>(method, channel));
        } catch (DecodeException exception) {
            return () -> sendError(
                    channel,
                    ErrorCode.MALFORMED,
                    "invalid %s request: %s".formatted(method.name(), exception.getMessage()));
        }
    }

    /** Counts a request that was answered with an error. Thread-safe. */
    public void countError(ErrorCode code) {
        environment
                .getMetrics()
                .getCounter("signonce_rpc_errors_total", "Requests answered with an error.", "code", code.name())
                .increment();
    }

    private void sendError(ReplyChannel channel, ErrorCode code, String message) {
        countError(code);
        channel.send(new CallResult.Failure<>(code, message));
    }

    private record AttestingChannel(
            Environment environment,
            ReplyChannel delegate,
            Responder<byte[]> responder,
            UnaryOperator<byte[]> signResponse,
            BiFunction<ErrorCode, String, String> signFailure)
            implements ReplyChannel {
        @Override
        public void send(CallResult<byte[]> reply) {
            if (reply instanceof CallResult.Success<byte[]>(byte[] body)) {
                environment.offload(() -> signResponse.apply(body), responder::respond);
            } else if (reply instanceof CallResult.Failure<byte[]>(ErrorCode code, String message)
                    && !code.isRetryable()) {
                // The caller acts on such a failure, as on the absence of a lock.
                environment.offload(() -> signFailure.apply(code, message), signed -> responder.fail(code, signed));
            } else {
                delegate.send(reply);
            }
        }

        @Override
        public boolean isOpen() {
            return delegate.isOpen();
        }

        @Override
        public long getArrivalNanos() {
            return delegate.getArrivalNanos();
        }
    }

    private final class ChannelResponder<R> implements Responder<R> {
        private final Method<?, R> method;
        private final ReplyChannel channel;
        private boolean isCompleted;

        private ChannelResponder(Method<?, R> method, ReplyChannel channel) {
            this.method = method;
            this.channel = channel;
        }

        @Override
        public void respond(R response) {
            if (isCompleted) {
                return;
            }
            byte[] body = method.responseCodec().encode(response);
            if (body.length > MAX_MESSAGE_BYTES) {
                fail(ErrorCode.TOO_LARGE, describeOversized(method.name() + " response", body.length));
                return;
            }
            isCompleted = true;
            channel.send(new CallResult.Success<>(body));
        }

        @Override
        public void fail(ErrorCode code, String message) {
            if (!isCompleted) {
                isCompleted = true;
                sendError(channel, code, message);
            }
        }

        @Override
        public long getArrivalNanos() {
            return channel.getArrivalNanos();
        }

        @Override
        public boolean isOpen() {
            return !isCompleted && channel.isOpen();
        }
    }
}
