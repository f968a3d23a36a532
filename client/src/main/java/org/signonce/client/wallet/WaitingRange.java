package org.signonce.client.wallet;

import java.util.List;
import org.signonce.protocol.Input;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Signed coins that did not settle in time, and that the last synchronization could not recover. */
public record WaitingRange(Input range, Reason reason) implements Encodable {
    /** The encoding of a reason is its index here. */
    private static final List<Reason> REASONS =
            List.of(Reason.NO_QUORUM, Reason.HELD_BY_OPERATORS, Reason.COMPLETING_REVERSAL, Reason.CONFLICT);

    /** The names are stable. */
    public enum Reason {
        NO_QUORUM("too few operators confirm that they hold no spend of it"),
        HELD_BY_OPERATORS("operators hold its spend; it settles, or returns once the terminal reverses the tap"),
        COMPLETING_REVERSAL("its tap is reversed; it returns once a gateway has collected the votes"),
        CONFLICT("conflicting spends have split the votes; it returns at the lock's fallback time");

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
