package org.signonce.runtime.access;

import org.signonce.protocol.access.AccessPolicy;

/** A node's copy of what the issuer and the operators have granted and revoked. At the start it may be outdated. */
public interface AccessState {
    AccessPolicy getPolicy();

    /** Returns whether the ledger has confirmed, since this process started, that the network is public. */
    default boolean isConfirmedPublic() {
        return !getPolicy().isPrivate();
    }

    /** Returns whether this is a ledger node that has not merged the copy of its peer yet. */
    default boolean isAwaitingPeer() {
        return false;
    }

    /** Returns whether this is a guarantor that has yet to learn which of its operator's nodes are revoked. */
    default boolean isAwaitingAnnouncements() {
        return false;
    }
}
