package org.signonce.runtime.access;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Learns the revocations that only an operator's nodes hold, because the ledger was down when they were announced. A node
 * can forge such an announcement, so nothing else of it counts, and a name only if several peers revoke it.
 */
public final class UnendorsedRevocations {
    private UnendorsedRevocations() {}

    /** {@code peers} belong to one operator. {@code onDone} also runs after failures. */
    static void fetchRevocations(
            Environment environment, AnnouncementTable table, List<Endpoint> peers, Runnable onDone) {
        if (peers.size() < AnnouncementRelay.MIN_OPERATOR_ANSWERS) {
            onDone.run();
            return;
        }
        String organization = peers.getFirst().organization();
        List<Set<String>> answers = new ArrayList<>();
        for (Endpoint peer : peers) {
            environment
                    .getNetwork()
                    .call(peer, AccessMethods.GET_ANNOUNCEMENTS, table.getDigest(), LedgerPolling.INTERVAL, result -> {
                        answers.add(
                                result instanceof CallResult.Success<List<OperatorAnnouncement>>(var fetched)
                                        ? listNewerRevocations(fetched, organization, table.getSerial(organization))
                                        : Set.of());
                        if (answers.size() == peers.size()) {
                            table.addRevocations(organization, listAgreedNames(answers));
                            onDone.run();
                        }
                    });
        }
    }

    private static Set<String> listNewerRevocations(
            List<OperatorAnnouncement> announcements, String organization, long serial) {
        return announcements.stream()
                .filter(next -> next.getOrganization().equals(organization) && next.serial() > serial)
                .findFirst()
                .map(newer -> Set.copyOf(newer.revokedNames()))
                .orElse(Set.of());
    }

    /** Returns the names that several of {@code answers} revoke. */
    public static Set<String> listAgreedNames(List<Set<String>> answers) {
        return answers.stream()
                .flatMap(Set::stream)
                .filter(name ->
                        answers.stream().filter(names -> names.contains(name)).count()
                                >= AnnouncementRelay.MIN_OPERATOR_ANSWERS)
                .collect(Collectors.toSet());
    }
}
