package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Input;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Commands whose later items read history that the prefetcher cannot foresee, and that only the mirror has. */
class MissingHistoryTest {
    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1, 5, 7), 1, 1, 1);
    private final SimulatedMachine primary = ledger.getPrimary(0);
    private final SimulatedLedger.OwnedLock lock = ledger.fundLock(1000);
    private final SigningKey merchant = ledger.keys.createKey();

    @Test
    void bundleIsSettledWhileTheArchiveIsAbsent() {
        List<Certificate> bundle = createBundle();
        primary.getSecondDisk().setAbsent(true);

        List<Decision> decisions = ledger.submit(bundle);

        assertThat(decisions).map(Decision::outcome).containsExactly(Outcome.SETTLED, Outcome.CLAIM_VOIDED);
        primary.getSecondDisk().setAbsent(false);
        ledger.restartAll();
        assertThat(ledger.submit(bundle)).isEqualTo(decisions);
        new ExportAudit(ledger).auditSpendDetails();
    }

    @Test
    void bundleIsReplayedWhileTheArchiveIsAbsent() {
        List<Certificate> bundle = createBundle();
        List<Decision> decisions = ledger.submit(bundle);

        primary.kill();
        primary.getSecondDisk().setAbsent(true);
        ledger.start(primary);

        assertThat(ledger.submit(bundle)).isEqualTo(decisions);
        assertThat(ledger.getNode(primary).getStatus()).doesNotContainEntry("blocking_lookups", 0L);
        new ExportAudit(ledger).auditSpendDetails();
    }

    /** The first certificate splits a leaf of the spend history, so the second meets its 17 releases in another order. */
    private List<Certificate> createBundle() {
        SignedSpend voided = ledger.createSpend(lock, 100, 900, merchant);
        ledger.submit(new Operation.Reverse(voided.spend()), merchant);
        for (int offset :
                new int[] {180, 110, 120, 130, 140, 150, 160, 170, 190, 200, 210, 220, 230, 240, 250, 260, 900}) {
            releaseCoins(lock.range(offset, 5));
        }
        ledger.awaitConfirmed(ledger.getSealedHeight() + 100);
        return List.of(ledger.certify(ledger.createSpend(lock, 0, 10, merchant)), ledger.certify(voided));
    }

    private void releaseCoins(Input range) {
        List<Statement.Entry> entries = List.of(new Statement.Entry(range.offset(), range.end(), Statement.RELEASED));
        List<Statement> statements = ledger.keys.operatorKeys.stream()
                .map(key -> Statement.sign(ledger.keys.networkId, range, entries, key))
                .toList();
        ledger.<List<Decision>>call(callback ->
                ledger.client.submitReleases(List.of(new CoinRelease(0, lock.owner(), statements)), callback));
    }
}
