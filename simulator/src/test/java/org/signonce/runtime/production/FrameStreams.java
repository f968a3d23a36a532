package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.signonce.protocol.rpc.ErrorCode;

/** Gives the fuzzer access to the package-private frame decoder. */
public final class FrameStreams {
    private FrameStreams() {}

    /** Checks that the result does not depend on how the stream is split, and returns whether it has no error. */
    public static boolean checkStream(byte[] stream) {
        List<Object> events = decodeStream(stream, Math.max(1, stream.length));
        assertThat(decodeStream(stream, 1)).isEqualTo(events);
        assertThat(decodeStream(stream, 13)).isEqualTo(events);
        return events.stream().noneMatch(ErrorCode.class::isInstance);
    }

    private static List<Object> decodeStream(byte[] stream, int chunkBytes) {
        List<Object> events = new ArrayList<>();
        FrameDecoder decoder = new FrameDecoder(new FrameDecoder.Listener() {
            @Override
            public boolean acceptFrame(FrameHeader header) {
                events.add(header);
                return header.callId() % 2 == 1 && header.bodyBytes() < 100_000;
            }

            @Override
            public void handleOversizedFrame(FrameHeader header) {
                events.add(ErrorCode.TOO_LARGE);
            }

            @Override
            public void handleFrame(FrameHeader header, byte[] body) {
                assertThat((long) body.length).isEqualTo(header.bodyBytes());
                events.add(Arrays.toString(body));
            }

            @Override
            public void handleStreamError(ErrorCode code, String message) {
                events.add(code);
            }
        });
        for (int offset = 0; offset < stream.length; offset += chunkBytes) {
            decoder.decode(Unpooled.wrappedBuffer(stream, offset, Math.min(chunkBytes, stream.length - offset)));
        }
        return events;
    }
}
