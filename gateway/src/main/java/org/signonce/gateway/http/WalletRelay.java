package org.signonce.gateway.http;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessTable;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.RegistryDetails;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.access.AnnouncementTable;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards the calls of browsers to the nodes of the network, and to no other address. It has its own thread, so it delays
 * no payment, and its own anonymous connections, so a call gains none of the gateway's rights.
 */
final class WalletRelay implements AutoCloseable {
    private static final int MAX_BUFFERED_BYTES = 32 << 20;
    private static final Duration REGISTRY_INTERVAL = Duration.ofSeconds(2);
    private static final Logger LOG = LoggerFactory.getLogger(WalletRelay.class);
    private static final Codec<byte[]> RAW_CODEC = AccessMethods.RUN_ATTESTED_CALL.responseCodec();
    private static final Map<Integer, Method<byte[], byte[]>> METHODS_BY_ID = AccessTable.listMethods().stream()
            .collect(Collectors.toUnmodifiableMap(
                    Method::id,
                    method -> new Method<>(method.id(), method.name(), method.access(), RAW_CODEC, RAW_CODEC)));

    private final NetworkDirectory directory;
    private final ProductionEnvironment environment;
    private final Metrics metrics;
    private final WalletBudget byteBudget = new WalletBudget(MAX_BUFFERED_BYTES);
    private final WalletCallLimiter limiter;
    private final Map<String, List<String>> registeredSeedsByOperator = new HashMap<>();
    private final Map<String, List<String>> routedAddressesByOperator = new HashMap<>();
    private final Map<String, List<String>> announcedSeedsByOperator = new HashMap<>();
    private final AnnouncementTable announcements;
    private final String acquirer;
    private long nextRegistryReadMillis = Long.MIN_VALUE;

    WalletRelay(ProductionEnvironment gatewayEnvironment, NetworkDirectory directory) {
        this.directory = directory;
        this.acquirer = gatewayEnvironment.getLocalIdentity().getIdentity().getOrganization();
        this.metrics = gatewayEnvironment.getMetrics();
        this.environment =
                ProductionEnvironment.builder("wallet-relay", directory).build();
        this.limiter = new WalletCallLimiter(environment, directory);
        this.announcements = new AnnouncementTable(environment, directory);
        announcements.addListener(announcement -> announcedSeedsByOperator.put(
                announcement.getOrganization(), announcement.operator().seedAddresses()));
        metrics.registerGauge(
                "signonce_gateway_wallet_buffered_bytes",
                "Memory reserved by the pending calls of the wallet API.",
                byteBudget::getTotalUsage);
        var _ = gatewayEnvironment.getTermination().whenCompleteAsync((_, _) -> close());
    }

    @Override
    public void close() {
        environment.close();
    }

    /** Returns the budget for the buffered bytes of all requests and responses. */
    WalletBudget getByteBudget() {
        return byteBudget;
    }

    /** Thread-safe. {@code callback} runs on the relay's thread. */
    void forwardCall(
            WalletClient client,
            Endpoint node,
            int methodId,
            byte[] body,
            Duration timeout,
            Consumer<CallResult<byte[]>> callback) {
        environment.execute(() -> {
            readOperatorsIfDue();
            Method<byte[], byte[]> method = METHODS_BY_ID.get(methodId);
            if (method == null) {
                callback.accept(new CallResult.Failure<>(
                        ErrorCode.UNKNOWN_METHOD, "this gateway relays no method with ID " + methodId));
            } else if (!isNetworkNode(node)) {
                callback.accept(new CallResult.Failure<>(
                        ErrorCode.UNAVAILABLE, "node=%s is not known as a node of this network".formatted(node)));
            } else {
                limiter.sendCall(client, node, new EncodedRequest<>(method, body), timeout, result -> {
                    if (methodId == GuarantorMethods.GET_ROUTING_TABLE.id()
                            && result instanceof CallResult.Success<byte[]>(byte[] table)) {
                        recordRoutingTable(node.organization(), table);
                    }
                    callback.accept(result);
                });
            }
        });
    }

    /** Thread-safe. */
    void countResponse(int status) {
        metrics.getCounter(
                        "signonce_gateway_wallet_responses_total",
                        "Responses of the wallet API.",
                        "status",
                        Integer.toString(status))
                .increment();
    }

    private boolean isNetworkNode(Endpoint node) {
        return directory.listLedgerNodes().contains(node)
                || directory.gatewayGroups().stream()
                        .anyMatch(group -> group.members().contains(node))
                || directory.operators().stream()
                        .anyMatch(operator -> operator.seedEndpoints().contains(node))
                || Stream.of(registeredSeedsByOperator, announcedSeedsByOperator, routedAddressesByOperator)
                        .anyMatch(addresses -> addresses
                                .getOrDefault(node.organization(), List.of())
                                .contains(node.toAddress()));
    }

    private void recordRoutingTable(String operator, byte[] table) {
        try {
            routedAddressesByOperator.put(
                    operator,
                    GuarantorMethods.GET_ROUTING_TABLE
                            .responseCodec()
                            .decode(directory.parameters().networkId(), table)
                            .addresses());
        } catch (DecodeException exception) {
            LOG.debug("operator {} sent an invalid routing table", operator, exception);
        }
    }

    /** Follows the operators that join, move or replace their CA, in time for the client's retry. */
    private void readOperatorsIfDue() {
        if (environment.getMonotonicMillis() < nextRegistryReadMillis) {
            return;
        }
        nextRegistryReadMillis = environment.getMonotonicMillis() + REGISTRY_INTERVAL.toMillis();
        Endpoint ledger = directory.listLedgerNodes().getFirst();
        announcements.fetchAnnouncements(ledger, () -> {});
        // The gateways know the announcements during a ledger outage too.
        directory.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .filter(gateway -> gateway.organization().equals(acquirer))
                .forEach(gateway -> announcements.fetchEndorsedAnnouncements(gateway, _ -> {}));
        environment
                .getNetwork()
                .call(ledger, LedgerMethods.GET_REGISTRY_DETAILS, Empty.INSTANCE, REGISTRY_INTERVAL, result -> {
                    if (result instanceof CallResult.Success<RegistryDetails>(RegistryDetails details)) {
                        details.registry().joinedOperators().forEach(this::addOperator);
                    }
                });
    }

    private void addOperator(OperatorRecord operator) {
        try {
            environment
                    .getNetwork()
                    .trustOrganization(new OrganizationTrust(operator.organization(), operator.caCertificate()));
            registeredSeedsByOperator.put(operator.organization(), operator.seedAddresses());
        } catch (IllegalArgumentException exception) {
            LOG.debug("operator {} has an invalid CA certificate", operator.organization(), exception);
        }
    }
}
