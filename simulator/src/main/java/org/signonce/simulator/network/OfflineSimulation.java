package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.wallet.Wait;
import org.signonce.client.wallet.WalletAgent;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Environment;

/**
 * Gates that lose their uplinks, honest riders and cheaters, while random faults hit every machine. Afterwards every honest deferred tap must
 * be paid, every loss explained, and every other coin spendable again.
 */
public final class OfflineSimulation {
    /** Half of the consent exceeds the time with faults and the recovery, as the promise to collect assumes. */
    static final OfflineLimits LIMITS = new OfflineLimits(100, 1_500, Duration.ofSeconds(150));

    private static final long RIDER_FUNDS = 20_000;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(40);

    /** How an honest rider's wallet answers an offline invoice. A mutant replaces it. */
    @FunctionalInterface
    interface ConsentGiver {
        CompletableFuture<OfflinePayment> payOffline(WalletAgent wallet, SigningKey key, Invoice invoice);
    }

    private final class Rider {
        final SigningKey key = SigningKey.generate(testbed.random);

        @Nullable
        Environment environment;

        @Nullable
        WalletAgent wallet;

        Rider(String name) {
            WalletConfig config = WalletConfig.DEFAULT.withTopUpThreshold(RIDER_FUNDS);
            new Host(testbed, testbed.simulation.addClientMachine(name), name, Host.Initializer.NONE, null, booted -> {
                environment = booted;
                wallet = WalletAgent.open(booted, testbed.directory, key, config);
            });
        }

        /** A wallet that lacks funds or is down leaves the invoice unanswered. */
        void answerInvoice(Invoice invoice, Consumer<Encodable> reader) {
            WalletAgent agent = Objects.requireNonNull(wallet);
            Objects.requireNonNull(environment).execute(() -> {
                var _ = invoice.isOffline()
                        ? consentGiver.payOffline(agent, key, invoice).thenAccept(reader)
                        : agent.pay(invoice).thenAccept(reader);
            });
        }

        long synchronizeFunds() {
            WalletAgent agent = Objects.requireNonNull(wallet);
            Objects.requireNonNull(environment).execute(() -> {
                var _ = agent.synchronize();
            });
            return agent.getBalance().spendable() + agent.getBalance().account();
        }
    }

    private final Testbed testbed;
    private final ConsentGiver consentGiver;
    private final Servers servers;
    private final BlockingLedger ledger;
    private final SigningKey merchantKey;
    private final List<Rider> riders;
    private final List<SimulatedGate> gates;
    private final List<FareDodger> dodgers = new ArrayList<>();

    private OfflineSimulation(Testbed testbed, ConsentGiver consentGiver, OfflineLimits gateLimits) {
        this.testbed = testbed;
        this.consentGiver = consentGiver;
        servers = new Servers(testbed);
        ledger = new BlockingLedger(testbed);
        merchantKey = SigningKey.generate(testbed.random);
        riders = IntStream.range(0, 3)
                .mapToObj(index -> new Rider("rider-" + index))
                .toList();
        gates = IntStream.range(0, 3)
                .mapToObj(index -> new SimulatedGate(testbed, merchantKey.getPublicKey(), index + 1, gateLimits))
                .toList();
    }

    /** Runs one seed and returns its counters, or throws an error that names the violation and the seed. */
    public static Map<String, Long> runSeed(long seed) {
        return runScenario(
                seed,
                OfflineSimulation::drawScenario,
                _ -> {},
                (wallet, _, invoice) -> wallet.payOffline(invoice),
                LIMITS);
    }

    static Map<String, Long> runScenario(
            long seed,
            Function<RandomGenerator, NetworkScenario> scenarioSource,
            Consumer<Testbed> modification,
            ConsentGiver consentGiver,
            OfflineLimits gateLimits) {
        var run = new OfflineSimulation(new Testbed(seed, scenarioSource), consentGiver, gateLimits);
        modification.accept(run.testbed);
        run.runPhases();
        return run.testbed.counters.toMap();
    }

    private static NetworkScenario drawScenario(RandomGenerator random) {
        NetworkScenario drawn = NetworkScenario.draw(random);
        return new NetworkScenario(
                new NetworkScenario.Operators(3, 4, 1, 0, NetworkScenario.Behavior.HONEST),
                new NetworkScenario.Settings(
                        drawn.settings().gatewayGroupCount(),
                        drawn.settings().ledgerPartitionCount(),
                        1,
                        NetworkScenario.LONG_LOCK_LIFETIME_MILLIS,
                        NetworkScenario.ACCEPT_MARGIN_MILLIS,
                        false,
                        drawn.settings().askAllGuarantors()),
                drawn.faults(),
                2 * drawn.faultGapMillis());
    }

    private void runPhases() {
        servers.start();
        ledger.submitOperation(new Operation.RegisterReversalKey(testbed.reversalKey.getPublicKey()), merchantKey);
        riders.forEach(rider -> ledger.issueFunds(rider.key.getPublicKey(), RIDER_FUNDS));
        for (FareDodger.Trick trick : FareDodger.Trick.values()) {
            dodgers.add(new FareDodger(testbed, ledger, trick));
        }
        testbed.awaitMatch(RECOVERY_TIMEOUT, () -> {
            riders.forEach(Rider::synchronizeFunds);
            return riders.stream()
                                    .allMatch(rider -> Objects.requireNonNull(rider.wallet)
                                                    .getBalance()
                                                    .spendable()
                                            > 0)
                            && gates.stream().allMatch(gate -> gate.getStatus().hasPolicy())
                    ? null
                    : "liveness: a rider has no lock, or a gate no policy";
        });
        runTraffic();
        var audit = new OfflineAudit(testbed, ledger, gates, dodgers);
        testbed.awaitMatch(RECOVERY_TIMEOUT, servers::describeUnreadyNodes);
        testbed.awaitMatch(RECOVERY_TIMEOUT, audit::findUnexplainedTap);
        testbed.awaitMatch(RECOVERY_TIMEOUT, () -> describeMissingFunds(audit, /* awaitsConsents= */ false));
        audit.checkDenials();
        // A wallet whose clock ran ahead has consented for as long as its gate asked, and a gate's bound may have run
        // ahead too.
        if (!testbed.scenario.faults().contains(FaultKind.CLOCK_STEP)) {
            testbed.awaitMatch(
                    LIMITS.consentDuration().plus(RECOVERY_TIMEOUT),
                    () -> describeMissingFunds(audit, /* awaitsConsents= */ true));
        }
        testbed.counters.add("trace_checksum", testbed.simulation.getTraceHash() >>> 40);
    }

    private void runTraffic() {
        Runnable startTap = () -> testbed.drawElement(gates)
                .beginTap(testbed.random.nextLong(1, 120), testbed.drawElement(riders)::answerInvoice);
        new FaultInjector(testbed, servers, startTap).start();
        gates.forEach(SimulatedGate::scheduleOutages);
        testbed.repeatDuringTraffic(150, startTap);
        testbed.repeatDuringTraffic(700, () -> testbed.drawElement(dodgers).dodgeFare(gates));
        testbed.simulation.runFor(Duration.ofMillis(NetworkScenario.TRAFFIC_MILLIS));
        testbed.simulation.runUntil(() -> !testbed.faultHistory.hasActiveFault(), Audit.SETTLEMENT_TIMEOUT);
    }

    /** Without {@code awaitsConsents}, coins may still be kept for a gate that crashed before it decided their tap. */
    private @Nullable String describeMissingFunds(OfflineAudit audit, boolean awaitsConsents) {
        for (Rider rider : riders) {
            PublicKey owner = rider.key.getPublicKey();
            long funds = rider.synchronizeFunds();
            long keptAmount = Objects.requireNonNull(rider.wallet).getBalance().sumWaits(Wait.Reason.DEFERRED_TAP);
            long expectedFunds = RIDER_FUNDS - audit.sumPaidAmount(owner) - (awaitsConsents ? 0 : keptAmount);
            if (funds != expectedFunds) {
                return "CONSENT_ENDS: rider %s can spend %d, expected %d; %s"
                        .formatted(owner, funds, expectedFunds, rider.wallet.getBalance());
            }
        }
        return null;
    }
}
