package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.HttpApiClient.createSubmission;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.TapOutcome;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.systemtests.HttpApiClient.Reply;
import org.signonce.testkit.ledger.FundedLocks;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;

/**
 * Terminals of one merchant that follow the integration guide over HTTP. Their taps go into the history, and at the end
 * the merchant's report and payment list must show the price of each tap that was accepted and not refunded, and no more.
 */
final class HttpClients implements Scenario {
    private static final int TERMINAL_COUNT = 16;
    private static final int MIN_TAPS_PER_TERMINAL = 5;
    private static final long LOCK_AMOUNT = 1_000_000_000;
    private static final int[] TAP_TIMEOUTS_MILLIS = {1, 10, 300, 300, 300, 10_000};
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

    private final SigningKey merchantKey = ClusterExtension.generateKey();
    private final List<HttpTerminal> terminals = new ArrayList<>();
    private final List<RunContext.RunningTask> tasks = new ArrayList<>();
    private final Map<String, Long> expectedAmountsBySpendId = new ConcurrentHashMap<>();
    private RunContext context;
    private NetworkParameters parameters;
    private HistoryWriter history;
    private HttpApiClient api;
    private String apiKey;
    private volatile boolean isStopping;

    @Override
    public void prepare(RunContext runContext) throws Exception {
        context = runContext;
        parameters = context.getDirectory().parameters();
        history = context.createHistoryWriter("http");
        Deployment deployment = context.getCluster().getDeployment();
        api = new HttpApiClient(deployment);
        apiKey = TokenFiles.ofAcquirer(deployment)
                .readAuthority()
                .issueMerchantCredential(merchantKey.getPublicKey())
                .toApiKey();
        var registration =
                new Operation.RegisterReversalKey(deployment.readReversalKey().getPublicKey());
        context.getLedger().submitOperations(List.of(context.getLedger().signOperation(registration, merchantKey)));

        List<SigningKey> owners = Stream.generate(ClusterExtension::generateKey)
                .limit(TERMINAL_COUNT)
                .toList();
        long fallbackTimeMillis = parameters.genesisTimeMillis() + parameters.lockLifetimeMillis();
        int committeeCount = context.getDirectory().committees().size();
        FundedLocks locks = context.getFunder()
                .fundLocks(
                        TERMINAL_COUNT,
                        index -> new LockOrder(
                                new LockTerms(
                                        owners.get(index).getPublicKey(), index % committeeCount, fallbackTimeMillis),
                                LOCK_AMOUNT));
        var seeds = new SplittableRandom(context.getWorkload().seed());
        for (int index = 0; index < TERMINAL_COUNT; index++) {
            terminals.add(new HttpTerminal(index, owners.get(index), locks.createProvenLock(index), seeds.split()));
        }
    }

    @Override
    public void start() {
        terminals.forEach(terminal -> tasks.add(context.startTask(terminal::runTaps)));
    }

    @Override
    public void stop() throws InterruptedException {
        isStopping = true;
        for (RunContext.RunningTask task : tasks) {
            task.await();
        }
    }

    @Override
    public void finish() throws Exception {
        try (HttpApiClient _ = api) {
            Map<String, Long> amountsBySpendId = new HashMap<>();
            List<String> creditedIds = new ArrayList<>();
            for (Map<String, String> row : api.readReport(0, apiKey, "")) {
                amountsBySpendId.merge(row.get("reference"), Long.parseLong(row.get("amount")), Long::sum);
                if ("payment".equals(row.get("type"))) {
                    creditedIds.add(row.get("reference"));
                }
            }
            amountsBySpendId.values().removeIf(amount -> amount == 0);
            assertThat(amountsBySpendId).isEqualTo(expectedAmountsBySpendId);
            assertThat(api.listPayments(1, apiKey, 100).stream()
                            .map(payment -> payment.get("spend_id").asText()))
                    .isEqualTo(creditedIds);
        }
    }

    /** One terminal, and the one wallet that pays at it. */
    private final class HttpTerminal {
        private final long terminalId;
        private final SigningKey owner;
        private final ProvenLock lock;
        private final SplittableRandom random;
        private final List<RunContext.RunningTask> followUps = new ArrayList<>();
        private long nextOffset;

        HttpTerminal(long terminalId, SigningKey owner, ProvenLock lock, SplittableRandom random) {
            this.terminalId = terminalId;
            this.owner = owner;
            this.lock = lock;
            this.random = random;
        }

        void runTaps() throws Exception {
            for (int tapCount = 0; tapCount < MIN_TAPS_PER_TERMINAL || !isStopping; tapCount++) {
                Payment payment = signPayment(random.nextLong(100, 900));
                long sendTimeMillis = System.currentTimeMillis();
                String id = submitUntilTimeout(payment, drawTimeoutMillis());
                TapOutcome outcome = id.isEmpty() ? TapOutcome.TIMED_OUT : TapOutcome.ACCEPTED;
                context.getCounters().increment(id.isEmpty() ? "http.failed" : "http.accepted");
                history.recordHonestTap(
                        payment.spend().encode(),
                        payment.spend().amount(),
                        outcome,
                        sendTimeMillis,
                        System.currentTimeMillis());
                if (id.isEmpty()) {
                    followUps.add(context.startTask(() -> reversePayment(payment)));
                } else if (random.nextInt(20) == 0) {
                    followUps.add(context.startTask(() -> refundPayment(payment.spend(), id)));
                } else {
                    expectedAmountsBySpendId.put(
                            payment.id().toString(), payment.spend().amount());
                }
                Thread.sleep(random.nextInt(200));
            }
            for (RunContext.RunningTask followUp : followUps) {
                followUp.await();
            }
        }

        private int drawTimeoutMillis() {
            return TAP_TIMEOUTS_MILLIS[random.nextInt(TAP_TIMEOUTS_MILLIS.length)];
        }

        private Payment signPayment(long amount) {
            var spend = new Spend(
                    parameters.networkId(),
                    owner.getPublicKey(),
                    lock.lock().committeeId(),
                    List.of(new Input(lock.lock().computeId(parameters.networkId()), nextOffset, amount)),
                    new Payee.Account(merchantKey.getPublicKey()),
                    PaymentId.createRandom(terminalId, random));
            nextOffset += amount;
            return new Payment(spend.sign(owner), List.of(lock));
        }

        /** Returns the accepted payment's {@code id}, or the empty string. An honest payment has no final refusal. */
        private String submitUntilTimeout(Payment payment, int timeoutMillis) throws InterruptedException {
            long deadlineNanos =
                    System.nanoTime() + Duration.ofMillis(timeoutMillis).toNanos();
            Map<String, Object> submission = createSubmission(payment);
            boolean isBatch = random.nextInt(4) == 0;
            for (long nanos; (nanos = deadlineNanos - System.nanoTime()) > 0; Thread.sleep(20)) {
                // Drawn again, so that either the gateway or the terminal gives up first.
                submission.put("timeout_millis", drawTimeoutMillis());
                try {
                    JsonNode body = api.postOnce(
                                    random.nextInt(api.getGatewayCount()),
                                    apiKey,
                                    isBatch ? "/v1/payment-batches" : "/v1/payments",
                                    isBatch ? Map.of("payments", List.of(submission, submission)) : submission,
                                    Duration.ofNanos(nanos))
                            .parseBody();
                    if (body.findValue("id") != null) {
                        return body.findValue("id").asText();
                    }
                    assertThat(body.findValuesAsText("retryable"))
                            .as("%s", body)
                            .containsOnly("true");
                } catch (IOException noResponse) {
                    context.getCounters().increment("http.unanswered_submissions");
                }
            }
            return "";
        }
    }

    private void reversePayment(Payment payment) throws Exception {
        JsonNode answer = postUntilSuccess(
                "/v1/reversals",
                HttpApiClient.createReversal(payment, payment.spend().paymentId()));
        context.getCounters().increment("http." + answer.get("status").asText());
        history.recordReversalReceipt(payment.spend().encode(), 0);
    }

    private void refundPayment(Spend spend, String id) throws Exception {
        for (int repetition = 0; repetition < 2; repetition++) {
            postUntilSuccess(
                    "/v1/payments/" + id + "/refunds", Map.of("refund_id", "return", "amount", spend.amount()));
        }
        context.getCounters().increment("http.refunds");
        history.recordRefund(spend.encode(), true);
    }

    private JsonNode postUntilSuccess(String path, Object body) throws Exception {
        var random = new SplittableRandom();
        var lastReply = new AtomicReference<Reply>();
        ClusterExtension.waitUntil(path + " succeeds", () -> {
            try {
                lastReply.set(api.postOnce(random.nextInt(api.getGatewayCount()), apiKey, path, body, CALL_TIMEOUT));
                return !lastReply.get().parseBody().at("/error/retryable").asBoolean();
            } catch (IOException noResponse) {
                return false;
            }
        });
        return lastReply.get().requireSuccess();
    }
}
