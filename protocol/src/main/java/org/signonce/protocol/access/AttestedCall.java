package org.signonce.protocol.access;

import java.util.HexFormat;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;

/** An encoded request whose response the server signs, so that a relay can neither change nor replay it. */
@SuppressWarnings("ArrayRecordComponent") // The body is never modified or compared.
public record AttestedCall(Hash nonce, int methodId, byte[] body) implements Encodable {
    private static final Domain DOMAIN = new Domain("access/answer");
    private static final Domain FAILURE_DOMAIN = new Domain("access/failure");
    private static final int MAX_METHOD_ID = 0xffff;
    private static final int MAX_BODY_BYTES = 1 << 20;

    public static AttestedCall readFrom(ByteReader reader) {
        return new AttestedCall(
                Hash.readFrom(reader),
                reader.readBoundedInt("method ID", MAX_METHOD_ID),
                reader.readBytes("body", MAX_BODY_BYTES));
    }

    /**
     * Returns {@code response} with its length and a signature. {@code partitionIndex} distinguishes the ledger's
     * partitions, which share {@code key}; it is 0 for a guarantor.
     */
    public byte[] signResponse(NetworkId networkId, SigningKey key, int partitionIndex, byte[] response) {
        Hash digest = networkId.hash(
                DOMAIN, new ByteWriter().writeVarint(partitionIndex).write(this).writeRaw(response));
        return new ByteWriter().writeBytes(response).write(key.sign(digest)).toByteArray();
    }

    /** Returns {@code message} after the hexadecimal signature of {@code code} and a space. See {@link #signResponse}. */
    public String signFailure(NetworkId networkId, SigningKey key, int partitionIndex, ErrorCode code, String message) {
        Hash digest = networkId.hash(
                FAILURE_DOMAIN,
                new ByteWriter().writeVarint(partitionIndex).write(this).write(code));
        return HexFormat.of().formatHex(key.sign(digest).encode()) + " " + message;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(nonce).writeVarint(methodId).writeBytes(body);
    }
}
