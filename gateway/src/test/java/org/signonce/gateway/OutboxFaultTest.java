package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.SimulatedNetwork;

/** Whatever happens to one gateway, the merchant gets the price of each accepted tap and the payer keeps the rest. */
class OutboxFaultTest {
    enum Crash {
        KILL,
        POWER_LOSS,
        DESTROYED_DISK,
        POWER_LOSS_OF_ALL
    }

    /** Taps as a terminal does, and sums what each party must end up with. */
    private static final class Terminal {
        final GatewayFixture fixture;
        final Payer payer;
        int openCount;
        int acceptedCount;
        int reversedCount;

        Terminal(GatewayFixture fixture) {
            this.fixture = fixture;
            this.payer = fixture.createPayer();
        }

        void tap(int gatewayIndex) {
            Payment payment = payer.signPayment();
            openCount++;
            List<PaymentRequest> requests = List.of(fixture.createRequest(payment));
            fixture.client.submitPayments(fixture.getGateway(gatewayIndex), requests, (_, outcome) -> {
                if (outcome.isAccepted()) {
                    acceptedCount++;
                    openCount--;
                } else {
                    reverse(payment, gatewayIndex);
                }
            });
        }

        void abortTap(int gatewayIndex) {
            openCount++;
            reverse(payer.signPayment(), gatewayIndex);
        }

        private void reverse(Payment payment, int gatewayIndex) {
            fixture.reverseUntilFinal(payment, gatewayIndex, outcome -> {
                assertThat(outcome.isReversed()).isTrue();
                reversedCount++;
                openCount--;
            });
        }

        void assertBalances() {
            fixture.simulation.runUntil(() -> openCount == 0, GatewayFixture.LONG_TIMEOUT);
            fixture.runBatches(15);
            String seed = "seed " + fixture.simulation.getSeed();
            assertThat(fixture.getBalance(fixture.merchant)).as(seed).isEqualTo(acceptedCount * PRICE);
            assertThat(fixture.getBalance(payer.key)).as(seed).isEqualTo(reversedCount * PRICE);
            for (GatewayNode gateway : fixture.gateways) {
                assertThat(gateway.getStatus())
                        .as(seed)
                        .containsEntry("payments_in_flight", 0)
                        .containsEntry("outbox_entries", 0)
                        .containsEntry("completion_entries", 0);
            }
        }
    }

    /** The ledger is down during each tap, so only the outbox can save an accepted payment. */
    @ParameterizedTest
    @EnumSource
    void crashAfterEveryEventOfAPayment(Crash crash) {
        Terminal terminal = new Terminal(new GatewayFixture(31));
        GatewayFixture fixture = terminal.fixture;
        for (int eventCount = 0; terminal.acceptedCount < 5; eventCount++) {
            fixture.stopLedger();
            terminal.tap(0);
            crashAfterEvents(fixture, eventCount, crash);
            fixture.startLedger();
            fixture.runBatches(3);
        }

        assertThat(terminal.reversedCount).isGreaterThan(10);
        terminal.assertBalances();
    }

    /** No quorum is reachable during each reversal, so only the outbox can save its completion. */
    @ParameterizedTest
    @EnumSource
    void crashAfterEveryEventOfAReversal(Crash crash) {
        Terminal terminal = new Terminal(new GatewayFixture(32));
        GatewayFixture fixture = terminal.fixture;
        int answeredBeforeCrashCount = 0;
        for (int eventCount = 0; answeredBeforeCrashCount < 5; eventCount++) {
            fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);
            terminal.abortTap(0);
            crashAfterEvents(fixture, eventCount, crash);
            answeredBeforeCrashCount += terminal.openCount == 0 ? 1 : 0;
            fixture.setBehavior(Behavior.HONEST, 0, 1, 2);
            fixture.runBatches(3);
        }

        terminal.assertBalances();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void acceptedCertificateSurvivesTheLossOfASiteWithTwoGateways(int gatewayIndex) {
        GatewayFixture fixture = new GatewayFixture(5, Map.of("member_sites", List.of("east", "east", "west")));
        Payment payment = fixture.createPayer().signPayment();
        fixture.stopLedger();
        assertThat(fixture.submitPayment(gatewayIndex, fixture.createRequest(payment))
                        .isAccepted())
                .isTrue();

        fixture.gatewayMachines.subList(0, 2).forEach(SimulatedMachine::kill);
        fixture.startLedger();
        fixture.runBatches(10);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(GatewayFixture.PRICE);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
    void noSingleGatewayStopsAGroupWithTwoSites(int failedIndex, boolean isPaused) {
        GatewayFixture fixture = new GatewayFixture(5, Map.of("member_sites", List.of("east", "west", "east")));
        Payer payer = fixture.createPayer();
        SimulatedMachine failed = fixture.gatewayMachines.get(failedIndex);
        if (isPaused) {
            failed.pause();
        } else {
            failed.kill();
        }

        for (int batch = 0; batch < 5; batch++) {
            for (int distance = 1; distance <= 2; distance++) {
                assertThat(fixture.submitPayment(
                                (failedIndex + distance) % 3, fixture.createRequest(payer.signPayment())))
                        .isEqualTo(PaymentOutcome.ACCEPTED);
            }
            fixture.runBatches(1);
        }
    }

    @Test
    void certificateThatOneSiteAcceptsAloneSurvivesTheLossOfThatSite() {
        GatewayFixture fixture = new GatewayFixture(5, Map.of("member_sites", List.of("east", "east", "west")));
        Payment payment = fixture.createPayer().signPayment();
        fixture.gatewayMachines.get(2).kill();
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES),
                        Duration.ofMillis(50));
        long startNanos = fixture.simulation.getNowNanos();
        assertThat(fixture.submitPayment(payment).isAccepted()).isTrue();
        assertThat(Duration.ofNanos(fixture.simulation.getNowNanos() - startNanos))
                .isGreaterThan(Duration.ofMillis(50));

        fixture.gatewayMachines.subList(0, 2).forEach(SimulatedMachine::kill);
        fixture.runBatches(10);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(GatewayFixture.PRICE);
    }

    /** A ledger partition has a node in each site, so it gives no receipt either. */
    @Test
    void siteThatReachesNoOtherRefusesBeforeItAsksForVotes() {
        GatewayFixture fixture = new GatewayFixture(5, Map.of("member_sites", List.of("east", "east", "west")));
        Payer payer = fixture.createPayer();
        fixture.gatewayMachines.get(2).kill();
        fixture.stopLedger();
        assertThat(fixture.submitPayment(payer.signPayment()).isAccepted()).isFalse();
        fixture.runBatches(3);
        int voteCount = fixture.countRequestedVotes();

        assertThat(fixture.submitPayment(payer.signPayment()).refusal()).isEqualTo(RefusalCode.UNAVAILABLE);
        assertThat(fixture.countRequestedVotes()).isEqualTo(voteCount);

        fixture.startGateway(2);
        fixture.runBatches(3);
        assertThat(fixture.submitPayment(payer.signPayment()).isAccepted()).isTrue();
    }

    @Test
    void survivorSettlesForAGatewayThatNeverReturns() {
        GatewayFixture fixture = new GatewayFixture(33);
        Payment payment = fixture.createPayer().signPayment();
        fixture.stopLedger();
        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);

        fixture.gatewayMachines.getFirst().losePower();
        fixture.startLedger();

        fixture.runBatches(4);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
    }

    @Test
    void peerSettlesForAGatewayThatIsCutOffFromTheLedger() {
        GatewayFixture fixture = new GatewayFixture(34);
        Payment payment = fixture.createPayer().signPayment();
        fixture.ledgerMachines.forEach(
                machine -> fixture.simulation.getNetwork().blockLink(fixture.getGateway(0), machine.getEndpoint()));

        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);

        fixture.runBatches(13);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
    }

    @Test
    void paymentNeedsOnePeerButNotTwo() {
        GatewayFixture fixture = new GatewayFixture(35);
        Payer payer = fixture.createPayer();

        fixture.gatewayMachines.get(1).pause();
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.gatewayMachines.get(2).pause();
        assertThat(fixture.submitPayment(payer.signPayment()).isAccepted()).isFalse();
        fixture.runBatches(3);
        assertThat(fixture.gateways[0].isReady()).isFalse();
        assertThat(fixture.submitPayment(payer.signPayment()).refusal()).isEqualTo(RefusalCode.UNAVAILABLE);
    }

    @Test
    void settledEntriesAreNotSubmittedAgainAfterARestartAndLeaveTheDisk() {
        GatewayFixture fixture = new GatewayFixture(36);
        Payer payer = fixture.createPayer();
        List<Message> submissions = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES)) {
                submissions.add(message);
            }
        });
        for (int count = 0; count < 500; count++) {
            fixture.submitPayment(payer.signPayment());
        }

        fixture.simulation.awaitCompletion(fixture.gateways[0]::stop);
        fixture.gatewayMachines.getFirst().kill();
        fixture.startGateway(0);

        fixture.runBatches(5);
        assertThat(submissions).hasSize(500);
        for (SimulatedMachine machine : fixture.gatewayMachines) {
            // The log keeps a bounded number of deleted segments for reuse.
            assertThat(machine.getDisk().listFiles())
                    .filteredOn(name -> !name.endsWith(".spare") && !name.startsWith("payment-id-journal"))
                    .hasSizeLessThan(5);
        }
    }

    @Test
    void fullOutboxRefusesUntilItDrains() {
        GatewayFixture fixture = new GatewayFixture(37, Map.of("max_outbox_bytes", 1));
        Payer payer = fixture.createPayer();
        fixture.stopLedger();
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(fixture.submitPayment(payer.signPayment()).refusal()).isEqualTo(RefusalCode.UNAVAILABLE);

        fixture.startLedger();
        fixture.runBatches(2);

        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("signonce.gateway.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomCrashesPausesAndMessageFaults(long seed) {
        Terminal terminal = new Terminal(new GatewayFixture(seed, Map.of("ask_all_guarantors", seed % 3 == 0)));
        GatewayFixture fixture = terminal.fixture;
        RandomGenerator random = fixture.simulation.getRandom();
        SimulatedNetwork network = fixture.simulation.getNetwork();
        network.setLossProbability(0.03);
        network.setDuplicateProbability(0.05);
        network.setReordering(0.1, DelayRange.ofMillis(1, 400));
        int destroyedStep = random.nextInt(150);
        for (int step = 0; step < 150; step++) {
            terminal.tap(random.nextInt(3));
            fixture.simulation.runFor(Duration.ofMillis(random.nextInt(60)));
            if (step == destroyedStep) {
                crashGateway(fixture, random.nextInt(3), Crash.DESTROYED_DISK);
            } else if (random.nextInt(8) == 0) {
                injectFault(fixture, random);
            }
        }

        network.setLossProbability(0);
        network.heal();
        fixture.gatewayMachines.forEach(SimulatedMachine::resume);
        fixture.setBehavior(Behavior.HONEST, 0, 1, 2, 3, 4);

        terminal.assertBalances();
    }

    private static void injectFault(GatewayFixture fixture, RandomGenerator random) {
        int index = random.nextInt(3);
        switch (random.nextInt(8)) {
            case 0 -> crashGateway(fixture, index, Crash.KILL);
            case 1 -> crashGateway(fixture, index, random.nextBoolean() ? Crash.POWER_LOSS : Crash.POWER_LOSS_OF_ALL);
            case 2 -> fixture.gatewayMachines.get(index).pause();
            case 3 -> fixture.simulation.getNetwork().isolate(List.of(fixture.getGateway(index)));
            case 4 -> fixture.setBehavior(Behavior.SILENT, random.nextInt(5));
            case 5 -> {
                fixture.stopLedger();
                fixture.startLedger();
            }
            default -> {
                fixture.simulation.getNetwork().heal();
                fixture.gatewayMachines.forEach(SimulatedMachine::resume);
            }
        }
    }

    private static void crashAfterEvents(GatewayFixture fixture, int eventCount, Crash crash) {
        long lastEvent = fixture.simulation.getEventCount() + eventCount;
        fixture.simulation.runUntil(() -> fixture.simulation.getEventCount() >= lastEvent, GatewayFixture.LONG_TIMEOUT);
        crashGateway(fixture, 0, crash);
    }

    private static void crashGateway(GatewayFixture fixture, int index, Crash crash) {
        if (crash == Crash.POWER_LOSS_OF_ALL) {
            IntStream.range(0, 3).forEach(member -> crashGateway(fixture, member, Crash.POWER_LOSS));
            return;
        }
        if (crash == Crash.KILL) {
            fixture.gatewayMachines.get(index).kill();
        } else {
            fixture.gatewayMachines.get(index).losePower();
        }
        if (crash == Crash.DESTROYED_DISK) {
            fixture.replaceGatewayDisk(index);
        }
        fixture.startGateway(index);
    }
}
