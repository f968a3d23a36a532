package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Validation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** An owner's order to return the coins {@code range} of {@code lock} unless a spend may have a certificate for them. */
public record ReleaseOrder(ProvenLock lock, Input range, Signature signature) implements ReleaseRequest {
    private static final Domain DOMAIN = new Domain("release");

    public static ReleaseOrder sign(
            NetworkId networkId, ProvenLock lock, long offset, long amount, SigningKey ownerKey) {
        Input range = new Input(lock.lock().computeId(networkId), offset, amount);
        return new ReleaseOrder(lock, range, ownerKey.sign(networkId.hash(DOMAIN, range)));
    }

    public static ReleaseOrder readFrom(ByteReader reader) {
        ProvenLock lock = ProvenLock.readFrom(reader);
        Input range = new Input(lock.lock().computeId(reader.getNetworkId()), reader.readVarint(), reader.readVarint());
        return new ReleaseOrder(lock, range, Signature.readFrom(reader));
    }

    @Override
    public List<Lock> listLocks() {
        return List.of(lock.lock());
    }

    @Override
    public List<Long> listLockNumbers() {
        return List.of(lock.proof().getLockNumber());
    }

    @Override
    public List<Input> listRanges() {
        return List.of(range);
    }

    @Override
    public Validation validate(NetworkParameters parameters, SpendValidator validator) {
        NetworkId networkId = parameters.networkId();
        if (!lock.lock().computeId(networkId).equals(range.lockId())) {
            return Validation.ofRefusal(RefusalCode.LOCK_MISMATCH);
        }
        if (range.end() > lock.lock().amount()) {
            return Validation.ofRefusal(RefusalCode.RANGE_OUT_OF_BOUNDS);
        }
        if (!validator.verifyLockProof(range.lockId(), lock.proof())) {
            return Validation.ofRefusal(RefusalCode.INVALID_LOCK_PROOF);
        }
        return Validation.require(
                getOwner().verify(networkId.hash(DOMAIN, range), signature), RefusalCode.INVALID_SIGNATURE);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(lock)
                .writeVarint(range.offset())
                .writeVarint(range.amount())
                .write(signature);
    }
}
