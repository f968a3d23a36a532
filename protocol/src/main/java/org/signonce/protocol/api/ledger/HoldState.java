package org.signonce.protocol.api.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;

/** The states of a hold whose certificate has reached the ledger. The order is the disk and export format. */
public enum HoldState {
    OPEN,
    CAPTURED,
    /** The merchant has canceled or reversed it, or has captured nothing of it. */
    CANCELED,
    EXPIRED;

    private static final List<HoldState> BY_ID = List.of(values());

    public static HoldState readFrom(ByteReader reader) {
        return BY_ID.get(reader.readBoundedInt("hold state", BY_ID.size() - 1));
    }

    /** Returns null unless {@code spend} is a hold whose certificate has consumed its coins for the payee. */
    public static @Nullable HoldState findState(Spend spend, SpendDetails details) {
        if (!spend.isHold() || CertificateEffect.of(details.status().certificate()) != CertificateEffect.PAID) {
            return null;
        }
        if (details.lockPaidAmount() > 0) {
            return CAPTURED;
        }
        if (details.returnedAmount() == 0) {
            return OPEN;
        }
        return details.reservedUntilHeight() > 0 ? EXPIRED : CANCELED;
    }

    public int getId() {
        return BY_ID.indexOf(this);
    }
}
