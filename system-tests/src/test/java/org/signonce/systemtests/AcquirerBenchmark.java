package org.signonce.systemtests;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Ledger;
import org.signonce.client.api.AcquirerClient;
import org.signonce.client.api.AcquirerInfo;
import org.signonce.client.api.ApiClient;
import org.signonce.client.api.EventPage;
import org.signonce.client.api.MerchantClient;
import org.signonce.client.api.RegistryChange;
import org.signonce.client.api.RegistryEntry;
import org.signonce.client.api.WebhookRegistry;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Times onboarding, the acquirer's feed and webhooks: {@code AcquirerBenchmark DIRECTORY PAYMENT_COUNT}. It submits certificates of a
 * 1-of-1 committee directly to six ledger partitions. Every merchant has a note, so no lookup of a reference or a tip is skipped.
 */
final class AcquirerBenchmark {
    private static final int MERCHANT_COUNT = 1000;
    private static final int TERMINALS_PER_MERCHANT = 14;
    private static final int PARTITION_COUNT = 6;
    private static final int OWNER_COUNT = 240;
    private static final int BUNDLE_SIZE = 64;

    private final LocalCluster cluster;
    private final Deployment deployment;
    private final NetworkDirectory network;
    private final Ledger ledger;
    private final String apiKey;
    private List<RegistryEntry> merchants = List.of();

    private AcquirerBenchmark(LocalCluster cluster) throws Exception {
        this.cluster = cluster;
        deployment = cluster.getDeployment();
        network = deployment.readNetworkDirectory();
        ledger = Ledger.connect(network, deployment.readIssuerKey());
        apiKey = new TokenAuthority(deployment.readTokenSecret())
                .issueAcquirerKey("benchmark", EnumSet.allOf(AcquirerKey.Scope.class))
                .toApiKey();
    }

    public static void main(String[] arguments) throws Exception {
        Topology topology = ClusterExtension.createSmallDefaultTopology()
                .operators(1)
                .committeeSize(1)
                .threshold(1)
                .ledgerPartitions(PARTITION_COUNT)
                .ledgerMirrors(false)
                .settings(Map.of(Role.GATEWAY, Map.of("webhook_allowed_networks", List.of("127.0.0.1/32"))))
                .build();
        try (LocalCluster cluster = LocalCluster.create(Path.of(arguments[0]), topology)) {
            cluster.startAll(_ -> {});
            var benchmark = new AcquirerBenchmark(cluster);
            benchmark.measure("onboarding over HTTP", benchmark::onboardOverHttp);
            benchmark.measure("onboarding with the command", () -> benchmark.onboardWithCommand(Path.of(arguments[0])));
            String start = benchmark.openClient().readEvents(null, 1).nextCursor();
            long paymentCount = Long.parseLong(arguments[1]);
            long eventCount = benchmark.addPayments(paymentCount);
            // The ledger would otherwise build its index of these payments during a measurement.
            try (ApiClient api = ApiClient.open(
                    benchmark.network, benchmark.merchants.getFirst().apiKey())) {
                new MerchantClient(api).readEvents(null, 1);
            }
            for (int round = 0; round < 4; round++) {
                benchmark.measure("feed, one reader", () -> benchmark.countEvents(null));
                benchmark.measure("feed, one reader for each partition", benchmark::countEventsInParallel);
            }
            benchmark.measureWebhooks(start, eventCount);
        }
        System.exit(0);
    }

    private AcquirerClient openClient() throws IOException {
        return new AcquirerClient(ApiClient.open(network, apiKey));
    }

    private long onboardOverHttp() throws Exception {
        AcquirerClient acquirer = openClient();
        AcquirerInfo info = acquirer.getInfo();
        merchants = acquirer.changeMerchants(
                "merchants",
                Stream.generate(() -> RegistryChange.ofNewMerchant(info, ClusterExtension.generateKey())
                                .setMaxAmount(5_000L))
                        .limit(MERCHANT_COUNT)
                        .toList());
        List<RegistryChange> terminals = merchants.stream()
                .flatMap(merchant -> LongStream.range(0, TERMINALS_PER_MERCHANT)
                        .mapToObj(id -> RegistryChange.ofTerminal(merchant.merchant(), id)
                                .setName("Till " + id)))
                .toList();
        return (long) merchants.size()
                + acquirer.changeTerminals("terminals", terminals).size();
    }

    private long onboardWithCommand(Path directory) throws Exception {
        var text = new StringBuilder("reference,name,max_amount,terminal_id,terminal_name\n");
        for (int index = 0; index < MERCHANT_COUNT * TERMINALS_PER_MERCHANT; index++) {
            text.append("shop-%1$d,Shop %1$d,5000,%2$d,Till %2$d\n"
                    .formatted(index / TERMINALS_PER_MERCHANT, index % TERMINALS_PER_MERCHANT));
        }
        Path file = Files.writeString(directory.resolve("shops.csv"), text);
        Processes.runProcess(
                Path.of("."),
                "./signonce",
                "acquirer",
                "import",
                file,
                "--cluster",
                directory,
                "--key-directory",
                directory.resolve("accounts"),
                "--write",
                directory.resolve("keys.csv"));
        return Files.readAllLines(directory.resolve("keys.csv")).size() - 1L;
    }

    /** Returns the number of payments, which is {@code minCount} rounded up. */
    private long addPayments(long minCount) throws Exception {
        NetworkId networkId = network.parameters().networkId();
        SigningKey funder = ClusterExtension.generateKey();
        ledger.apply(new Operation.Issue(funder.getPublicKey(), 1L << 50), deployment.readIssuerKey());
        long fallbackMillis =
                network.parameters().genesisTimeMillis() + network.parameters().lockLifetimeMillis();
        List<SigningKey> owners = Stream.generate(ClusterExtension::generateKey)
                .limit(OWNER_COUNT)
                .toList();
        SignedOperation funding = ledger.sign(
                new Operation.FundLocks(owners.stream()
                        .map(owner -> new LockOrder(new LockTerms(owner.getPublicKey(), 0, fallbackMillis), 1L << 40))
                        .toList()),
                funder);
        ledger.awaitConfirmed(ledger.apply(funding).height(), ClusterExtension.TIMEOUT);
        SigningKey reversalKey = deployment.readReversalKey();
        merchants.parallelStream()
                .forEach(merchant ->
                        ledger.apply(new Operation.AddNote(merchant.merchant(), Hash.ZERO, "note"), reversalKey));
        List<Lock> locks = funding.getFundedLocks(networkId);
        SigningKey operatorKey = deployment.readOperatorKey(0);
        long roundCount = Math.ceilDiv(minCount, (long) OWNER_COUNT * BUNDLE_SIZE);
        try (var environment =
                ProductionEnvironment.builder("benchmark", network).build()) {
            for (long round = 0; round < roundCount; round++) {
                long offset = round * BUNDLE_SIZE;
                IntStream.range(0, OWNER_COUNT).parallel().forEach(owner -> {
                    List<Certificate> certificates = LongStream.range(offset, offset + BUNDLE_SIZE)
                            .mapToObj(coin -> createSpend(owners.get(owner), locks.get(owner), coin))
                            .map(spend -> new Certificate(
                                    spend.sign(owners.get(owner)),
                                    List.of(Vote.sign(networkId, spend.id(), operatorKey))))
                            .toList();
                    environment
                            .<CallResult<List<Decision>>>await(done ->
                                    new LedgerClient(environment, network).submitCertificates(certificates, done))
                            .getOrThrow();
                });
            }
        }
        return roundCount * OWNER_COUNT * BUNDLE_SIZE;
    }

    /** A few merchants take most of the payments. */
    private Spend createSpend(SigningKey owner, Lock lock, long coin) {
        NetworkId networkId = network.parameters().networkId();
        ThreadLocalRandom random = ThreadLocalRandom.current();
        PublicKey merchant = merchants
                .get((int) (MERCHANT_COUNT * Math.pow(random.nextDouble(), 4)))
                .merchant();
        return new Spend(
                networkId,
                owner.getPublicKey(),
                0,
                List.of(new Input(lock.computeId(networkId), 280 * coin, 280)),
                new Payee.Account(merchant),
                PaymentId.createRandom(random.nextInt(TERMINALS_PER_MERCHANT), random));
    }

    private long countEvents(@Nullable Integer partition) throws Exception {
        AcquirerClient acquirer = openClient();
        long count = 0;
        EventPage page = new EventPage(List.of(), null, true, 0);
        while (page.hasMore()) {
            page = partition == null
                    ? acquirer.readEvents(page.nextCursor(), AcquirerFeedQuery.MAX_LIMIT)
                    : acquirer.readPartitionEvents(partition, page.nextCursor(), AcquirerFeedQuery.MAX_LIMIT);
            count += page.events().size();
        }
        return count;
    }

    private long countEventsInParallel() throws Exception {
        try (ExecutorService readers = Executors.newCachedThreadPool()) {
            long count = 0;
            for (Future<Long> reader : readers.invokeAll(IntStream.range(0, PARTITION_COUNT)
                    .<Callable<Long>>mapToObj(partition -> () -> countEvents(partition))
                    .toList())) {
                count += reader.get();
            }
            return count;
        }
    }

    /** The receiver counts the events of each message, and verifies nothing. */
    private void measureWebhooks(String start, long eventCount) throws Exception {
        var receivedCount = new AtomicLong();
        Pattern eventStart = Pattern.compile("\"event_id\"", Pattern.LITERAL);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 4096);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            try (exchange) {
                String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.ISO_8859_1);
                receivedCount.addAndGet(eventStart.matcher(body).results().count());
                exchange.sendResponseHeaders(204, -1);
            }
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        WebhookRegistry webhooks = openClient().getWebhooks();
        measure("the acquirer's webhook, 10,000 events a message", () -> {
            webhooks.createWebhook("all", url, AcquirerFeedQuery.MAX_LIMIT, start);
            ClusterExtension.waitUntil("all events have arrived", () -> receivedCount.get() >= eventCount);
            return eventCount;
        });
        webhooks.deleteWebhook("all");
        Thread.sleep(2_000);
        for (RegistryEntry merchant : merchants) {
            try (ApiClient api = ApiClient.open(network, merchant.apiKey())) {
                new MerchantClient(api).getWebhooks().createWebhook("orders", url);
            }
        }
        receivedCount.set(0);
        long addedCount = addPayments(eventCount / 4);
        measure("delay of 1,000 merchants' webhooks after the last payment", () -> {
            ClusterExtension.waitUntil("all events have arrived", () -> receivedCount.get() >= addedCount);
            return receivedCount.get();
        });
    }

    /** {@code work} returns the number of its items. */
    private void measure(String name, Callable<Long> work) throws Exception {
        long ledgerNanos = BackOfficeBenchmark.sumCpuNanos(cluster, Role.LEDGER);
        long gatewayNanos = BackOfficeBenchmark.sumCpuNanos(cluster, Role.GATEWAY);
        long startNanos = System.nanoTime();
        long count = work.call();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "%s: %d items in %.1f s, %.0f a second; CPU for each %.1f us on the ledger and %.1f us on the gateways%n",
                name,
                count,
                seconds,
                count / seconds,
                (BackOfficeBenchmark.sumCpuNanos(cluster, Role.LEDGER) - ledgerNanos) / 1e3 / count,
                (BackOfficeBenchmark.sumCpuNanos(cluster, Role.GATEWAY) - gatewayNanos) / 1e3 / count);
    }
}
