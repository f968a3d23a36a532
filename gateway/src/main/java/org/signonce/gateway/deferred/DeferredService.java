package org.signonce.gateway.deferred;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.gateway.lane.PaymentForwarder;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;

/** Serves offline terminals, independently of the transport: see docs/offline.md. Used on the event loop. */
public final class DeferredService {
    /** A page of about 5 kB arrives within an SDK terminal's timeout of 1.5 s on a link of 32 kbit/s. */
    private static final int RPC_PAGE_SIZE = 128;

    /** @param isEnabled whether every gateway of the acquirer runs a release with this service */
    public record Dependencies(
            NetworkId networkId,
            int groupCount,
            List<Endpoint> otherGateways,
            Authorizer authorizer,
            Receiver receiver,
            LedgerClient ledger,
            PaymentForwarder payments,
            BooleanSupplier isCongested,
            BooleanSupplier isEnabled) {}

    private final Environment environment;
    private final Dependencies dependencies;
    private final DenyList list;
    private final DenyListReplicator replicator;
    private final DeferredCollector collector;

    public DeferredService(Environment environment, GatewayConfig config, Dependencies dependencies) {
        this.environment = environment;
        this.dependencies = dependencies;
        list = new DenyList(environment, dependencies.networkId(), OfflinePolicy.MAX_DENIALS);
        replicator = new DenyListReplicator(environment, list, dependencies.otherGateways());
        collector = new DeferredCollector(
                environment,
                dependencies,
                config.deadlineMillis(),
                new DoubleSpendFinder(environment, dependencies.ledger(), list, replicator, dependencies.receiver()));
    }

    public void start() {
        replicator.start();
        Network network = environment.getNetwork();
        network.register(
                DeferredMethods.GET_OFFLINE_POLICY,
                (_, request, responder) -> readPolicy(request, RPC_PAGE_SIZE).sendTo(responder));
        network.register(
                DeferredMethods.COLLECT_DEFERRED_TAPS,
                (caller, request, responder) -> collectTaps(caller.connectionId(), request, responder::respond));
        environment
                .getMetrics()
                .registerGauge("signonce_gateway_deny_list_entries", "Reports on the deny list.", list::size);
    }

    /** See {@link DeferredMethods#GET_OFFLINE_POLICY}. */
    public CallResult<OfflinePolicy> readPolicy(DeferredMethods.PolicyRequest request, int pageSize) {
        Authorizer authorizer = dependencies.authorizer();
        Receiver receiver = dependencies.receiver();
        OptionalLong boundMillis = receiver.getTimeBound().getBoundMillis();
        if (authorizer.canAuthenticate() && !authorizer.isAuthentic(request.credential())) {
            return new CallResult.Failure<>(ErrorCode.UNAUTHENTICATED, RefusalCode.UNAUTHENTICATED.getDescription());
        }
        if (!authorizer.canAuthenticate() || boundMillis.isEmpty()) {
            return new CallResult.Failure<>(ErrorCode.UNAVAILABLE, "the gateway is starting");
        }
        // Not UNAVAILABLE, which would make the terminal offline although this gateway takes payments.
        if (!dependencies.isEnabled().getAsBoolean()) {
            return new CallResult.Failure<>(
                    ErrorCode.FAILED_PRECONDITION,
                    "the gateway has not seen yet that the ledger and the acquirer's gateways are upgraded");
        }
        // A step of the wall clock must not empty the list.
        list.expireReports(boundMillis.getAsLong() - receiver.getTimeBound().getWallClockExcessMillis());
        DenyList.Page page = list.readPage(request.cursor(), pageSize);
        return new CallResult.Success<>(new OfflinePolicy(
                boundMillis.getAsLong(),
                receiver.listAcceptedCommitteeIds(),
                page.reports().stream()
                        .map(report -> new OfflinePolicy.Denial(report.proof().getOwner(), report.endMillis()))
                        .toList(),
                page.cursor(),
                page.hasMore()));
    }

    /** See {@link DeferredMethods#COLLECT_DEFERRED_TAPS}. {@code callback} may run inside this call. */
    public void collectTaps(
            long connectionId, DeferredMethods.CollectRequest request, Consumer<List<DeferredOutcome>> callback) {
        collector.collectTaps(connectionId, request, callback);
    }

    /** Returns the reports about the deferred taps of {@code merchant}, the newest first. */
    public List<DoubleSpendReport> listReports(PublicKey merchant, int limit) {
        return list.streamReports()
                .filter(report ->
                        report.proof().deferred().spend().payee().key().equals(merchant))
                .limit(limit)
                .toList();
    }
}
