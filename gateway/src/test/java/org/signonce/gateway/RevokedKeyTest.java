package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.simulated.SimulatedMachine;

/** What gateways count after the revocation of a voting key. */
class RevokedKeyTest {
    private static final Duration DEADLINE = Duration.ofSeconds(5);

    private GatewayFixture fixture;
    private Payer payer;

    enum Fault {
        NONE,
        PAUSED,
        ALL_PAUSED,
        ISOLATED,
        STOPPED,
        ALL_STOPPED,
        DISK_LOST,
        STOPPED_UNTIL_THE_LEDGER_IS_DOWN,
        CUT_OFF_FROM_THE_LEDGER,
        ALL_CUT_OFF_FROM_THE_LEDGER
    }

    private void startNetwork(long seed, int threshold, int size, long batchIntervalMillis) {
        fixture = new GatewayFixture(seed, Map.of(), 1, new TestNetwork(seed, threshold, size), batchIntervalMillis);
        payer = fixture.createPayer();
    }

    /** A batch takes 30 s, so neither the registry's poll nor another partition brings the revocation in time. */
    @ParameterizedTest
    @EnumSource
    void noGatewayCountsTheKeyAfterFiveSeconds(Fault fault) {
        startNetwork(1, 5, 7, 30_000);
        fixture.guarantors.get(3).startRelay(fixture.directory);
        fixture.setBehavior(Behavior.UNAVAILABLE, 5, 6);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        Runnable repair = injectFault(fault);

        revokeKey(0);
        fixture.simulation.runFor(DEADLINE);
        repair.run();

        for (int count = 0; count < 100; count++) {
            assertThat(fixture.submitPayment(payer.signPayment()).isAccepted()).isFalse();
            fixture.simulation.runFor(Duration.ofMillis(count));
        }
        fixture.setBehavior(Behavior.HONEST, 5);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(fixture.gateways[0].getStatus()).containsEntry("revoked_operators", List.of(getOperatorKey(0)));
    }

    /** No gateway polls between the receipt and the crash. The other partition answers, or only an operator does. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void crashOfPartitionZeroAfterTheReceiptHidesNoRevocation(boolean isPaused, boolean isWholeLedger) {
        startNetwork(1, 5, 7, 30_000);
        if (isWholeLedger) {
            fixture.guarantors.get(3).startRelay(fixture.directory);
        }
        Runnable repair = injectFault(Fault.ALL_PAUSED);

        revokeKey(0);
        fixture.ledgerMachines
                .subList(0, isWholeLedger ? 2 : 1)
                .forEach(isPaused ? SimulatedMachine::pause : SimulatedMachine::losePower);
        repair.run();
        fixture.simulation.runFor(DEADLINE);

        assertThat(fixture.gateways)
                .allSatisfy(gateway ->
                        assertThat(gateway.getStatus()).containsEntry("revoked_operators", List.of(getOperatorKey(0))));
    }

    @Test
    void addressesOfOneOperatorDoNotHideARevocation() {
        startNetwork(5, 5, 7, 30_000);
        List<ScriptedGuarantor> guarantors = fixture.guarantors.stream()
                .sorted(Comparator.comparing(guarantor -> guarantor.key.getPublicKey()))
                .toList();
        guarantors.getFirst().listFalseAddresses();
        guarantors.getLast().startRelay(fixture.directory);
        fixture.reconfigureGateways(Map.of());
        injectFault(Fault.ALL_CUT_OFF_FROM_THE_LEDGER);

        revokeKey(0);
        fixture.simulation.runFor(DEADLINE);

        assertThat(fixture.gateways[0].getStatus()).containsEntry("revoked_operators", List.of(getOperatorKey(0)));
    }

    @Test
    void restartKeepsARevocationThatNoOtherNodeCanSupply() {
        startNetwork(2, 5, 7, 30_000);
        fixture.simulation.getNetwork().isolate(List.of(fixture.getGateway(1), fixture.getGateway(2)));
        revokeKey(0);
        fixture.simulation.runFor(DEADLINE);
        fixture.stopLedger();

        fixture.restartGateway(0, false);
        fixture.simulation.getNetwork().heal();
        fixture.simulation.runFor(DEADLINE);

        for (GatewayNode gateway : fixture.gateways) {
            assertThat(gateway.getStatus()).containsEntry("revoked_operators", List.of(getOperatorKey(0)));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusalOfARevokedKeyProvesNothing(boolean isRevoked) {
        startNetwork(3, 3, 5, GatewayFixture.BATCH_INTERVAL_MILLIS);
        fixture.reconfigureGateways(Map.of("ask_all_guarantors", true));
        if (isRevoked) {
            revokeKey(0);
        }
        fixture.simulation.runFor(DEADLINE);
        fixture.setBehavior(Behavior.FALSE_REFUSALS, 0, 1, 2);
        fixture.guarantors.forEach(guarantor -> guarantor.inventedSpendId = Hash.createRandom(fixture.keys.random));

        assertThat(fixture.submitPayment(payer.signPayment()))
                .isEqualTo(
                        isRevoked
                                ? PaymentOutcome.ofPending(RefusalCode.CONFLICT)
                                : PaymentOutcome.ofRefusal(RefusalCode.CONFLICT));
    }

    /** If three operators have recorded other spends, the failed tap needs a release. Otherwise its completion returns it. */
    @ParameterizedTest
    @CsvSource({"0, false", "3, true"})
    void failedTapReturnsWithTheAnswersOfRevokedKeys(int blockedCount, boolean isReleased) {
        startNetwork(4, 3, 5, GatewayFixture.BATCH_INTERVAL_MILLIS);
        IntStream.range(0, 5).forEach(this::revokeKey);
        fixture.simulation.runFor(DEADLINE);
        Payment payment = payer.signPayment();
        for (int index = 0; index < blockedCount; index++) {
            fixture.guarantors.get(index).tryRecord(payer.signConflict(payment).spend());
        }
        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ofPending(RefusalCode.INSUFFICIENT_VOTES));

        fixture.simulation.<Object>await(done -> fixture.reverseUntilFinal(payment, 0, done::accept));
        fixture.runBatches(5);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(GatewayFixture.PRICE);
        assertThat(fixture.getSpendStatus(payment).certificate() == null).isEqualTo(isReleased);
    }

    /** The model counts the members that answer, without the revoked ones unless the spend is to its owner. */
    @ParameterizedTest
    @CsvSource({"11, 3, 5", "12, 3, 5", "13, 4, 5", "14, 5, 7", "15, 5, 7", "16, 12, 20"})
    void outcomesMatchAPlainModelThroughRestarts(long seed, int threshold, int size) {
        startNetwork(seed, threshold, size, GatewayFixture.BATCH_INTERVAL_MILLIS);
        var random = new SplittableRandom(seed);
        Set<Integer> revokedMembers = new HashSet<>();
        Set<String> seenCases = new HashSet<>();
        for (int step = 0; step < 48; step++) {
            if (step % 8 == 4) {
                Runnable repair = injectFault(List.of(Fault.NONE, Fault.ALL_STOPPED, Fault.DISK_LOST, Fault.ISOLATED)
                        .get(random.nextInt(4)));
                for (int count = Math.ceilDiv(size, 6); count > 0; count--) {
                    int member = random.nextInt(size);
                    revokeKey(member);
                    revokedMembers.add(member);
                }
                fixture.simulation.runFor(DEADLINE);
                repair.run();
            } else if (random.nextInt(5) == 0) {
                fixture.restartGateway(random.nextInt(3), random.nextBoolean());
            } else if (random.nextInt(10) == 0) {
                fixture.stopLedger();
                fixture.startLedger();
            }
            fixture.runBatches(3);
            fixture.awaitReady();
            fixture.guarantors.forEach(guarantor -> guarantor.behavior = Behavior.HONEST);
            random.ints(random.nextInt(size - threshold + 3), 0, size)
                    .forEach(member -> fixture.setBehavior(Behavior.UNAVAILABLE, member));
            List<Integer> voters = IntStream.range(0, size)
                    .filter(member -> fixture.guarantors.get(member).behavior == Behavior.HONEST)
                    .boxed()
                    .toList();
            boolean certifiesOwnSpend = voters.size() >= threshold;
            boolean certifiesPayment = voters.stream()
                            .filter(member -> !revokedMembers.contains(member))
                            .count()
                    >= threshold;

            assertThat(submitMixedBatch(random.nextInt(3)))
                    .as("step=%d, voters=%s, revokedMembers=%s", step, voters, revokedMembers)
                    .containsExactly(certifiesPayment, certifiesOwnSpend, certifiesPayment);
            seenCases.add(certifiesPayment + "," + certifiesOwnSpend);
        }
        assertThat(seenCases).containsExactlyInAnyOrder("true,true", "false,true", "false,false");
    }

    /** Returns whether the gateway accepts a purchase, a spend to the owner and a transfer, which it gets in one call. */
    private List<Boolean> submitMixedBatch(int gatewayIndex) {
        PublicKey recipient = fixture.keys.createKey().getPublicKey();
        var terms =
                new LockTerms(recipient, 0, fixture.simulation.getWallMillis() + GatewayFixture.LOCK_LIFETIME_MILLIS);
        Payment purchase = payer.signPayment();
        List<PaymentRequest> requests = List.of(
                PaymentRequest.ofTerminal(fixture.terminal, purchase, GatewayFixture.PRICE, 2_000),
                PaymentRequest.ofWallet(payer.signPayment(new Payee.Account(payer.key.getPublicKey())), 2_000),
                PaymentRequest.ofWallet(payer.signPayment(new Payee.NewLock(terms)), 2_000));
        Boolean[] isAccepted = new Boolean[requests.size()];
        List<Integer> answeredIndexes = new ArrayList<>();
        fixture.client.submitPayments(fixture.getGateway(gatewayIndex), requests, (index, outcome) -> {
            isAccepted[index] = outcome.isAccepted();
            answeredIndexes.add(index);
        });
        fixture.simulation.runUntil(() -> answeredIndexes.size() == requests.size(), GatewayFixture.LONG_TIMEOUT);
        return List.of(isAccepted);
    }

    /** Returns the action that ends the fault of gateway 0, or of all gateways. */
    private Runnable injectFault(Fault fault) {
        SimulatedMachine machine = fixture.gatewayMachines.getFirst();
        return switch (fault) {
            case NONE -> () -> {};
            case PAUSED -> {
                machine.pause();
                yield machine::resume;
            }
            case ALL_PAUSED -> {
                fixture.gatewayMachines.forEach(SimulatedMachine::pause);
                yield () -> fixture.gatewayMachines.forEach(SimulatedMachine::resume);
            }
            case ISOLATED -> {
                fixture.simulation.getNetwork().isolate(List.of(machine.getEndpoint()));
                yield fixture.simulation.getNetwork()::heal;
            }
            case STOPPED, DISK_LOST, STOPPED_UNTIL_THE_LEDGER_IS_DOWN -> {
                machine.losePower();
                yield () -> {
                    if (fault == Fault.STOPPED_UNTIL_THE_LEDGER_IS_DOWN) {
                        fixture.stopLedger();
                    } else if (fault == Fault.DISK_LOST) {
                        fixture.replaceGatewayDisk(0);
                    }
                    fixture.startGateway(0);
                };
            }
            case ALL_STOPPED -> {
                fixture.gatewayMachines.forEach(SimulatedMachine::losePower);
                yield () -> IntStream.range(0, 3).forEach(fixture::startGateway);
            }
            case CUT_OFF_FROM_THE_LEDGER, ALL_CUT_OFF_FROM_THE_LEDGER -> {
                fixture.simulation
                        .getNetwork()
                        .dropMessages(message -> message.destination()
                                        .organization()
                                        .equals("ledger")
                                && (fault == Fault.CUT_OFF_FROM_THE_LEDGER
                                        ? message.source().equals(machine.getEndpoint())
                                        : message.source().organization().equals("acquirer")));
                yield () -> {};
            }
        };
    }

    private PublicKey getOperatorKey(int member) {
        return fixture.keys.committee.operators().get(member);
    }

    private void revokeKey(int member) {
        SigningKey identityKey = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
        fixture.submitOperation(
                new Operation.RegisterOperatorIdentity(getOperatorKey(member), identityKey.getPublicKey()),
                fixture.keys.issuerKey,
                Outcome.APPLIED);
        fixture.submitOperation(new Operation.RevokeVotingKey(getOperatorKey(member)), identityKey);
    }
}
