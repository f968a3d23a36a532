package org.signonce.gateway.group;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Answers a {@link FingerprintCopyRequest}.
 *
 * @param nextRequest null after the last entry of the last table
 * @param isDiskNew whether the sender itself has yet to copy the tables of all peers to a new disk
 * @param isComplete the sender's {@link FingerprintCopier#isComplete}
 * @param wasCompleteAtLoad whether the sending process had the tables of all members before it assigned anything, so that even a
 *     rolled-back disk has not made it replace an assignment
 */
@SuppressWarnings("ArrayRecordComponent")
record FingerprintCopyPage(
        int tableIndex,
        long epoch,
        long[] keysAndValues,
        @Nullable FingerprintCopyRequest nextRequest,
        boolean isDiskNew,
        boolean isComplete,
        boolean wasCompleteAtLoad)
        implements Encodable {
    static final int MAX_ENTRIES = 1 << 16;

    static FingerprintCopyPage readFrom(ByteReader reader) {
        return new FingerprintCopyPage(
                reader.readBoundedInt("table index", Integer.MAX_VALUE),
                reader.readVarint(),
                FingerprintMessage.readPage(reader, MAX_ENTRIES),
                reader.readOptional(FingerprintCopyRequest::readFrom),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        FingerprintMessage.writePage(writer.writeVarint(tableIndex).writeVarint(epoch), keysAndValues);
        writer.writeOptional(nextRequest)
                .writeBoolean(isDiskNew)
                .writeBoolean(isComplete)
                .writeBoolean(wasCompleteAtLoad);
    }
}
