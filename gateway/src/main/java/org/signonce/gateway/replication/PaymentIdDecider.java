package org.signonce.gateway.replication;

import java.util.function.Consumer;
import org.signonce.protocol.Spend;

/** Decides which spend a merchant's payment ID belongs to. */
public interface PaymentIdDecider {
    enum Decision {
        THIS_SPEND,
        OTHER_SPEND,
        /** No spend has the ID, or its assignment has expired. */
        UNASSIGNED,
        UNDECIDED
    }

    /**
     * Assigns the ID to {@code spend} if it is free. Runs {@code callback} once, possibly inside this call, and at the latest shortly
     * after {@code deadlineMillis}.
     */
    void decidePaymentId(Spend spend, long deadlineMillis, Consumer<Decision> callback);

    /** Like {@link #decidePaymentId}, but assigns nothing. */
    void inspectPaymentId(Spend spend, long deadlineMillis, Consumer<Decision> callback);
}
