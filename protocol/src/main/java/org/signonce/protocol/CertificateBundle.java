package org.signonce.protocol;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/**
 * Certificates encoded together. Votes that share a {@link SignedRoot} instance share its bytes, so a vote costs about
 * 4 bytes when its whole tree is in the bundle. Decoding keeps the order of the certificates, but not of their votes.
 */
public record CertificateBundle(List<Certificate> certificates) implements Encodable {
    public static final int MAX_CERTIFICATES = 1024;
    public static final Codec<CertificateBundle> CODEC = Codec.of(CertificateBundle::readFrom);
    private static final int VERSION = 1;

    public CertificateBundle {
        certificates = List.copyOf(certificates);
        Arguments.requireInRange("certificate count", certificates.size(), 0, MAX_CERTIFICATES);
    }

    public static CertificateBundle readFrom(ByteReader reader) {
        List<SignedSpend> spends = readSpends(reader);
        List<List<Vote>> votes =
                VoteSection.read(reader, spends.stream().map(SignedSpend::id).toList());
        List<Certificate> certificates = new ArrayList<>(spends.size());
        for (int index = 0; index < spends.size(); index++) {
            certificates.add(new Certificate(spends.get(index), votes.get(index)));
        }
        return new CertificateBundle(certificates);
    }

    /** Reads only the spends of an encoded bundle and leaves {@code reader} at the votes. */
    public static List<SignedSpend> readSpends(ByteReader reader) {
        reader.expectVersion("certificate bundle", VERSION);
        return reader.readList("certificate count", MAX_CERTIFICATES, SignedSpend::readFrom);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).writeVarint(certificates.size());
        for (Certificate certificate : certificates) {
            writer.write(certificate.signedSpend());
        }
        VoteSection.write(writer, certificates.stream().map(Certificate::votes).toList());
    }
}
