package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.Invoice;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

class TerminalHostTest {
    private static final Duration TIMEOUT = Duration.ofMillis(300);
    private static final long FARE = 280;

    private final TestNetwork network = new TestNetwork(1);
    private final SigningKey owner = network.createKey();
    private final ProvenLock lock = network.createLock(owner, 1_000_000_000);
    private final GatewayCredential credential =
            new GatewayCredential(network.createKey().getPublicKey(), 7, Hash.ZERO);
    private NetworkDirectory directory = ScriptedGateways.createDirectory(network, ScriptedGateways.ENDPOINTS);
    private TerminalConfig config = TerminalConfig.DEFAULT;
    private Simulation simulation;
    private ScriptedGateways gateways;
    private SimulatedMachine machine;
    private TerminalHost host;
    private long nextOffset;

    TerminalHostTest() {
        startSimulation(1);
    }

    @Test
    void acceptedTapIsNeverReversedEvenIfPowerFailsAsTheGateOpens() {
        assertThat(tapOnce().isAccepted()).isTrue();
        restartAfterPowerLoss();
        simulation.runFor(Duration.ofSeconds(15));

        assertThat(gateways.submissions).hasSize(1);
        assertThat(gateways.reversals).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"status", "lookup", "reversal"})
    void callWithoutAPaymentLeavesADeadNearGroup(String callKind) {
        List<Endpoint> endpoints = ScriptedGateways.createEndpoints(6);
        List<Endpoint> distant = endpoints.subList(3, 6);
        directory = ScriptedGateways.createDirectory(network, endpoints);
        simulation = new Simulation(1, network.networkId);
        gateways = new ScriptedGateways(simulation, endpoints);
        machine = simulation.addClientMachine("terminal");
        simulation
                .getNetwork()
                .delayMessages(message -> distant.contains(message.destination()), Duration.ofMillis(20));
        restartAfterPowerLoss();
        simulation.<Integer>await(host::connect);
        Tap tap = host.beginTap(credential, FARE);
        Payment payment = pay(tap.getInvoice());
        List<Endpoint> reached = new ArrayList<>();
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && !message.hasMethod(GatewayMethods.SUBMIT_PAYMENTS)) {
                reached.add(message.destination());
            }
        });
        if (callKind.equals("reversal")) {
            host.submit(tap, payment, TIMEOUT, _ -> {});
            host.abort(tap);
            simulation.runFor(Duration.ofMillis(50));
        }
        endpoints
                .subList(0, 3)
                .forEach(gateway -> simulation.getMachines().get(gateway).kill());

        Duration timeout = Duration.ofSeconds(10);
        if (callKind.equals("status")) {
            host.getPaymentStatus(new StatusRequest(credential, payment.spend()), timeout, _ -> {});
        } else if (callKind.equals("lookup")) {
            host.findPayment(new PaymentLookup(credential, payment.spend().paymentId()), timeout, _ -> {});
        }
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(reached).containsAnyElementsOf(distant);
    }

    @Test
    void refusesAReplayAtAnotherTapAndAtTheSameTapWithoutSendingIt() {
        Tap tap = host.beginTap(credential, FARE);
        Payment payment = pay(tap.getInvoice());
        assertThat(submit(tap, payment).isAccepted()).isTrue();

        TapResult expected = new TapResult(TapResult.Status.REFUSED, RefusalCode.WRONG_PAYMENT_ID, false);
        assertThat(submit(tap, payment)).isEqualTo(expected);
        assertThat(submit(host.beginTap(credential, FARE), payment)).isEqualTo(expected);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(gateways.submissions).hasSize(1);
        assertThat(gateways.reversals).isEmpty();
    }

    @Test
    void refusesAWrongAmountOrPayee() {
        Tap first = host.beginTap(credential, FARE);
        Tap second = host.beginTap(credential, FARE);
        Invoice underpaid =
                new Invoice(credential.merchant(), FARE - 1, first.getInvoice().paymentId());
        Invoice redirected =
                new Invoice(owner.getPublicKey(), FARE, second.getInvoice().paymentId());

        assertThat(submit(first, pay(underpaid)).refusal()).isEqualTo(RefusalCode.WRONG_AMOUNT);
        assertThat(submit(second, pay(redirected)).refusal()).isEqualTo(RefusalCode.WRONG_PAYEE);
        assertThat(gateways.submissions).isEmpty();
    }

    @Test
    void reversesAnAcceptanceThatArrivesAfterTheDeadline() {
        ScriptedGateways.ENDPOINTS.forEach(gateway -> gateways.delayByGateway.put(gateway, TIMEOUT));

        assertThat(tapOnce()).isEqualTo(TapResult.TIMED_OUT);
        simulation.awaitCompletion(host::awaitReversals);
        assertThat(gateways.listReversedIds())
                .containsExactly(gateways.listSubmittedIds().getFirst());
        assertThat(gateways.reversals.getFirst().locks()).containsExactly(lock);
    }

    @Test
    void keepsAReversalWhileTheGatewaysLackTheMethod() {
        gateways.lacksReversalMethod = true;
        gateways.paymentOutcome = PaymentOutcome.ofRefusal(RefusalCode.CONFLICT);
        assertThat(tapOnce().reversing()).isTrue();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(gateways.reversals).isEmpty();

        gateways.lacksReversalMethod = false;
        simulation.awaitCompletion(host::awaitReversals);
        assertThat(gateways.listReversedIds()).isEqualTo(gateways.listSubmittedIds());
    }

    @Test
    void doesNotAcceptLateAfterItsProcessWasPaused() {
        Tap tap = host.beginTap(credential, FARE);
        List<TapResult> results = new ArrayList<>();
        host.submit(tap, pay(tap.getInvoice()), TIMEOUT, results::add);
        simulation.runUntil(() -> !gateways.submissions.isEmpty(), TIMEOUT);
        machine.pause();
        simulation.runFor(Duration.ofSeconds(1));
        machine.resume();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(results).containsExactly(TapResult.TIMED_OUT);
        assertThat(gateways.listReversedIds()).isEqualTo(gateways.listSubmittedIds());
    }

    @Test
    void tapThatIsAbortedBeforeItsIntentIsDurableIsReversedAfterAPowerLoss() {
        Tap tap = host.beginTap(credential, FARE);
        Payment payment = pay(tap.getInvoice());
        TapResult result = simulation.await(callback -> {
            host.submit(tap, payment, TIMEOUT, callback);
            host.abort(tap);
        });
        assertThat(result.reversing()).isTrue();

        restartAfterPowerLoss();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(gateways.listReversedIds()).containsExactly(payment.id());
    }

    @Test
    void abortedTapIsReversedAlthoughTheGatewayAccepts() {
        Tap tap = host.beginTap(credential, FARE);
        List<TapResult> results = new ArrayList<>();
        host.submit(tap, pay(tap.getInvoice()), TIMEOUT, results::add);
        simulation.runUntil(() -> !gateways.submissions.isEmpty(), TIMEOUT);

        assertThat(host.abort(tap)).isTrue();
        assertThat(host.abort(tap)).isFalse();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(results).containsExactly(TapResult.ABORTED);
        assertThat(gateways.listReversedIds()).isEqualTo(gateways.listSubmittedIds());
    }

    @Test
    void hedgesTheSameSpendWhenTheGatewayIsSilentAndAvoidsThatGatewayAfterwards() {
        tapOnce();
        Endpoint preferred = gateways.submissions.removeFirst().gateway();
        simulation.getMachines().get(preferred).pause();

        assertThat(tapOnce().isAccepted()).isTrue();
        long startNanos = simulation.getNowNanos();
        assertThat(tapOnce().isAccepted()).isTrue();
        assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos).toMillis())
                .isLessThan(100);

        simulation.getMachines().get(preferred).resume();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(gateways.submissions)
                .contains(new ScriptedGateways.Submission(
                        preferred, gateways.listSubmittedIds().getFirst()));
        tapOnce();
        assertThat(gateways.submissions.getLast().gateway()).isEqualTo(preferred);
        assertThat(gateways.reversals).isEmpty();
    }

    @Test
    void stopsHedgingOnceItKnowsThatTheUsualLatencyIsHigh() {
        ScriptedGateways.ENDPOINTS.forEach(gateway -> gateways.delayByGateway.put(gateway, Duration.ofMillis(120)));
        for (int index = 0; index < 100; index++) {
            tapOnce();
        }
        gateways.submissions.clear();

        assertThat(tapOnce().isAccepted()).isTrue();
        assertThat(gateways.submissions).hasSize(1);
    }

    @Test
    void oneLatePaymentDoesNotSuspendAGatewayThatAcceptsOthersInTime() {
        tapOnce();
        Endpoint preferred = gateways.submissions.getFirst().gateway();
        gateways.delayByGateway.put(preferred, TIMEOUT);
        Tap lateTap = host.beginTap(credential, FARE);
        List<TapResult> results = new ArrayList<>();
        host.submit(lateTap, pay(lateTap.getInvoice()), TIMEOUT, results::add);
        simulation.runFor(Duration.ofMillis(70));
        gateways.delayByGateway.clear();
        tapOnce();
        simulation.runUntil(() -> !results.isEmpty(), TIMEOUT);
        tapOnce();

        assertThat(results).containsExactly(TapResult.ACCEPTED);
        assertThat(gateways.submissions.getLast().gateway()).isEqualTo(preferred);
    }

    @Test
    void usesAnotherGroupWhenAWholeGroupIsSilent() {
        List<Endpoint> otherGroup = Stream.of(3, 4, 5)
                .map(index -> Endpoint.parse("acquirer@gateway-" + index + ":1"))
                .toList();
        otherGroup.forEach(endpoint ->
                gateways.serve(endpoint, simulation.addMachine(endpoint).boot()));
        directory = new NetworkDirectory(
                network.parameters,
                List.of(),
                List.of(),
                directory.committees(),
                directory.ledgerPartitions(),
                Stream.of(ScriptedGateways.ENDPOINTS, otherGroup)
                        .map(NetworkDirectory.GatewayGroup::new)
                        .toList(),
                List.of());
        restartAfterPowerLoss();
        tapOnce();
        boolean isOtherPreferred =
                otherGroup.contains(gateways.submissions.getFirst().gateway());
        (isOtherPreferred ? otherGroup : ScriptedGateways.ENDPOINTS)
                .forEach(endpoint -> simulation.getMachines().get(endpoint).pause());

        assertThat(tapOnce().isAccepted()).isTrue();
        assertThat(tapOnce().isAccepted()).isTrue();
        long startNanos = simulation.getNowNanos();
        assertThat(tapOnce().isAccepted()).isTrue();
        assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos)).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void repeatsOnlyTheFirstPaymentThatWasRefusedForOverload() {
        gateways.paymentOutcome = PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED);
        assertThat(tapOnce().refusal()).isEqualTo(RefusalCode.OVERLOADED);
        assertThat(gateways.submissions).hasSize(2);
        gateways.submissions.clear();

        assertThat(tapOnce().refusal()).isEqualTo(RefusalCode.OVERLOADED);
        assertThat(gateways.submissions).hasSize(1);
    }

    @Test
    void acceptsWithAnyOneGatewayAlive() {
        for (int aliveIndex = 0; aliveIndex < 3; aliveIndex++) {
            startSimulation(aliveIndex);
            simulation
                    .getMachines()
                    .get(ScriptedGateways.ENDPOINTS.get((aliveIndex + 1) % 3))
                    .kill();
            simulation
                    .getMachines()
                    .get(ScriptedGateways.ENDPOINTS.get((aliveIndex + 2) % 3))
                    .kill();

            assertThat(tapOnce().isAccepted()).isTrue();
        }
    }

    @Test
    void repeatsAReversalAtABoundedRateAndAcrossRestartsUntilItHasAReceipt() {
        gateways.paymentOutcome = PaymentOutcome.ofRefusal(RefusalCode.QUORUM_UNAVAILABLE);
        gateways.reversalOutcome = SettlementOutcome.ofRefusal(RefusalCode.UNAVAILABLE);
        assertThat(tapOnce().reversing()).isTrue();
        simulation.runFor(Duration.ofSeconds(60));
        assertThat(gateways.reversals).hasSizeBetween(30, 130);

        // Accepted taps fill many log segments, which must not displace the open intent.
        gateways.paymentOutcome = PaymentOutcome.ACCEPTED;
        for (int index = 0; index < 100; index++) {
            tapOnce();
        }
        restartAfterPowerLoss();
        assertThat(host.getPendingReversalCount()).isEqualTo(1);
        gateways.reversalOutcome = SettlementOutcome.ofState(SettlementOutcome.State.REFUND_DUE);
        simulation.awaitCompletion(host::awaitReversals);

        restartAfterPowerLoss();
        assertThat(host.getPendingReversalCount()).isZero();
        assertThat(gateways.listReversedIds())
                .containsOnly(gateways.listSubmittedIds().getFirst());
    }

    @Test
    void repeatsAReversalThatEveryGatewayRefusesForOverloadOnlyOnceInEachInterval() {
        gateways.paymentOutcome = PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED);
        gateways.reversalOutcome = SettlementOutcome.ofRefusal(RefusalCode.OVERLOADED);
        tapOnce();

        simulation.runFor(Duration.ofMinutes(10));

        // The mean interval is 3.75 s. Each third request follows the first refusal of a series, after 1.5 s.
        assertThat(gateways.reversals).hasSizeBetween(180, 220);
    }

    @Test
    void refusesWithoutAnIntentWhenTooManyReversalsArePending() {
        config = new TerminalConfig(null, true, 0, 2, 0, 0);
        restartAfterPowerLoss();
        gateways.paymentOutcome = PaymentOutcome.ofRefusal(RefusalCode.CONFLICT);
        gateways.reversalOutcome = SettlementOutcome.ofRefusal(RefusalCode.UNAUTHENTICATED);
        tapOnce();
        tapOnce();

        assertThat(tapOnce()).isEqualTo(new TapResult(TapResult.Status.REFUSED, RefusalCode.OVERLOADED, false));
        assertThat(gateways.submissions).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void silentGatewayDelaysAReversalBacklogByOneTimeoutOnly(int gatewayIndex) {
        gateways.paymentOutcome = PaymentOutcome.TIMED_OUT;
        gateways.reversalOutcome = SettlementOutcome.ofRefusal(RefusalCode.UNAVAILABLE);
        for (int index = 0; index < 5_000; index++) {
            Tap tap = host.beginTap(credential, FARE);
            host.submit(tap, pay(tap.getInvoice()), TIMEOUT, _ -> {});
        }
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(host.getPendingReversalCount()).isEqualTo(5_000);

        simulation.getNetwork().isolate(List.of(ScriptedGateways.ENDPOINTS.get(gatewayIndex)));
        gateways.reversalOutcome = SettlementOutcome.ofState(SettlementOutcome.State.VOIDED);
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(host.getPendingReversalCount()).isZero();
    }

    @Test
    void keepsAcceptingWithALargeReversalBacklogAndDrainsItAfterwards() {
        gateways.paymentOutcome = PaymentOutcome.TIMED_OUT;
        gateways.reversalOutcome = SettlementOutcome.ofRefusal(RefusalCode.UNAVAILABLE);
        machine.setSegmentBytes(1 << 20);
        restartAfterPowerLoss();
        for (int round = 0; round < 110; round++) {
            for (int index = 0; index < 1_000; index++) {
                Tap tap = host.beginTap(credential, FARE);
                host.submit(tap, pay(tap.getInvoice()), TIMEOUT, _ -> {});
            }
            simulation.runFor(Duration.ofMillis(20));
        }
        gateways.paymentOutcome = PaymentOutcome.ACCEPTED;
        assertThat(host.getPendingReversalCount()).isEqualTo(110_000);
        assertThat(tapOnce().isAccepted()).isTrue();

        gateways.reversalOutcome = SettlementOutcome.ofState(SettlementOutcome.State.VOIDED);
        simulation.runUntil(() -> host.getPendingReversalCount() == 0, Duration.ofHours(1));
        assertThat(new HashSet<>(gateways.listReversedIds())).hasSize(110_000);
    }

    @Test
    void sendsConcurrentTapsInOneCallWithTwoLogWrites() {
        tapOnce();
        simulation.runFor(Duration.ofSeconds(1));
        gateways.submitCallCount = 0;
        List<TapResult> results = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            Tap tap = host.beginTap(credential, FARE);
            host.submit(tap, pay(tap.getInvoice()), TIMEOUT, results::add);
        }
        long syncCount = machine.getDisk().getSyncCount();
        simulation.runUntil(() -> results.size() == 200, TIMEOUT);

        assertThat(results).containsOnly(TapResult.ACCEPTED);
        assertThat(gateways.submitCallCount).isEqualTo(1);
        assertThat(machine.getDisk().getSyncCount() - syncCount).isLessThan(10);
    }

    /** A spend whose acceptance was logged but not yet reported at the crash may be neither reported nor reversed. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void powerLossAtAnyInstantReversesNoAcceptedTapAndEveryTapThatNoGatewayAccepted(long seed) {
        startSimulation(seed);
        Set<Hash> acceptedIds = new HashSet<>();
        Set<Hash> failedIds = new HashSet<>();
        for (int round = 0; round < 30; round++) {
            boolean accepting = simulation.getRandom().nextBoolean();
            gateways.paymentOutcome = accepting ? PaymentOutcome.ACCEPTED : PaymentOutcome.TIMED_OUT;
            Tap tap = host.beginTap(credential, FARE);
            Payment payment = pay(tap.getInvoice());
            host.submit(
                    tap, payment, TIMEOUT, result -> (result.isAccepted() ? acceptedIds : failedIds).add(payment.id()));
            simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(12_000_000)));
            restartAfterPowerLoss();
            simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(10, 40)));
            if (!accepting && gateways.listSubmittedIds().contains(payment.id())) {
                failedIds.add(payment.id());
            }
        }
        simulation.awaitCompletion(host::awaitReversals);

        assertThat(failedIds).isNotEmpty();
        assertThat(gateways.listReversedIds()).containsAll(failedIds).noneMatch(acceptedIds::contains);
    }

    @Test
    void closeWaitsForTheResultOfATapInFlightAndRefusesFurtherTaps() {
        Tap tap = host.beginTap(credential, FARE);
        List<TapResult> results = new ArrayList<>();
        host.submit(tap, pay(tap.getInvoice()), TIMEOUT, results::add);

        simulation.awaitCompletion(host::close);

        assertThat(results).containsExactly(TapResult.ACCEPTED);
        assertThatThrownBy(this::tapOnce).hasMessageContaining("closed");
    }

    @ParameterizedTest
    @EnumSource(names = {"REVERSAL_KEY_UNREGISTERED", "OVERLOADED"})
    void reversalReachesTheOnlyGatewayThatPerformsIt(RefusalCode refusal) {
        gateways.paymentOutcome = PaymentOutcome.ofRefusal(RefusalCode.CONFLICT);
        gateways.reversalOutcome = SettlementOutcome.ofRefusal(refusal);
        for (Endpoint gateway : ScriptedGateways.ENDPOINTS) {
            gateways.reversalOutcomeByGateway.clear();
            gateways.reversalOutcomeByGateway.put(gateway, SettlementOutcome.ofState(SettlementOutcome.State.VOIDED));
            tapOnce();
            simulation.runFor(Duration.ofSeconds(10));

            assertThat(host.getPendingReversalCount()).isZero();
        }
    }

    /** The scripted gateways serve no lookup. */
    @Test
    void reopenedTerminalReversesAFailedTapWithoutALookup() {
        reopenSingle(directory);
        gateways.paymentOutcome = PaymentOutcome.ofRefusal(RefusalCode.CONFLICT);
        gateways.lacksReversalMethod = true;
        tapOnce();
        simulation.awaitCompletion(host::close);
        gateways.lacksReversalMethod = false;
        NetworkDirectory otherNetwork =
                ScriptedGateways.createDirectory(new TestNetwork(2), ScriptedGateways.ENDPOINTS);

        assertThatThrownBy(() -> reopenSingle(otherNetwork)).hasMessageContaining("networkId=" + network.networkId);
        reopenSingle(directory);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(gateways.listReversedIds()).isEqualTo(gateways.listSubmittedIds());
    }

    @Test
    void intentOfVersion1SurvivesAnOpeningWithAnotherNetwork() {
        Payment payment = pay(host.beginTap(credential, FARE).getInvoice());
        byte[] record = new ByteWriter()
                .writeByte(1)
                .writeByte(1)
                .write(payment.signedSpend())
                .toByteArray();
        machine.kill();
        simulation.awaitCompletion(
                onDurable -> machine.boot().getStorage().openLog("intents").append(record, onDurable));

        for (TestNetwork opened : List.of(new TestNetwork(2), network)) {
            assertThat(gateways.reversals).isEmpty();
            directory = ScriptedGateways.createDirectory(opened, ScriptedGateways.ENDPOINTS);
            restartAfterPowerLoss();
            simulation.runFor(Duration.ofSeconds(2));
        }

        assertThat(gateways.listReversedIds()).containsExactly(payment.id());
    }

    @Test
    void doesNotGuessWhichOfSeveralAcquirersIssuedItsCredential() {
        List<Endpoint> endpoints = Stream.concat(
                        Stream.of(0, 1, 2).map(index -> Endpoint.parse("other@other-" + index + ":1")),
                        ScriptedGateways.ENDPOINTS.stream())
                .toList();
        directory = ScriptedGateways.createDirectory(network, endpoints);
        assertThatThrownBy(this::restartAfterPowerLoss).hasMessageContaining("[other, acquirer]");

        config = config.withAcquirer("acquirer");
        restartAfterPowerLoss();
        assertThat(tapOnce().isAccepted()).isTrue();
    }

    /** An outdated copy of the log looks the same, so only the ledger's answer shows whether the tap was accepted. */
    @ParameterizedTest
    @CsvSource({"NOT_FOUND, 1", "FAILED_PRECONDITION, 0"})
    void tapThatACrashLeftUndecidedIsReversedOnceTheLedgerShowsNoSuccessor(ErrorCode answer, int reversalCount) {
        reopenSingle(directory);
        Tap tap = host.beginTap(credential, FARE);
        host.submit(tap, pay(tap.getInvoice()), TIMEOUT, _ -> {});
        simulation.runUntil(() -> !gateways.submissions.isEmpty(), TIMEOUT);
        reopenSingle(directory);
        simulation.runFor(Duration.ofSeconds(30));
        expectFailure(
                "a tap that a crash left undecided is not reversed while lookups are unavailable",
                () -> assertThat(gateways.reversals).isNotEmpty());

        gateways.lookupError = answer;
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(gateways.reversals).hasSize(reversalCount);
        assertThat(host.getPendingReversalCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"CONFLICT, 1", "LOCK_EXPIRED, 3"})
    void reasonOfAPendingOutcomeIsShownAsARefusalAndReversed(RefusalCode reason, int submissionCount) {
        gateways.paymentOutcome = PaymentOutcome.ofPending(reason);
        gateways.admitPercent = 5;

        assertThat(tapOnce()).isEqualTo(new TapResult(TapResult.Status.REFUSED, reason, true));

        simulation.runFor(Duration.ofSeconds(1));
        assertThat(gateways.submissions).hasSize(submissionCount);
        assertThat(gateways.reversals).hasSize(1);
        tapOnce();
        assertThat(IntStream.range(0, 100).allMatch(_ -> host.hasCapacity())).isTrue();
    }

    private void reopenSingle(NetworkDirectory opened) {
        machine.losePower();
        host = TerminalHost.openSingle(machine.boot(), opened, config, credential);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    private void startSimulation(long seed) {
        simulation = new Simulation(seed, network.networkId);
        gateways = new ScriptedGateways(simulation, ScriptedGateways.ENDPOINTS);
        machine = simulation.addClientMachine("terminal");
        restartAfterPowerLoss();
    }

    private void restartAfterPowerLoss() {
        machine.losePower();
        host = TerminalHost.open(machine.boot(), directory, config, (_, _) -> credential, TerminalObserver.NONE);
    }

    private Payment pay(Invoice invoice) {
        Input input = new Input(lock.lock().computeId(network.networkId), nextOffset, invoice.amount());
        nextOffset += invoice.amount();
        Spend spend = new Spend(
                network.networkId,
                owner.getPublicKey(),
                0,
                List.of(input),
                new Payee.Account(invoice.merchant()),
                invoice.paymentId());
        return new Payment(spend.sign(owner), List.of(lock));
    }

    private TapResult submit(Tap tap, Payment payment) {
        return simulation.await(callback -> host.submit(tap, payment, TIMEOUT, callback));
    }

    private TapResult tapOnce() {
        Tap tap = host.beginTap(credential, FARE);
        return submit(tap, pay(tap.getInvoice()));
    }
}
