package org.signonce.guarantor.member;

import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.store.LockPage;
import org.signonce.guarantor.store.RangeSummary;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * One page, and the source's state for the parent configuration when it read the page.
 *
 * @param sequence the source's latest change; cursors and sequence numbers are valid only for the process {@code source}
 * @param summary the totals of the whole range, on the last page unless the source is serving
 */
public record LockPageResponse(
        Member source,
        MemberState state,
        long sequence,
        LockPage page,
        @Nullable RangeSummary summary) implements Encodable {
    static LockPageResponse readFrom(ByteReader reader) {
        return new LockPageResponse(
                Member.readFrom(reader),
                MemberState.readFrom(reader),
                reader.readVarint(),
                LockPage.readFrom(reader),
                reader.readOptional(RangeSummary::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(source).write(state).writeVarint(sequence).write(page).writeOptional(summary);
    }
}
