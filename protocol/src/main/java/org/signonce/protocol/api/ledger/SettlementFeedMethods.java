package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/**
 * The feed from which guarantors learn which of their records they may coalesce, without a lookup for each lock. It may omit
 * anything. docs/protocol/guarantor.md gives its bytes.
 */
public final class SettlementFeedMethods {
    /** Answers at once, with facts that both nodes of the partition have stored. */
    public static final Method<SettlementFeedQuery, SettlementFeedPage> READ_SETTLEMENT_FEED = new Method<>(
            372,
            "ledger.read_settlement_feed",
            Access.PUBLIC,
            Codec.of(SettlementFeedQuery::readFrom),
            Codec.of(SettlementFeedPage::readFrom));

    private SettlementFeedMethods() {}
}
