package org.signonce.simulator.network;

import java.util.HashSet;
import java.util.Set;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.runtime.simulated.Message;

/** Checks, in a run without faults, that no guarantor replicates a lock for a reversed spend's ID. */
final class MarkMonitor {
    private final Testbed testbed;
    private final Set<LockKey> markedSpendKeys = new HashSet<>();

    MarkMonitor(Testbed testbed) {
        this.testbed = testbed;
    }

    void start() {
        if (testbed.scenario.faults().isEmpty()) {
            testbed.simulation.getNetwork().addObserver(this::observeMessage);
        }
    }

    private void observeMessage(Message message) {
        if (message.findResponse(LedgerMethods.PROVE_REVERSALS).isPresent()) {
            message.decodeRequest(LedgerMethods.PROVE_REVERSALS)
                    .forEach(spend -> markedSpendKeys.add(LockKey.of(spend.partitionKey(), spend.id())));
        } else if (message.findResponse(MemberMethods.REPLICATE).isPresent()) {
            for (SpendRecord spend :
                    message.decodeRequest(MemberMethods.REPLICATE).entry().spends()) {
                LockKey lock = spend.ranges().getFirst().lock();
                testbed.require(
                        !markedSpendKeys.contains(lock),
                        () -> Rule.BOUNDED_MARKS.describeViolation(
                                "%s stored the separate mark %s",
                                message.source().host(), lock));
            }
        }
    }
}
