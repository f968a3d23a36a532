package org.signonce.protocol.api.ledger;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/**
 * An operation and the signature of its ID. The ledger runs each ID once, so a retry resends the same operation and a
 * second order with equal content needs another {@code nonce}.
 *
 * @param id the hash of the signer, nonce and operation; it is derived, not encoded
 */
public record SignedOperation(PublicKey signer, long nonce, Operation operation, Hash id, Signature signature)
        implements Encodable {
    public static final Codec<SignedOperation> CODEC = Codec.of(SignedOperation::readFrom);
    public static final Codec<List<SignedOperation>> LIST_CODEC =
            CODEC.toListCodec("operation count", LedgerMethods.MAX_ITEMS);

    private static final int VERSION = 1;
    private static final Domain ID_DOMAIN = new Domain("ledger/operation");
    private static final Domain FUNDING_DOMAIN = new Domain("ledger/funding");

    public static SignedOperation sign(NetworkId networkId, Operation operation, long nonce, SigningKey signerKey) {
        PublicKey signer = signerKey.getPublicKey();
        Hash id = networkId.hash(ID_DOMAIN, writeBody(new ByteWriter(), signer, nonce, operation));
        return new SignedOperation(signer, nonce, operation, id, signerKey.sign(id));
    }

    /** Combines an operation with a {@code signature} that was made elsewhere, and does not verify it. */
    public static SignedOperation attachSignature(
            NetworkId networkId, PublicKey signer, long nonce, Operation operation, Signature signature) {
        Hash id = networkId.hash(ID_DOMAIN, writeBody(new ByteWriter(), signer, nonce, operation));
        return new SignedOperation(signer, nonce, operation, id, signature);
    }

    public static SignedOperation readFrom(ByteReader reader) {
        int start = reader.getPosition();
        reader.expectVersion("operation", VERSION);
        PublicKey signer = PublicKey.readFrom(reader);
        long nonce = reader.readLong();
        Operation operation = Operation.readFrom(reader);
        Hash id = reader.getNetworkId().hash(ID_DOMAIN, reader.copySince(start));
        return new SignedOperation(signer, nonce, operation, id, Signature.readFrom(reader));
    }

    private static ByteWriter writeBody(ByteWriter writer, PublicKey signer, long nonce, Operation operation) {
        return writer.writeByte(VERSION).write(signer).writeLong(nonce).write(operation);
    }

    public static Hash computeFundingId(NetworkId networkId, Hash sourceId, int lockIndex) {
        return networkId.hash(FUNDING_DOMAIN, new ByteWriter().write(sourceId).writeVarint(lockIndex));
    }

    /** Returns the locks that this operation creates, in the order of its orders; empty for other operations. */
    public List<Lock> getFundedLocks(NetworkId networkId) {
        List<Lock> locks = new ArrayList<>();
        if (operation instanceof Operation.FundLocks(List<LockOrder> orders)) {
            for (LockOrder order : orders) {
                locks.add(new Lock(order.terms(), order.amount(), computeFundingId(networkId, id, locks.size())));
            }
        }
        if (operation instanceof Operation.MoveReturns move && move.payee() instanceof Payee.NewLock(LockTerms terms)) {
            locks.add(new Lock(terms, move.amount(), id));
        }
        return locks;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writeBody(writer, signer, nonce, operation).write(signature);
    }
}
