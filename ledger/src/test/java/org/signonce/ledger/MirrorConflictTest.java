package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

class MirrorConflictTest {
    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1), 1, 1, 1);
    private final SigningKey merchant = ledger.keys.createKey();

    /** Small spends without the vote of member 0 precede the first certificate in the search. */
    @Test
    void mirrorFindsCertificatesInItsSnapshotAndItsLogOnlyWhileThePrimaryIsDown() {
        List<OwnedLock> locks = ledger.fundLocks(
                Stream.generate(ledger.keys::createKey).limit(1100).toList(), 100, SimulatedLedger.DISTANT_HEIGHT);
        Certificate inLiveLock = settle(locks.getLast(), 0, 10, 0, 1, 2);
        for (int offset = 10; offset < 50; offset++) {
            settle(locks.getLast(), offset, 1, 2, 3, 4);
        }
        Certificate inClosedLock = settle(locks.getFirst(), 0, 100, 0, 1, 2);
        ledger.simulation.runFor(Duration.ofSeconds(70));
        Certificate inLog = settle(locks.get(1), 0, 10, 0, 1, 2);
        Certificate unrelated = settle(locks.get(1), 50, 10, 0, 1, 2);
        List<Spend> spends = Stream.of(locks.getLast(), locks.getFirst(), locks.get(1))
                .map(lock -> ledger.createSpend(lock, 0, 50, merchant).spend())
                .toList();
        assertThat(queryMirror(spends)).extracting("code").isEqualTo(ErrorCode.UNAVAILABLE);

        ledger.getPrimary(0).kill();
        ledger.simulation.runFor(Duration.ofSeconds(2));

        assertThat(queryMirror(spends).getOrThrow().certificates())
                .extracting(Certificate::id)
                .contains(inLiveLock.id(), inClosedLock.id(), inLog.id())
                .doesNotContain(unrelated.id())
                .hasSizeLessThan(10);
    }

    private Certificate settle(OwnedLock lock, long offset, long amount, int... memberIndexes) {
        Certificate certificate = ledger.certify(ledger.createSpend(lock, offset, amount, merchant), memberIndexes);
        ledger.submit(certificate);
        return certificate;
    }

    private CallResult<CertificateBundle> queryMirror(List<Spend> spends) {
        return ledger.tryCall(callback -> ledger.clientEnvironment
                .getNetwork()
                .call(
                        ledger.getMirror(0).getEndpoint(),
                        LedgerMethods.FIND_CONFLICTS,
                        spends,
                        Duration.ofSeconds(5),
                        callback));
    }
}
