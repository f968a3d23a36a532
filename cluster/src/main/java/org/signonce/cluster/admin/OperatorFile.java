package org.signonce.cluster.admin;

import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The {@code operator.json} that a joining operator sends to the issuer.
 *
 * @param announcement in hexadecimal, if the operator has made one before its registration, when the ledger took none
 */
public record OperatorFile(
        PublicKey key,
        String organization,
        String caCertificate,
        List<String> seedAddresses,
        @Nullable String announcement) {
    static OperatorFile of(OperatorAnnouncement announcement) {
        OperatorRecord operator = announcement.operator();
        return new OperatorFile(
                operator.key(),
                operator.organization(),
                operator.caCertificate(),
                operator.seedAddresses(),
                HexFormat.of().formatHex(announcement.encode()));
    }

    public OperatorRecord toRecord() {
        return new OperatorRecord(key, organization, caCertificate, seedAddresses);
    }
}
