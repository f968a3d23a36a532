package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** The ledger's signed statement that its decisions on one submission are durable; one per item, in order. */
public record Receipt(Hash submissionHash, List<Decision> decisions, Signature signature) implements Encodable {
    private static final Domain SUBMISSION_DOMAIN = new Domain("ledger/submission");
    private static final Domain RECEIPT_DOMAIN = new Domain("ledger/receipt");

    public Receipt {
        decisions = List.copyOf(decisions);
    }

    public static Hash hashSubmission(NetworkId networkId, byte[] submission) {
        return networkId.hash(SUBMISSION_DOMAIN, submission);
    }

    public static Receipt sign(
            NetworkId networkId, Hash submissionHash, List<Decision> decisions, SigningKey ledgerKey) {
        return new Receipt(
                submissionHash, decisions, ledgerKey.sign(computeDigest(networkId, submissionHash, decisions)));
    }

    public static Receipt readFrom(ByteReader reader) {
        return new Receipt(
                Hash.readFrom(reader),
                reader.readList("decision count", LedgerMethods.MAX_ITEMS, Decision::readFrom),
                Signature.readFrom(reader));
    }

    private static Hash computeDigest(NetworkId networkId, Hash submissionHash, List<Decision> decisions) {
        return networkId.hash(
                RECEIPT_DOMAIN, new ByteWriter().write(submissionHash).writeList(decisions));
    }

    /** Returns whether the ledger signed this receipt for the bytes {@code submission}. */
    public boolean verify(NetworkParameters parameters, byte[] submission) {
        NetworkId networkId = parameters.networkId();
        return submissionHash.equals(hashSubmission(networkId, submission))
                && parameters.ledgerKey().verify(computeDigest(networkId, submissionHash, decisions), signature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(submissionHash).writeList(decisions).write(signature);
    }
}
