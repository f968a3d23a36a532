package org.signonce.runtime.access;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/** The access policy and the announcements of a node that serves private data: a ledger node or a guarantor. */
public final class AccessReplicas implements AccessState {
    private final AccessPolicyReplica policy;
    private final AnnouncementReplica announcements;
    private final @Nullable AnnouncementRelay relay;

    private AccessReplicas(
            AccessPolicyReplica policy, AnnouncementReplica announcements, @Nullable AnnouncementRelay relay) {
        this.policy = policy;
        this.announcements = announcements;
        this.relay = relay;
    }

    /** Only a ledger node uses {@code signingKey}. */
    public static AccessReplicas start(
            Environment environment,
            NetworkDirectory directory,
            Endpoint self,
            LedgerFacts facts,
            SigningKey signingKey) {
        AccessPolicyReplica policy = AccessPolicyReplica.start(environment, directory, self);
        var table = new AnnouncementTable(environment, directory);
        var announcements =
                new AnnouncementReplica(environment, directory, table, directory.findLedgerPeer(self), false);
        announcements.start();
        announcements.acceptAnnouncements(facts);
        AnnouncementRelay relay = null;
        if (directory.listLedgerNodes().contains(self)) {
            AnnouncementRelay.startEndorsing(environment, directory.parameters().networkId(), table, signingKey);
        } else {
            relay = AnnouncementRelay.start(environment, directory, self, table);
        }
        table.startPolling();
        return new AccessReplicas(policy, announcements, relay);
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

    @Override
    public boolean isAwaitingAnnouncements() {
        return relay != null && relay.isAwaitingAnnouncements();
    }
}
