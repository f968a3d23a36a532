package org.signonce.checker;

import org.signonce.checker.history.NetworkFacts;

/** What the checks of every owner share. */
record CheckContext(
        NetworkFacts facts,
        CommitteeTable committees,
        EvidenceIndex evidence,
        ClaimBook claims,
        LedgerChecker ledger,
        ReturnDeadlines deadlines,
        Findings findings) {

    static CheckContext create(NetworkFacts facts) {
        Findings findings = new Findings();
        return new CheckContext(
                facts,
                new CommitteeTable(facts),
                new EvidenceIndex(),
                new ClaimBook(),
                new LedgerChecker(facts, findings),
                new ReturnDeadlines(facts),
                findings);
    }

    boolean isConfirmed(long height) {
        return height + facts.confirmationDepth() - 1 <= ledger.getLastHeight();
    }
}
