package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Compares the gateways' CPU time per accepted payment over HTTP and over the binary protocol, with equal connections,
 * request sizes and pacing. It runs only when named; journal/decisions/http-api.md has the command.
 */
class HttpApiBenchmark {
    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    private static final int LOCK_COUNT = 1000;
    private static final long LOCK_AMOUNT = 1_000_000;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(80);
    private static final int REQUESTS_PER_CONNECTION = 75;
    private static final int ROUND_COUNT = 5;
    private static final Pattern CONTENT_LENGTH = Pattern.compile("content-length: ([0-9]+)");
    private static final Pattern ACCEPTED = Pattern.compile("\"accepted\"");

    private final SecureRandom random = new SecureRandom();
    private final NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
    private final NodeSpec gateway =
            CLUSTER.getDeployment().listNodes(Role.GATEWAY).getFirst();
    private final GatewayCredential credential = new TokenAuthority(
                    CLUSTER.getDeployment().readTokenSecret())
            .issueMerchantCredential(CLUSTER.createMerchant().getPublicKey());
    private final List<SigningKey> ownerKeys =
            Stream.generate(ClusterExtension::generateKey).limit(LOCK_COUNT).toList();
    private final List<ProvenLock> locks = new ArrayList<>();
    private final long[] nextOffsets = new long[LOCK_COUNT];

    /** One open connection. */
    private interface Sender {
        /** Returns the number of accepted payments. */
        long sendPayments(List<Payment> payments) throws IOException;
    }

    @Test
    void compareCpuPerPayment() throws Exception {
        fundLocks();
        compareProtocols(10, 100);
        compareProtocols(200, 1);
    }

    private void compareProtocols(int connectionCount, int batchSize) throws Exception {
        List<Sender> httpSenders = new ArrayList<>();
        List<Sender> binarySenders = new ArrayList<>();
        for (int index = 0; index < connectionCount; index++) {
            binarySenders.add(connectBinary());
            httpSenders.add(connectHttp());
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            measureCpu("http", httpSenders, batchSize);
            measureCpu("binary", binarySenders, batchSize);
        }
    }

    private void measureCpu(String protocol, List<Sender> senders, int batchSize) throws Exception {
        long startNanos = System.nanoTime();
        Duration initialCpu = getGatewayCpu();
        List<Callable<Long>> loops = IntStream.range(0, senders.size())
                .<Callable<Long>>mapToObj(index -> () -> runConnection(
                        senders.get(index),
                        index * batchSize,
                        batchSize,
                        startNanos + REQUEST_INTERVAL.toNanos() * index / senders.size()))
                .toList();
        long acceptedCount = 0;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Long> loop : threads.invokeAll(loops)) {
                acceptedCount += loop.get();
            }
        }
        assertThat(acceptedCount).isPositive();
        System.out.printf(
                "protocol=%s connections=%d batch_size=%d accepted=%d/%d rate=%.0f gateway_cpu_micros=%.1f%n",
                protocol,
                senders.size(),
                batchSize,
                acceptedCount,
                senders.size() * batchSize * REQUESTS_PER_CONNECTION,
                acceptedCount * 1e9 / (System.nanoTime() - startNanos),
                getGatewayCpu().minus(initialCpu).toNanos() / 1e3 / acceptedCount);
    }

    private long runConnection(Sender sender, int firstLockIndex, int batchSize, long startNanos) throws Exception {
        long acceptedCount = 0;
        for (int request = 0; request < REQUESTS_PER_CONNECTION; request++) {
            List<Payment> payments = IntStream.range(firstLockIndex, firstLockIndex + batchSize)
                    .mapToObj(this::signPayment)
                    .toList();
            TimeUnit.NANOSECONDS.sleep(startNanos + request * REQUEST_INTERVAL.toNanos() - System.nanoTime());
            acceptedCount += sender.sendPayments(payments);
        }
        return acceptedCount;
    }

    private Sender connectBinary() {
        ProductionEnvironment environment = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("terminal", CLUSTER.getNetwork()).build());
        return payments -> {
            List<PaymentRequest> requests = payments.stream()
                    .map(payment -> PaymentRequest.ofTerminal(credential, payment, 1, 5_000))
                    .toList();
            long acceptedCount = 0;
            while (!requests.isEmpty()) {
                List<PaymentRequest> sent = requests;
                List<PaymentOutcome> outcomes = environment
                        .<CallResult<List<PaymentOutcome>>>await(done -> environment
                                .getNetwork()
                                .call(
                                        gateway.toEndpoint(),
                                        GatewayMethods.SUBMIT_PAYMENTS,
                                        sent,
                                        ClusterExtension.TAP_TIMEOUT,
                                        done))
                        .getOrThrow();
                acceptedCount +=
                        outcomes.stream().filter(PaymentOutcome::isAccepted).count();
                requests = IntStream.range(0, sent.size())
                        .filter(index -> outcomes.get(index).equals(PaymentOutcome.IN_PROGRESS))
                        .mapToObj(sent::get)
                        .toList();
            }
            return acceptedCount;
        };
    }

    private Sender connectHttp() throws Exception {
        Socket socket = CLUSTER.closeAfterTest(HttpApiClient.createTlsContext(CLUSTER.getDeployment())
                .getSocketFactory()
                .createSocket(gateway.host(), gateway.servicePort()));
        socket.setTcpNoDelay(true);
        InputStream input = new BufferedInputStream(socket.getInputStream());
        Sender sender = payments -> {
            var items = payments.stream().map(HttpApiClient::createSubmission).toList();
            String body = Json.getMapper()
                    .writeValueAsString(items.size() == 1 ? items.getFirst() : Map.of("payments", items));
            String head =
                    "POST %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
                            .formatted(
                                    items.size() == 1 ? "/v1/payments" : "/v1/payment-batches",
                                    gateway.host(),
                                    credential.toApiKey(),
                                    body.length());
            socket.getOutputStream().write((head + body).getBytes(StandardCharsets.US_ASCII));
            return ACCEPTED.matcher(readResponseBody(input)).results().count();
        };
        // The gateway closes a connection that does not send a request soon.
        sender.sendPayments(List.of(signPayment(0)));
        return sender;
    }

    private static String readResponseBody(InputStream input) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            head.append((char) input.readNBytes(1)[0]);
        }
        int length = Integer.parseInt(
                CONTENT_LENGTH.matcher(head).results().findFirst().orElseThrow().group(1));
        return new String(input.readNBytes(length), StandardCharsets.UTF_8);
    }

    private Payment signPayment(int lockIndex) {
        Lock lock = locks.get(lockIndex).lock();
        var spend = new Spend(
                networkId,
                lock.owner(),
                lock.committeeId(),
                List.of(new Input(lock.computeId(networkId), nextOffsets[lockIndex]++, 1)),
                new Payee.Account(credential.merchant()),
                PaymentId.createRandom(1, random));
        return new Payment(spend.sign(ownerKeys.get(lockIndex)), List.of(locks.get(lockIndex)));
    }

    private void fundLocks() {
        int committeeId = CLUSTER.getNetwork().committees().getFirst().id();
        long fallbackTimeMillis =
                System.currentTimeMillis() + Duration.ofDays(10).toMillis();
        List<LockOrder> orders = ownerKeys.stream()
                .map(key ->
                        new LockOrder(new LockTerms(key.getPublicKey(), committeeId, fallbackTimeMillis), LOCK_AMOUNT))
                .toList();
        CLUSTER.issueFunds(ownerKeys.getFirst().getPublicKey(), LOCK_COUNT * LOCK_AMOUNT);
        SignedOperation funding = CLUSTER.getLedger().sign(new Operation.FundLocks(orders), ownerKeys.getFirst());
        CLUSTER.getLedger().awaitConfirmed(CLUSTER.getLedger().submit(funding).height(), ClusterExtension.TIMEOUT);
        ProductionEnvironment environment = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("funder", CLUSTER.getNetwork()).build());
        var ledger = new LedgerClient(environment, CLUSTER.getNetwork())
                .setReaderKey(CLUSTER.getDeployment()::readIssuerKey);
        for (Lock lock : funding.getFundedLocks(networkId)) {
            LockStatus status = environment
                    .<CallResult<LockStatus>>await(
                            done -> ledger.getLock(committeeId, lock.owner(), lock.computeId(networkId), done))
                    .getOrThrow();
            locks.add(new ProvenLock(lock, Objects.requireNonNull(status.proof())));
        }
    }

    /** Returns the CPU time of the gateway that takes the payments, without its peers, whose work is equal in both cases. */
    private Duration getGatewayCpu() {
        return CLUSTER.getCluster()
                .findProcess(gateway)
                .orElseThrow()
                .info()
                .totalCpuDuration()
                .orElseThrow();
    }
}
