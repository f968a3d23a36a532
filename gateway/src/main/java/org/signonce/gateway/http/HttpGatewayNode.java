package org.signonce.gateway.http;

import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpMethod;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.GatewayNode;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Node;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ListenException;
import org.signonce.runtime.production.ProductionEnvironment;

/** A gateway that also serves the HTTP API, which {@code docs/openapi.yaml} specifies. */
public final class HttpGatewayNode implements Node {
    /** Covers a ledger partition's brief overload, so that a long report is not aborted by it. */
    private static final Duration LEDGER_RETRY_TIMEOUT = Duration.ofSeconds(2);

    private final ProductionEnvironment environment;
    private final GatewayNode gateway;
    private final NetworkDirectory directory;
    private final InetSocketAddress address;
    private volatile @Nullable ChannelFuture binding;

    public HttpGatewayNode(
            ProductionEnvironment environment,
            GatewayNode gateway,
            NetworkDirectory directory,
            InetSocketAddress address) {
        this.environment = environment;
        this.gateway = gateway;
        this.directory = directory;
        this.address = address;
    }

    @Override
    public void start() {
        gateway.start();
        try {
            binding = new HttpServer(environment, gateway.getTokenAuthority(), createRouter()).bind(address);
        } catch (SSLException exception) {
            throw new ConfigException("cannot use the TLS identity for HTTP: " + exception.getMessage(), exception);
        }
    }

    /** Blocks until the port is bound. Call it after {@link #start}, outside the event loop. */
    public void awaitListening() {
        ListenException.awaitBinding(Objects.requireNonNull(binding), address);
    }

    @Override
    public @Nullable String findUnreadyReason() {
        return gateway.findUnreadyReason();
    }

    @Override
    public Map<String, Object> getStatus() {
        return gateway.getStatus();
    }

    @Override
    public void stop(Runnable onStopped) {
        gateway.stop(onStopped);
    }

    private Router createRouter() {
        NetworkId networkId = directory.parameters().networkId();
        SettlementService settlements = gateway.getSettlementService();
        var submissions = new SubmissionHandlers(networkId, gateway.getPaymentService());
        var payments = new SettlementHandlers(networkId, settlements);
        var accounts = new AccountHandlers(
                directory.parameters(), gateway.createLedgerClient(environment, LEDGER_RETRY_TIMEOUT), settlements);
        return new Router()
                .addRoute(HttpMethod.POST, "/v1/payments", submissions::preparePayment)
                .addRoute(HttpMethod.POST, "/v1/payment-batches", submissions::prepareBatch)
                .addRoute(HttpMethod.GET, "/v1/payments", accounts::prepareList)
                .addRoute(HttpMethod.GET, "/v1/payments/{id}", payments::prepareLookup)
                .addRoute(HttpMethod.POST, "/v1/payments/{id}/refunds", payments::prepareRefund)
                .addRoute(HttpMethod.POST, "/v1/reversals", payments::prepareReversal)
                .addRoute(HttpMethod.POST, "/v1/reversal-batches", payments::prepareReversalBatch)
                .addRoute(HttpMethod.GET, "/v1/settlement", accounts::prepareStatus)
                .addRoute(HttpMethod.GET, "/v1/settlement/report", accounts::prepareReport)
                .addRoute(
                        HttpMethod.GET,
                        "/v1/evidence",
                        new EvidenceStream(environment, directory)::prepareSubscription);
    }
}
