package org.signonce.systemtests;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.signonce.client.Ledger;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Times the back office as a merchant's history grows: {@code BackOfficeBenchmark DIRECTORY PAYMENT_COUNT...}. It submits
 * certificates of a 1-of-1 committee directly to the ledger. One payment in each bundle of 256 goes to a small merchant, and one is refunded.
 */
final class BackOfficeBenchmark {
    private static final int BUNDLE_SIZE = 256;
    private static final int OWNER_COUNT = 64;
    private static final int LOOKUP_COUNT = 1000;

    private final LocalCluster cluster;
    private final Deployment deployment;
    private final NetworkDirectory network;
    private final Ledger ledger;
    private final ProductionEnvironment environment;
    private final HttpApiClient api;
    private final SigningKey largeMerchant = ClusterExtension.generateKey();
    private final SigningKey smallMerchant = ClusterExtension.generateKey();
    private final Map<SigningKey, Hash> lockIdsByOwner = new HashMap<>();
    private final List<Spend> samples = Collections.synchronizedList(new ArrayList<>());
    private long offset;

    private BackOfficeBenchmark(LocalCluster cluster) throws Exception {
        this.cluster = cluster;
        deployment = cluster.getDeployment();
        network = deployment.readNetworkDirectory();
        ledger = Ledger.connect(network, deployment.readIssuerKey());
        environment = ProductionEnvironment.builder("benchmark", network).build();
        api = new HttpApiClient(deployment);
    }

    public static void main(String[] arguments) throws Exception {
        Topology topology = ClusterExtension.createSmallDefaultTopology()
                .operators(1)
                .committeeSize(1)
                .threshold(1)
                .ledgerPartitions(2)
                .build();
        try (LocalCluster cluster = LocalCluster.create(Path.of(arguments[0]), topology)) {
            cluster.startAll(_ -> {});
            var benchmark = new BackOfficeBenchmark(cluster);
            benchmark.createAccounts();
            for (int index = 1; index < arguments.length; index++) {
                benchmark.addPayments(Long.parseLong(arguments[index]));
                benchmark.measureQueries();
            }
            benchmark.measureIndexing();
        }
        System.exit(0);
    }

    private void createAccounts() {
        for (SigningKey merchant : List.of(largeMerchant, smallMerchant)) {
            ledger.apply(
                    new Operation.RegisterReversalKey(
                            deployment.readReversalKey().getPublicKey()),
                    merchant);
        }
        ledger.apply(new Operation.Issue(largeMerchant.getPublicKey(), 1L << 50), deployment.readIssuerKey());
        long fallbackMillis =
                network.parameters().genesisTimeMillis() + network.parameters().lockLifetimeMillis();
        long height = 0;
        while (lockIdsByOwner.size() < OWNER_COUNT) {
            SigningKey owner = ClusterExtension.generateKey();
            var order = new LockOrder(new LockTerms(owner.getPublicKey(), 0, fallbackMillis), 1L << 40);
            SignedOperation funding = ledger.sign(new Operation.FundLocks(List.of(order)), largeMerchant);
            height = ledger.apply(funding).height();
            NetworkId networkId = network.parameters().networkId();
            lockIdsByOwner.put(
                    owner, funding.getFundedLocks(networkId).getFirst().computeId(networkId));
        }
        ledger.awaitConfirmed(height, ClusterExtension.TIMEOUT);
    }

    private void addPayments(long totalCount) {
        for (; offset * OWNER_COUNT < totalCount; offset += BUNDLE_SIZE) {
            List.copyOf(lockIdsByOwner.keySet()).parallelStream().forEach(this::submitBundle);
        }
        ledger.awaitConfirmed(
                ledger.awaitConfirmed(samples.getLast(), ClusterExtension.TIMEOUT)
                                .height()
                        + 2,
                ClusterExtension.TIMEOUT);
        System.out.println(offset * OWNER_COUNT + " payments");
    }

    private void submitBundle(SigningKey owner) {
        NetworkId networkId = network.parameters().networkId();
        SigningKey operatorKey = deployment.readOperatorKey(0);
        List<Certificate> certificates = new ArrayList<>();
        for (int index = 0; index < BUNDLE_SIZE; index++) {
            var payee = new Payee.Account((index == 0 ? smallMerchant : largeMerchant).getPublicKey());
            var inputs = List.of(new Input(lockIdsByOwner.get(owner), 280 * (offset + index), 280));
            var spend = new Spend(
                    networkId,
                    owner.getPublicKey(),
                    0,
                    inputs,
                    payee,
                    PaymentId.createRandom(index, ThreadLocalRandom.current()));
            certificates.add(
                    new Certificate(spend.sign(owner), List.of(Vote.sign(networkId, spend.id(), operatorKey))));
        }
        environment
                .<CallResult<List<Decision>>>await(
                        done -> new LedgerClient(environment, network).submitCertificates(certificates, done))
                .getOrThrow();
        ledger.apply(new Operation.Refund(certificates.getLast().spend(), 80), largeMerchant);
        samples.add(certificates.getLast().spend());
    }

    private void measureQueries() throws Exception {
        var random = new Random(1);
        measure("lookup by payment_id", () -> {
            for (int index = 0; index < LOOKUP_COUNT; index++) {
                api.getUnchecked(
                        createApiKey(largeMerchant),
                        "/v1/payments/"
                                + samples.get(random.nextInt(samples.size())).paymentId());
            }
            return (long) LOOKUP_COUNT;
        });
        String time = api.getUnchecked(
                        createApiKey(largeMerchant),
                        "/v1/payments/" + samples.get(samples.size() / 2).id())
                .get("ledger_time")
                .asText();
        for (String path : List.of(
                "/v1/payments?limit=100&to=" + time,
                "/v1/events?type=refunded&from=" + time,
                "/v1/settlement",
                "/v1/committees")) {
            measure(path, () -> {
                for (int index = 0; index < 100; index++) {
                    api.getUnchecked(createApiKey(largeMerchant), path);
                }
                return 100L;
            });
        }
        for (SigningKey merchant : List.of(largeMerchant, smallMerchant)) {
            String name = merchant.equals(largeMerchant) ? "large" : "small";
            measure("report row, " + name, () -> {
                try (Stream<String> lines = api.openReport(0, createApiKey(merchant))) {
                    return lines.count();
                }
            });
            measure("event, " + name, () -> countEvents(createApiKey(merchant)));
        }
    }

    /** Deletes the indexes, and waits until the restarted ledger has built them again. */
    private void measureIndexing() throws Exception {
        cluster.stopNodes(deployment.listNodes(Role.LEDGER));
        for (NodeSpec node : deployment.listNodes(Role.LEDGER)) {
            try (var indexes = Files.newDirectoryStream(deployment.getDataDirectory(node), "payment-index-*")) {
                for (Path index : indexes) {
                    Directories.deleteRecursively(index);
                }
            }
        }
        cluster.startAll(_ -> {});
        measure("indexed payment", () -> {
            api.sendRequest(
                            0,
                            createApiKey(largeMerchant),
                            "/v1/payments/" + samples.getFirst().id(),
                            null)
                    .requireSuccess();
            return offset * OWNER_COUNT;
        });
    }

    private long countEvents(String apiKey) throws Exception {
        JsonNode page = api.getUnchecked(apiKey, "/v1/events?limit=1000");
        long count = page.get("events").size();
        while (page.get("has_more").asBoolean()) {
            page = api.getUnchecked(
                    apiKey,
                    "/v1/events?limit=1000&cursor=" + page.get("next_cursor").asText());
            count += page.get("events").size();
        }
        return count;
    }

    private String createApiKey(SigningKey merchant) {
        return new TokenAuthority(deployment.readTokenSecret())
                .issueMerchantCredential(merchant.getPublicKey())
                .toApiKey();
    }

    /** {@code work} returns the number of items that it has read. */
    private void measure(String name, Callable<Long> work) throws Exception {
        long ledgerNanos = sumCpuNanos(cluster, Role.LEDGER);
        long gatewayNanos = sumCpuNanos(cluster, Role.GATEWAY);
        long startNanos = System.nanoTime();
        long count = work.call();
        System.out.printf(
                "  %s: %d items; per item %.1f us, CPU of the ledger %.1f us and of the gateways %.1f us%n",
                name,
                count,
                (System.nanoTime() - startNanos) / 1e3 / count,
                (sumCpuNanos(cluster, Role.LEDGER) - ledgerNanos) / 1e3 / count,
                (sumCpuNanos(cluster, Role.GATEWAY) - gatewayNanos) / 1e3 / count);
    }

    static long sumCpuNanos(LocalCluster cluster, Role role) {
        return cluster.getDeployment().listNodes(role).stream()
                .mapToLong(node -> cluster.findProcess(node)
                        .orElseThrow()
                        .info()
                        .totalCpuDuration()
                        .orElseThrow()
                        .toNanos())
                .sum();
    }
}
