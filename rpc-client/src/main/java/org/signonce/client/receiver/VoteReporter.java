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

    /** Sends the votes of {@code table} that have not been sent yet. */
    void reportVotes(TallyTable<?> table) {
        if (directory.watchtowerGroups().isEmpty()) {
            return;
        }
        Map<Integer, List<Certificate>> votesByGroup = new TreeMap<>();
        Map<Integer, List<Certificate>> conflictsByGroup = new TreeMap<>();
        for (VoteTally tally : table.getTallies()) {
            // The ledger itself compares a certificate with those that it has settled.
            boolean isConflict = tally.hasConflict && !tally.isCertified();
            int firstIndex = isConflict && !tally.isConflictReported ? 0 : tally.reportedVoteCount;
            if (firstIndex < tally.votes.size()) {
                for (Certificate votes : table.createCertificates(tally, firstIndex)) {
                    int group = directory.getWatchtowerGroupIndex(votes.spend().partitionKey());
                    (isConflict ? conflictsByGroup : votesByGroup)
                            .computeIfAbsent(group, _ -> new ArrayList<>())
                            .add(votes);
                }
                tally.reportedVoteCount = tally.votes.size();
                tally.isConflictReported |= isConflict;
            }
        }
        votesByGroup.forEach((group, votes) -> environment.offloadIfLarge(
                votes.size(),
                () -> new CertificateBundle(votes).encode(/* isCompact= */ true),
                bundle -> watchtowers.reportVotes(group, bundle)));
        conflictsByGroup.forEach((group, votes) ->
                watchtowers.reportConflicts(group, new CertificateBundle(votes).encode(/* isCompact= */ true)));
    }
}
