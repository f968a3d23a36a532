package org.signonce.protocol;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * Certificates encoded together, so that they share signatures and trees. Decoding keeps the order of the certificates, but
 * not of their votes.
 */
public record CertificateBundle(List<Certificate> certificates) implements Encodable {
    public static final int MAX_CERTIFICATES = 1024;
    public static final Codec<CertificateBundle> CODEC = Codec.of(CertificateBundle::readFrom);

    static final int VERSION = 1;
    private static final int COMPACT_VERSION = 2;

    public CertificateBundle {
        certificates = List.copyOf(certificates);
        Arguments.requireInRange("certificate count", certificates.size(), 0, MAX_CERTIFICATES);
    }

    public static CertificateBundle readFrom(ByteReader reader) {
        boolean isCompact = reader.peekByte() == COMPACT_VERSION;
        List<SignedSpend> spends = readSpends(reader);
        List<Hash> spendIds = spends.stream().map(SignedSpend::id).toList();
        List<List<Vote>> votes =
                isCompact ? VoteSection.readCompact(reader, spendIds) : VoteSection.read(reader, spendIds);
        List<Certificate> certificates = new ArrayList<>(spends.size());
        for (int index = 0; index < spends.size(); index++) {
            certificates.add(new Certificate(spends.get(index), votes.get(index)));
        }
        return new CertificateBundle(certificates);
    }

    public static boolean isCompact(byte[] encodedBundle) {
        return encodedBundle.length > 0 && encodedBundle[0] == COMPACT_VERSION;
    }

    /** Reads only the spends of an encoded bundle and leaves {@code reader} at the votes. */
    public static List<SignedSpend> readSpends(ByteReader reader) {
        int version = reader.readByte();
        if (version != VERSION && version != COMPACT_VERSION) {
            throw new DecodeException("certificate bundle version must be 1 or 2, got " + version);
        }
        return reader.readList("certificate count", MAX_CERTIFICATES, SignedSpend::readFrom);
    }

    /**
     * @param isCompact whether to store a tree once for all operators that signed it, which programs before 0.5.0 cannot decode. The
     *     other encoding repeats the tree, at about 4 bytes for each vote
     */
    public byte[] encode(boolean isCompact) {
        Encodable bundle = writer -> writeTo(writer, isCompact);
        return bundle.encode();
    }

    /** Writes the encoding that every release decodes. */
    @Override
    public void writeTo(ByteWriter writer) {
        writeTo(writer, /* isCompact= */ false);
    }

    private void writeTo(ByteWriter writer, boolean isCompact) {
        writer.writeByte(isCompact ? COMPACT_VERSION : VERSION).writeVarint(certificates.size());
        for (Certificate certificate : certificates) {
            certificate.signedSpend().writeTo(writer);
        }
        List<List<Vote>> votes = certificates.stream().map(Certificate::votes).toList();
        if (isCompact) {
            VoteSection.writeCompact(writer, votes);
        } else {
            VoteSection.write(writer, votes);
        }
    }
}
