package org.signonce.testkit.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.signonce.client.Invoice;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.testkit.workload.WorkloadFile;

/** A load thread, a wallet, and one gateway on loopback that records requests and accepts payments if told to. */
final class TerminalFixture implements TerminalListener, AutoCloseable {
    static final Duration LONG_TIMEOUT = Duration.ofSeconds(50);

    final ProductionEnvironment thread;
    final TerminalContext context;
    final SharedLog log;
    final GatewayCredential credential;
    final BlockingQueue<List<PaymentRequest>> submissions = new LinkedBlockingQueue<>();
    final BlockingQueue<Payment> sentPayments = new LinkedBlockingQueue<>();
    final BlockingQueue<SignedSpend> finishedReversals = new LinkedBlockingQueue<>();
    final BlockingQueue<TapResult> results = new LinkedBlockingQueue<>();
    final Set<Long> connectionIds = ConcurrentHashMap.newKeySet();
    final AtomicInteger requestCount = new AtomicInteger();
    final Map<Endpoint, Duration> roundTrips = new ConcurrentHashMap<>();
    final Endpoint endpoint;
    volatile boolean answersPayments = true;

    private final TestNetwork network = new TestNetwork(1);
    private final SigningKey owner = network.createKey();
    private final ProvenLock lock = network.createLock(owner, 1_000);
    private final ProductionEnvironment gateway;

    TerminalFixture(Path dataDirectory) {
        CertificateAuthority authority = CertificateAuthority.generate("acquirer");
        gateway = ProductionEnvironment.builder("gateway", network.networkId)
                .setIdentity(authority.issue("gateway"))
                .build();
        gateway.runOnLoop(this::registerMethods);
        endpoint = new Endpoint("acquirer", "127.0.0.1", gateway.listen("127.0.0.1", 0));
        thread = ProductionEnvironment.builder("thread", network.networkId)
                .trustOrganization("acquirer", authority.getCertificatePem())
                .createDataDirectory(dataDirectory)
                .build();
        var directory = new NetworkDirectory(
                network.parameters,
                List.of(),
                List.of(),
                List.of(network.committee),
                List.of(new NetworkDirectory.LedgerPartition(Endpoint.parse("ledger@127.0.0.1:1"), null)),
                List.of(new NetworkDirectory.GatewayGroup(List.of(endpoint))),
                List.of());
        String workload = "{\"traffic\": {\"terminals\": {\"count\": 2, \"restart_delay_millis\": 10}}}";
        context = new TerminalContext(
                thread,
                directory,
                WorkloadFile.parse("test", workload, WorkloadFile.Overrides.NONE)
                        .traffic(),
                this,
                roundTrips);
        log = thread.callOnLoop(() -> new SharedLog(thread));
        credential = new GatewayCredential(network.createKey().getPublicKey(), 7, Hash.ZERO);
    }

    static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
        T value = queue.poll(LONG_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(value).as("the next event").isNotNull();
        return value;
    }

    /** Runs on the load thread, and returns the action that aborts the tap. */
    Runnable submitTap(LoadTerminal terminal, Duration timeout) {
        return terminal.submitTap(280, this::signPayment, timeout, (_, result) -> results.add(result));
    }

    @Override
    public void onSent(GatewayCredential sender, Payment payment) {
        sentPayments.add(payment);
    }

    @Override
    public void onRequestsSent(int count) {
        requestCount.addAndGet(count);
    }

    @Override
    public void onReversalFinished(SignedSpend signedSpend, boolean isReversed) {
        finishedReversals.add(signedSpend);
    }

    @Override
    public void countEvent(String counterName) {}

    @Override
    public void close() {
        assertThat(thread.isStopped()).as("whether the load thread has halted").isFalse();
        thread.close();
        gateway.close();
    }

    private Payment signPayment(Invoice invoice) {
        var input = new Input(lock.lock().computeId(network.networkId), 0, invoice.amount());
        var spend = new Spend(
                network.networkId,
                owner.getPublicKey(),
                0,
                List.of(input),
                new Payee.Account(invoice.merchant()),
                invoice.paymentId());
        return new Payment(spend.sign(owner), List.of(lock));
    }

    private void registerMethods() {
        // A terminal probes a gateway with an empty list.
        gateway.getNetwork()
                .register(GatewayMethods.SUBMIT_PAYMENTS, (_, _, responder) -> responder.respond(List.of()));
        gateway.getNetwork().register(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE, (caller, payments, responder) -> {
            List<PaymentRequest> requests = payments.requests();
            if (answersPayments || requests.isEmpty()) {
                responder.respond(new AdvisedOutcomes(
                        Collections.nCopies(requests.size(), PaymentOutcome.ACCEPTED), AdvisedOutcomes.ADMIT_ALL));
            }
            if (!requests.isEmpty()) {
                connectionIds.add(caller.connectionId());
                submissions.add(requests);
            }
        });
        gateway.getNetwork()
                .register(
                        GatewayMethods.REVERSE_PAYMENTS,
                        (_, requests, responder) -> responder.respond(Collections.nCopies(
                                requests.size(), SettlementOutcome.ofState(SettlementOutcome.State.VOIDED))));
    }
}
