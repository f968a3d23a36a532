package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** A batch header with the ledger's statement that the batch is sealed, or confirmed. */
public record SignedHeader(BatchHeader header, Status status, Signature signature) implements Encodable {
    private static final Domain SEALED_DOMAIN = new Domain("header/sealed");
    private static final Domain CONFIRMED_DOMAIN = new Domain("header/confirmed");

    public enum Status {
        SEALED,
        CONFIRMED
    }

    public static SignedHeader sign(NetworkId networkId, BatchHeader header, Status status, SigningKey ledgerKey) {
        return new SignedHeader(header, status, ledgerKey.sign(computeDigest(networkId, header, status)));
    }

    public static SignedHeader readFrom(ByteReader reader) {
        return new SignedHeader(
                BatchHeader.readFrom(reader),
                reader.readBoolean() ? Status.CONFIRMED : Status.SEALED,
                Signature.readFrom(reader));
    }

    private static Hash computeDigest(NetworkId networkId, BatchHeader header, Status status) {
        return networkId.hash(
                status == Status.CONFIRMED ? CONFIRMED_DOMAIN : SEALED_DOMAIN, header.computeHash(networkId));
    }

    public boolean verify(NetworkParameters parameters) {
        return parameters.ledgerKey().verify(computeDigest(parameters.networkId(), header, status), signature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(header).writeBoolean(status == Status.CONFIRMED).write(signature);
    }
}
