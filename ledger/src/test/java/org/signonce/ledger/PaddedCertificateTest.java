package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.DelayRange;

class PaddedCertificateTest {
    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1, 5, 7), 1, 1, 1);
    private final SimulatedLedger.OwnedLock lock = ledger.fundLock(1000);
    private final SigningKey merchant = ledger.keys.createKey();

    @Test
    void onlyValidVotesOfMembersAreLoggedAndReturned() {
        Certificate certificate = ledger.certify(ledger.createSpend(lock, 0, 10, merchant));
        long initialBytes = getLogBytes();

        List<Decision> decisions = ledger.submit(List.of(
                padCertificate(new Certificate(certificate.signedSpend(), List.of())), padCertificate(certificate)));

        assertThat(decisions).map(Decision::outcome).containsExactly(Outcome.INSUFFICIENT_VOTES, Outcome.SETTLED);
        assertThat(getLogBytes() - initialBytes).isLessThan(2000);
        assertThat(findConflicts(0, 10).getFirst().votes()).hasSize(5);
    }

    @Test
    void largeAnonymousBundlesDelayNoGateway() {
        byte[] bundle = new CertificateBundle(Collections.nCopies(
                        30, padCertificate(ledger.certify(ledger.createSpend(lock, 0, 10, merchant), 0))))
                .encode();
        ledger.getPrimary(0).setOffloadLatency(new DelayRange(Duration.ofSeconds(1), Duration.ofSeconds(1)));
        for (int index = 0; index < 8; index++) {
            new LedgerClient(
                            ledger.simulation
                                    .addClientMachine("stranger-" + index)
                                    .boot(),
                            ledger.directory,
                            Duration.ZERO)
                    .submitBundle(0, bundle, _ -> {});
        }
        ledger.simulation.runFor(Duration.ofMillis(200));
        ledger.getPrimary(0).setOffloadLatency(new DelayRange(Duration.ZERO, Duration.ZERO));
        List<CallResult<List<Decision>>> results = new ArrayList<>();

        ledger.acquirerClient.submitCertificates(
                List.of(ledger.certify(ledger.createSpend(lock, 10, 10, merchant))), results::add);
        ledger.simulation.runFor(Duration.ofMillis(500));

        assertThat(results).singleElement().isInstanceOf(CallResult.Success.class);
    }

    @Test
    void reclaimWaitsForACertificateThatIsBehindLargeAnonymousBundles() {
        long fallbackHeight = ledger.getSealedHeight() + 12;
        var expiring =
                ledger.fundLocks(List.of(lock.ownerKey()), 100, fallbackHeight).getFirst();
        ledger.submit(new Operation.Reclaim(0, expiring.id()), lock.ownerKey());
        Certificate timely = ledger.certify(ledger.createSpend(expiring, 0, 100, merchant));
        byte[] largeBundle = new CertificateBundle(Collections.nCopies(
                        30, padCertificate(ledger.certify(ledger.createSpend(lock, 0, 10, merchant), 0))))
                .encode();
        ledger.awaitConfirmed(fallbackHeight - 3);
        Duration latency = SimulatedLedger.INTERVAL.multipliedBy(2);
        ledger.getPrimary(0).setOffloadLatency(new DelayRange(latency, latency));
        for (int index = 0; index < 3; index++) {
            var stranger =
                    ledger.simulation.addClientMachine("stranger-" + index).boot();
            new LedgerClient(stranger, ledger.directory, Duration.ZERO).submitBundle(0, largeBundle, _ -> {});
        }
        ledger.simulation.runFor(Duration.ofMillis(100));

        List<Decision> decisions = ledger.submit(Collections.nCopies(30, padCertificate(timely)));

        assertThat(decisions.getFirst().outcome()).isEqualTo(Outcome.SETTLED);
    }

    @Test
    void smallConflictsHideNoVoter() {
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 100, merchant), 2, 3, 4, 5, 6));
        for (int offset = 100; offset < 110; offset++) {
            ledger.submit(ledger.certify(ledger.createSpend(lock, offset, 1, merchant)));
        }

        assertThat(findConflicts(0, 110))
                .flatMap(Certificate::votes)
                .map(Vote::operator)
                .containsAll(ledger.keys.committee.operators());
    }

    private Certificate padCertificate(Certificate certificate) {
        Stream<Vote> padding = Stream.generate(() -> Vote.sign(ledger.keys.networkId, certificate.id(), merchant))
                .limit(100);
        return new Certificate(
                certificate.signedSpend(),
                Stream.concat(padding, certificate.votes().stream()).toList());
    }

    private List<Certificate> findConflicts(long offset, long amount) {
        Spend spend = ledger.createSpend(lock, offset, amount, merchant).spend();
        return ledger.<List<List<Certificate>>>call(callback -> ledger.client.findConflicts(List.of(spend), callback))
                .getFirst();
    }

    private long getLogBytes() {
        return (long) ledger.getNode(ledger.getPrimary(0)).getStatus().get("log_bytes");
    }
}
