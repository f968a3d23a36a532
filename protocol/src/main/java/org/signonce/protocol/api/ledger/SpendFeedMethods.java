package org.signonce.protocol.api.ledger;

import java.util.Collection;
import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The feed from which guarantors learn which coins are spent. docs/protocol/guarantor.md gives its bytes. */
public final class SpendFeedMethods {
    /** The feed covers the committees whose 2k - n is below this. */
    private static final int MIN_UNFOLLOWED_QUORUM_OVERLAP = 3;

    /** Answers at once, also while the partition's mirror is down. */
    public static final Method<SpendFeedQuery, SpendFeedPage> READ_SPEND_FEED = new Method<>(
            340,
            "ledger.read_spend_feed",
            Access.PUBLIC,
            Codec.of(SpendFeedQuery::readFrom),
            Codec.of(SpendFeedPage::readFrom));

    private SpendFeedMethods() {}

    /** Returns whether the feed covers the spends of {@code committee}. */
    public static boolean isFollowed(Committee committee) {
        return committee.getQuorumOverlap() < MIN_UNFOLLOWED_QUORUM_OVERLAP;
    }

    /** Returns the IDs of those of {@code committees} whose spends {@code operator} follows. */
    public static List<Integer> listFollowedIds(Collection<Committee> committees, PublicKey operator) {
        return committees.stream()
                .filter(committee ->
                        isFollowed(committee) && committee.operators().contains(operator))
                .map(Committee::id)
                .sorted()
                .toList();
    }
}
