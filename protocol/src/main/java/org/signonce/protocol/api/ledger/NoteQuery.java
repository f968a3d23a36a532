package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Asks the partition of {@code account} for the texts of its {@link Operation.AddNote notes} about {@code subjects}. */
public record NoteQuery(PublicKey account, List<Hash> subjects) implements Encodable {
    public static final int MAX_SUBJECTS = 256;

    /** One text for each subject, empty if it has no note. */
    public static final Codec<List<String>> ANSWER_CODEC = new Codec<String>(
                    ByteWriter::writeString, reader -> reader.readString("note", Operation.AddNote.MAX_BYTES))
            .toListCodec("note count", MAX_SUBJECTS);

    public NoteQuery {
        subjects = List.copyOf(subjects);
    }

    public static NoteQuery readFrom(ByteReader reader) {
        return new NoteQuery(
                PublicKey.readFrom(reader), reader.readList("subject count", MAX_SUBJECTS, Hash::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(account).writeList(subjects);
    }
}
