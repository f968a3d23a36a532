package org.signonce.guarantor.member;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The result of one step of a copy. A pass is a scan for the changes since the previous pass began.
 *
 * @param lockCount the locks copied in this step
 * @param finishedPassBytes the size of the pass that this step finished, or -1 if the pass continues
 * @param complete whether that pass read a sealed or restarted member from its first page on, and was verified
 */
public record CopyResponse(long lockCount, long finishedPassBytes, boolean complete) implements Encodable {
    static final long PASS_CONTINUES = -1;

    static CopyResponse readFrom(ByteReader reader) {
        return new CopyResponse(reader.readVarint(), reader.readLong(), reader.readBoolean());
    }

    public boolean isPassFinished() {
        return finishedPassBytes != PASS_CONTINUES;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(lockCount).writeLong(finishedPassBytes).writeBoolean(complete);
    }
}
