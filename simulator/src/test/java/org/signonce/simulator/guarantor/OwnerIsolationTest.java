package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.LedgerMethods;

/** What one owner sends to an operator does not change what the operator keeps for others. */
class OwnerIsolationTest extends OperatorFixture {
    /** The nodes of this fixture keep 8 old unsettled records beyond the 16 newest of each lock. */
    @Test
    void spendsOfSingleCoinsDoNotDisplaceTheRecordsOfLargerOnes() {
        simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.GET_SPENT_RANGES));
        createLocks(10).forEach(cheatersLock -> assertVoted(createPayments(cheatersLock, 30, 1)));
        List<Payment> taps = createPayments(lock, 22, 280);
        assertVoted(taps);

        simulation.runFor(Duration.ofSeconds(120));

        assertVoted(taps);
    }

    @Test
    void closesLocksBesideThoseOfACommitteeThatTheLedgerHidesFromIt() {
        List<Payment> batch = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            batch.add(payments.createPayment(payments.createLock(payments.createKey(), 1, 0, 86_400_000), 0, 1));
        }
        batch.add(payment);
        assertVoted(batch);
        operator.closeLock(lock);

        simulation.runFor(Duration.ofSeconds(120));

        assertThat(operator.getNode("n0").getStatus()).containsEntry("closed_lock_count", 1L);
    }

    private List<Payment> createPayments(PaymentFactory.OwnedLock owned, int count, long amount) {
        return LongStream.range(0, count)
                .mapToObj(index -> payments.createPayment(owned, index * amount, amount))
                .toList();
    }
}
