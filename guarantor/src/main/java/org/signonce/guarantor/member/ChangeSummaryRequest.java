package org.signonce.guarantor.member;

import org.signonce.guarantor.map.Member;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Asks the process {@code source} for the totals of the locks in {@code range} that changed after {@code afterSequence}. */
public record ChangeSummaryRequest(Member source, KeyRange range, long afterSequence) implements Encodable {
    static ChangeSummaryRequest readFrom(ByteReader reader) {
        return new ChangeSummaryRequest(Member.readFrom(reader), KeyRange.readFrom(reader), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(source).write(range).writeVarint(afterSequence);
    }
}
