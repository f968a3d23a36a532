package org.signonce.ledger.state.query;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.signonce.ledger.state.lock.SpendHistory;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;

/** Selects the certificates that answer {@code find_conflicts} for one spend: a few, and one more for each voter that those lack. */
final class ConflictSelection {
    private static final int MAX_CONFLICTS = 4;

    private final Hash spendId;
    private final Set<PartitionView.CertificateLocation> locations = new LinkedHashSet<>();
    private MemberSet selectedVoters = MemberSet.EMPTY;

    ConflictSelection(Spend spend) {
        spendId = spend.id();
    }

    void offerRecord(SpendHistory.SpentRange record) {
        if (!record.isReleased() && !record.spendId().equals(spendId)) {
            offerCertificate(record.logPosition(), record.bundleIndex(), record.voters());
        }
    }

    void offerCertificate(long logPosition, int bundleIndex, MemberSet voters) {
        if (locations.size() < MAX_CONFLICTS || !voters.subtract(selectedVoters).isEmpty()) {
            locations.add(new PartitionView.CertificateLocation(logPosition, bundleIndex));
            selectedVoters = selectedVoters.union(voters);
        }
    }

    List<PartitionView.CertificateLocation> getLocations() {
        return List.copyOf(locations);
    }
}
