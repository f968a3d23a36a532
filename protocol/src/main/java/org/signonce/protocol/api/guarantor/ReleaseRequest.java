package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.Input;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Validation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** The authority to have guarantors close the gaps of some ranges, and state their records there. */
public sealed interface ReleaseRequest extends Encodable permits ReleaseOrder, ReleaseRequest.ReversedPayment {
    int MAX_LIST_SIZE = 32;
    int ORDER_TAG = 1;
    int REVERSED_PAYMENT_TAG = 2;

    Codec<List<ReleaseRequest>> LIST_CODEC = new Codec<ReleaseRequest>(
                    ReleaseRequest::writeTagged, ReleaseRequest::readTagged)
            .toListCodec("request count", MAX_LIST_SIZE);

    /** Returns the lock of each range. */
    List<ProvenLock> listLocks();

    List<Input> listRanges();

    /** Checks the locks, their proofs and all signatures. The locks of a valid request have one owner and committee. */
    Validation validate(NetworkParameters parameters, SpendValidator validator);

    default PublicKey getOwner() {
        return listLocks().getFirst().lock().owner();
    }

    default int getCommitteeId() {
        return listLocks().getFirst().lock().committeeId();
    }

    default long computePartitionKey(NetworkId networkId) {
        return PartitionKey.compute(networkId, getCommitteeId(), getOwner());
    }

    private static ReleaseRequest readTagged(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case ORDER_TAG -> ReleaseOrder.readFrom(reader);
            case REVERSED_PAYMENT_TAG -> new ReversedPayment(Payment.readFrom(reader), ReversalProof.readFrom(reader));
            default -> throw new DecodeException("release request tag must be 1 or 2, got " + tag);
        };
    }

    private static void writeTagged(ByteWriter writer, ReleaseRequest request) {
        int tag = switch (request) {
            case ReleaseOrder _ -> ORDER_TAG;
            case ReversedPayment _ -> REVERSED_PAYMENT_TAG;
        };
        writer.writeByte(tag).write(request);
    }

    /** The inputs of a payment that the ledger has reversed. */
    record ReversedPayment(Payment payment, ReversalProof proof) implements ReleaseRequest {
        @Override
        public List<ProvenLock> listLocks() {
            return payment.locks();
        }

        @Override
        public List<Input> listRanges() {
            return payment.spend().inputs();
        }

        @Override
        public Validation validate(NetworkParameters parameters, SpendValidator validator) {
            return proof.spendIds().contains(payment.id()) && proof.verify(parameters)
                    ? validator.validatePayment(payment)
                    : Validation.ofRefusal(RefusalCode.INVALID_SIGNATURE);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(payment).write(proof);
        }
    }
}
