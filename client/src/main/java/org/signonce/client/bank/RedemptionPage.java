package org.signonce.client.bank;

import java.util.List;
import org.signonce.protocol.api.ledger.SupplyChange;

/**
 * Confirmed redemptions. Store {@code nextCursor} together with their payouts, and each is paid once.
 *
 * @param hasMore whether to ask again at once
 */
public record RedemptionPage(List<SupplyChange> redemptions, String nextCursor, boolean hasMore) {}
