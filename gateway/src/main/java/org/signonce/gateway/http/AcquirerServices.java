package org.signonce.gateway.http;

import static org.signonce.protocol.api.gateway.AcquirerKey.Scope.ADMIN;
import static org.signonce.protocol.api.gateway.AcquirerKey.Scope.EVENTS;
import static org.signonce.protocol.api.gateway.AcquirerKey.Scope.READ;
import static org.signonce.protocol.api.gateway.AcquirerKey.Scope.WEBHOOKS;
import static org.signonce.protocol.api.gateway.AcquirerKey.Scope.WRITE;

import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.GatewayNode;
import org.signonce.gateway.registry.AcquirerRegistry;
import org.signonce.gateway.replication.AcquirerGroups;
import org.signonce.gateway.replication.NameAssigner;
import org.signonce.gateway.replication.RegistryDecider;
import org.signonce.gateway.replication.TableReplicator;
import org.signonce.gateway.table.VersionedTable;
import org.signonce.gateway.webhook.DestinationPolicy;
import org.signonce.gateway.webhook.Webhook;
import org.signonce.gateway.webhook.WebhookDispatcher;
import org.signonce.gateway.webhook.WebhookStore;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/** Wires the acquirer's replicated table, the webhooks, and the routes that use them. */
final class AcquirerServices {
    private static final int MAX_REQUESTS = 16;
    /** A starting gateway does not know yet which of the others run. */
    private static final Duration WEBHOOK_START_DELAY = Duration.ofSeconds(2);

    private static final Domain ASSIGNMENT_DOMAIN = new Domain("gateway/webhook-assignment");

    private final Environment environment;
    private final GatewayNode gateway;
    private final NetworkId networkId;
    private final LedgerClient ledger;
    private final TokenAuthority tokens;
    private final List<Endpoint> gateways;
    private final TableAccess access;
    private final AcquirerRegistry registry;
    private final WebhookStore webhooks;
    private final DestinationPolicy policy;
    /** For each group of webhooks, the gateways in the order in which they take it over. */
    private final Map<String, List<Endpoint>> candidatesByGroup = new HashMap<>();

    private record AcquirerView(
            String networkId, PublicKey reversalKey, int partitionCount, String name, List<String> scopes) {}

    /** {@code gateway} must be started. See {@link AcquirerRegistry} for {@code revocationListener}. */
    AcquirerServices(
            Environment environment,
            GatewayNode gateway,
            LedgerClient ledger,
            Consumer<List<CredentialScope>> revocationListener) {
        this.environment = environment;
        this.gateway = gateway;
        this.ledger = ledger;
        NetworkDirectory directory = ledger.getRouting().directory();
        networkId = directory.parameters().networkId();
        tokens = gateway.getTokenAuthority();
        gateways = AcquirerGroups.of(directory, gateway.getEndpoint()).groups().stream()
                .flatMap(List::stream)
                .toList();
        var table = new VersionedTable(environment, networkId);
        gateway.addLogRepairer(table::repairLog);
        access = new TableAccess(
                table,
                new TableReplicator(environment, table, gateway.getPaymentIdHomes()),
                gateway.getPaymentIdHomes()::areAllGatewaysUpgraded);
        registry = new AcquirerRegistry(table, tokens, gateway.getMerchantRegistry(), revocationListener);
        webhooks = new WebhookStore(table, ledger.getRouting());
        policy = DestinationPolicy.parse(gateway.getConfig().webhookAllowedNetworks());
    }

    void start() {
        var dispatcher = new WebhookDispatcher(
                environment,
                webhooks,
                new LedgerEventSource(environment, ledger, gateway::getReversalKey),
                new SigningWebhookSender(
                        environment, ledger.getRouting().directory().parameters(), tokens, policy),
                ledger.getRouting().directory().parameters().batchIntervalMillis(),
                this::isAssigned);
        tokens.setAwaitingRevocations(TokenAuthority.RevocationSource.REGISTRY, true);
        tokens.setLease(access.replicator()::hasLease);
        access.replicator().start(() -> {
            tokens.setAwaitingRevocations(TokenAuthority.RevocationSource.REGISTRY, false);
            environment.schedule(WEBHOOK_START_DELAY, dispatcher::pollPeriodically);
        });
    }

    /** A lost lease leaves the gateway ready, because it still takes reversals. */
    boolean isAwaitingRevocations() {
        return tokens.isAwaitingRevocations() || access.replicator().isAwaitingFirstLease();
    }

    void mergeTable(Endpoint peer, Consumer<Boolean> callback) {
        access.replicator().mergeTable(peer, callback);
    }

    /** The acquirer's changes have a limit of their own, so that no reader can delay a revocation. */
    Router addRoutes(Router router, EventFeed feed, MerchantLimiter merchantLimiter) {
        var reads = new MerchantLimiter(MAX_REQUESTS, MAX_REQUESTS);
        var changes = new MerchantLimiter(MAX_REQUESTS, MAX_REQUESTS);
        NameAssigner names = gateway.getPaymentIdHomes().getNameAssigner();
        var holders = new RegistryHandlers(
                networkId,
                access,
                registry,
                new RegistryDecider(environment, names, registry),
                tokens,
                new MerchantEnrollment(
                        ledger,
                        gateway::getReversalKey,
                        environment.getStorage().createIoQueue()),
                merchant -> gateway.getMerchantRegistry().isRegistered(merchant, environment.getMonotonicMillis()));
        var hooks = new WebhookHandlers(environment, ledger, feed, access, names, webhooks, tokens, policy);
        String base = "/v1/acquirer";
        // These requests check their key after a refresh of the table, so a revocation also works in a group that lacks
        // two gateways.
        router.exemptFromLease(base + "/merchants", base + "/terminals", base + "/key-revocations");
        return router.addAcquirerRoute(
                        HttpMethod.GET, base, EnumSet.allOf(AcquirerKey.Scope.class), this::prepareDescription)
                .addAcquirerRoute(
                        HttpMethod.GET,
                        base + "/merchants",
                        EnumSet.of(READ, WRITE),
                        reads.limitHandler(holders::prepareMerchantList))
                .addAcquirerRoute(
                        HttpMethod.GET,
                        base + "/terminals",
                        EnumSet.of(READ, WRITE),
                        reads.limitHandler(holders::prepareTerminalList))
                .addAcquirerRoute(
                        HttpMethod.POST,
                        base + "/merchants",
                        EnumSet.of(WRITE),
                        changes.limitHandler(request -> holders.prepareChange(request, RegistryRequest.MERCHANTS)))
                .addAcquirerRoute(
                        HttpMethod.POST,
                        base + "/terminals",
                        EnumSet.of(WRITE),
                        changes.limitHandler(request -> holders.prepareChange(request, RegistryRequest.TERMINALS)))
                .addAcquirerRoute(
                        HttpMethod.POST, base + "/key-revocations", EnumSet.of(ADMIN), holders::prepareKeyRevocation)
                .addAcquirerRoute(
                        HttpMethod.GET,
                        base + "/events",
                        EnumSet.of(EVENTS),
                        reads.limitHandler(requireLedgerUpgrade(feed::prepareAcquirerRead)))
                .addAcquirerRoute(
                        HttpMethod.POST,
                        base + "/webhooks",
                        EnumSet.of(WEBHOOKS),
                        changes.limitHandler(requireLedgerUpgrade(hooks::prepareCreation)))
                .addAcquirerRoute(
                        HttpMethod.GET,
                        base + "/webhooks",
                        EnumSet.of(WEBHOOKS),
                        reads.limitHandler(hooks::prepareList))
                .addAcquirerRoute(
                        HttpMethod.DELETE,
                        base + "/webhooks/{id}",
                        EnumSet.of(WEBHOOKS),
                        changes.limitHandler(hooks::prepareDeletion))
                .addRoute(
                        HttpMethod.POST,
                        "/v1/webhooks",
                        merchantLimiter.limitHandler(requireLedgerUpgrade(hooks::prepareCreation)))
                .addRoute(HttpMethod.GET, "/v1/webhooks", merchantLimiter.limitHandler(hooks::prepareList))
                .addRoute(HttpMethod.DELETE, "/v1/webhooks/{id}", merchantLimiter.limitHandler(hooks::prepareDeletion));
    }

    private Consumer<Exchange> prepareDescription(ApiRequest request) {
        request.parseQuery();
        AcquirerKey key = ((ApiCaller.Acquirer) request.caller()).key();
        return exchange -> exchange.sendJson(new AcquirerView(
                networkId.toString(),
                gateway.getReversalKey(),
                ledger.getRouting().getPartitionCount(),
                key.name(),
                key.scopes().stream().map(AcquirerKey.Scope::toString).toList()));
    }

    private Router.RequestHandler requireLedgerUpgrade(Router.RequestHandler handler) {
        return request -> {
            if (!gateway.isLedgerUpgraded()) {
                throw new ApiException(
                        ApiError.ofUnavailable("this request needs a ledger that answers and runs release 0.5.0"));
            }
            return handler.prepareAction(request);
        };
    }

    /** One gateway delivers all merchants' webhooks, because they share a reader. Those of the acquirer are spread. */
    private boolean isAssigned(Webhook webhook) {
        PublicKey merchant = webhook.merchant();
        if (merchant != null && tokens.isDisabled(new CredentialScope(merchant, null))) {
            return false;
        }
        return candidatesByGroup
                .computeIfAbsent(merchant == null ? webhook.getKey() : "merchants", this::rankGateways)
                .stream()
                .takeWhile(candidate -> !candidate.equals(gateway.getEndpoint()))
                .noneMatch(gateway.getPaymentIdHomes()::isRecovered);
    }

    private List<Endpoint> rankGateways(String group) {
        return gateways.stream()
                .sorted(Comparator.comparing(candidate ->
                        networkId.hash(ASSIGNMENT_DOMAIN, (group + " " + candidate).getBytes(StandardCharsets.UTF_8))))
                .toList();
    }
}
