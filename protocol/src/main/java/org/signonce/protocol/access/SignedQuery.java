package org.signonce.protocol.access;

import java.util.List;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.guarantor.OffsetRequest;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;

/**
 * An encoded request with a proof that the holder of {@code readerKey} asks it. The signature covers the server's
 * organization and challenge, the method and the request, so a relay can use it for nothing else.
 *
 * @param locks the locks whose IDs the request names, for a guarantor, which does not store their owners
 */
@SuppressWarnings("ArrayRecordComponent") // The body is never modified or compared.
public record SignedQuery(
        PublicKey readerKey, Hash challenge, int methodId, byte[] body, List<Lock> locks, Signature signature)
        implements Encodable {
    private static final Domain DOMAIN = new Domain("access/query");
    private static final int MAX_METHOD_ID = 0xffff;
    private static final int MAX_BODY_BYTES = 1 << 20;

    public SignedQuery {
        locks = List.copyOf(locks);
    }

    public static SignedQuery readFrom(ByteReader reader) {
        return new SignedQuery(
                PublicKey.readFrom(reader),
                Hash.readFrom(reader),
                reader.readBoundedInt("method ID", MAX_METHOD_ID),
                reader.readBytes("body", MAX_BODY_BYTES),
                reader.readList("lock count", OffsetRequest.MAX_LOCKS, Lock::readFrom),
                Signature.readFrom(reader));
    }

    /** Returns what the reader signs for a server of {@code organization}. */
    public static Hash computeDigest(
            NetworkId networkId, String organization, Hash challenge, int methodId, byte[] body) {
        return networkId.hash(
                DOMAIN,
                new ByteWriter()
                        .writeString(organization)
                        .write(challenge)
                        .writeVarint(methodId)
                        .writeBytes(body));
    }

    public boolean verify(NetworkId networkId, String organization) {
        return readerKey.verify(computeDigest(networkId, organization, challenge, methodId, body), signature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(readerKey).write(challenge).writeVarint(methodId).writeBytes(body);
        writer.writeList(locks).write(signature);
    }
}
