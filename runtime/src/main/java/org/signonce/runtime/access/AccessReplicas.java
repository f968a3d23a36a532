package org.signonce.runtime.access;

import org.signonce.protocol.access.AccessPolicy;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/** The access policy and the announcements of a node that serves private data: a ledger node or a guarantor. */
public final class AccessReplicas implements AccessState {
    private final AccessPolicyReplica policy;
    private final AnnouncementReplica announcements;

    private AccessReplicas(AccessPolicyReplica policy, AnnouncementReplica announcements) {
        this.policy = policy;
        this.announcements = announcements;
    }

    public static AccessReplicas start(
            Environment environment, NetworkDirectory directory, Endpoint self, LedgerFacts facts) {
        AccessPolicyReplica policy = AccessPolicyReplica.start(environment, directory, self);
        var table = new AnnouncementTable(environment, directory);
        var announcements =
                new AnnouncementReplica(environment, directory, table, directory.findLedgerPeer(self), false);
        announcements.start();
        announcements.acceptAnnouncements(facts);
        table.startPolling();
        return new AccessReplicas(policy, announcements);
    }

    @Override
    public AccessPolicy getPolicy() {
        return policy.getPolicy();
    }

    @Override
    public boolean isConfirmedPublic() {
        return policy.isConfirmedPublic();
    }

    @Override
    public boolean isAwaitingPeer() {
        return policy.isAwaitingPeer() || announcements.isAwaitingPeer();
    }
}
