package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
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
public sealed interface ReleaseRequest extends Encodable
        permits ReleaseOrder, LockRecall, RecallStep, ReleaseRequest.ReversedPayment, ReleaseRequest.RangeSuffix {
    int MAX_LIST_SIZE = 32;
    int ORDER_TAG = 1;
    int REVERSED_PAYMENT_TAG = 2;
    int RANGE_SUFFIX_TAG = 3;
    int RECALL_TAG = 4;
    int RECALL_STEP_TAG = 5;

    Codec<List<ReleaseRequest>> LIST_CODEC = new Codec<ReleaseRequest>(
                    ReleaseRequest::writeTagged, ReleaseRequest::readTagged)
            .toListCodec("request count", MAX_LIST_SIZE);

    /** Returns the lock of each range. */
    List<Lock> listLocks();

    /** Returns the {@link org.signonce.protocol.LockNumber} of each lock. */
    List<Long> listLockNumbers();

    List<Input> listRanges();

    /** Checks the locks, their proofs and all signatures. The locks of a valid request have one owner and committee. */
    Validation validate(NetworkParameters parameters, SpendValidator validator);

    default PublicKey getOwner() {
        return listLocks().getFirst().owner();
    }

    default int getCommitteeId() {
        return listLocks().getFirst().committeeId();
    }

    default long computePartitionKey(NetworkId networkId) {
        return PartitionKey.compute(networkId, getCommitteeId(), getOwner());
    }

    private static ReleaseRequest readTagged(ByteReader reader) {
        int tag = reader.readByte();
        if (tag == RECALL_STEP_TAG) {
            return RecallStep.readFrom(reader);
        }
        return tag == RANGE_SUFFIX_TAG
                ? new RangeSuffix(
                        readWhole(reader.readByte(), reader),
                        reader.readBoundedInt("range index", Spend.MAX_INPUTS),
                        reader.readVarint())
                : readWhole(tag, reader);
    }

    private static ReleaseRequest readWhole(int tag, ByteReader reader) {
        return switch (tag) {
            case ORDER_TAG -> ReleaseOrder.readFrom(reader);
            case RECALL_TAG -> LockRecall.readFrom(reader);
            case REVERSED_PAYMENT_TAG -> new ReversedPayment(Payment.readFrom(reader), ReversalProof.readFrom(reader));
            default ->
                throw new DecodeException(
                        "release request tag must be 1, 2 or 4, or 3 or 5 at the top level, got " + tag);
        };
    }

    private static void writeTagged(ByteWriter writer, ReleaseRequest request) {
        int tag = switch (request) {
            case ReleaseOrder _ -> ORDER_TAG;
            case LockRecall _ -> RECALL_TAG;
            case RecallStep _ -> RECALL_STEP_TAG;
            case ReversedPayment _ -> REVERSED_PAYMENT_TAG;
            case RangeSuffix _ -> RANGE_SUFFIX_TAG;
        };
        writer.writeByte(tag).write(request);
    }

    /** The inputs of a payment that the ledger has reversed. */
    record ReversedPayment(Payment payment, ReversalProof proof) implements ReleaseRequest {
        @Override
        public List<Lock> listLocks() {
            return payment.locks().stream().map(ProvenLock::lock).toList();
        }

        @Override
        public List<Long> listLockNumbers() {
            return payment.locks().stream()
                    .map(proven -> proven.proof().getLockNumber())
                    .toList();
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

    /** The coins from {@code offset} on of one range of {@code whole}, which is no suffix itself. */
    record RangeSuffix(ReleaseRequest whole, int rangeIndex, long offset) implements ReleaseRequest {
        public RangeSuffix {
            Arguments.requireInRange(
                    "range index", rangeIndex, 0, whole.listRanges().size() - 1L);
            Input range = whole.listRanges().get(rangeIndex);
            Arguments.requireInRange("offset", offset, range.offset(), range.end() - 1);
        }

        @Override
        public List<Lock> listLocks() {
            return List.of(whole.listLocks().get(rangeIndex));
        }

        @Override
        public List<Long> listLockNumbers() {
            return List.of(whole.listLockNumbers().get(rangeIndex));
        }

        @Override
        public List<Input> listRanges() {
            Input range = whole.listRanges().get(rangeIndex);
            return List.of(new Input(range.lockId(), offset, range.end() - offset));
        }

        @Override
        public Validation validate(NetworkParameters parameters, SpendValidator validator) {
            return whole.validate(parameters, validator);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writeTagged(writer, whole);
            writer.writeVarint(rangeIndex).writeVarint(offset);
        }
    }
}
