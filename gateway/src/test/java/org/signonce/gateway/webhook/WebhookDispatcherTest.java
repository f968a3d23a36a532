package org.signonce.gateway.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.gateway.feed.EncodedEvent;
import org.signonce.gateway.feed.EventCursor;
import org.signonce.gateway.feed.EventSource;
import org.signonce.gateway.table.VersionedTable;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** Runs the dispatcher against a list of events and scripted endpoints, in virtual time. */
class WebhookDispatcherTest {
    private static final int PARTITION_COUNT = 2;

    private final TestNetwork keys = new TestNetwork(1);
    private final LedgerRouting routing = new LedgerRouting(new NetworkDirectory(
            keys.parameters,
            List.of(),
            List.of(),
            List.of(keys.committee),
            IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index ->
                            new NetworkDirectory.LedgerPartition(Endpoint.parse("ledger@ledger-" + index + ":1"), null))
                    .toList(),
            List.of(),
            List.of()));
    private final List<PublicKey> merchants =
            Stream.generate(() -> keys.createKey().getPublicKey()).limit(4).toList();
    /** The index of an event in its partition is its height minus 1. */
    private final List<List<EncodedEvent>> partitions = List.of(new ArrayList<>(), new ArrayList<>());

    private final Map<String, List<EncodedEvent>> receivedById = new HashMap<>();
    private final Map<String, List<Long>> attemptMillisById = new HashMap<>();
    private final Map<String, Duration> latenciesById = new HashMap<>();
    private Predicate<Webhook> isFailing = _ -> false;
    private double readFailureRatio;
    private int merchantReadCount;
    private Simulation simulation;
    private SimulatedMachine machine;
    private WebhookStore store;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void everyEventArrivesInOrderThroughFailuresAndRestarts(long seed) {
        startGateway(seed);
        var random = new SplittableRandom(seed);
        addWebhook(null, "all");
        merchants.forEach(merchant -> addWebhook(merchant, "shop" + merchants.indexOf(merchant)));
        latenciesById.put("shop0", Duration.ofSeconds(1));
        isFailing = _ -> random.nextInt(20) == 0;
        readFailureRatio = 0.1;

        for (int step = 0; step < 40; step++) {
            // A burst exceeds a page and a queue.
            appendEvents(random.nextInt(10) == 0 ? 12_000 : random.nextInt(30), random);
            simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
            if (random.nextInt(8) == 0) {
                machine.losePower();
                bootGateway();
            }
        }
        simulation.runFor(Duration.ofMinutes(30));

        for (Webhook webhook : store.listAllWebhooks()) {
            List<EncodedEvent> received =
                    receivedById.get(webhook.id()).stream().distinct().toList();
            for (List<EncodedEvent> partition : partitions) {
                assertThat(received.stream()
                                .filter(event -> event.partition()
                                        == partition.getFirst().partition())
                                .toList())
                        .as(webhook.id())
                        .isEqualTo(partition.stream()
                                .filter(event -> webhook.merchant() == null
                                        || event.merchant().equals(webhook.merchant()))
                                .toList());
            }
        }
        receivedById.clear();
        machine.losePower();
        bootGateway();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(receivedById).isEmpty();
    }

    @Test
    void deadAndSlowEndpointsDelayNobodyAndHealthyOnesShareOneReader() {
        startGateway(1);
        merchants.forEach(merchant -> addWebhook(merchant, "shop" + merchants.indexOf(merchant)));
        isFailing = webhook -> webhook.id().equals("shop0");
        latenciesById.put("shop1", Duration.ofSeconds(14));
        var random = new SplittableRandom(1);
        simulation.runFor(Duration.ofSeconds(2));

        for (int second = 0; second < 1200; second++) {
            appendEvents(40, random);
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(receivedById.get("shop2")).hasSize((int) partitions.stream()
                    .flatMap(List::stream)
                    .filter(event -> event.merchant().equals(merchants.get(2)))
                    .count());
        }

        assertThat(merchantReadCount).as("only the slow endpoint reads alone").isLessThan(10);
        List<Long> attempts = attemptMillisById.get("shop0");
        assertThat(attempts.get(1) - attempts.get(0)).isBetween(500L, 1_100L);
        assertThat(attempts.getLast() - attempts.get(attempts.size() - 2)).isBetween(150_000L, 301_000L);
        assertThat(store.getProgress(store.findWebhook(merchants.getFirst(), "shop0"))
                        .failureCount())
                .isGreaterThan(8);
    }

    @Test
    void idleWebhooksNeedNoReadsOfTheirOwnAfterATakeover() {
        startGateway(1);
        for (int index = 0; index < 200; index++) {
            addWebhook(keys.createKey().getPublicKey(), "idle");
        }
        addWebhook(merchants.getFirst(), "shop");
        simulation.runFor(Duration.ofSeconds(35));
        machine.losePower();
        appendEvents(40, new SplittableRandom(1));
        merchantReadCount = 0;

        bootGateway();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(merchantReadCount).isZero();
        assertThat(receivedById.get("shop"))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(partitions.stream()
                        .flatMap(List::stream)
                        .filter(event -> event.merchant().equals(merchants.getFirst()))
                        .toList());
    }

    @Test
    void deletedWebhookGetsNoFurtherAttempt() {
        startGateway(1);
        addWebhook(null, "all");
        isFailing = _ -> true;
        appendEvents(1, new SplittableRandom(1));
        simulation.runFor(Duration.ofSeconds(5));

        store.deleteWebhook(store.findWebhook(null, "all"));
        simulation.runFor(Duration.ofSeconds(1));
        attemptMillisById.clear();
        simulation.runFor(Duration.ofMinutes(10));

        assertThat(attemptMillisById).isEmpty();
    }

    /** The example of the specification's reference libraries. */
    @Test
    void signatureMatchesThePublishedVector() {
        byte[] secret = Base64.getDecoder().decode("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw");
        assertThat(WebhookSignature.formatSecret(secret)).isEqualTo("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw");
        assertThat(WebhookSignature.signMessage(
                        secret, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, "{\"test\": 2432232314}".getBytes(UTF_8)))
                .isEqualTo("v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }

    private void startGateway(long seed) {
        simulation = new Simulation(seed, keys.networkId);
        machine = simulation.addMachine(Endpoint.parse("acquirer@gateway:1"));
        bootGateway();
    }

    private void bootGateway() {
        Environment environment = machine.boot();
        store = new WebhookStore(new VersionedTable(environment, keys.networkId), routing);
        WebhookSender sender = (webhook, events, callback) -> {
            attemptMillisById
                    .computeIfAbsent(webhook.id(), _ -> new ArrayList<>())
                    .add(simulation.getNowNanos() / 1_000_000);
            assertThat(events).hasSizeBetween(1, webhook.maxBatchSize());
            environment.schedule(latenciesById.getOrDefault(webhook.id(), Duration.ofMillis(10)), () -> {
                boolean hasFailed = isFailing.test(webhook);
                if (!hasFailed) {
                    receivedById
                            .computeIfAbsent(webhook.id(), _ -> new ArrayList<>())
                            .addAll(events);
                }
                callback.accept(hasFailed ? Optional.of("HTTP status 500") : Optional.empty());
            });
        };
        new WebhookDispatcher(
                        environment,
                        store,
                        new ListSource(environment),
                        sender,
                        /* batchIntervalMillis= */ 1_000,
                        _ -> true)
                .pollPeriodically();
    }

    private void addWebhook(@Nullable PublicKey merchant, String id) {
        store.addWebhook(new Webhook(
                merchant, id, URI.create("https://receiver.invalid/"), 50, EventCursor.createStartOfBatch(routing, 1)));
        simulation.runFor(Duration.ofMillis(50));
    }

    private void appendEvents(int count, RandomGenerator random) {
        for (int index = 0; index < count; index++) {
            int partition = random.nextInt(PARTITION_COUNT);
            partitions
                    .get(partition)
                    .add(new EncodedEvent(
                            merchants.get(random.nextInt(merchants.size())),
                            partition,
                            getEnd(partition),
                            new byte[0]));
        }
    }

    private PaymentEvent.Position getEnd(int partition) {
        return PaymentEvent.Position.createStartOfBatch(
                partitions.get(partition).size() + 1L);
    }

    private final class ListSource implements EventSource {
        private final Environment environment;

        ListSource(Environment environment) {
            this.environment = environment;
        }

        @Override
        public void readMerchantEvents(PublicKey merchant, Query query, Consumer<CallResult<Page>> callback) {
            merchantReadCount++;
            readAcquirerEvents(List.of(merchant), null, query, callback);
        }

        @Override
        public void readAcquirerEvents(
                List<PublicKey> selected,
                @Nullable Integer onlyPartition,
                Query query,
                Consumer<CallResult<Page>> callback) {
            List<EncodedEvent> events = new ArrayList<>();
            List<PaymentEvent.Position> next = new ArrayList<>();
            boolean hasMore = false;
            for (List<EncodedEvent> partition : partitions) {
                int index = (int) query.start().positions().get(next.size()).height() - 1;
                for (int count = 0; index < partition.size() && count < query.limit() / PARTITION_COUNT; index++) {
                    if (selected.isEmpty()
                            || selected.contains(partition.get(index).merchant())) {
                        events.add(partition.get(index));
                        count++;
                    }
                }
                hasMore |= index < partition.size();
                next.add(PaymentEvent.Position.createStartOfBatch(index + 1L));
            }
            sendResult(new Page(events, new EventCursor(next), hasMore), callback);
        }

        @Override
        public void findRecentCursor(Consumer<CallResult<EventCursor>> callback) {
            sendResult(new EventCursor(List.of(getEnd(0), getEnd(1))), callback);
        }

        private <R> void sendResult(R value, Consumer<CallResult<R>> callback) {
            environment.schedule(
                    Duration.ofMillis(20),
                    () -> callback.accept(
                            environment.getRandom().nextDouble() < readFailureRatio
                                    ? new CallResult.Failure<>(ErrorCode.UNAVAILABLE, "the ledger is down")
                                    : new CallResult.Success<>(value)));
        }
    }
}
