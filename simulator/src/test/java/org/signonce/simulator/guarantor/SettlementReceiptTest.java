package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.TreeReceipt;

/** The ledger answers no lookup, so the operator learns everything from the settlement feed. */
class SettlementReceiptTest extends OperatorFixture {
    private static final Duration RETENTION = Duration.ofSeconds(64);

    private final List<PaymentFactory.OwnedLock> locks = createLocks(20);
    private final List<Payment> batch = spendEach(locks, 30);

    @BeforeEach
    void dropLookups() {
        simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.GET_SPENT_RANGES));
    }

    @Test
    void coalescesTheNamedLeavesAfterAMinuteOnAllMembersAndKeepsTheOthers() {
        assertVoted(batch);
        addReceipt(batch, 0, 7);
        addReceipt(batch, 7, 15);
        simulation.runFor(Duration.ofSeconds(55));
        assertVoted(batch);

        simulation.runFor(Duration.ofSeconds(9));

        for (int attempt = 0; attempt < 2; attempt++) {
            assertRefused(RefusalCode.CONFLICT, batch.subList(0, 15));
            assertVoted(batch.subList(15, 20));
            assertVoted(spendEach(locks, 40 + 10L * attempt));
            restartWithEmptyDisk("n0");
            moveShard("n1", "n2", "n3");
        }
    }

    @Test
    void countsOnlyTheVotedSpendsOfARequestAsLeaves() {
        assertVoted(payment);
        requestVotes(List.of(batch.get(0), conflictingPayment, batch.get(1), batch.get(2)));
        addReceipt(batch.subList(0, 3), 1, 2);

        simulation.runFor(RETENTION);

        assertRefused(RefusalCode.CONFLICT, batch.get(1));
        assertVoted(payment, batch.get(0), batch.get(2));
    }

    @Test
    void usesAReceiptThatArrivesAfterALongOutageOfTheLedger() {
        assertVoted(batch);
        simulation.runFor(Duration.ofMinutes(3));
        assertVoted(batch.subList(0, 1));

        addReceipt(batch, 0, 20);
        simulation.runFor(RETENTION);

        assertRefused(RefusalCode.CONFLICT, batch);
    }

    @Test
    void closesTheListedLocksWithoutARecentRecord() {
        assertVoted(batch);
        simulation.runFor(RETENTION);
        Payment recent = payments.createPayment(locks.getFirst(), 40, 10);
        assertVoted(recent);

        locks.forEach(operator::announceClosedLock);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(getShard().getNodeIds()).allMatch(nodeId -> getLockCount(nodeId) == 1);
        assertVoted(recent);
        assertRefused(RefusalCode.CONFLICT, spendEach(locks.subList(1, 20), 500));
    }

    private void addReceipt(List<Payment> leaves, int firstLeaf, int endLeaf) {
        BitSet named = new BitSet();
        named.set(firstLeaf, endLeaf);
        operator.addReceipt(TreeReceipt.of(
                VoteTree.build(
                        simulation.getNetworkId(),
                        leaves.stream().map(Payment::id).toList()),
                named));
    }
}
