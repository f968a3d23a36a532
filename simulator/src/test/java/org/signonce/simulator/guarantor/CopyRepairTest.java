package org.signonce.simulator.guarantor;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.guarantor.member.LockPageResponse;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.ScanCursor;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;

/** A new member copies a shard from a node of 0.3.0 that has forgotten the lowest coins of a lock. */
class CopyRepairTest extends OperatorFixture {
    private RecordTable damagedTable;

    @Override
    Environment decorateNode(Environment environment) {
        Environment earlierRelease = Decorators.wrapHandler(
                environment,
                MemberMethods.READ_PAGE,
                _ -> (_, _, responder) -> responder.fail(ErrorCode.UNKNOWN_METHOD, "this node runs 0.3.0"));
        return Decorators.rewriteResponses(
                earlierRelease,
                MemberMethods.READ_UNREPAIRED_PAGE,
                response -> new LockPageResponse(
                        response.source(),
                        response.state(),
                        response.sequence(),
                        damagedTable.readPage(KeyRange.ALL, 0, ScanCursor.START, 1_000, 0),
                        damagedTable.summarize(KeyRange.ALL, 0)));
    }

    @Test
    void refusesTheForgottenCoinsAndVotesForHigherOnes() {
        assertVoted(payment, payments.createPayment(lock, 300, 10));
        damagedTable = new RecordTable(operator.getDirectory().parameters().networkId(), 0);
        SpendRecord shifted = SpendRecord.of(payments.createPayment(lock, 200, 110));
        damagedTable.addSpend(shifted, 0);
        damagedTable.coalesceLock(shifted.ranges().getFirst().lock(), IntervalSet.ofBounds(0, 310), 100, 0);

        moveShard("n3", "n0", "n1");

        assertRefused(RefusalCode.CONFLICT, List.of(conflictingPayment));
        assertVoted(payments.createPayment(lock, 310, 10));
    }
}
