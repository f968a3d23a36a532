package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Committee;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.access.AccessTable;
import org.signonce.protocol.access.SignedQuery;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.TimeReply;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.AccessGuard;
import org.signonce.runtime.access.LedgerFacts;
import org.signonce.runtime.access.QuerySigner;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/** Key proofs and the limit by address, on a server whose handlers answer every request. */
class AccessGuardTest {
    private static final Endpoint SERVER = new Endpoint("ledger", "ledger-0", 1);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Method<Empty, Empty> UNLISTED =
            new Method<>(999, "unlisted", Access.PUBLIC, Empty.CODEC, Empty.CODEC);

    private final Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
    private final NetworkId networkId = simulation.getNetworkId();
    private final SigningKey ownerKey = SigningKey.generate(new Random(1));
    private final PublicKey owner = ownerKey.getPublicKey();
    private final PublicKey issuer = SigningKey.generate(new Random(2)).getPublicKey();
    private final Environment relay = simulation.addClientMachine("relay").boot();
    private final AccessGuard guard;
    private boolean isRecovered = true;

    AccessGuardTest() {
        var directory = new NetworkDirectory(
                new NetworkParameters(
                        networkId,
                        issuer,
                        issuer,
                        0,
                        1_000,
                        1,
                        NetworkParameters.DEFAULT_ACCEPT_MARGIN_MILLIS,
                        NetworkParameters.DEFAULT_LOCK_LIFETIME_MILLIS),
                List.of(),
                List.of(),
                List.of(new Committee(0, List.of(issuer), 1)),
                List.of(new NetworkDirectory.LedgerPartition(SERVER, null)),
                List.of(),
                List.of());
        SimulatedEnvironment server = simulation.addMachine(SERVER).boot();
        guard = new AccessGuard(
                server, directory, "ledger", () -> new AccessPolicy(2, true, List.of(), List.of()), new LedgerFacts() {
                    @Override
                    public boolean isRecovered() {
                        return isRecovered;
                    }

                    @Override
                    public AcquirerStatus findAcquirer(PublicKey key) {
                        assertThat(isRecovered).isTrue();
                        return null;
                    }
                });
        server.getNetwork().register(RelayMethods.GET_TIME, (_, _, _) -> {});
        server.getNetwork().installGuard(guard);
        server.getNetwork()
                .register(LedgerMethods.GET_CLAIM_TOTALS, (_, _, responder) -> responder.respond(ClaimTotals.ZERO));
        server.getNetwork()
                .register(
                        LedgerMethods.GET_ACCOUNT,
                        (_, _, responder) -> responder.respond(new AccountStatus(1, 0, null)));
        server.getNetwork().register(UNLISTED, (_, _, responder) -> responder.respond(Empty.INSTANCE));
    }

    @Test
    void relayCanUseAProofOnlyForItsOwnQuery() {
        SignedQuery query = signQuery("ledger");
        assertThat(runQuery(relay, query).getOrThrow()).isEqualTo(ClaimTotals.ZERO.encode());

        for (SignedQuery altered : List.of(
                new SignedQuery(
                        owner,
                        query.challenge(),
                        LedgerMethods.GET_ACCOUNT.id(),
                        query.body(),
                        List.of(),
                        query.signature()),
                new SignedQuery(
                        owner, query.challenge(), query.methodId(), issuer.encode(), List.of(), query.signature()),
                new SignedQuery(
                        issuer, query.challenge(), query.methodId(), query.body(), List.of(), query.signature()),
                signQuery("operator-0"))) {
            assertFails(runQuery(relay, altered), ErrorCode.UNAUTHENTICATED);
        }
    }

    /** A mirror never has the ledger's state. */
    @Test
    void nodeWithoutStateDecidesOnlyWhatNeedsNone() {
        isRecovered = false;
        var signer = new QuerySigner(relay, networkId);
        signer.setReaderKey(() -> ownerKey);
        CallResult<TimeReply> relayed = simulation.await(callback -> signer.sendQuery(
                SERVER,
                EncodedRequest.of(RelayMethods.GET_TIME, new RelayMethods.Request<>(0, Hash.ZERO)),
                List.of(),
                TIMEOUT,
                callback));

        assertFails(relayed, ErrorCode.FORBIDDEN);
        assertThat(runQuery(relay, signQuery("ledger"))).isInstanceOf(CallResult.Success.class);
    }

    @Test
    void proofIsInvalidOnAnotherConnection() {
        assertFails(
                runQuery(simulation.addClientMachine("other").boot(), signQuery("ledger")), ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void proofExpiresWithinAMinute() {
        SignedQuery query = signQuery("ledger");
        simulation.runFor(Duration.ofSeconds(29));
        assertThat(runQuery(relay, query)).isInstanceOf(CallResult.Success.class);
        simulation.runFor(Duration.ofSeconds(32));
        assertFails(runQuery(relay, query), ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void methodWithoutAnEntryIsRefused() {
        assertFails(callMethod(relay, UNLISTED, Empty.INSTANCE), ErrorCode.FORBIDDEN);
    }

    @Test
    void connectionsOfOneAddressShareALimitThatSparesTerminalsAndNodes() {
        var timeRule = AccessTable.findRule(LedgerMethods.GET_TIME);
        LongSupplier countAdmitted = () -> LongStream.range(0, 42_000)
                .filter(connectionId -> guard.tryAdmit(timeRule, new Caller(null, null, connectionId, 7)))
                .count();

        assertThat(countAdmitted.getAsLong()).isEqualTo(20_000);
        assertThat(guard.tryAdmit(timeRule, new Caller(null, null, 0, 8))).isTrue();
        assertThat(guard.tryAdmit(timeRule, new Caller("acquirer", "gateway-0", 0, 7)))
                .isTrue();
        assertThat(guard.tryAdmit(AccessTable.findRule(GatewayMethods.SUBMIT_PAYMENTS), new Caller(null, null, 0, 7)))
                .isTrue();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(countAdmitted.getAsLong()).isBetween(1_900L, 2_100L);
    }

    private SignedQuery signQuery(String organization) {
        Hash challenge =
                callMethod(relay, AccessMethods.GET_CHALLENGE, Empty.INSTANCE).getOrThrow();
        int methodId = LedgerMethods.GET_CLAIM_TOTALS.id();
        Hash digest = SignedQuery.computeDigest(networkId, organization, challenge, methodId, owner.encode());
        return new SignedQuery(owner, challenge, methodId, owner.encode(), List.of(), ownerKey.sign(digest));
    }

    private CallResult<byte[]> runQuery(Environment client, SignedQuery query) {
        return callMethod(client, AccessMethods.RUN_SIGNED_QUERY, query);
    }

    private <Q, R> CallResult<R> callMethod(Environment client, Method<Q, R> method, Q request) {
        return simulation.await(callback -> client.getNetwork().call(SERVER, method, request, TIMEOUT, callback));
    }

    private static void assertFails(CallResult<?> result, ErrorCode expectedCode) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
