package org.signonce.gateway.migration;

import java.util.List;
import org.signonce.gateway.reversal.ReversalService;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.Network;

/**
 * Stands in for the completion outbox towards a peer of release 0.4.0, which answers a reversal only once another gateway has
 * acknowledged its record. The acknowledgment here means that the ledger lists the record's spends.
 */
public final class CompletionOutboxPeer {
    private static final Method<CompletionRecord, Empty> REPLICATE = new Method<>(
            412,
            "gateway.replicate_completions",
            Access.SAME_ORGANIZATION,
            Codec.of(CompletionRecord::readFrom),
            Empty.CODEC);

    private static final Method<Heartbeat, Empty> HEARTBEAT = new Method<>(
            413, "gateway.heartbeat_completions", Access.SAME_ORGANIZATION, Codec.of(Heartbeat::readFrom), Empty.CODEC);

    private static final Codec<byte[]> RAW_CODEC =
            new Codec<>(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining()));
    private static final Method<byte[], byte[]> SCAN =
            new Method<>(420, "gateway.scan_completions", Access.SAME_ORGANIZATION, RAW_CODEC, RAW_CODEC);

    private record Heartbeat(long incarnation, boolean isStalled, long sequenceLimit, List<Long> liveSequences)
            implements Encodable {
        static Heartbeat readFrom(ByteReader reader) {
            return new Heartbeat(
                    reader.readLong(),
                    reader.readBoolean(),
                    reader.readVarint(),
                    reader.readList("live sequence count", reader.getRemaining(), ByteReader::readVarint));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeLong(incarnation).writeBoolean(isStalled).writeVarint(sequenceLimit);
            writer.writeList(liveSequences, ByteWriter::writeVarint);
        }
    }

    private CompletionOutboxPeer() {}

    public static void registerMethods(Network network, NetworkId networkId, ReversalService reversals) {
        network.register(REPLICATE, (_, record, responder) -> {
            try {
                reversals.listReversedSpends(record.decodeSpends(networkId), outcomes -> {
                    if (outcomes.stream().anyMatch(SettlementOutcome::isRetryable)) {
                        responder.fail(ErrorCode.UNAVAILABLE, "the ledger has not listed the record's spends");
                    } else {
                        responder.respond(Empty.INSTANCE);
                    }
                });
            } catch (DecodeException exception) {
                responder.fail(ErrorCode.MALFORMED, String.valueOf(exception.getMessage()));
            }
        });
        network.register(HEARTBEAT, (_, _, responder) -> responder.respond(Empty.INSTANCE));
        network.register(SCAN, (_, _, responder) -> responder.respond(encodeEmptyPage()));
    }

    /** The fields are the record count, the incarnation, the next position, isLast and isDiskNew. */
    private static byte[] encodeEmptyPage() {
        return new ByteWriter()
                .writeVarint(0)
                .writeLong(0)
                .writeVarint(0)
                .writeBoolean(true)
                .writeBoolean(false)
                .toByteArray();
    }
}
