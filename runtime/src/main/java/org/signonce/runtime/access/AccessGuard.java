package org.signonce.runtime.access;

import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.access.AccessRule;
import org.signonce.protocol.access.AccessTable;
import org.signonce.protocol.access.Principal;
import org.signonce.protocol.access.SignedQuery;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Responder;

/** Enforces {@link AccessTable} for one node. Only {@link #tryAdmit} and {@link #hasTimeShare} may be called outside the event loop. */
public final class AccessGuard {
    private static final Domain CHALLENGE_DOMAIN = new Domain("access/challenge");
    private static final long CHALLENGE_EPOCH_MILLIS = 30_000;
    private static final String AWAITING_REVOCATIONS_MESSAGE =
            "waiting for the revocations of this operator, from the ledger, a gateway or two of its other nodes";
    private static final String HIDDEN_MESSAGE = "the subject does not exist, or belongs to another key";

    private final Environment environment;
    private final NetworkDirectory directory;
    private final NetworkId networkId;
    private final String organization;
    private final AccessState state;
    private final LedgerFacts facts;
    private final Hash challengeSecret;
    private final AddressLimiter limiter;

    /** {@code organization} is this node's own. */
    public AccessGuard(
            Environment environment,
            NetworkDirectory directory,
            String organization,
            AccessState state,
            LedgerFacts facts) {
        this.environment = environment;
        this.directory = directory;
        this.networkId = directory.parameters().networkId();
        this.organization = organization;
        this.state = state;
        this.facts = facts;
        this.challengeSecret = Hash.createRandom(environment.getRandom());
        this.limiter = new AddressLimiter(environment.getRandom().nextLong(), environment.getMonotonicNanos());
    }

    public AccessPolicy getPolicy() {
        return state.getPolicy();
    }

    /** Returns why this node cannot decide who may call it yet, or null. */
    public @Nullable String findUnreadyReason() {
        if (state.isAwaitingAnnouncements()) {
            return AWAITING_REVOCATIONS_MESSAGE;
        }
        return state.isAwaitingPeer()
                ? "waiting for the access policy and the announcements of the other node of this partition"
                : null;
    }

    /** Returns false if {@code caller} has no certificate and its address has exceeded its call rate. */
    public boolean tryAdmit(AccessRule<?, ?> rule, Caller caller) {
        return !caller.isAnonymous()
                || rule.kind() == AccessRule.Kind.TERMINAL
                || limiter.tryAcquire(caller.addressPrefix(), environment.getMonotonicNanos());
    }

    /** Returns whether {@code caller} has a certificate of an organization that forwards no payments here, such as another operator. */
    public boolean hasTimeShare(Caller caller) {
        return !caller.isAnonymous()
                && !organization.equals(caller.organization())
                && Stream.of(
                                directory.listLedgerNodes().stream(),
                                directory.gatewayGroups().stream().flatMap(group -> group.members().stream()),
                                directory.watchtowerGroups().stream().flatMap(group -> group.members().stream()))
                        .flatMap(nodes -> nodes)
                        .noneMatch(node -> node.organization().equals(caller.organization()));
    }

    public Hash createChallenge(Caller caller) {
        return computeChallenge(caller, getEpoch());
    }

    /** Returns whether {@code query} is signed for this connection and is recent. */
    public boolean verifyProof(Caller caller, SignedQuery query) {
        long epoch = getEpoch();
        return (query.challenge().equals(computeChallenge(caller, epoch))
                        || query.challenge().equals(computeChallenge(caller, epoch - 1)))
                && query.verify(networkId, organization);
    }

    /** Passes a request from this node's own organization to {@code handler}, once this node can tell a revoked caller. */
    public <Q, R> void handleInternalRequest(Handler<Q, R> handler, Caller caller, Q request, Responder<R> responder) {
        if (state.isAwaitingAnnouncements()) {
            responder.fail(ErrorCode.UNAVAILABLE, AWAITING_REVOCATIONS_MESSAGE);
        } else {
            handler.handle(caller, request, responder);
        }
    }

    /** Passes a request to {@code handler} if {@code rule} admits it, and fails it otherwise. {@code proof} is verified. */
    public <Q, R> void handleRequest(
            AccessRule<Q, R> rule,
            Handler<Q, R> handler,
            Caller caller,
            @Nullable SignedQuery proof,
            Q request,
            Responder<R> responder) {
        String unreadyReason = findUnreadyReason();
        if (unreadyReason != null) {
            responder.fail(ErrorCode.UNAVAILABLE, unreadyReason);
            return;
        }
        if (rule.kind() == AccessRule.Kind.PRIVATE && state.isConfirmedPublic()) {
            handler.handle(caller, request, responder);
            return;
        }
        var principal = new RequestPrincipal(
                directory,
                getPolicy(),
                facts.isRecovered() ? facts : LedgerFacts.NONE,
                caller.organization(),
                caller.name(),
                proof,
                listOwnedLockIds(proof));
        // The state only adds rights, so without it an admission is right, but a refusal or a filter may not be.
        if (rule.kind() == AccessRule.Kind.PRIVATE
                && !facts.isRecovered()
                && (rule.responseFilter() != null || !rule.admitsRequest(principal, request))) {
            responder.fail(ErrorCode.UNAVAILABLE, "the partition is recovering");
            return;
        }
        if (!rule.admitsRequest(principal, request)) {
            responder.fail(
                    proof == null ? ErrorCode.UNAUTHENTICATED : ErrorCode.FORBIDDEN,
                    "%s requires the key or certificate of: %s"
                            .formatted(rule.method().name(), rule.describeAudiences()));
            return;
        }
        BiFunction<Principal, R, @Nullable R> filter = rule.responseFilter();
        handler.handle(
                caller, request, filter == null ? responder : new FilteringResponder<>(responder, principal, filter));
    }

    private Set<Hash> listOwnedLockIds(@Nullable SignedQuery proof) {
        return proof == null
                ? Set.of()
                : proof.locks().stream()
                        .filter(lock -> lock.owner().equals(proof.readerKey()))
                        .map(lock -> lock.computeId(networkId))
                        .collect(Collectors.toSet());
    }

    private long getEpoch() {
        return Math.floorDiv(environment.getMonotonicMillis(), CHALLENGE_EPOCH_MILLIS);
    }

    private Hash computeChallenge(Caller caller, long epoch) {
        return networkId.hash(
                CHALLENGE_DOMAIN,
                new ByteWriter()
                        .write(challengeSecret)
                        .writeLong(caller.connectionId())
                        .writeLong(epoch));
    }

    /** Gives a hidden subject and a missing one the same answer. */
    private record FilteringResponder<R>(
            Responder<R> delegate, Principal principal, BiFunction<Principal, R, @Nullable R> filter)
            implements Responder<R> {
        @Override
        public void respond(R response) {
            R visible = filter.apply(principal, response);
            if (visible == null) {
                delegate.fail(ErrorCode.NOT_FOUND, HIDDEN_MESSAGE);
            } else {
                delegate.respond(visible);
            }
        }

        @Override
        public void fail(ErrorCode code, String message) {
            delegate.fail(code, code == ErrorCode.NOT_FOUND ? HIDDEN_MESSAGE : message);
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
}
