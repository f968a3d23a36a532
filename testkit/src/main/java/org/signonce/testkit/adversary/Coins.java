package org.signonce.testkit.adversary;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;

/** The range {@code [offset, offset + amount)} in each of some locks of one owner. */
record Coins(NetworkId networkId, SigningKey ownerKey, List<ProvenLock> locks, long offset, long amount) {
    int getCommitteeId() {
        return locks.getFirst().lock().committeeId();
    }

    long sumAmount() {
        return amount * locks.size();
    }

    Coins withRange(long newOffset, long newAmount) {
        return new Coins(networkId, ownerKey, locks, newOffset, newAmount);
    }

    Coins withLocks(List<ProvenLock> newLocks) {
        return new Coins(networkId, ownerKey, newLocks, offset, amount);
    }

    Payment signPayment(Payee payee, PaymentId paymentId) {
        NavigableMap<Hash, ProvenLock> locksById = new TreeMap<>();
        locks.forEach(lock -> locksById.put(lock.lock().computeId(networkId), lock));
        List<Input> inputs = locksById.keySet().stream()
                .map(lockId -> new Input(lockId, offset, amount))
                .toList();
        Spend spend = new Spend(networkId, ownerKey.getPublicKey(), getCommitteeId(), inputs, payee, paymentId);
        return new Payment(spend.sign(ownerKey), List.copyOf(locksById.values()));
    }
}
