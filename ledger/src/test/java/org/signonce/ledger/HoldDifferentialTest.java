package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.HoldModel.HeldTap;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Capture;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Compares every decision on random holds with the {@link HoldModel}, through snapshots, restarts and replaced disks. */
class HoldDifferentialTest {
    private static final long MERCHANT_FUNDS = 1_000_000;
    private static final int MAX_AMOUNT = 20;
    private static final int MAX_SECONDS = 6;
    private static final int STEP_COUNT = 600;

    /** Exceeds both one step of an expiry and one chunk of the table. */
    private static final int BULK_COUNT = 1_100;

    private final HoldModel model = new HoldModel();
    private final Set<Outcome> seenOutcomes = EnumSet.noneOf(Outcome.class);
    private SplittableRandom random;
    private SimulatedLedger ledger;
    private SigningKey merchantKey;
    private List<OwnedLock> locks;
    private long nextOffset;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void ledgerDecidesAsTheModel(long seed) {
        random = new SplittableRandom(seed);
        ledger = new SimulatedLedger(new TestNetwork(seed), seed, 2, 1);
        merchantKey = ledger.createAccount(MERCHANT_FUNDS);
        locks = ledger.fundLocks(
                List.of(ledger.createOwnerKey(0), ledger.createOwnerKey(1), ledger.createOwnerKey(1)),
                1_000_000,
                SimulatedLedger.DISTANT_HEIGHT);
        // The last owner has no return balance.
        locks.subList(0, 2).forEach(lock -> ledger.apply(new Operation.CollectReturns(0, lock.id()), lock.ownerKey()));

        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == STEP_COUNT / 3 && seed % 2 == 0) {
                settleCertificates(IntStream.range(0, BULK_COUNT)
                        .mapToObj(_ -> signHold(locks.getFirst(), MAX_SECONDS))
                        .toList());
            }
            runStep(locks.get(random.nextInt(locks.size())));
        }

        ledger.awaitConfirmed(ledger.getSealedHeight() + MAX_SECONDS + 4);
        ledger.restartAll();
        locks.forEach(lock -> model.advanceTo(lock.owner(), ledger.getSealedHeight()));
        compareState();
        new ExportAudit(ledger).auditSpendDetails();
        assertThat(seenOutcomes)
                .contains(
                        Outcome.APPLIED,
                        Outcome.ALREADY_EXPIRED,
                        Outcome.HOLD_CAPTURED,
                        Outcome.HOLD_CANCELED,
                        Outcome.HOLD_EXPIRED,
                        Outcome.CAPTURE_ID_REUSED,
                        Outcome.LIMIT_EXCEEDED,
                        Outcome.NOT_SETTLED,
                        Outcome.REFUND_DUE,
                        Outcome.VOIDED,
                        Outcome.RETURNED);
    }

    private void runStep(OwnedLock lock) {
        int choice = random.nextInt(100);
        if (choice < 25 || listTaps(lock).isEmpty()) {
            SignedSpend hold = signHold(lock, random.nextInt(1, MAX_SECONDS + 1));
            if (random.nextInt(4) > 0) {
                settleCertificates(List.of(hold));
            }
        } else if (choice < 35) {
            settleCertificates(List.of(drawTap(lock).signed));
        } else if (choice < 65) {
            captureHolds(lock);
        } else if (choice < 72) {
            Spend spend = drawTap(lock).signed.spend();
            Decision decision = ledger.submit(new Operation.Reverse(spend), merchantKey);
            model.advanceTo(lock.owner(), decision.height());
            compareOutcome(decision, model.reverseTap(spend));
        } else if (choice < 85) {
            var refund = new Operation.Refund(drawTap(lock).signed.spend(), random.nextInt(1, MAX_AMOUNT / 3));
            Decision decision = ledger.submit(refund, merchantKey);
            model.advanceTo(lock.owner(), decision.height());
            compareOutcome(decision, model.refundTap(refund.spend(), refund.amount()));
        } else if (choice < 97) {
            ledger.simulation.runFor(Duration.ofMillis(random.nextInt(1_500)));
        } else if (choice < 99) {
            ledger.restartAll();
        } else {
            SimulatedMachine primary = ledger.getPrimary(ledger.getPartition(lock));
            ledger.destroyDisk(primary);
            ledger.start(primary);
            ledger.awaitReady();
        }
    }

    private SignedSpend signHold(OwnedLock lock, int seconds) {
        SignedSpend hold = ledger.createHold(lock, nextOffset, random.nextInt(1, MAX_AMOUNT + 1), merchantKey, seconds);
        nextOffset += hold.spend().amount();
        model.addTap(hold);
        return hold;
    }

    private void settleCertificates(List<SignedSpend> holds) {
        List<Decision> decisions =
                ledger.submit(holds.stream().map(ledger::certify).toList());
        for (int index = 0; index < holds.size(); index++) {
            Decision decision = decisions.get(index);
            compareOutcome(decision, model.settleCertificate(holds.get(index).spend(), decision.height()));
        }
    }

    private void captureHolds(OwnedLock lock) {
        List<Capture> captures = new ArrayList<>();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            List<Spend> taps = Stream.generate(() -> drawTap(lock).signed.spend())
                    .limit(random.nextInt(1, 4))
                    .distinct()
                    .toList();
            captures.add(
                    random.nextInt(6) == 0
                            ? Capture.ofCancellation(taps)
                            : new Capture(taps, "id-" + random.nextInt(2), random.nextInt(4) * MAX_AMOUNT / 3));
        }
        // A repetition has the height of its first decision, so a capture of an unknown hold shows that of the open
        // batch.
        captures.add(Capture.of(
                ledger.createHold(lock, nextOffset, 1, merchantKey, 1).spend(), "probe", 1));
        List<Decision> decisions = ledger.submitCaptures(captures, merchantKey);
        long height = decisions.getLast().height();
        model.advanceTo(lock.owner(), height);
        for (int index = 0; index < captures.size() - 1; index++) {
            compareOutcome(decisions.get(index), model.captureHold(captures.get(index), height));
        }
    }

    private void compareOutcome(Decision decision, Outcome expected) {
        assertThat(decision.outcome()).isEqualTo(expected);
        seenOutcomes.add(expected);
    }

    private List<HeldTap> listTaps(OwnedLock lock) {
        return model.listTaps().stream()
                .filter(tap -> tap.signed.spend().owner().equals(lock.owner()))
                .toList();
    }

    /** Mostly draws a recent tap, which may still be open. */
    private HeldTap drawTap(OwnedLock lock) {
        List<HeldTap> taps = listTaps(lock);
        return taps.reversed().get(random.nextInt(random.nextInt(5) == 0 ? taps.size() : Math.min(4, taps.size())));
    }

    private void compareState() {
        for (HeldTap tap : model.listTaps()) {
            SpendDetails details = ledger.getSpendDetails(tap.signed.spend());
            assertThat(HoldState.findState(tap.signed.spend(), details)).isEqualTo(tap.state);
            assertThat(details.getPaidAmount()).isEqualTo(tap.capturedAmount);
            assertThat(details.returnedAmount()).isEqualTo(tap.getReturnedAmount());
            assertThat(details.refunds().receivedAmount()).isEqualTo(tap.refundedAmount);
            assertThat(details.reservedUntilHeight())
                    .isEqualTo(
                            switch (tap.state) {
                                case CAPTURED -> tap.height + SimulatedLedger.REVERSAL_WINDOW_BATCHES;
                                case OPEN, EXPIRED -> tap.height;
                                case CANCELED -> 0L;
                                case null -> 0L;
                            });
        }
        assertThat(ledger.getBalance(merchantKey))
                .isEqualTo(MERCHANT_FUNDS
                        + model.listTaps().stream()
                                .mapToLong(tap -> tap.capturedAmount - tap.refundedAmount)
                                .sum());
        for (OwnedLock lock : locks) {
            assertThat(ledger.getBalance(lock.ownerKey())
                            + ledger.getFunds(lock.ownerKey()).returnBalance())
                    .isEqualTo(listTaps(lock).stream()
                            .mapToLong(tap -> tap.getReturnedAmount() + tap.refundedAmount)
                            .sum());
        }
    }
}
