package org.signonce.client.wallet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A spend that the wallet has signed and that it still tracks. Signatures are deterministic, so signing it again yields
 * the same bytes.
 */
final class OpenSpend implements Encodable {
    private static final List<Kind> KINDS = List.of(Kind.values());

    /** The order is the disk format. */
    enum Kind {
        /** A terminal submits it. */
        PAYMENT,
        /** The wallet submits it. */
        TRANSFER,
        /** No longer submitted, but an earlier attempt may still settle. Its coins are recovered like a payment's. */
        UNDECIDED_TRANSFER,
        /** A spend to the owner that the ledger has voided. */
        VOIDED_TRANSFER
    }

    final Spend spend;
    Kind kind;
    SigningTime signingTime;

    /** The ledger time until which the owner has promised the coins to an offline terminal, or 0. */
    final long consentEndMillis;

    /** Whether a gateway has accepted this transfer. */
    boolean isAccepted;

    /** The ID that the TypeScript SDK gives the request of this transfer, if that differs from the spend's. */
    @Nullable
    PaymentId sharedId;

    /** Whether a refresh has found that this spend did not settle. It is not stored. */
    boolean hasFailed;

    /** The state that this process has last written to the history. It is not stored. */
    @Nullable
    HoldState recordedHoldState;

    OpenSpend(Spend spend, Kind kind, SigningTime signingTime, long consentEndMillis) {
        this.spend = spend;
        this.kind = kind;
        this.signingTime = signingTime;
        this.consentEndMillis = consentEndMillis;
    }

    static OpenSpend readFrom(ByteReader reader, int version) {
        var open = new OpenSpend(
                Spend.readFrom(reader),
                KINDS.get(reader.readBoundedInt("spend kind", KINDS.size() - 1)),
                SigningTime.readFrom(reader),
                version >= 7 ? reader.readVarint() : 0);
        open.isAccepted = version >= 8 && reader.readBoolean();
        open.sharedId = version >= 8 ? reader.readOptional(PaymentId::readFrom) : null;
        return open;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(spend).writeVarint(KINDS.indexOf(kind)).write(signingTime).writeVarint(consentEndMillis);
        writer.writeBoolean(isAccepted).writeOptional(sharedId);
    }

    /**
     * Returns whether an offline terminal may still collect the spend under its consent.
     *
     * @param ledgerTimeMillis a time that the ledger has reported, because an estimate can run ahead
     */
    boolean isPromised(long ledgerTimeMillis) {
        return ledgerTimeMillis < consentEndMillis && !hasFailed;
    }

    boolean isActiveTransfer() {
        return kind == Kind.TRANSFER;
    }

    boolean paysOwner() {
        return spend.payee().key().equals(spend.owner());
    }

    /** Stops the submission of a transfer. */
    void abandonTransfer() {
        kind = isActiveTransfer() ? Kind.UNDECIDED_TRANSFER : kind;
    }

    RecoveryPlanner.Role getRole() {
        return switch (kind) {
            case PAYMENT -> RecoveryPlanner.Role.TAP;
            case TRANSFER -> paysOwner() ? RecoveryPlanner.Role.OWN_TRANSFER : RecoveryPlanner.Role.PENDING_TRANSFER;
            case UNDECIDED_TRANSFER, VOIDED_TRANSFER ->
                paysOwner() ? RecoveryPlanner.Role.OWN_TRANSFER : RecoveryPlanner.Role.REFUSED_TRANSFER;
        };
    }
}
