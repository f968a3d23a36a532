package org.signonce.gateway.migration;

import java.util.List;
import org.signonce.gateway.reversal.ReversedSpend;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.rpc.Network;

/** A record of the completion outbox, which releases up to 0.4.0 store and replicate. The ledger has each of its spends' reversals. */
@SuppressWarnings("ArrayRecordComponent") // The payload is never modified or compared.
record CompletionRecord(long incarnation, long sequence, int route, long timeBoundMillis, byte[] payload)
        implements Encodable {
    private static final int PAYLOAD_VERSION = 1;
    private static final int MAX_SPENDS = 32;

    static CompletionRecord readFrom(ByteReader reader) {
        return new CompletionRecord(
                reader.readLong(),
                reader.readVarint(),
                reader.readBoundedInt("route", Integer.MAX_VALUE),
                reader.readVarint(),
                reader.readBytes("payload", Network.MAX_MESSAGE_BYTES));
    }

    List<ReversedSpend> decodeSpends(NetworkId networkId) {
        return new ByteReader(networkId, payload).readFully(reader -> {
            reader.expectVersion("completion batch", PAYLOAD_VERSION);
            return reader.readList(
                    "spend count",
                    MAX_SPENDS,
                    input -> new ReversedSpend(
                            SignedSpend.readFrom(input),
                            input.readList("lock count", Spend.MAX_INPUTS, ProvenLock::readFrom)));
        });
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(incarnation).writeVarint(sequence).writeVarint(route);
        writer.writeVarint(timeBoundMillis).writeBytes(payload);
    }
}
