package org.signonce.runtime.production;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.Network;

/** Splits a byte stream into frames. It copies each body once, and allocates nothing for a body that is not accepted. */
final class FrameDecoder {
    interface Listener {
        /** Returns whether to buffer the frame's body. The body of a rejected frame is skipped. */
        boolean acceptFrame(FrameHeader header);

        /** Called instead of {@link #acceptFrame} if the body exceeds the message limit. The body is skipped. */
        void handleOversizedFrame(FrameHeader header);

        void handleFrame(FrameHeader header, byte[] body);

        /** The stream cannot be parsed further, and the decoder discards the rest of it. */
        void handleStreamError(ErrorCode code, String message);
    }

    private final Listener listener;
    private final ByteBuf headerBytes =
            Unpooled.wrappedBuffer(new byte[FrameHeader.BYTES]).clear();
    private @Nullable FrameHeader header;
    private byte @Nullable [] body;
    private long receivedBodyBytes;
    private long frameCount;
    private boolean isFailed;

    FrameDecoder(Listener listener) {
        this.listener = listener;
    }

    void decode(ByteBuf input) {
        while (input.isReadable() && !isFailed) {
            if (header == null) {
                readHeader(input);
            }
            if (header != null) {
                readBody(header, input);
            }
        }
    }

    /** Returns the index of the frame that is partly received, or -1 between frames. */
    long getPartialFrameIndex() {
        return header != null || headerBytes.isReadable() ? frameCount : -1;
    }

    /** Frees the buffer of a partial frame, and discards all further input. */
    void discardInput() {
        isFailed = true;
        body = null;
    }

    private void readHeader(ByteBuf input) {
        headerBytes.writeBytes(input, Math.min(input.readableBytes(), headerBytes.writableBytes()));
        if (headerBytes.isWritable()) {
            return;
        }
        FrameHeader parsed = FrameHeader.readFrom(headerBytes);
        headerBytes.clear();
        if (parsed.version() != FrameHeader.VERSION) {
            failStream(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "frame version is %d, expected %d".formatted(parsed.version(), FrameHeader.VERSION));
        } else if (parsed.kind() < FrameHeader.REQUEST || parsed.kind() > FrameHeader.PONG) {
            failStream(ErrorCode.MALFORMED, "unknown frame kind " + parsed.kind());
        } else {
            header = parsed;
            receivedBodyBytes = 0;
            if (parsed.bodyBytes() > Network.MAX_MESSAGE_BYTES) {
                listener.handleOversizedFrame(parsed);
            } else if (listener.acceptFrame(parsed)) {
                body = new byte[(int) parsed.bodyBytes()];
            }
        }
    }

    private void readBody(FrameHeader current, ByteBuf input) {
        int length = (int) Math.min(input.readableBytes(), current.bodyBytes() - receivedBodyBytes);
        byte[] target = body;
        if (target == null) {
            input.skipBytes(length);
        } else {
            input.readBytes(target, (int) receivedBodyBytes, length);
        }
        receivedBodyBytes += length;
        if (receivedBodyBytes == current.bodyBytes()) {
            header = null;
            body = null;
            frameCount++;
            if (target != null) {
                listener.handleFrame(current, target);
            }
        }
    }

    private void failStream(ErrorCode code, String message) {
        isFailed = true;
        listener.handleStreamError(code, message);
    }
}
