package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * What the ledger's records say about one signed spend and its coins. Both are read in one step: a spend that settled between two
 * reads would look like the victim of its own consumption. The order is the wire format.
 */
public enum SpendVerdict implements Encodable {
    /** No record decides the spend. Its certificate may be on its way. */
    UNDECIDED,
    /** The payee has the coins, or a claim that a gateway has submitted. */
    PAID,
    REVERSED,
    /** Another spend or a release has consumed one of its coins. Any claim of it came from no gateway. */
    CONSUMED,
    /** One of its locks was reclaimed without it. */
    RECLAIMED,
    /** The owner's signature is invalid, so the answer says nothing about the coins. */
    INVALID_SIGNATURE;

    private static final List<SpendVerdict> BY_ID = List.of(values());

    public static SpendVerdict readFrom(ByteReader reader) {
        return BY_ID.get(reader.readBoundedInt("spend verdict", BY_ID.size() - 1));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(BY_ID.indexOf(this));
    }
}
