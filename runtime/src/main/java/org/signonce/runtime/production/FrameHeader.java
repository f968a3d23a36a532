package org.signonce.runtime.production;

import io.netty.buffer.ByteBuf;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** The fixed-size header of a frame. {@code docs/protocol/transport.md} specifies the format. */
record FrameHeader(int version, int kind, int methodId, int callId, long bodyBytes) {
    static final int BYTES = 12;
    static final int VERSION = 1;

    static final int REQUEST = 1;
    static final int RESPONSE = 2;
    static final int ERROR = 3;
    static final int PING = 4;
    static final int PONG = 5;

    /** The call ID of frames that concern the whole connection. */
    static final int CONNECTION_CALL_ID = 0;

    static final Codec<CallResult.Failure<byte[]>> ERROR_CODEC =
            new Codec<>(FrameHeader::writeError, FrameHeader::readError);

    private static final int MAX_ERROR_MESSAGE_CHARS = 1024;
    /** The code, the length and the message. */
    static final int MAX_ERROR_BODY_BYTES = 1 + 2 + 4 * MAX_ERROR_MESSAGE_CHARS;

    static FrameHeader readFrom(ByteBuf buffer) {
        return new FrameHeader(
                buffer.readUnsignedByte(),
                buffer.readUnsignedByte(),
                buffer.readUnsignedShort(),
                buffer.readInt(),
                buffer.readUnsignedInt());
    }

    ByteBuf writeTo(ByteBuf buffer) {
        return buffer.writeByte(version)
                .writeByte(kind)
                .writeShort(methodId)
                .writeInt(callId)
                .writeInt((int) bodyBytes);
    }

    private static void writeError(ByteWriter writer, CallResult.Failure<byte[]> failure) {
        String message = failure.message();
        writer.write(failure.code())
                .writeString(message.substring(0, Math.min(message.length(), MAX_ERROR_MESSAGE_CHARS)));
    }

    private static CallResult.Failure<byte[]> readError(ByteReader reader) {
        return new CallResult.Failure<>(
                ErrorCode.readFrom(reader), reader.readString("error message", 4 * MAX_ERROR_MESSAGE_CHARS));
    }
}
