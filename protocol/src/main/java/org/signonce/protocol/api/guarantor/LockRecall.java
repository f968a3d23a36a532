package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Validation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/**
 * The ledger's order to return the coins of a frozen or recovered owner's lock. It stands for both the owner's signature and the lock's
 * proof, and is no proof for a payment, because the lock may be unconfirmed.
 *
 * @param range ends with the lock. The signature does not cover its start, since it authorizes the release of every coin
 */
public record LockRecall(Lock lock, long lockNumber, Input range, Signature signature) implements ReleaseRequest {
    private static final Domain DOMAIN = new Domain("ledger/recall");

    public static LockRecall sign(NetworkId networkId, Lock lock, long lockNumber, long offset, SigningKey ledgerKey) {
        Input range = new Input(lock.computeId(networkId), offset, lock.amount() - offset);
        return new LockRecall(
                lock, lockNumber, range, ledgerKey.sign(computeDigest(networkId, range.lockId(), lockNumber)));
    }

    public static LockRecall readFrom(ByteReader reader) {
        Lock lock = Lock.readFrom(reader);
        long lockNumber = reader.readVarint();
        long offset = reader.readVarint();
        Input range = new Input(lock.computeId(reader.getNetworkId()), offset, lock.amount() - offset);
        return new LockRecall(lock, lockNumber, range, Signature.readFrom(reader));
    }

    private static Hash computeDigest(NetworkId networkId, Hash lockId, long lockNumber) {
        return networkId.hash(DOMAIN, new ByteWriter().write(lockId).writeVarint(lockNumber));
    }

    @Override
    public List<Lock> listLocks() {
        return List.of(lock);
    }

    @Override
    public List<Long> listLockNumbers() {
        return List.of(lockNumber);
    }

    @Override
    public List<Input> listRanges() {
        return List.of(range);
    }

    @Override
    public Validation validate(NetworkParameters parameters, SpendValidator validator) {
        NetworkId networkId = parameters.networkId();
        if (!lock.computeId(networkId).equals(range.lockId()) || range.end() != lock.amount()) {
            return Validation.ofRefusal(RefusalCode.LOCK_MISMATCH);
        }
        return Validation.require(
                parameters.ledgerKey().verify(computeDigest(networkId, range.lockId(), lockNumber), signature),
                RefusalCode.INVALID_SIGNATURE);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(lock).writeVarint(lockNumber).writeVarint(range.offset()).write(signature);
    }
}
