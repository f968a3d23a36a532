package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * Reports to the watchtowers the certificates and statements that no gateway submitted, and so none has reported. A watchtower then
 * finds a later conflict by itself, while this partition or its mirror is down.
 */
final class CertificateForwarder {
    private final Environment environment;
    private final NetworkDirectory directory;
    private final WatchtowerClient watchtowers;

    CertificateForwarder(Environment environment, NetworkDirectory directory) {
        this.environment = environment;
        this.directory = directory;
        watchtowers = new WatchtowerClient(environment, directory);
    }

    /** Forwards those of the verified {@code certificates} whose decision took effect in batch {@code openHeight}. */
    void forward(List<Certificate> certificates, List<Decision> decisions, long openHeight) {
        if (directory.watchtowerGroups().isEmpty()) {
            return;
        }
        Map<Integer, List<Certificate>> certificatesByGroup = new TreeMap<>();
        for (int index = 0; index < certificates.size(); index++) {
            Certificate certificate = certificates.get(index);
            Decision decision = decisions.get(index);
            if (!decision.outcome().isRefusal() && decision.height() == openHeight) {
                certificatesByGroup
                        .computeIfAbsent(
                                directory.getWatchtowerGroupIndex(
                                        certificate.spend().partitionKey()),
                                _ -> new ArrayList<>())
                        .add(certificate);
            }
        }
        certificatesByGroup.forEach((group, selected) -> environment.offload(
                () -> new CertificateBundle(selected).encode(), bundle -> watchtowers.reportVotes(group, bundle)));
    }

    void forwardStatements(List<CoinRelease> releases) {
        watchtowers.reportStatements(releases);
    }
}
