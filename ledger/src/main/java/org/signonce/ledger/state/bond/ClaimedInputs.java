package org.signonce.ledger.state.bond;

import java.util.List;
import org.signonce.ledger.state.command.Arrival;
import org.signonce.ledger.state.lock.SpendHistory;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;

/**
 * Locates the certificates of claims by their locks, from rules version 5 on. A lock's history names only the spend that consumed each
 * coin, but an operator can equivocate between a claim and a later spend without having voted for that one.
 */
public record ClaimedInputs(HistoryIndex historyIndex) {
    /** Bounds the reads of one lookup. Each of these claims has convicted at least 2k - n operators. */
    private static final int MAX_CLAIMS_PER_LOCK = 256;

    void addCertificate(Arrival arrival, Decision decision) {
        Spend spend = arrival.getSpend();
        for (Input input : spend.inputs()) {
            historyIndex.put(
                    HistoryIndex.Kind.CLAIMED_INPUT,
                    input.lockId(),
                    new SpendHistory.SpentRange(
                            spend.id(),
                            input.offset(),
                            input.amount(),
                            decision,
                            arrival.logPosition(),
                            arrival.index(),
                            arrival.getVoters()));
        }
    }

    /** Returns those of the lock's newest claims that overlap {@code input}. */
    public List<SpendHistory.SpentRange> findOverlaps(Input input) {
        return historyIndex
                .listValues(
                        HistoryIndex.Kind.CLAIMED_INPUT,
                        input.lockId(),
                        MAX_CLAIMS_PER_LOCK,
                        SpendHistory.SpentRange::readFrom)
                .stream()
                .filter(claim -> claim.offset() < input.end() && input.offset() < claim.end())
                .toList();
    }
}
