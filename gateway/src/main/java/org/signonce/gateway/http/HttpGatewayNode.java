package org.signonce.gateway.http;

import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpMethod;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.GatewayNode;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Node;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ListenException;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;

/** A gateway that also holds the acquirer's table, and serves the HTTP API that {@code docs/openapi.yaml} specifies. */
public final class HttpGatewayNode implements Node {
    /** Covers a ledger partition's brief overload. */
    private static final Duration LEDGER_RETRY_TIMEOUT = Duration.ofSeconds(2);

    /** Covers the restart of a ledger node. */
    private static final Duration REPORT_RETRY_TIMEOUT = Duration.ofSeconds(90);

    private static final Duration SATURATION_POLL_INTERVAL = Duration.ofMillis(50);

    private static final int MAX_QUERIES = 32;
    private static final int MAX_QUERIES_PER_MERCHANT = 4;

    private final ProductionEnvironment environment;
    private final GatewayNode gateway;
    private final NetworkDirectory directory;
    private final @Nullable InetSocketAddress address;
    private final Consumer<List<CredentialScope>> revocationListener;
    private volatile @Nullable ChannelFuture binding;
    private @Nullable AcquirerServices acquirer;

    /**
     * @param address null for a gateway without the HTTP API
     * @param revocationListener adds the keys that the acquirer revokes through the API to the gateway's list
     */
    public HttpGatewayNode(
            ProductionEnvironment environment,
            GatewayNode gateway,
            NetworkDirectory directory,
            @Nullable InetSocketAddress address,
            Consumer<List<CredentialScope>> revocationListener) {
        this.revocationListener = revocationListener;
        this.environment = environment;
        this.gateway = gateway;
        this.directory = directory;
        this.address = address;
    }

    @Override
    public void start() {
        gateway.start();
        LedgerClient ledger = gateway.createLedgerClient(environment, LEDGER_RETRY_TIMEOUT);
        acquirer = new AcquirerServices(environment, gateway, ledger, revocationListener);
        acquirer.start();
        paceHandshakes();
        if (address == null) {
            return;
        }
        try {
            binding = new HttpServer(environment, gateway.getTokenAuthority(), createRouter(ledger, acquirer))
                    .bind(address, new WalletRelay(environment, directory));
        } catch (SSLException exception) {
            throw new ConfigException("cannot use the TLS identity for HTTP: " + exception.getMessage(), exception);
        }
    }

    /** Passes true once this gateway has merged all that the acquirer's table of {@code peer} had at the time of this call. */
    public void mergeTable(Endpoint peer, Consumer<Boolean> callback) {
        if (acquirer == null) {
            callback.accept(false);
        } else {
            acquirer.mergeTable(peer, callback);
        }
    }

    /** Blocks until the port is bound. Call it after {@link #start}, outside the event loop. */
    public void awaitListening() {
        if (address != null) {
            ListenException.awaitBinding(Objects.requireNonNull(binding), address);
        }
    }

    @Override
    public @Nullable String findUnreadyReason() {
        String reason = gateway.findUnreadyReason();
        return reason == null && (acquirer == null || acquirer.isAwaitingRevocations())
                ? "waiting for the revoked API keys: start another gateway"
                : reason;
    }

    @Override
    public Map<String, Object> getStatus() {
        return gateway.getStatus();
    }

    @Override
    public void stop(Runnable onStopped) {
        gateway.stop(onStopped);
    }

    private void paceHandshakes() {
        if (gateway.isSaturated()) {
            environment.getInboundConnections().recordSaturation();
        }
        environment.schedule(SATURATION_POLL_INTERVAL, this::paceHandshakes);
    }

    private Router createRouter(LedgerClient ledger, AcquirerServices acquirer) {
        NetworkId networkId = directory.parameters().networkId();
        SettlementService settlements = gateway.getSettlementService();
        var notes = new MerchantNotes(ledger, settlements);
        var limiter = new MerchantLimiter(MAX_QUERIES, MAX_QUERIES_PER_MERCHANT);
        var submissions = new SubmissionHandlers(environment, networkId, gateway.getPaymentForwarder(), settlements);
        var payments = new SettlementHandlers(networkId, notes, gateway.getReversalForwarder());
        var accounts = new AccountHandlers(
                environment, notes, gateway.createLedgerClient(environment, REPORT_RETRY_TIMEOUT), limiter);
        var payouts = new PayoutHandler(environment, networkId, ledger, notes, limiter);
        var redemptions = new RedemptionHandler(directory.parameters(), ledger, limiter);
        var feed =
                new EventFeed(environment, ledger, new LedgerEventSource(environment, ledger, gateway::getReversalKey));
        var deferred = new DeferredHandlers(networkId, gateway.getDeferredService());
        Router router = new HoldHandlers(networkId, submissions, gateway.getCaptureService())
                .addRoutes(new Router())
                .addRoute(HttpMethod.POST, "/v1/payments", submissions::preparePayment)
                .addRoute(HttpMethod.POST, "/v1/payment-batches", submissions::prepareBatch)
                .addRoute(HttpMethod.GET, "/v1/payments", accounts::prepareList)
                .addRoute(HttpMethod.GET, "/v1/payments/{id}", payments::prepareLookup)
                .addRoute(HttpMethod.POST, "/v1/payments/{id}/refunds", payments::prepareRefund)
                .addRoute(HttpMethod.POST, "/v1/reversals", payments::prepareReversal)
                .addRoute(HttpMethod.POST, "/v1/reversal-batches", payments::prepareReversalBatch)
                .exemptFromLease("/v1/reversals", "/v1/reversal-batches")
                .addRoute(HttpMethod.GET, "/v1/offline-policy", deferred::preparePolicy)
                .addRoute(HttpMethod.POST, "/v1/deferred-batches", deferred::prepareCollection)
                .addRoute(HttpMethod.GET, "/v1/double-spends", deferred::prepareReports)
                .addRoute(HttpMethod.GET, "/v1/settlement", accounts::prepareStatus)
                .addRoute(HttpMethod.GET, "/v1/settlement/report", accounts::prepareReport)
                .addRoute(HttpMethod.GET, "/v1/events", limiter.limitHandler(feed::prepareMerchantRead))
                .addRoute(HttpMethod.POST, "/v1/order-references", payments::prepareOrderReference)
                .addRoute(HttpMethod.POST, "/v1/tips", payments::prepareTip)
                .addRoute(HttpMethod.POST, "/v1/payouts", payouts::preparePayout)
                .addRoute(HttpMethod.POST, "/v1/redemptions", redemptions::prepareRedemption)
                .addRoute(HttpMethod.GET, "/v1/redemptions", redemptions::prepareLookup)
                .addRoute(HttpMethod.GET, "/v1/committees", new CommitteeHandler(ledger, limiter)::prepareList)
                .addRoute(
                        HttpMethod.GET,
                        "/v1/evidence",
                        new EvidenceStream(environment, directory, gateway.getTokenAuthority())::prepareSubscription);
        return acquirer.addRoutes(router, feed, limiter);
    }
}
