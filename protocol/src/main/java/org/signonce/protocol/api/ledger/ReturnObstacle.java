package org.signonce.protocol.api.ledger;

import org.signonce.protocol.MemberSet;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Why a gateway could not return the coins of a voided spend. Spends with equal obstacles wait for the same event, so one can probe for
 * all.
 *
 * @param answeredMembers the committee indexes of the operators that voted or gave a refusal that is not retryable; after
 *     {@link #RELEASING}, of those that gave a statement
 */
public record ReturnObstacle(Kind kind, MemberSet answeredMembers) implements Encodable {
    public static final ReturnObstacle LEDGER = new ReturnObstacle(Kind.LEDGER, MemberSet.EMPTY);
    public static final ReturnObstacle RELEASING = new ReturnObstacle(Kind.RELEASING, MemberSet.EMPTY);
    public static final ReturnObstacle HELD = new ReturnObstacle(Kind.HELD, MemberSet.EMPTY);

    /** In the order in which an attempt meets them. The ordinal is the encoding. */
    public enum Kind {
        /** The ledger did not answer, or gave no proof of a lock. */
        LEDGER,
        /** Too few operators answered, and none refused. */
        OPERATORS,
        /** Some operators refused, and the gateway is still collecting statements. A second report follows if they do not suffice. */
        RELEASING,
        /** Some operators refused, and the coins have neither a quorum nor a release. */
        CONTESTED,
        /** Further answers would change nothing: an unvoided spend holds the coins, or their lock is closed. */
        HELD
    }

    public static ReturnObstacle readFrom(ByteReader reader) {
        return new ReturnObstacle(
                Kind.values()[reader.readBoundedInt("obstacle kind", Kind.values().length - 1)],
                MemberSet.readFrom(reader));
    }

    /** Returns whether an attempt that ended with {@code next} shows that this obstacle may be gone. */
    public boolean isPassedBy(ReturnObstacle next) {
        return next.kind.compareTo(kind) > 0
                || !next.answeredMembers.subtract(answeredMembers).isEmpty();
    }

    /** Returns whether an operator has refused the spend, which an honest owner's spend meets only through a fault. */
    public boolean isRefusal() {
        return kind.compareTo(Kind.CONTESTED) >= 0;
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // WireFormatTest pins the order.
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(kind.ordinal()).write(answeredMembers);
    }
}
