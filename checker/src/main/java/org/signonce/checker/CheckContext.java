package org.signonce.checker;

import org.signonce.checker.history.NetworkFacts;

/** What the checks of every owner share. */
record CheckContext(
        NetworkFacts facts,
        CommitteeTable committees,
        EvidenceArrivals evidence,
        ClaimChecker claims,
        LedgerChecker ledger,
        ReturnDeadlines deadlines,
        OutageIntervals ledgerOutages,
        Findings findings) {

    static CheckContext create(NetworkFacts facts) {
        Findings findings = new Findings();
        return new CheckContext(
                facts,
                new CommitteeTable(facts),
                new EvidenceArrivals(),
                new ClaimChecker(),
                new LedgerChecker(facts, findings),
                new ReturnDeadlines(facts),
                new OutageIntervals(),
                findings);
    }

    /** A history ends with the newest sealed batch, which confirms the one {@code confirmationDepth - 1} before it. */
    boolean isConfirmed(long height) {
        return height + facts.confirmationDepth() - 1 <= ledger.getLastHeight();
    }
}
