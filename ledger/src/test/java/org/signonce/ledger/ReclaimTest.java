package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.simulated.DelayRange;

class ReclaimTest {
    private static final long FALLBACK_HEIGHT = 8;

    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchant = ledger.keys.createKey();
    private final SigningKey owner = ledger.keys.createKey();

    @AfterEach
    void auditBatches() {
        new ExportAudit(ledger);
    }

    @Test
    void queuedReclaimReturnsWhatIsUnspentInTheFirstBatchAtTheFallbackTime() {
        OwnedLock lock = ledger.fundLocks(List.of(owner), 1000, FALLBACK_HEIGHT).getFirst();
        assertThat(reclaim(lock)).isEqualTo(new Decision(Outcome.APPLIED, FALLBACK_HEIGHT));

        ledger.awaitConfirmed(FALLBACK_HEIGHT - 1);
        assertThat(ledger.getBalance(owner)).isZero();
        Certificate timely = ledger.certify(ledger.createSpend(lock, 100, 280, merchant));
        Decision decision = ledger.submit(timely);
        ledger.awaitConfirmed(FALLBACK_HEIGHT);

        assertThat(decision).isEqualTo(new Decision(Outcome.SETTLED, FALLBACK_HEIGHT));
        assertThat(ledger.getBalance(owner)).isEqualTo(720);
        assertThat(ledger.getLock(lock.lock()).state()).isEqualTo(LockStatus.State.RECLAIMED);
        assertThat(ledger.submit(timely)).isEqualTo(decision);
        assertThat(ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 100, merchant)))
                        .outcome())
                .isEqualTo(Outcome.LOCK_RECLAIMED);
        assertThat(reclaim(lock).outcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void expiredLockStaysSpendableUntilItsOwnerReclaims() {
        OwnedLock lock = ledger.fundLocks(List.of(owner), 1000, FALLBACK_HEIGHT).getFirst();
        ledger.awaitConfirmed(FALLBACK_HEIGHT + 2);

        assertThat(ledger.submit(new Operation.Reclaim(0, lock.id()), merchant).outcome())
                .isIn(Outcome.UNAUTHORIZED, Outcome.UNKNOWN_LOCK);
        assertThat(ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 100, merchant)))
                        .outcome())
                .isEqualTo(Outcome.SETTLED);
        ledger.awaitConfirmed(reclaim(lock).height());
        assertThat(ledger.getBalance(owner)).isEqualTo(900);
    }

    @Test
    void reclaimOfAFullySpentLockDoesNotTouchTheLockThatReusesItsRow() {
        OwnedLock spent = ledger.fundLocks(List.of(owner), 10, FALLBACK_HEIGHT).getFirst();
        reclaim(spent);
        ledger.submit(ledger.certify(ledger.createSpend(spent, 0, 10, merchant)));
        OwnedLock successor =
                ledger.fundLocks(List.of(owner), 20, FALLBACK_HEIGHT + 5).getFirst();
        reclaim(successor);

        ledger.awaitConfirmed(FALLBACK_HEIGHT + 4);
        assertThat(ledger.getBalance(owner)).isZero();
        ledger.awaitConfirmed(FALLBACK_HEIGHT + 5);
        assertThat(ledger.getBalance(owner)).isEqualTo(20);
    }

    @Test
    void certificateStillInVerificationPrecedesAMassExpiry() {
        List<OwnedLock> locks = ledger.fundLocks(Collections.nCopies(2500, owner), 10, FALLBACK_HEIGHT);
        List<SignedOperation> reclaims = locks.stream()
                .map(lock -> ledger.client.signOperation(new Operation.Reclaim(0, lock.id()), owner))
                .toList();
        ledger.<List<Decision>>call(callback -> ledger.client.submitOperations(reclaims, callback));
        ledger.awaitConfirmed(FALLBACK_HEIGHT - 1);
        Duration backlog = SimulatedLedger.INTERVAL.multipliedBy(4);
        ledger.getPrimary(ledger.getPartition(locks.getLast())).setOffloadLatency(new DelayRange(backlog, backlog));

        Decision decision = ledger.submit(ledger.certify(ledger.createSpend(locks.getLast(), 0, 3, merchant)));
        ledger.awaitConfirmed(FALLBACK_HEIGHT);

        assertThat(decision).isEqualTo(new Decision(Outcome.SETTLED, FALLBACK_HEIGHT));
        assertThat(ledger.getBalance(owner)).isEqualTo(25_000 - 3);
    }

    /** Bundles arrive every 10 ms, so some are waiting for their group to fill when the batch closes. */
    @Test
    void certificateThatWaitsForItsGroupPrecedesTheReclaim() {
        OwnedLock lock = ledger.fundLocks(List.of(owner), 1000, FALLBACK_HEIGHT).getFirst();
        reclaim(lock);
        ledger.awaitConfirmed(FALLBACK_HEIGHT - 1);
        long closeMillis = ledger.parameters.getBatchTimeMillis(FALLBACK_HEIGHT);
        ledger.simulation.runFor(Duration.ofMillis(closeMillis - 40 - ledger.simulation.getWallMillis()));
        List<Decision> decisions = new ArrayList<>();

        for (int offset = 0; offset < 3; offset++) {
            ledger.client.submitCertificates(
                    List.of(ledger.certify(ledger.createSpend(lock, offset, 1, merchant))),
                    result -> decisions.addAll(result.getOrThrow()));
            ledger.simulation.runFor(Duration.ofMillis(10));
        }
        ledger.awaitConfirmed(FALLBACK_HEIGHT + 1);

        assertThat(decisions).hasSize(3).containsOnly(new Decision(Outcome.SETTLED, FALLBACK_HEIGHT));
    }

    private Decision reclaim(OwnedLock lock) {
        return ledger.submit(new Operation.Reclaim(0, lock.id()), owner);
    }
}
