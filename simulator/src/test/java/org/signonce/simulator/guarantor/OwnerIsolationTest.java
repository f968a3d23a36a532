package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.protocol.IntervalSet;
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

        simulation.runFor(Duration.ofMinutes(2));

        assertVoted(taps);
    }

    /** The other operators have certified 999 coins of each record back to the cheater. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recycledCoinsDoNotDisplaceTheRecordsOfAnotherOwner(boolean failsLedger) {
        List<Payment> cheats = createPayments(payments.createLock(), 100, 1_000);
        long[] bounds = LongStream.range(0, 100)
                .flatMap(index -> LongStream.of(1_000 * index, 1_000 * index + 999))
                .toArray();
        setSpentRanges(cheats, IntervalSet.ofBounds(bounds));
        assertVoted(cheats);
        simulation.runFor(Duration.ofMinutes(2));
        if (failsLedger) {
            simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.GET_SPENT_RANGES));
        }
        List<Payment> taps = createPayments(lock, 22, 280);
        setSpentRanges(taps, IntervalSet.EMPTY);
        assertVoted(taps);

        simulation.runFor(Duration.ofMinutes(2));

        assertVoted(taps);
    }

    private void setSpentRanges(List<Payment> paymentsOfOneLock, IntervalSet spentRanges) {
        operator.setSpentRanges(
                paymentsOfOneLock.getFirst().spend().inputs().getFirst().lockId(), spentRanges);
    }

    /** The cheater keeps all of those coins locked, or the ledger has been down since it got them back. */
    @Test
    void spendsOfLargerAmountsDisplaceOnlyTheOldRecordsOfAnotherOwnerAndCauseNoSecondVote() {
        simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.GET_SPENT_RANGES));
        assertVoted(createPayments(payments.createLock(), 100, 1_000));
        List<Payment> taps = createPayments(lock, 18, 280);
        assertVoted(taps);
        simulation.runFor(Duration.ofMinutes(2));

        List<VoteOutcome> outcomes = requestVotes(taps);

        assertThat(outcomes.subList(0, 2)).hasOnlyElementsOfType(VoteOutcome.Refused.class);
        assertThat(outcomes.subList(2, 18)).hasOnlyElementsOfType(VoteOutcome.Voted.class);
        assertThat(requestVotes(createPayments(lock, 18, 280))).hasOnlyElementsOfType(VoteOutcome.Refused.class);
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

        simulation.runFor(Duration.ofMinutes(2));

        assertThat(operator.getNode("n0").getStatus()).containsEntry("closed_lock_count", 1L);
    }

    private List<Payment> createPayments(PaymentFactory.OwnedLock owned, int count, long amount) {
        return LongStream.range(0, count)
                .mapToObj(index -> payments.createPayment(owned, index * amount, amount))
                .toList();
    }
}
