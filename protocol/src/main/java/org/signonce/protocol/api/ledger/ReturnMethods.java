package org.signonce.protocol.api.ledger;

import java.time.Duration;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The ledger's list of voided spends whose coins are not returned yet. */
public final class ReturnMethods {
    /** How long a query waits while its acquirer's list is empty. */
    public static final Duration MAX_POLL_DURATION = Duration.ofSeconds(1);

    /** The size of one partition's list for one registered acquirer, and for all others together. */
    public static final int MAX_LISTED_SPENDS = 1 << 18;

    /** Leases spends to the caller. Fails with {@code NOT_FOUND} until an account has registered the key. */
    public static final Method<VoidedSpendQuery, VoidedSpendPage> TAKE_VOIDED_SPENDS = new Method<>(
            366,
            "ledger.take_voided_spends",
            Access.PUBLIC,
            Codec.of(VoidedSpendQuery::readFrom),
            Codec.of(VoidedSpendPage::readFrom));

    private ReturnMethods() {}
}
