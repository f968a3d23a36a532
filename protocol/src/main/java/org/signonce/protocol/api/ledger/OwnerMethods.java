package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The ledger's methods for frozen and recovered owners. */
public final class OwnerMethods {
    /** The most locks in a query for recalls, and in its answer. */
    public static final int MAX_RECALLS = 128;

    /** Takes an owner. Every partition answers for its own locks and accounts. */
    public static final Method<PublicKey, OwnerStatus> GET_OWNER_STATUS = new Method<>(
            630, "ledger.get_owner_status", Access.PUBLIC, PublicKey.CODEC, Codec.of(OwnerStatus::readFrom));

    /** Like {@link #GET_OWNER_STATUS}, under the restriction that partition 0 has now. Another partition learns it only as the order's batch ends. */
    public static final Method<PublicKey, OwnerStatus> GET_CURRENT_OWNER_STATUS = new Method<>(
            763, "ledger.get_current_owner_status", Access.PUBLIC, PublicKey.CODEC, Codec.of(OwnerStatus::readFrom));

    /**
     * Leases recalled locks to the caller, and is a long poll while the partition has none. It takes the IDs of earlier locks whose
     * remaining coins no release can return at present.
     */
    public static final Method<List<Hash>, List<LockRecall>> TAKE_RECALLS = new Method<>(
            631,
            "ledger.take_recalls",
            Access.PUBLIC,
            Hash.CODEC.toListCodec("lock count", MAX_RECALLS),
            Codec.of(LockRecall::readFrom).toListCodec("recall count", MAX_RECALLS));

    /** Takes owners, and returns the unexpired restrictions that they have. Every partition has those of all owners. */
    public static final Method<List<PublicKey>, List<LockRestriction.Signed>> GET_LOCK_RESTRICTIONS = new Method<>(
            761,
            "ledger.get_lock_restrictions",
            Access.PUBLIC,
            PublicKey.CODEC.toListCodec("owner count", MAX_RECALLS),
            Codec.of(LockRestriction.Signed::readFrom).toListCodec("restriction count", MAX_RECALLS));

    /** Returns the restrictions of a shard whose locks may still have coins in this partition. Unlike the settlement feed, it omits none. */
    public static final Method<SettlementFeedQuery, RestrictionPage> READ_RESTRICTIONS = new Method<>(
            762,
            "ledger.read_restrictions",
            Access.PUBLIC,
            Codec.of(SettlementFeedQuery::readFrom),
            Codec.of(RestrictionPage::readFrom));

    private OwnerMethods() {}
}
