package org.signonce.protocol.api.ledger;

import java.util.List;
import java.util.Locale;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;

/** What the ledger decided about one certificate, operation or piece of evidence. IDs and names are stable. */
public enum Outcome implements Encodable {
    /** The operation or evidence took effect, or no coin of a release is left in its lock. */
    APPLIED(1),
    /** The inputs are spent, and the payee's account or new lock receives the amount. */
    SETTLED(2),
    /** The inputs are spent. The new lock's terms or amount were invalid, or its owner is frozen or recovered, so its owner's account receives the amount. */
    SETTLED_TO_ACCOUNT(3),
    /** The inputs are spent. The spend was voided earlier, so the owner's account receives the amount. */
    RETURNED(4),
    /** An input overlaps consumed coins. Live locks pay the other coins, and the rest is a claim against bonds. */
    CLAIMED(5),
    /** An input overlaps consumed coins, and the spend was voided earlier: its other coins return to the owner. */
    CLAIM_VOIDED(6),
    /** A reversal that arrived before the payee was credited. A later certificate credits the owner. */
    VOIDED(7),
    /** A reversal that arrived after the payee was credited. The payee's account pays the amount back. */
    REFUND_DUE(8),

    /** A release left some coins of its range, perhaps all, in their lock. */
    PARTLY_APPLIED(9),
    /** A cancellation found that the hold had expired, and canceled any open increments. */
    ALREADY_EXPIRED(12),
    /** An earlier mint or redemption has this bank reference, account and amount. This one moved nothing. */
    ALREADY_APPLIED(13),

    /** A lock was reclaimed before the certificate arrived. */
    LOCK_RECLAIMED(32),
    INVALID_SIGNATURE(33),
    INSUFFICIENT_VOTES(34),
    UNKNOWN_COMMITTEE(35),
    UNKNOWN_LOCK(36),
    LOCK_MISMATCH(37),
    RANGE_OUT_OF_BOUNDS(38),
    WRONG_PARTITION(39),
    /** The signer lacks the authority, is frozen or recovered, or its reversal key has not yet reached this partition. */
    UNAUTHORIZED(40),
    /** The available balance does not cover a debit, or a refund after the reversal window. */
    INSUFFICIENT_FUNDS(41),
    /**
     * The committee of a new lock is not open, its amount exceeds the limit, its owner is frozen or recovered, or the fallback time has passed or is too distant. Also a new committee
     * that is below the policy, a change of the policy that the ledger does not permit, and a revoked reversal key.
     */
    INVALID_TERMS(42),
    ALREADY_REGISTERED(43),
    UNKNOWN_OPERATOR(44),
    /** A refund exceeds what remains of the payment, a capture exceeds its hold, or an issue exceeds the money supply limit. */
    LIMIT_EXCEEDED(45),
    /** A refund names a spend that has not credited its payee, or a capture names one without a certificate. */
    NOT_SETTLED(46),
    /** A reversal or refund names a spend to a new lock. */
    IRREVERSIBLE(47),
    /** A claim against the bond is pending, or a lock of one of the operator's committees may still be spendable. */
    BOND_FROZEN(48),
    INVALID_EVIDENCE(49),
    /** An earlier refund of the spend has the same nonce and another amount. */
    REFUND_ID_REUSED(50),
    /** The owner of a recovery, or of a replacement of a recovery key, has no recovery key. */
    NO_RECOVERY_KEY(93),
    /** A frozen owner tried to register a recovery key. */
    OWNER_FROZEN(94),
    /** The owner is already recovered to another key, or the new key is itself recovered. */
    ALREADY_RECOVERED(95),
    /** The hold has a capture with another ID. */
    HOLD_CAPTURED(52),
    /** The hold is canceled or reversed. */
    HOLD_CANCELED(60),
    HOLD_EXPIRED(68),
    /** The certificate of the hold became a claim, or settled before rules version 5. */
    NOT_HELD(76),
    /** The hold has a capture with the same ID and another amount or other taps. */
    CAPTURE_ID_REUSED(84),
    /** An earlier mint or redemption has this bank reference, and another account or amount. */
    REFERENCE_REUSED(85),
    /** The mint exceeds what remains of its key's cap. */
    CAP_EXCEEDED(86),
    /** A revocation names a key that is no minting key. */
    UNKNOWN_MINTER(87);

    private static final int FIRST_REFUSAL_ID = 32;
    private static final List<Outcome> VALUES = List.of(values());

    private final int id;

    Outcome(int id) {
        this.id = id;
    }

    public static Outcome readFrom(ByteReader reader) {
        return fromId(reader.readByte());
    }

    public static Outcome fromId(int id) {
        for (Outcome outcome : VALUES) {
            if (outcome.id == id) {
                return outcome;
            }
        }
        throw new DecodeException("unknown ledger outcome " + id);
    }

    /** Returns the outcome of a certificate that {@code SpendValidator} refuses with {@code code}. */
    public static Outcome fromRefusal(RefusalCode code) {
        return switch (code) {
            case INVALID_SIGNATURE -> INVALID_SIGNATURE;
            case INSUFFICIENT_VOTES -> INSUFFICIENT_VOTES;
            case UNKNOWN_COMMITTEE -> UNKNOWN_COMMITTEE;
            case LOCK_MISMATCH -> LOCK_MISMATCH;
            case RANGE_OUT_OF_BOUNDS -> RANGE_OUT_OF_BOUNDS;
            default -> throw new IllegalArgumentException("the ledger never refuses with code=" + code);
        };
    }

    public int getId() {
        return id;
    }

    /** Returns whether the item was refused, and so moved no value. */
    public boolean isRefusal() {
        return id >= FIRST_REFUSAL_ID;
    }

    public CertificateEffect getCertificateEffect() {
        return switch (this) {
            case SETTLED, SETTLED_TO_ACCOUNT -> CertificateEffect.PAID;
            case RETURNED -> CertificateEffect.RETURNED;
            case CLAIMED -> CertificateEffect.PARTLY_PAID;
            case CLAIM_VOIDED -> CertificateEffect.PARTLY_RETURNED;
            case APPLIED,
                    PARTLY_APPLIED,
                    VOIDED,
                    REFUND_DUE,
                    LOCK_RECLAIMED,
                    INVALID_SIGNATURE,
                    INSUFFICIENT_VOTES,
                    UNKNOWN_COMMITTEE,
                    UNKNOWN_LOCK,
                    LOCK_MISMATCH,
                    RANGE_OUT_OF_BOUNDS,
                    WRONG_PARTITION,
                    UNAUTHORIZED,
                    INSUFFICIENT_FUNDS,
                    INVALID_TERMS,
                    ALREADY_REGISTERED,
                    UNKNOWN_OPERATOR,
                    LIMIT_EXCEEDED,
                    NOT_SETTLED,
                    IRREVERSIBLE,
                    BOND_FROZEN,
                    INVALID_EVIDENCE,
                    NO_RECOVERY_KEY,
                    OWNER_FROZEN,
                    ALREADY_RECOVERED,
                    ALREADY_EXPIRED,
                    ALREADY_APPLIED,
                    REFERENCE_REUSED,
                    CAP_EXCEEDED,
                    UNKNOWN_MINTER,
                    HOLD_CAPTURED,
                    HOLD_CANCELED,
                    HOLD_EXPIRED,
                    NOT_HELD,
                    CAPTURE_ID_REUSED,
                    REFUND_ID_REUSED -> CertificateEffect.NONE;
        };
    }

    /** Returns the name used in JSON and metrics, such as {@code refund_due}. */
    public String getExternalName() {
        return name().toLowerCase(Locale.ROOT);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(id);
    }
}
