package org.signonce.runtime.access;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Lock;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.SignedQuery;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;

/** Sends queries, and adds a key proof to those for which the server demands one. Used on the event loop. */
public final class QuerySigner {
    /** Less than the 30 s for which a challenge is at least valid. */
    private static final long CHALLENGE_REUSE_MILLIS = 20_000;

    private record Target(Endpoint endpoint, int methodId) {}

    private record Challenge(Hash value, long expiryMillis) {}

    private final Environment environment;
    private final NetworkId networkId;
    private final Map<Target, Challenge> challengesByTarget = new HashMap<>();
    private @Nullable Supplier<SigningKey> readerKey;

    public QuerySigner(Environment environment, NetworkId networkId) {
        this.environment = environment;
        this.networkId = networkId;
    }

    /** Without a key, a private query fails with {@code UNAUTHENTICATED} unless the TLS certificate suffices. */
    public void setReaderKey(Supplier<SigningKey> keySource) {
        readerKey = keySource;
    }

    /** Like {@link Network#call}. For {@code locks}, see {@link SignedQuery}. */
    public <R> void sendQuery(
            Endpoint endpoint,
            EncodedRequest<R> request,
            List<Lock> locks,
            Duration timeout,
            Consumer<CallResult<R>> callback) {
        if (readerKey == null) {
            environment.getNetwork().call(endpoint, request, timeout, callback);
        } else {
            new Query<>(endpoint, request, readerKey.get(), locks, timeout, callback).start();
        }
    }

    private static boolean isUnauthenticated(CallResult<?> result) {
        return result instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.UNAUTHENTICATED;
    }

    private final class Query<R> {
        private final Target target;
        private final EncodedRequest<R> request;
        private final SigningKey key;
        private final List<Lock> locks;
        private final long deadlineMillis;
        private final Consumer<CallResult<R>> callback;

        Query(
                Endpoint endpoint,
                EncodedRequest<R> request,
                SigningKey key,
                List<Lock> locks,
                Duration timeout,
                Consumer<CallResult<R>> callback) {
            this.target = new Target(endpoint, request.method().id());
            this.request = request;
            this.key = key;
            this.locks = locks;
            this.deadlineMillis = environment.getMonotonicMillis() + timeout.toMillis();
            this.callback = callback;
        }

        void start() {
            Challenge cached = challengesByTarget.get(target);
            if (cached != null && environment.getMonotonicMillis() < cached.expiryMillis()) {
                sendRequest(signRequest(cached.value()), this::handleFirstResult);
            } else {
                sendRequest(request, this::handleFirstResult);
            }
        }

        private void handleFirstResult(CallResult<R> result) {
            if (isUnauthenticated(result)) {
                sendRequest(EncodedRequest.of(AccessMethods.GET_CHALLENGE, Empty.INSTANCE), this::handleChallenge);
            } else {
                callback.accept(result);
            }
        }

        private void handleChallenge(CallResult<Hash> fetched) {
            switch (fetched) {
                case CallResult.Failure<Hash> failure -> callback.accept(failure.cast());
                case CallResult.Success<Hash>(Hash challenge) -> {
                    challengesByTarget.put(
                            target,
                            new Challenge(challenge, environment.getMonotonicMillis() + CHALLENGE_REUSE_MILLIS));
                    sendRequest(
                            signRequest(challenge),
                            result -> callback.accept(
                                    isUnauthenticated(result)
                                            ? new CallResult.Failure<>(
                                                    ErrorCode.UNAVAILABLE,
                                                    "the connection changed during the key proof")
                                            : result));
                }
            }
        }

        private EncodedRequest<R> signRequest(Hash challenge) {
            Hash digest = SignedQuery.computeDigest(
                    networkId, target.endpoint().organization(), challenge, target.methodId(), request.body());
            Method<SignedQuery, byte[]> envelope = AccessMethods.RUN_SIGNED_QUERY;
            return EncodedRequest.of(
                    new Method<>(
                            envelope.id(),
                            request.method().name(),
                            envelope.access(),
                            envelope.requestCodec(),
                            request.method().responseCodec()),
                    new SignedQuery(
                            key.getPublicKey(), challenge, target.methodId(), request.body(), locks, key.sign(digest)));
        }

        private <T> void sendRequest(EncodedRequest<T> encoded, Consumer<CallResult<T>> onResult) {
            Duration timeout = Duration.ofMillis(Math.max(1, deadlineMillis - environment.getMonotonicMillis()));
            environment.getNetwork().call(target.endpoint(), encoded, timeout, onResult);
        }
    }
}
