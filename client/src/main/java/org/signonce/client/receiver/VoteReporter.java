package org.signonce.client.receiver;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;

/** Streams every verified vote to the watchtowers of its spend's owner. */
final class VoteReporter {
    private final Environment environment;
    private final NetworkDirectory directory;
    private final WatchtowerClient watchtowers;

    VoteReporter(Environment environment, NetworkDirectory directory, WatchtowerClient watchtowers) {
        this.environment = environment;
        this.directory = directory;
        this.watchtowers = watchtowers;
    }

    /** Sends the votes of {@code requests} that have not been sent yet. */
    void reportVotes(List<? extends CertificateRequest> requests) {
        if (directory.watchtowerGroups().isEmpty()) {
            return;
        }
        Map<Integer, List<Certificate>> votesByGroup = new TreeMap<>();
        Map<Integer, List<Certificate>> conflictsByGroup = new TreeMap<>();
        for (CertificateRequest request : requests) {
            // The ledger itself compares a certificate with those that it has settled.
            boolean isConflict = request.hasConflict && request.getCertificate() == null;
            int firstIndex = isConflict && !request.isConflictReported ? 0 : request.reportedVoteCount;
            if (firstIndex < request.votes.size()) {
                int group = directory.getWatchtowerGroupIndex(
                        request.getPayment().spend().partitionKey());
                (isConflict ? conflictsByGroup : votesByGroup)
                        .computeIfAbsent(group, _ -> new ArrayList<>())
                        .add(selectVotes(request, firstIndex));
                request.reportedVoteCount = request.votes.size();
                request.isConflictReported |= isConflict;
            }
        }
        votesByGroup.forEach((group, votes) -> environment.offloadIfLarge(
                votes.size(),
                () -> new CertificateBundle(votes).encode(),
                bundle -> watchtowers.reportVotes(group, bundle)));
        conflictsByGroup.forEach(
                (group, votes) -> watchtowers.reportConflicts(group, new CertificateBundle(votes).encode()));
    }

    private static Certificate selectVotes(CertificateRequest request, int firstIndex) {
        Certificate certificate = request.getCertificate();
        if (firstIndex == 0 && certificate != null && certificate.votes().size() == request.votes.size()) {
            return certificate;
        }
        return new Certificate(
                request.getPayment().signedSpend(), request.votes.subList(firstIndex, request.votes.size()));
    }
}
