package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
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

    /**
     * Forwards all verified {@code certificates}: the ledger compares no vote of a refused or repeated one. For a claim, the watchtowers
     * also ask for the certificates that it overlaps, which they may have forgotten.
     */
    void forward(List<Certificate> certificates, List<Decision> decisions) {
        List<Certificate> claims = new ArrayList<>();
        List<Certificate> others = new ArrayList<>();
        for (int index = 0;
                index < certificates.size() && !directory.watchtowerGroups().isEmpty();
                index++) {
            Outcome outcome = decisions.get(index).outcome();
            (outcome == Outcome.CLAIMED || outcome == Outcome.CLAIM_VOIDED ? claims : others)
                    .add(certificates.get(index));
        }
        sendReports(claims, watchtowers::reportConflicts);
        sendReports(others, watchtowers::reportVotes);
    }

    private void sendReports(List<Certificate> certificates, BiConsumer<Integer, byte[]> reporter) {
        certificates.stream()
                .collect(Collectors.groupingBy(
                        certificate -> directory.getWatchtowerGroupIndex(
                                certificate.spend().partitionKey()),
                        TreeMap::new,
                        Collectors.toList()))
                .forEach((group, selected) -> environment.offload(
                        () -> new CertificateBundle(selected).encode(/* isCompact= */ true),
                        bundle -> reporter.accept(group, bundle)));
    }

    void forwardStatements(List<CoinRelease> releases) {
        watchtowers.reportStatements(releases);
    }
}
