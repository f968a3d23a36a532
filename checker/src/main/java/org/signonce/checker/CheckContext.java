package org.signonce.checker;

import org.signonce.checker.history.NetworkFacts;
import org.signonce.checker.wire.LedgerEntry;

/** What the checks of every owner share. */
record CheckContext(
        NetworkFacts facts,
        CommitteeTable committees,
        EvidenceArrivals evidence,
        NetworkEntries networkEntries,
        BondChecker bonds,
        ClaimChecker claims,
        PolicyChecker policy,
        AcquirerChecker acquirers,
        RevocationChecker revocations,
        OwnerOrderReplay owners,
        LedgerChecker ledger,
        ReturnDeadlines deadlines,
        OutageIntervals ledgerOutages,
        Findings findings) {

    static CheckContext create(NetworkFacts facts) {
        Findings findings = new Findings();
        CommitteeTable committees = new CommitteeTable(facts);
        LedgerChecker ledger = new LedgerChecker(facts, findings);
        BondChecker bonds = new BondChecker(facts, ledger, findings);
        ReturnDeadlines deadlines = new ReturnDeadlines(facts);
        return new CheckContext(
                facts,
                committees,
                new EvidenceArrivals(),
                new NetworkEntries(),
                bonds,
                new ClaimChecker(facts, bonds, findings),
                new PolicyChecker(facts, committees, bonds, findings),
                new AcquirerChecker(facts, findings),
                new RevocationChecker(deadlines, findings),
                new OwnerOrderReplay(findings),
                ledger,
                deadlines,
                new OutageIntervals(),
                findings);
    }

    /** Runs once, after all records have been routed and before any owner is checked. */
    void replayNetworkEntries() {
        var bank = new BankChecker(findings);
        networkEntries.forEachInOrder((entry, height) -> {
            // The shares of a claim payment depend on the bond before it.
            claims.applyEntry(entry, height);
            bonds.applyEntry(entry, height);
            policy.applyEntry(entry, height);
            bank.applyEntry(entry, height);
            revocations.applyEntry(entry, height);
            if (entry instanceof LedgerEntry.OwnerOrder order) {
                owners.applyOrder(order, height);
            }
        });
        claims.finishReplay(ledger.getLastHeight());
        acquirers.replayChanges();
        deadlines.computeDeadlines();
    }

    /** A history ends with the newest sealed batch, which confirms the one {@code confirmationDepth - 1} before it. */
    boolean isConfirmed(long height) {
        return height + facts.confirmationDepth() - 1 <= ledger.getLastHeight();
    }
}
