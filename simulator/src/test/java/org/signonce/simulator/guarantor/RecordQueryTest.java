package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.guarantor.RecordPage;
import org.signonce.protocol.api.guarantor.RecordQuery;
import org.signonce.protocol.api.guarantor.RecordedRange;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.rpc.CallResult;

/** What a wallet can read of an operator's records. */
class RecordQueryTest extends OperatorFixture {
    @Test
    void returnsWholeRecordsAndIntervalsAndRecordsNothing() {
        Payment later = payments.createPayment(lock, 300, 50);
        assertVoted(payment, later);
        operator.settlePayment(conflictingPayment);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(getRecords(List.of(
                        new Input(lock.id(), 70, 231), new Input(lock.id(), 150, 150), new Input(Hash.ZERO, 0, 1))))
                .containsExactly(
                        new RecordPage(
                                List.of(
                                        new RecordedRange(50, 100, null),
                                        new RecordedRange(100, 150, conflictingPayment.id()),
                                        new RecordedRange(300, 350, later.id())),
                                false),
                        new RecordPage(List.of(), false),
                        new RecordPage(List.of(), false));
        assertVoted(payments.createPayment(lock, 150, 150));
    }

    @Test
    void boundsAnAnswerAndSaysWhereItIsIncomplete() {
        assertVoted(LongStream.range(0, 40)
                .mapToObj(index -> payments.createPayment(lock, index, 1))
                .toList());

        RecordPage page = getRecords(Collections.nCopies(RecordQuery.MAX_RANGES, new Input(lock.id(), 0, 100)))
                .getFirst();

        assertThat(page.hasMore()).isTrue();
        assertThat(page.records())
                .extracting(RecordedRange::start)
                .isEqualTo(LongStream.range(0, 32).boxed().toList());
        assertThat(getRecords(List.of(new Input(lock.id(), 32, 68))).getFirst())
                .matches(rest -> rest.records().size() == 8 && !rest.hasMore());
    }

    private List<RecordPage> getRecords(List<Input> ranges) {
        RecordQuery query = new RecordQuery(payment.spend().partitionKey(), ranges);
        return simulation
                .<CallResult<List<RecordPage>>>await(
                        callback -> client.getRecords(operator.getOperatorKey(), query, TIMEOUT, callback))
                .getOrThrow();
    }
}
