package org.signonce.testkit.load;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.SenderKind;
import org.signonce.checker.history.TapOutcome;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.testkit.ledger.FundedLocks;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;

/**
 * An abusive client: one authenticated terminal that floods the gateways and ignores their refusals. Each payment is
 * new and has a real lock but the signature of another message, so only a verification reveals that it is invalid.
 */
public final class FloodingTerminal implements Scenario {
    private static final Duration SEND_INTERVAL = Duration.ofMillis(10);
    private static final int TIMEOUT_MILLIS = 1_000;
    private static final long TERMINAL_ID = 1L << 40;

    private @Nullable Sender sender;

    @Override
    public void prepare(RunContext context) throws InterruptedException {
        var keys = WalletKeys.generate(context.getDirectory(), 1);
        long fallbackTimeMillis = context.getLedger().fetchTimeMillis()
                + context.getWorkload().traffic().lockLifetimeMillis();
        var order = new LockOrder(new LockTerms(keys.getPublicKey(0), keys.getCommitteeId(0), fallbackTimeMillis), 1);
        sender = new Sender(
                context,
                context.getFunder().fundLocks(1, _ -> order),
                keys.deriveSigningKey(0).sign(Hash.ZERO));
    }

    @Override
    public void start() {
        Objects.requireNonNull(sender).startSending();
    }

    @Override
    public void stop() {
        Objects.requireNonNull(sender).isStopped = true;
    }

    private static final class Sender {
        private final RunContext context;
        private final Environment environment;
        private final GatewayClient client;
        private final HistoryWriter history;
        private final GatewayCredential credential;
        private final ProvenLock lock;
        private final Input input;
        private final Signature signature;
        private long startMillis;
        private long sentCount;
        volatile boolean isStopped;

        Sender(RunContext context, FundedLocks locks, Signature signature) {
            this.context = context;
            this.environment = context.createEnvironment("flood");
            this.client = new GatewayClient(environment);
            this.history = context.createHistoryWriter("flood");
            // The least popular merchant, so that hardly any honest tap shares its allowance.
            this.credential = context.getMerchants()
                    .issueTerminalCredential(context.getMerchants().getCount() - 1, TERMINAL_ID);
            this.lock = locks.createProvenLock(0);
            this.input = new Input(locks.getLockId(0), 0, 1);
            this.signature = signature;
        }

        void startSending() {
            environment.execute(() -> {
                startMillis = environment.getMonotonicMillis();
                sendDueRequests();
            });
        }

        private void sendDueRequests() {
            if (isStopped) {
                return;
            }
            double elapsedSeconds = (environment.getMonotonicMillis() - startMillis) / 1_000.0;
            double ratePerSecond = context.getWorkload().traffic().floodRatePerSecond()
                    / context.getShare().count();
            long dueCount = (long) (elapsedSeconds * ratePerSecond) - sentCount;
            sentCount += dueCount;
            // After a stall, at most a tenth of a second is made up for.
            List<PaymentRequest> requests = Stream.generate(this::createRequest)
                    .limit(Math.min(dueCount, 1 + (long) (ratePerSecond / 10)))
                    .toList();
            if (!requests.isEmpty()) {
                sendRequests(requests);
            }
            environment.schedule(SEND_INTERVAL, this::sendDueRequests);
        }

        private void sendRequests(List<PaymentRequest> requests) {
            int groupIndex = context.getDirectory()
                    .getGatewayGroupIndex(requests.getFirst().payment().spend().partitionKey());
            List<Endpoint> gateways =
                    context.getDirectory().gatewayGroups().get(groupIndex).members();
            context.getCounters().add("flood_requests", requests.size());
            client.submitPayments(
                    gateways.get(environment.getRandom().nextInt(gateways.size())), requests, (index, outcome) -> {
                        if (outcome.refusal() == RefusalCode.OVERLOADED) {
                            context.getCounters().increment("flood_requests_refused_unverified");
                        }
                        if (outcome.isAccepted()) {
                            byte[] spend = requests.get(index).payment().spend().encode();
                            history.recordTap(
                                    spend, 1, SenderKind.INVALID, TapOutcome.ACCEPTED, 0, environment.getWallMillis());
                        }
                    });
        }

        private PaymentRequest createRequest() {
            var spend = new Spend(
                    context.getDirectory().parameters().networkId(),
                    lock.lock().owner(),
                    lock.lock().committeeId(),
                    List.of(input),
                    new Payee.Account(credential.merchant()),
                    PaymentId.createRandom(TERMINAL_ID, environment.getRandom()));
            var payment = new Payment(new SignedSpend(spend, signature), List.of(lock));
            return PaymentRequest.ofTerminal(credential, payment, 1, TIMEOUT_MILLIS);
        }
    }
}
