package org.signonce.testkit.adversary;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.history.DeferredEvent;
import org.signonce.client.Invoice;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.DeferredTap;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.deferred.OfflineRefusal;
import org.signonce.client.deferred.OfflineStatus;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.cluster.Deployment;
import org.signonce.protocol.Payee;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.DoubleSpendProof;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.testkit.fault.process.ForwardingEnvironment;
import org.signonce.testkit.run.Merchants;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;
import org.signonce.testkit.workload.CheatingSpec;

/** Gates of the SDK defer their backlogs before the warm-up, and all regain their uplinks at one moment of the measured interval. */
final class OfflineGateScenario implements Scenario {
    /** Far above the IDs of the honest traffic's terminals. */
    private static final long FIRST_TERMINAL_ID = 1L << 40;

    private static final int TAPS_PER_LOCK = 4;
    private static final int MAX_OWNER_COUNT = 50_000;
    private static final int TAPS_PER_WRITE = 100;
    private static final Duration CONSENT_DURATION = Duration.ofHours(2);
    private static final Duration TIMEOUT = Duration.ofMinutes(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private record Gate(
            ProductionEnvironment environment, Uplink uplink, TerminalHost host, GatewayCredential credential) {
        OfflineStatus getStatus() {
            return environment.callOnLoop(host::getOfflineStatus);
        }
    }

    /** An environment whose calls fail while it is cut. */
    private static final class Uplink extends ForwardingEnvironment implements Network {
        volatile boolean isCut;

        Uplink(Environment environment) {
            super(environment);
        }

        @Override
        public Network getNetwork() {
            return this;
        }

        @Override
        public <R> void call(
                Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback) {
            if (isCut) {
                execute(() -> callback.accept(new CallResult.Failure<>(ErrorCode.UNAVAILABLE, "the uplink is cut")));
            } else {
                super.getNetwork().call(endpoint, request, timeout, callback);
            }
        }

        @Override
        public <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {
            super.getNetwork().register(method, handler);
        }

        @Override
        public void trustOrganization(OrganizationTrust trust) {
            super.getNetwork().trustOrganization(trust);
        }
    }

    private final CheatingSpec.OfflineGates spec;
    private final List<Gate> gates = new ArrayList<>();
    private @Nullable Attacker attacker;
    private RunContext.@Nullable RunningTask drain;

    OfflineGateScenario(CheatingSpec.OfflineGates spec) {
        this.spec = spec;
    }

    @Override
    public boolean runsOnEveryWorker() {
        return false;
    }

    @Override
    public void prepare(RunContext context) throws InterruptedException {
        attacker = new Attacker(context, "offline_gates");
        int lockCount = Math.ceilDiv(spec.count() * spec.tapsPerGate(), TAPS_PER_LOCK);
        CoinPool riders = CoinPool.fundLocks(
                attacker,
                new CoinPool.Order(
                        attacker.createOwnerKeys(Math.min(lockCount, MAX_OWNER_COUNT)),
                        lockCount,
                        1,
                        10 * TAPS_PER_LOCK * CoinPool.RANGE_AMOUNT,
                        CoinPool.fetchLastingFallbackTimeMillis(attacker)));
        CoinPool cheaters = CoinPool.fundLastingLocks(attacker, 1);
        for (int index = 0; index < spec.count(); index++) {
            gates.add(openGate(context, index));
        }
        awaitGates("read their policies", OfflineStatus::hasPolicy);
        gates.forEach(gate -> gate.uplink().isCut = true);
        awaitGates("are offline", OfflineStatus::isOffline);
        context.runTasks(IntStream.range(0, gates.size())
                .<RunContext.Task>mapToObj(index -> () -> fillBacklog(index, riders, cheaters))
                .toList());
    }

    @Override
    public void start() {
        RunContext context = getAttacker().getContext();
        drain = context.startTask(() -> {
            Thread.sleep(Duration.ofSeconds(spec.reconnectSeconds()));
            long startNanos = System.nanoTime();
            gates.forEach(gate -> gate.uplink().isCut = false);
            awaitGates("have collected their taps", status -> status.pendingCount() == status.blockedCount());
            context.getCounters().add("max_deferred_drain_ms", (System.nanoTime() - startNanos) / 1_000_000);
        });
    }

    @Override
    public void stop() throws InterruptedException {
        Objects.requireNonNull(drain).await();
        for (Gate gate : gates) {
            for (DeferredTap tap : gate.environment().callOnLoop(gate.host()::listDeferredTaps)) {
                boolean isLost = tap.outcome().status() == DeferredOutcome.Status.LOST;
                recordEvent(tap.payment(), isLost ? DeferredEvent.LOST : DeferredEvent.PENDING);
                DoubleSpendProof proof = tap.outcome().proof();
                if (proof != null && proof.verify()) {
                    recordEvent(tap.payment(), DeferredEvent.PROVEN);
                    getAttacker().getContext().getCounters().increment("offline_gates.proofs");
                }
            }
        }
    }

    private Attacker getAttacker() {
        return Objects.requireNonNull(attacker);
    }

    private Gate openGate(RunContext context, int index) {
        ProductionEnvironment environment = context.createEnvironment("offline-gate-" + index);
        var uplink = new Uplink(environment);
        Merchants merchants = context.getMerchants();
        GatewayCredential credential =
                merchants.issueTerminalCredential(index % merchants.getCount(), FIRST_TERMINAL_ID + index);
        long totalAmount = (spec.tapsPerGate() + (long) spec.cheatsPerGate()) * CoinPool.RANGE_AMOUNT;
        TerminalConfig config = TerminalConfig.DEFAULT
                .withAcquirer(Deployment.ACQUIRER_ORGANIZATION)
                .withOfflineLimits(new OfflineLimits(CoinPool.RANGE_AMOUNT, totalAmount, CONSENT_DURATION));
        return new Gate(
                environment,
                uplink,
                environment.callOnLoop(
                        () -> TerminalHost.openSingle(uplink, context.getDirectory(), config, credential)),
                credential);
    }

    /** The taps of one lock go to different gates, so they are collected in any order. */
    private void fillBacklog(int gateIndex, CoinPool riders, CoinPool cheaters) throws InterruptedException {
        Gate gate = gates.get(gateIndex);
        for (int start = 0; start < spec.tapsPerGate(); start += TAPS_PER_WRITE) {
            List<Coins> fares = IntStream.range(start, Math.min(spec.tapsPerGate(), start + TAPS_PER_WRITE))
                    .map(tapIndex -> gateIndex * spec.tapsPerGate() + tapIndex)
                    .mapToObj(index -> riders.getCoins(
                            index % riders.getGroupCount(), index / riders.getGroupCount() * CoinPool.RANGE_AMOUNT))
                    .toList();
            deferTaps(gate, fares, DeferredEvent.DEFERRED_HONEST);
        }
        List<Coins> cheats = cheaters.allocateCoins(spec.cheatsPerGate());
        deferTaps(gate, cheats, DeferredEvent.DEFERRED_CHEATING);
        for (Coins coins : cheats) {
            getAttacker()
                    .submitToLedger(List.of(getAttacker()
                            .collectVotes(
                                    getAttacker().signToOwner(coins),
                                    getAttacker().getResponsiveMembers(coins.getCommitteeId()))));
        }
    }

    private void deferTaps(Gate gate, List<Coins> fares, DeferredEvent event) throws InterruptedException {
        List<CompletableFuture<DeferralResult>> results = new ArrayList<>();
        gate.environment().runOnLoop(() -> {
            for (Coins coins : fares) {
                Tap tap = gate.host().beginTap(gate.credential(), coins.amount());
                Invoice invoice = tap.getInvoice();
                OfflinePayment payment = OfflinePayment.sign(
                        coins.signPayment(new Payee.Account(invoice.merchant()), invoice.paymentId()),
                        invoice.consentEndMillis(),
                        coins.ownerKey());
                recordEvent(payment, event);
                var result = new CompletableFuture<DeferralResult>();
                results.add(result);
                gate.host().defer(tap, payment, result::complete);
            }
        });
        for (CompletableFuture<DeferralResult> result : results) {
            OfflineRefusal refusal = Attacker.awaitResult(result).refusal();
            if (refusal != null) {
                throw new IllegalStateException("an offline gate refused a tap: " + refusal.getDescription());
            }
        }
    }

    private void recordEvent(OfflinePayment payment, DeferredEvent event) {
        getAttacker().getHistory().recordDeferredTap(payment.spend().encode(), event, payment.consentEndMillis());
    }

    private void awaitGates(String description, Predicate<OfflineStatus> condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (Gate gate : gates) {
            while (!condition.test(gate.getStatus())) {
                if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                    throw new IllegalStateException(
                            "not all offline gates %s within %s: %s".formatted(description, TIMEOUT, gate.getStatus()));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }
}
