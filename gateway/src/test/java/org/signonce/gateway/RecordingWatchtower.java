package org.signonce.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.watchtower.FeedCursor;
import org.signonce.protocol.api.watchtower.FeedPage;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

/** A watchtower that records the reported votes and publishes the evidence that a test gives it. */
final class RecordingWatchtower {
    final Endpoint endpoint;
    final List<Evidence> evidence = new ArrayList<>();
    final Set<Hash> conflictSpendIds = new HashSet<>();
    final List<Statement> statements = new ArrayList<>();

    private final Map<Hash, Set<PublicKey>> votersBySpend = new HashMap<>();

    RecordingWatchtower(Simulation simulation, String name) {
        endpoint = new Endpoint(name, name, 7000);
        Environment environment = simulation.addMachine(endpoint).boot();
        environment.getNetwork().register(WatchtowerMethods.REPORT_STATEMENTS, (_, reported, responder) -> {
            statements.addAll(reported);
            responder.respond(Empty.INSTANCE);
        });
        environment.getNetwork().register(WatchtowerMethods.REPORT_VOTES, (_, report, responder) -> {
            CertificateBundle bundle =
                    CertificateBundle.CODEC.decode(simulation.getNetworkId(), report.encodedBundle());
            for (Certificate certificate : bundle.certificates()) {
                certificate.votes().forEach(vote -> getVoters(certificate.id()).add(vote.operator()));
                if (report.conflictRefused()) {
                    conflictSpendIds.add(certificate.id());
                }
            }
            responder.respond(Empty.INSTANCE);
        });
        environment
                .getNetwork()
                .register(
                        WatchtowerMethods.READ_FEED,
                        (_, _, responder) -> environment.schedule(
                                Duration.ofMillis(500),
                                () -> responder.respond(new FeedPage(evidence, FeedCursor.START))));
    }

    Set<PublicKey> getVoters(Hash spendId) {
        return votersBySpend.computeIfAbsent(spendId, _ -> new HashSet<>());
    }
}
