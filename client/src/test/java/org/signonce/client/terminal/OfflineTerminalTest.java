package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.Invoice;
import org.signonce.client.Terminal;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.DeferredTap;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.deferred.OfflineRefusal;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.storage.StorageException;

/** When a terminal defers a tap, and what it does with one that it refuses. */
class OfflineTerminalTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final OfflineFixture gate = new OfflineFixture(1, new OfflineLimits(100, 250));

    @Test
    void onlineInvoiceKeepsItsEncodingAndATerminalWithoutLimitsSendsAndStoresNothingMore() {
        gate.simulation.runFor(Duration.ofSeconds(6));
        assertThat(gate.beginTap(10).getInvoice().encode()[0]).isEqualTo((byte) 1);

        gate.machine.losePower();
        gate.machine.replaceDisk(new SimulatedDisk());
        gate.limits = null;
        gate.restartAfterPowerLoss();
        gate.simulation.runFor(Duration.ofSeconds(2));
        List<Message> messages = new ArrayList<>();
        gate.simulation.getNetwork().addObserver(messages::add);
        gate.simulation.runFor(TIMEOUT);

        assertThat(messages).isEmpty();
        assertThat(gate.machine.getDisk().listFiles()).noneMatch(name -> name.contains("deferred"));
        gate.cutUplink();
        gate.simulation.runFor(TIMEOUT);
        assertThat(gate.beginTap(10).getInvoice().isOffline()).isFalse();
    }

    @Test
    void tapThatMeetsTheOutageIsReversedAndTheNextIsDeferred() {
        gate.simulation.runFor(Duration.ofSeconds(1));
        gate.cutUplink();
        Tap tap = gate.beginTap(10);
        Payment failed = gate.signPayment(tap.getInvoice());
        TapResult result = gate.simulation.await(
                callback -> gate.host.submit(tap, failed, Terminal.DEFAULT_TAP_TIMEOUT, callback));

        assertThat(result).isEqualTo(TapResult.TIMED_OUT);
        assertThat(gate.host.hasCapacity()).isTrue();
        assertThat(gate.deferTap(10, invoice -> consent(gate.signPayment(invoice, gate.lock, 9), invoice))
                        .refusal())
                .isEqualTo(OfflineRefusal.COINS_SEEN);
        assertThat(gate.deferTap(10, gate::payOffline).isDeferred()).isTrue();
        gate.restoreUplink();
        gate.simulation.runFor(TIMEOUT);
        assertThat(gate.gateways.listReversedIds()).containsExactly(failed.id());
        assertThat(gate.beginTap(10).getInvoice().isOffline()).isFalse();
    }

    @Test
    void holdIsNeverDeferred() {
        gate.goOffline();
        Tap tap = gate.host.beginHold(gate.credential, 10, Duration.ofHours(1));
        OfflinePayment payment =
                payUntil(tap.getInvoice(), gate.beginTap(10).getInvoice().consentEndMillis());
        DeferralResult result = gate.simulation.await(callback -> gate.host.defer(tap, payment, callback));

        assertThat(tap.getInvoice().isOffline()).isFalse();
        assertThat(result.refusal()).isEqualTo(OfflineRefusal.WRONG_INVOICE);
    }

    @Test
    void forgedOnlineTapThatTimesOutDoesNotBlockTheOwnersCoins() {
        gate.simulation.runFor(Duration.ofSeconds(1));
        gate.cutUplink();
        Tap tap = gate.beginTap(10);
        Spend spend = gate.signPayment(tap.getInvoice(), gate.lock, 0).spend();
        var forged = new Payment(
                new SignedSpend(
                        spend,
                        gate.signPayment(tap.getInvoice(), gate.lock, 1)
                                .signedSpend()
                                .signature()),
                List.of(gate.lock));
        TapResult result = gate.simulation.await(
                callback -> gate.host.submit(tap, forged, Terminal.DEFAULT_TAP_TIMEOUT, callback));

        assertThat(result).isEqualTo(TapResult.TIMED_OUT);
        assertThat(gate.deferTap(10, gate::payOffline).isDeferred()).isTrue();
    }

    @Test
    void terminalIsOnlineOnceAGatewayAnswersThatItServesNoPolicy() {
        gate.goOffline();
        gate.policyError = ErrorCode.FAILED_PRECONDITION;
        gate.restoreUplink();
        gate.simulation.runFor(TIMEOUT);

        assertThat(gate.host.getOfflineStatus().isOffline()).isFalse();
        assertThat(gate.beginTap(10).getInvoice().isOffline()).isFalse();
    }

    @Test
    void eachRefusalHasItsCodeAndOnlyAValidPaymentOfNewCoinsIsReversedAlsoAfterAPowerLoss() {
        gate.goOffline();
        long consentMillis = OfflineFixture.CONSENT.toMillis();
        Map<Function<Invoice, OfflinePayment>, OfflineRefusal> refusalsByPayer = new LinkedHashMap<>();
        refusalsByPayer.put(gate::payOffline, null);
        refusalsByPayer.put(
                invoice -> consent(gate.signPayment(invoice, gate.lock, 9), invoice), OfflineRefusal.COINS_SEEN);
        refusalsByPayer.put(
                invoice -> consent(gate.signPayment(new Invoice(invoice.merchant(), 9, invoice.paymentId())), invoice),
                OfflineRefusal.WRONG_INVOICE);
        refusalsByPayer.put(
                invoice -> consent(
                        gate.signPayment(invoice, gate.keys.prove(gate.lock.lock(), SignedHeader.Status.SEALED), 5_000),
                        invoice),
                OfflineRefusal.INVALID_PAYMENT);
        refusalsByPayer.put(
                invoice ->
                        OfflinePayment.sign(gate.signPayment(invoice), invoice.consentEndMillis(), gate.keys.ledgerKey),
                OfflineRefusal.INVALID_CONSENT);
        refusalsByPayer.put(invoice -> payUntil(invoice, invoice.consentEndMillis() - consentMillis / 2), null);
        refusalsByPayer.put(
                invoice -> payUntil(invoice, invoice.consentEndMillis() - consentMillis / 2 - 1),
                OfflineRefusal.CONSENT_TOO_SHORT);
        long lastAcceptMillis = gate.lock.lock().fallbackTimeMillis() - gate.keys.parameters.acceptMarginMillis();
        refusalsByPayer.put(invoice -> payUntil(invoice, lastAcceptMillis - 1), null);
        refusalsByPayer.put(invoice -> payUntil(invoice, lastAcceptMillis), OfflineRefusal.LOCK_EXPIRES);

        refusalsByPayer.forEach((payer, refusal) ->
                assertThat(gate.deferTap(10, payer).refusal()).isEqualTo(refusal));
        gate.restartAfterPowerLoss();
        gate.restoreUplink();
        gate.simulation.runFor(TIMEOUT);

        assertThat(gate.host.listDeferredTaps())
                .hasSize(3)
                .noneMatch(tap -> gate.gateways
                        .listReversedIds()
                        .contains(tap.payment().spend().id()));
        assertThat(gate.gateways.listReversedIds()).hasSize(3);
    }

    @Test
    void policyDecidesOwnersAndCommitteesAndNoStepOfTheWallClockEndsADenial() {
        gate.committeeIds = List.of(1);
        gate.goOffline();
        assertThat(gate.deferTap(10, gate::payOffline).refusal()).isEqualTo(OfflineRefusal.COMMITTEE_NOT_ACCEPTED);

        gate.committeeIds = List.of(0);
        gate.denials.add(new OfflinePolicy.Denial(gate.owner.getPublicKey(), gate.simulation.getWallMillis() + 60_000));
        gate.goOffline();
        gate.machine.setWallClockOffset(Duration.ofHours(1));
        assertThat(gate.deferTap(10, gate::payOffline).refusal()).isEqualTo(OfflineRefusal.OWNER_DENIED);

        gate.machine.setWallClockOffset(Duration.ZERO);
        gate.simulation.runFor(Duration.ofMinutes(1));
        gate.goOffline();
        assertThat(gate.deferTap(10, gate::payOffline).isDeferred()).isTrue();
    }

    @Test
    void invoicesThatWereIssuedTogetherStayWithinTheTotal() {
        gate.goOffline();
        List<DeferralResult> results = new ArrayList<>();
        List<Tap> taps = List.of(gate.beginTap(100), gate.beginTap(100), gate.beginTap(100));
        taps.forEach(tap -> gate.host.defer(tap, gate.payOffline(tap.getInvoice()), results::add));
        gate.simulation.runUntil(() -> results.size() == 3, TIMEOUT);

        assertThat(results)
                .extracting(DeferralResult::refusal)
                .containsExactlyInAnyOrder(null, null, OfflineRefusal.TOTAL_LIMIT);
    }

    @Test
    void defersNothingAfterARestartWithoutANetworkOrOnceItsKeyIsRevoked() {
        gate.goOffline();
        gate.restartAfterPowerLoss();
        gate.simulation.runFor(TIMEOUT);
        assertThat(gate.host.getOfflineStatus().isOffline()).isTrue();
        assertThat(gate.beginTap(10).getInvoice().isOffline()).isFalse();

        gate.goOffline();
        assertThat(gate.beginTap(10).getInvoice().isOffline()).isTrue();
        gate.policyError = ErrorCode.UNAUTHENTICATED;
        gate.goOffline();
        assertThat(gate.beginTap(10).getInvoice().isOffline()).isFalse();
    }

    @Test
    void blockedTapIsRepeatedAndNoLongerCountsTowardsTheTotal() {
        gate.goOffline();
        gate.deferTap(100, gate::payOffline);
        gate.deferTap(100, gate::payOffline);
        gate.collector = _ -> DeferredOutcome.ofPending(RefusalCode.CONFLICT);
        gate.goOffline();
        assertThat(gate.host.getOfflineStatus().blockedCount()).isEqualTo(2);
        assertThat(gate.deferTap(100, gate::payOffline).isDeferred()).isTrue();

        gate.collector = _ -> DeferredOutcome.COLLECTED;
        gate.restoreUplink();
        gate.simulation.runUntil(() -> gate.host.getOfflineStatus().pendingCount() == 0, TIMEOUT);
        assertThat(gate.host.getOfflineStatus().blockedCount()).isZero();
    }

    @Test
    void collectsWithoutLimitsButNotForAnotherTerminalOrWithoutItsLog() {
        gate.goOffline();
        gate.deferTap(100, gate::payOffline);
        gate.simulation.runFor(Duration.ofSeconds(1));
        gate.machine.losePower();
        SimulatedDisk disk = gate.machine.getDisk().copyDurable();
        assertThatThrownBy(() -> TerminalHost.openSingle(
                        gate.machine.boot(),
                        ScriptedGateways.createDirectory(gate.keys, ScriptedGateways.ENDPOINTS),
                        TerminalConfig.DEFAULT,
                        new GatewayCredential(gate.credential.merchant(), 8, Hash.ZERO)))
                .hasMessageContaining("terminalId=7");

        gate.limits = null;
        gate.restartAfterPowerLoss();
        gate.collector = _ -> DeferredOutcome.COLLECTED;
        gate.restoreUplink();
        assertThat(gate.host.getOfflineStatus().pendingCount()).isOne();
        gate.simulation.runUntil(() -> gate.host.getOfflineStatus().pendingCount() == 0, TIMEOUT);

        disk.listFiles().stream()
                .filter(name -> name.startsWith("deferred") && !name.endsWith(".seal"))
                .forEach(disk::delete);
        disk.syncDirectory();
        gate.machine.losePower();
        gate.machine.replaceDisk(disk);
        assertThatThrownBy(gate::restartAfterPowerLoss).isInstanceOf(StorageException.class);
    }

    @Test
    void coinsOfAcceptedAbortedRefusedAndCollectedTapsStaySeenAfterAPowerLoss() {
        Tap accepted = gate.beginTap(10);
        TapResult result = gate.simulation.await(callback -> gate.host.submit(
                accepted, gate.signPayment(accepted.getInvoice()), Terminal.DEFAULT_TAP_TIMEOUT, callback));
        assertThat(result).isEqualTo(TapResult.ACCEPTED);
        Tap aborted = gate.beginTap(10);
        gate.host.submit(aborted, gate.signPayment(aborted.getInvoice()), Terminal.DEFAULT_TAP_TIMEOUT, _ -> {});
        assertThat(gate.host.abort(aborted)).isTrue();
        gate.goOffline();
        assertThat(gate.deferTap(10, invoice -> payUntil(invoice, 1)).refusal())
                .isEqualTo(OfflineRefusal.CONSENT_TOO_SHORT);
        assertThat(gate.deferTap(10, gate::payOffline).isDeferred()).isTrue();
        gate.collector = _ -> DeferredOutcome.COLLECTED;
        gate.goOffline();
        assertThat(gate.host.getOfflineStatus().pendingCount()).isZero();

        gate.restartAfterPowerLoss();
        gate.goOffline();

        gate.nextOffset = 0;
        assertThat(Stream.generate(() -> gate.deferTap(10, gate::payOffline).refusal())
                        .limit(4))
                .containsOnly(OfflineRefusal.COINS_SEEN);
        assertThat(gate.deferTap(10, gate::payOffline).isDeferred()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void collectsOldestFirstAfterFailedRounds(boolean hasGatewayAnswered) {
        List<OfflinePayment> taps = deferTaps(250);
        if (hasGatewayAnswered) {
            gate.restoreUplink();
        }
        gate.simulation.runFor(TIMEOUT);
        List<OfflinePayment> collected = new ArrayList<>();
        gate.collector = payment -> {
            collected.add(payment);
            return DeferredOutcome.COLLECTED;
        };
        gate.restoreUplink();
        gate.simulation.runUntil(() -> collected.size() == taps.size(), TIMEOUT);

        if (hasGatewayAnswered) {
            // The rest of the round whose probe has succeeded.
            List<OfflinePayment> overtaking = List.copyOf(collected.subList(1, 8));
            collected.removeAll(overtaking);
            taps.removeAll(overtaking);
        }
        assertThat(collected).isEqualTo(taps);
    }

    @Test
    void oldestTapsWithoutAQuorumHoldUpNoOther() {
        List<OfflinePayment> failing = deferTaps(250).subList(0, 240);
        gate.collector = payment -> failing.contains(payment)
                ? DeferredOutcome.ofPending(RefusalCode.QUORUM_UNAVAILABLE)
                : DeferredOutcome.COLLECTED;
        gate.restoreUplink();
        gate.simulation.runFor(Duration.ofSeconds(45));

        assertThat(gate.host.getOfflineStatus().pendingCount()).isEqualTo(240);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void tapWithSplitVotesIsEitherCollectedOrReversedAndLostAfterAPowerLoss(int diskOperationCount) {
        OfflinePayment tap = deferTaps(1).getFirst();
        gate.simulation.runFor(TIMEOUT);
        gate.collector = _ -> DeferredOutcome.NEEDS_REVERSAL;
        gate.restoreUplink();
        gate.machine.losePowerAfterDiskOperations(diskOperationCount);
        gate.simulation.tryRunUntil(() -> !gate.machine.isRunning(), TIMEOUT);
        gate.collector = _ -> DeferredOutcome.COLLECTED;
        gate.restartAfterPowerLoss();
        gate.simulation.runFor(TIMEOUT);

        assertThat(gate.host.getOfflineStatus().pendingCount()).isZero();
        assertThat(gate.gateways.listReversedIds().contains(tap.spend().id()))
                .isEqualTo(gate.host.getOfflineStatus().lostCount() == 1);
    }

    private List<OfflinePayment> deferTaps(int tapCount) {
        gate.goOffline();
        IntStream.range(0, tapCount).forEach(_ -> gate.deferTap(1, gate::payOffline));
        return gate.host.listDeferredTaps().stream()
                .map(DeferredTap::payment)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private OfflinePayment consent(Payment payment, Invoice invoice) {
        return OfflinePayment.sign(payment, invoice.consentEndMillis(), gate.owner);
    }

    private OfflinePayment payUntil(Invoice invoice, long consentEndMillis) {
        return OfflinePayment.sign(gate.signPayment(invoice), consentEndMillis, gate.owner);
    }
}
