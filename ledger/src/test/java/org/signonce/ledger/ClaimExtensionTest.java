package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;

/** Further certificates of claimed spends add their equivocators to the claims, in any batch relative to the bonds' payments. */
class ClaimExtensionTest {
    private static final int MEMBER_COUNT = 5;
    private static final int WINDOW_BATCHES = SimulatedLedger.CLAIM_WINDOW_BATCHES;

    /** The rule for one claim against bonds that pay no other. Members 0 to 2 voted for the settled spend. */
    private static final class Model {
        private final long[] bonds = new long[MEMBER_COUNT];
        private final long[] windowEndHeights = new long[MEMBER_COUNT];
        private long unpaidAmount;

        void addCertificate(int[] members, long height) {
            IntStream.of(members)
                    .filter(member -> member <= 2 && windowEndHeights[member] == 0)
                    .forEach(member -> windowEndHeights[member] = height + WINDOW_BATCHES);
        }

        /** Windows that end together pay in the order in which the bonds were first posted. */
        void payBonds() {
            IntStream.range(0, MEMBER_COUNT)
                    .filter(member -> windowEndHeights[member] != 0)
                    .boxed()
                    .sorted(Comparator.comparingLong(member -> windowEndHeights[member]))
                    .forEach(member -> {
                        long payment = Math.min(unpaidAmount, bonds[member]);
                        bonds[member] -= payment;
                        unpaidAmount -= payment;
                    });
        }
    }

    /**
     * The delays cover a certificate inside the first window, in the batch of the last payment,
     * and after the bonds have forgotten the claim. The bonds are smaller and larger than the claim.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23})
    void bondsPayWhatAModelPrescribesThroughRestarts(int seed) {
        var random = new Random(seed);
        var ledger = new SimulatedLedger(new TestNetwork(seed), seed, 3, 1);
        var model = new Model();
        List<PublicKey> operators = ledger.keys.committee.operators();
        for (int member = 0; member < MEMBER_COUNT; member++) {
            model.bonds[member] = member == 2 && seed % 6 != 5 ? random.nextInt(1, 300) : random.nextInt(1, 500);
            ledger.postBond(operators.get(member), model.bonds[member]);
        }
        OwnedLock lock = ledger.fundLocks(List.of(ledger.createOwnerKey(seed % 3)), 300, SimulatedLedger.DISTANT_HEIGHT)
                .getFirst();
        SigningKey merchant = ledger.keys.createKey();
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 300, lock.ownerKey()), 0, 1, 2));
        SignedSpend payment = ledger.createSpend(lock, 0, 300, merchant);
        model.unpaidAmount = 300;

        Decision decision = ledger.submit(ledger.certify(payment, 2, 3, 4));
        model.addCertificate(new int[] {2, 3, 4}, decision.height());
        long height = decision.height();
        for (int round = 0; round < 4; round++) {
            ledger.awaitConfirmed(height + (round == 0 ? seed % 8 : random.nextInt(8)) - 1);
            if (random.nextInt(3) == 0) {
                ledger.restartAll();
            }
            int[] members = round == 0
                    ? new int[] {1, 3, 4}
                    : random.ints(0, MEMBER_COUNT).distinct().limit(3).sorted().toArray();
            height = submitInKnownBatch(ledger, lock, ledger.certify(payment, members), decision);
            model.addCertificate(members, height);
        }
        ledger.awaitConfirmed(height + WINDOW_BATCHES + 2);
        model.payBonds();

        assertThat(operators.stream()
                        .mapToLong(operator ->
                                ledger.getBondDetails(operator).status().amount())
                        .toArray())
                .isEqualTo(model.bonds);
        assertThat(ledger.getBalance(merchant)).isEqualTo(300 - model.unpaidAmount);
        assertThat(ledger.getSpendDetails(payment.spend()).outstandingAmount()).isEqualTo(model.unpaidAmount);
        new ExportAudit(ledger).auditSpendDetails();
    }

    /** A repeated certificate's receipt has the first decision, so a spend of an unknown lock in its bundle shows the batch. */
    private static long submitInKnownBatch(
            SimulatedLedger ledger, OwnedLock lock, Certificate certificate, Decision expected) {
        Certificate refused = ledger.certify(
                ledger.createSpend(lock.ownerKey(), new Payee.Account(lock.owner()), new Input(Hash.ZERO, 0, 1)));
        List<Decision> decisions = ledger.submit(List.of(certificate, refused));
        assertThat(decisions.getFirst()).isEqualTo(expected);
        return decisions.getLast().height();
    }

    /** The spend's partition has closed the batch of the first payment, but not received its credits. Partition 0 restarts from a snapshot of that batch. */
    @ParameterizedTest
    @ValueSource(longs = {100, 300})
    void certificateThatOvertakesTheNoticeOfAPaymentGetsOnlyTheRest(long firstBond) {
        var ledger = new SimulatedLedger();
        List<PublicKey> operators = ledger.keys.committee.operators();
        ledger.postBond(operators.get(2), firstBond);
        ledger.postBond(operators.get(1), 1000);
        OwnedLock lock = ledger.fundLocks(List.of(ledger.createOwnerKey(1)), 300, SimulatedLedger.DISTANT_HEIGHT)
                .getFirst();
        OwnedLock padding = ledger.fundLocks(List.of(ledger.createOwnerKey(0)), 300, SimulatedLedger.DISTANT_HEIGHT)
                .getFirst();
        SigningKey merchant = ledger.keys.createKey();
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 300, lock.ownerKey()), 0, 1, 2));
        SignedSpend payment = ledger.createSpend(lock, 0, 300, merchant);
        Decision decision = ledger.submit(ledger.certify(payment, 2, 3, 4));
        long paymentHeight = decision.height() + WINDOW_BATCHES;
        ledger.awaitConfirmed(paymentHeight - 1);
        Cancellable loss = ledger.simulation
                .getNetwork()
                .dropMessages(message -> message.request().method().name().equals("ledger.finish_batch"));
        ledger.submit(LongStream.range(0, 50)
                .mapToObj(offset -> ledger.certify(ledger.createSpend(padding, offset, 1, padding.ownerKey())))
                .toList());
        ledger.simulation.runFor(SimulatedLedger.INTERVAL.multipliedBy(3));
        ledger.restartAll();

        assertThat(submitInKnownBatch(ledger, lock, ledger.certify(payment, 1, 3, 4), decision))
                .isEqualTo(paymentHeight + 1);
        loss.cancel();
        ledger.awaitConfirmed(paymentHeight + WINDOW_BATCHES + 3);

        assertThat(ledger.getBalance(merchant)).isEqualTo(300);
        assertThat(ledger.getBondDetails(operators.get(1)).status().amount()).isEqualTo(700 + firstBond);
    }

    @Test
    void repeatedCertificateOpensNoSecondWindowAndAReversedClaimGetsNoOperator() {
        var ledger = new SimulatedLedger();
        List<PublicKey> operators = ledger.keys.committee.operators();
        OwnedLock lock = ledger.fundLock(300);
        SigningKey merchant = ledger.keys.createKey();
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 300, lock.ownerKey()), 0, 1, 2));
        SignedSpend payment = ledger.createSpend(lock, 0, 300, merchant);
        ledger.awaitConfirmed(ledger.submit(ledger.certify(payment, 2, 3, 4)).height() + WINDOW_BATCHES);
        operators.forEach(operator -> ledger.postBond(operator, 1000));

        ledger.submit(ledger.certify(payment, 2, 3, 4));
        ledger.awaitConfirmed(ledger.getSealedHeight() + WINDOW_BATCHES + 2);
        ledger.submit(new Operation.Reverse(payment.spend()), merchant);
        ledger.submit(ledger.certify(payment, 0, 1, 4));
        ledger.awaitConfirmed(ledger.getSealedHeight() + WINDOW_BATCHES + 2);

        assertThat(operators)
                .allMatch(operator -> ledger.getBondDetails(operator).status().amount() == 1000);
    }
}
