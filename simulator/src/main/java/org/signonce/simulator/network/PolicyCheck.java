package org.signonce.simulator.network;

import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;

/** Checks the floor on 2k - n and the minimum bond. It closes every committee, so it runs last. */
record PolicyCheck(Testbed testbed, BlockingLedger ledger) {
    private static final long UNREACHABLE_BOND = 1_000_000_000;
    private static final int NEW_COMMITTEE_ID = 7;

    void closeCommittees() {
        Committee genesis = testbed.directory.committees().getLast();
        int overlap = testbed.scenario.operators().getQuorumOverlap();
        if (overlap > 1) {
            requireRefusal(new Operation.RegisterCommittee(
                    new Committee(NEW_COMMITTEE_ID, List.of(genesis.operators().getLast()), 1)));
            requireRefusal(new Operation.SetMinQuorumOverlap(overlap - 1));
        }
        ledger.issueFunds(testbed.issuerKey.getPublicKey(), 2);
        if (!testbed.scenario.operators().allowsDoubleCertificates(0)) {
            ledger.submitOperation(createFunding(genesis), testbed.issuerKey);
        }
        ledger.submitOperation(
                testbed.random.nextBoolean()
                        ? new Operation.SetMinQuorumOverlap(overlap + 1)
                        : new Operation.SetMinBond(UNREACHABLE_BOND),
                testbed.issuerKey);
        ledger.awaitBatches(1);
        requireRefusal(createFunding(genesis));
        requireRefusal(new Operation.RegisterCommittee(
                new Committee(NEW_COMMITTEE_ID, genesis.operators(), genesis.threshold())));
    }

    private Operation createFunding(Committee committee) {
        long fallbackTimeMillis = testbed.directory.parameters().getBatchTimeMillis(ledger.getOpenHeight())
                + testbed.scenario.settings().lockLifetimeMillis();
        return new Operation.FundLocks(List.of(
                new LockOrder(new LockTerms(testbed.issuerKey.getPublicKey(), committee.id(), fallbackTimeMillis), 1)));
    }

    private void requireRefusal(Operation operation) {
        Decision decision = ledger.tryOperation(operation, testbed.issuerKey);
        testbed.require(
                decision.outcome() == Outcome.INVALID_TERMS,
                () -> Rule.COMMITTEE_POLICY.describeViolation("%s got %s", operation, decision));
    }
}
