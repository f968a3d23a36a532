package org.signonce.ledger.state.batch;

import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.NetworkId;

/**
 * A run of a batch's entries. The bulky kinds, spends and credits, are already in the log, so their blocks only refer
 * to it.
 *
 * @param entryBytes the size of the entries once expanded
 * @param logPosition the command that holds the entries, or {@link #INLINE}
 * @param data the entries themselves if inline; for spends, each certificate's outcome ID, or 0 if it has no entry
 */
public record ExportBlock(int entryBytes, long logPosition, byte[] data) implements Encodable {
    /** The position of the genesis command, which has no entries. */
    public static final long INLINE = 0;

    /** No command has this position. Such a block has no entries, and its data lists the {@code ReleasedTaps} that have an event. */
    public static final long RETURNED_TAPS = 1;

    /** Stands in {@code data} for a settled certificate that has opened a hold. No outcome has this ID. */
    public static final byte HELD_OUTCOME_ID = 20;

    static Outcome decodeOutcome(byte outcomeId) {
        return outcomeId == HELD_OUTCOME_ID ? Outcome.SETTLED : Outcome.fromId(outcomeId);
    }

    public static ExportBlock readFrom(ByteReader reader) {
        return new ExportBlock(
                SnapshotParts.readInt(reader), reader.readVarint(), reader.readBytes("data", Integer.MAX_VALUE));
    }

    /** Appends the entries to {@code output}. It touches no partition state, so any thread may call it. */
    public void expand(NetworkId networkId, LongFunction<byte[]> commandReader, ByteWriter output) {
        if (logPosition == RETURNED_TAPS) {
            return;
        }
        if (logPosition == INLINE) {
            output.writeRaw(data);
            return;
        }
        switch (Command.CODEC.decode(networkId, commandReader.apply(logPosition))) {
            case Command.ApplyCredits credits -> output.writeRaw(credits.entries());
            case Command.SettleCertificates command -> {
                ByteWriter scratch = new ByteWriter();
                for (int index = 0; index < data.length; index++) {
                    if (data[index] != 0) {
                        Spend spend = command.spends().get(index).spend();
                        Outcome outcome = decodeOutcome(data[index]);
                        Entries.writeFramed(
                                output, scratch, Entries.encodeSpend(outcome, command.voters()[index], spend));
                    }
                }
            }
            default ->
                throw new IllegalStateException("the command at position=%d has no entries".formatted(logPosition));
        }
    }

    /** Visits nothing if the entries are in the log. */
    public void visitInlineEntries(NetworkId networkId, Consumer<ByteReader> visitor) {
        ByteReader entries = new ByteReader(networkId, data);
        while (logPosition == INLINE && entries.getRemaining() > 0) {
            visitor.accept(new ByteReader(networkId, entries.readBytes("entry", Integer.MAX_VALUE)));
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(entryBytes).writeVarint(logPosition).writeBytes(data);
    }
}
