package org.signonce.ledger.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.watchtower.VoteReport;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

class CertificateForwarderTest {
    /** A repeated certificate can hold other votes than the first, and the ledger stores no vote of a refused one. */
    @ParameterizedTest
    @CsvSource({
        "SETTLED, 5, false",
        "SETTLED, 1, false",
        "LOCK_RECLAIMED, 5, false",
        "CLAIMED, 1, true",
        "CLAIM_VOIDED, 5, true"
    })
    void forwardsEveryVerifiedCertificate(Outcome outcome, long height, boolean isConflict) {
        var keys = new TestNetwork(1);
        var simulation = new Simulation(1, keys.networkId);
        Endpoint primary = Endpoint.parse("ledger@primary:1");
        Endpoint watchtower = Endpoint.parse("watch@watchtower:1");
        var directory = new NetworkDirectory(
                keys.parameters,
                List.of(),
                List.of(),
                List.of(keys.committee),
                List.of(new NetworkDirectory.LedgerPartition(primary, null)),
                List.of(),
                List.of(new NetworkDirectory.WatchtowerGroup(List.of(watchtower))));
        List<VoteReport> reports = new ArrayList<>();
        simulation
                .addMachine(watchtower)
                .boot()
                .getNetwork()
                .register(WatchtowerMethods.REPORT_VOTES, (_, report, responder) -> {
                    reports.add(report);
                    responder.respond(Empty.INSTANCE);
                });
        SigningKey owner = keys.createKey();
        Certificate certificate = keys.certify(keys.createPayment(owner, keys.createLock(owner, 10), 0, 10), 0, 1, 2);

        new CertificateForwarder(simulation.addMachine(primary).boot(), directory)
                .forward(List.of(certificate), List.of(new Decision(outcome, height)));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(reports).extracting(VoteReport::conflictRefused).containsExactly(isConflict);
    }
}
