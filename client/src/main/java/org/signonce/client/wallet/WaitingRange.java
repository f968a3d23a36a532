package org.signonce.client.wallet;

import java.util.List;
import org.signonce.protocol.Input;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Signed coins that did not settle in time, and that the last synchronization could not recover. */
public record WaitingRange(Input range, Reason reason) implements Encodable {
    /** The encoding of a reason is its first index here. Version 0.2.0 stored three kinds of held ranges. */
    private static final List<Reason> REASONS =
            List.of(Reason.NO_QUORUM, Reason.HELD_BY_OPERATORS, Reason.HELD_BY_OPERATORS, Reason.HELD_BY_OPERATORS);

    /** The names are stable. */
    public enum Reason {
        NO_QUORUM("its release needs a gateway, the ledger and enough operators, and some did not answer"),
        HELD_BY_OPERATORS("operators hold its spend; it settles, or returns once the terminal reverses the tap");

        private final String description;

        Reason(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }

    static WaitingRange readFrom(ByteReader reader) {
        return new WaitingRange(
                Input.readFrom(reader), REASONS.get(reader.readBoundedInt("waiting reason", REASONS.size() - 1)));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(range).writeVarint(REASONS.indexOf(reason));
    }
}
