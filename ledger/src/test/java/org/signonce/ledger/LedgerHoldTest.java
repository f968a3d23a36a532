package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Capture;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.TransferQuery;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;

/** The rules of holds that involve acquirers, claims and other partitions. {@link HoldDifferentialTest} covers the rest. */
class LedgerHoldTest {
    private static final int HOLD_SECONDS = 4;

    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchantKey = ledger.keys.createKey();
    private final SigningKey reversalKey = ledger.keys.createKey();
    private final SigningKey identityKey = ledger.keys.createKey();
    private final int merchantPartition = ledger.client.getRouting().getAccountPartition(merchantKey.getPublicKey());
    private final SigningKey ownerKey = ledger.createOwnerKey((merchantPartition + 1) % 3);
    private final OwnedLock lock = ledger.fundLocks(List.of(ownerKey), 5000, SimulatedLedger.DISTANT_HEIGHT)
            .getFirst();
    private final SignedSpend hold = ledger.createHold(lock, 0, 900, merchantKey, HOLD_SECONDS);

    @BeforeEach
    void registerAcquirer() {
        ledger.apply(
                new Operation.RegisterAcquirer(identityKey.getPublicKey(), reversalKey.getPublicKey()),
                ledger.keys.issuerKey);
        ledger.apply(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchantKey);
        ledger.apply(new Operation.CollectReturns(0, lock.id()), ownerKey);
    }

    @AfterEach
    void auditExport() {
        ledger.awaitConfirmed(ledger.getSealedHeight() + HOLD_SECONDS + 3);
        ledger.restartAll();
        new ExportAudit(ledger).auditSpendDetails();
    }

    @Test
    void onlyThePayeeAndItsAcquirerCloseAHold() {
        ledger.submit(ledger.certify(hold));
        var captures = List.of(Capture.ofCancellation(List.of(hold.spend())));
        Endorsement signed = Endorsement.signCaptures(ledger.keys.networkId, captures, ownerKey);
        byte[] forged = new Endorsement(reversalKey.getPublicKey(), signed.signature(), signed.subject()).encode();
        int partition = ledger.getPartition(lock);

        assertThat(ledger.submitCaptures(captures, ownerKey).getFirst().outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(submitTo(partition, forged)).isEqualTo(Outcome.INVALID_SIGNATURE);
        assertThat(submitTo((partition + 1) % 3, forged)).isEqualTo(Outcome.WRONG_PARTITION);
        assertThat(findState()).isEqualTo(HoldState.OPEN);
        assertThat(capture(280, reversalKey).outcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void restReturnsAtOnceWhileThePayeesPartitionIsDown() {
        ledger.getPrimary(merchantPartition).losePower();
        ledger.submit(ledger.certify(hold));
        List<CallResult<Funds>> answers = new ArrayList<>();
        ledger.client.watchFunds(
                new FundsQuery(0, lock.owner(), List.of(lock.id().word0()), 0, 30_000), answers::add);
        ledger.simulation.runFor(Duration.ofSeconds(3 * HOLD_SECONDS));

        assertThat(capture(280, reversalKey).outcome())
                .as("no batch ends, so the hold has not expired")
                .isEqualTo(Outcome.APPLIED);

        ledger.simulation.runUntil(() -> !answers.isEmpty(), Duration.ofMillis(100));
        assertThat(answers.getFirst().getOrThrow().returnBalance()).isEqualTo(620);
        ledger.start(ledger.getPrimary(merchantPartition));
        ledger.awaitReady();
    }

    @Test
    void capturedAmountStartsItsOwnReversalWindow() {
        long height = ledger.submit(ledger.certify(hold)).height();
        ledger.awaitConfirmed(height + HOLD_SECONDS - 1);
        assertThat(ledger.getBalance(merchantKey)).isZero();
        long captureHeight = capture(280, reversalKey).height();
        assertThat(captureHeight).isEqualTo(height + HOLD_SECONDS);

        ledger.awaitConfirmed(captureHeight + SimulatedLedger.REVERSAL_WINDOW_BATCHES - 1);
        assertThat(ledger.getAccountDetails(merchantKey).getAvailableAmount()).isZero();
        ledger.submit(new Operation.Reverse(hold.spend()), reversalKey);

        assertThat(ledger.getFunds(ownerKey).returnBalance()).isEqualTo(900);
    }

    @Test
    void holdsLastFromARevocationUntilOneWindowAfterTheRotation() {
        SignedSpend uncaptured = ledger.createHold(lock, 900, 50, merchantKey, HOLD_SECONDS);
        ledger.submit(List.of(ledger.certify(hold), ledger.certify(uncaptured)));
        ledger.apply(new Operation.RevokeReversalKey(), reversalKey);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 3 * SimulatedLedger.REVERSAL_WINDOW_BATCHES);
        ledger.restartAll();
        assertThat(capture(280, reversalKey).outcome()).isEqualTo(Outcome.UNAUTHORIZED);

        SigningKey newKey = ledger.keys.createKey();
        long endHeight = SimulatedLedger.REVERSAL_WINDOW_BATCHES
                + ledger.apply(
                        new Operation.RotateReversalKey(reversalKey.getPublicKey(), newKey.getPublicKey()),
                        identityKey);
        ledger.awaitConfirmed(endHeight - 1);

        assertThat(capture(280, newKey)).isEqualTo(new Decision(Outcome.APPLIED, endHeight));
        ledger.awaitConfirmed(endHeight + 1);
        SpendDetails details = ledger.getSpendDetails(uncaptured.spend());
        assertThat(HoldState.findState(uncaptured.spend(), details)).isEqualTo(HoldState.EXPIRED);
        assertThat(details.reservedUntilHeight()).isEqualTo(endHeight);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
    void keyChangeInTheBatchOfTheExpiryExtendsAHoldInEveryPartition(int partition, boolean isRevocation) {
        OwnedLock source = ledger.fundLocks(
                        List.of(ledger.createOwnerKey(partition)), 5000, SimulatedLedger.DISTANT_HEIGHT)
                .getFirst();
        SignedSpend extended = ledger.createHold(source, 0, 900, merchantKey, HOLD_SECONDS);
        SignedSpend unaffected = ledger.createHold(source, 900, 50, ledger.keys.createKey(), HOLD_SECONDS);
        ledger.submit(List.of(ledger.certify(extended), ledger.certify(unaffected)));
        long expiryHeight = ledger.getSpendDetails(extended.spend()).reservedUntilHeight();
        ledger.awaitConfirmed(expiryHeight - 1);
        var rotation = new Operation.RotateReversalKey(
                reversalKey.getPublicKey(), ledger.keys.createKey().getPublicKey());

        long changeHeight = isRevocation
                ? ledger.apply(new Operation.RevokeReversalKey(), reversalKey)
                : ledger.apply(rotation, identityKey);
        ledger.awaitConfirmed(expiryHeight);
        ledger.restartAll();

        assertThat(changeHeight).isEqualTo(expiryHeight);
        assertThat(HoldState.findState(extended.spend(), ledger.getSpendDetails(extended.spend())))
                .isEqualTo(HoldState.OPEN);
        assertThat(ledger.getSpendDetails(unaffected.spend()).reservedUntilHeight())
                .isEqualTo(expiryHeight);
        long endHeight = SimulatedLedger.REVERSAL_WINDOW_BATCHES
                + (isRevocation ? ledger.apply(rotation, identityKey) : changeHeight);
        ledger.awaitConfirmed(endHeight + 1);
        SpendDetails details = ledger.getSpendDetails(extended.spend());
        assertThat(HoldState.findState(extended.spend(), details)).isEqualTo(HoldState.EXPIRED);
        assertThat(details.reservedUntilHeight()).isEqualTo(endHeight);
    }

    @Test
    void holdThatOverlapsSettledCoinsIsAClaim() {
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 600, ledger.keys.createKey())));

        assertThat(ledger.submit(ledger.certify(hold, 2, 3, 4)).outcome()).isEqualTo(Outcome.CLAIMED);

        assertThat(capture(280, reversalKey).outcome()).isEqualTo(Outcome.NOT_HELD);
        assertThat(findState()).isNull();
        assertThat(ledger.submit(new Operation.Refund(hold.spend(), 20), reversalKey)
                        .outcome())
                .isEqualTo(Outcome.APPLIED);
    }

    @Test
    void spendToTheOwnersAccountIsNoHold() {
        ledger.awaitConfirmed(ledger.submit(ledger.certify(ledger.createHold(lock, 0, 900, ownerKey, HOLD_SECONDS)))
                .height());

        assertThat(ledger.getBalance(ownerKey)).isEqualTo(900);
    }

    /** The byte after the position is the kind, of which release 0.4.0 knows five. */
    @Test
    void eventsOfAHoldUseOnlyTheKindsOfThePreviousVersionOnTheWire() {
        var position = PaymentEvent.Position.createStartOfBatch(1);
        for (PaymentEvent.Kind kind : PaymentEvent.Kind.values()) {
            MemberSet voters = TransferQuery.KINDS.contains(kind) ? new MemberSet(7) : MemberSet.EMPTY;
            var event = new PaymentEvent(position, kind, 900, voters, null, false, hold.spend());

            assertThat(event.encode()[position.encode().length]).isLessThan((byte) 5);
            assertThat(Codec.of(PaymentEvent::readFrom).decode(ledger.keys.networkId, event.encode()))
                    .isEqualTo(event);
        }
    }

    private Decision capture(long amount, SigningKey signerKey) {
        return ledger.submitCaptures(List.of(Capture.of(hold.spend(), "exit", amount)), signerKey)
                .getFirst();
    }

    private Outcome submitTo(int partition, byte[] submission) {
        return ledger.<List<Decision>>call(callback -> ledger.client.submitCaptures(partition, submission, callback))
                .getFirst()
                .outcome();
    }

    private @Nullable HoldState findState() {
        return HoldState.findState(hold.spend(), ledger.getSpendDetails(hold.spend()));
    }
}
