package org.signonce.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** Recoveries and freezes in plain collections, without partitions or batches. {@link #moveMoney} does what the next batches would. */
final class OwnerModel {
    record Debt(Owner creditor, long amount) {}

    static final class ModelLock {
        final Lock lock;
        final boolean isAfterOptIn;
        long offset;
        boolean isRecalled;

        ModelLock(Lock lock, boolean isAfterOptIn) {
            this.lock = lock;
            this.isAfterOptIn = isAfterOptIn;
        }

        long getUnspentAmount() {
            return lock.amount() - offset;
        }
    }

    static final class Owner {
        final SigningKey key;
        final List<ModelLock> locks = new ArrayList<>();
        final Deque<Debt> debts = new ArrayDeque<>();
        SigningKey recoveryKey;
        SigningKey registrarKey;
        SigningKey recovererKey;
        Owner newOwner;
        boolean isFrozen;
        boolean isCollecting;
        long available;
        long reserved;
        long returns;

        Owner(SigningKey key) {
            this.key = key;
        }

        PublicKey getPublicKey() {
            return key.getPublicKey();
        }

        boolean isRestricted() {
            return isFrozen || newOwner != null;
        }

        long sumLocks(boolean isRecalled) {
            return locks.stream()
                    .filter(lock -> lock.isRecalled == isRecalled)
                    .mapToLong(ModelLock::getUnspentAmount)
                    .sum();
        }

        void returnCoins(long amount) {
            returns += isCollecting ? amount : 0;
            available += isCollecting ? 0 : amount;
        }
    }

    final List<Owner> owners = new ArrayList<>();
    SigningKey complianceKey;

    Outcome setRecoveryKey(SigningKey signer, Owner owner, SigningKey recoveryKey) {
        if (recoveryKey.equals(owner.recoveryKey)
                && List.of(owner.key, owner.registrarKey, recoveryKey).contains(signer)) {
            return Outcome.APPLIED;
        }
        if (owner.recoveryKey == null && !signer.equals(owner.key)) {
            return Outcome.NO_RECOVERY_KEY;
        }
        if (owner.recoveryKey != null && !signer.equals(owner.recoveryKey)) {
            return signer.equals(owner.key) ? Outcome.ALREADY_REGISTERED : Outcome.UNAUTHORIZED;
        }
        if (owner.recoveryKey == null && owner.isFrozen) {
            return Outcome.OWNER_FROZEN;
        }
        owner.recoveryKey = recoveryKey;
        owner.registrarKey = signer;
        return Outcome.APPLIED;
    }

    Outcome recoverOwner(SigningKey signer, Owner owner, Owner newOwner) {
        if (newOwner.equals(owner.newOwner)
                && List.of(owner.recovererKey, owner.recoveryKey).contains(signer)) {
            return Outcome.APPLIED;
        }
        if (!signer.equals(owner.recoveryKey)) {
            return owner.recoveryKey == null ? Outcome.NO_RECOVERY_KEY : Outcome.UNAUTHORIZED;
        }
        if (owner.newOwner != null || newOwner.newOwner != null) {
            return Outcome.ALREADY_RECOVERED;
        }
        if (newOwner.equals(owner)) {
            return Outcome.INVALID_TERMS;
        }
        owner.newOwner = newOwner;
        owner.recovererKey = signer;
        owner.locks.forEach(lock -> lock.isRecalled = true);
        return Outcome.APPLIED;
    }

    Outcome setFrozen(SigningKey signer, Owner owner, boolean isFrozen) {
        if (!signer.equals(complianceKey)) {
            return Outcome.UNAUTHORIZED;
        }
        owner.isFrozen = isFrozen;
        owner.locks.forEach(lock -> lock.isRecalled |= isFrozen && lock.isAfterOptIn);
        return Outcome.APPLIED;
    }

    Outcome debitAccount(Owner owner, long amount) {
        if (owner.isRestricted()) {
            return Outcome.UNAUTHORIZED;
        }
        if (owner.available < amount) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        owner.available -= amount;
        return Outcome.APPLIED;
    }

    void addLock(Owner owner, Lock lock) {
        owner.locks.add(new ModelLock(lock, complianceKey != null));
    }

    /** Reclaims the recalled locks that are due at {@code timeMillis}, then pays debts and sweeps until nothing moves. */
    void moveMoney(long timeMillis) {
        for (Owner owner : owners) {
            for (ModelLock lock : owner.locks) {
                if (lock.isRecalled && lock.lock.fallbackTimeMillis() <= timeMillis) {
                    owner.available += lock.getUnspentAmount();
                    lock.offset = lock.lock.amount();
                }
            }
            owner.locks.removeIf(lock -> lock.getUnspentAmount() == 0);
        }
        for (boolean hasMoved = true; hasMoved; ) {
            hasMoved = false;
            for (Owner owner : owners) {
                hasMoved |= moveMoney(owner);
            }
        }
    }

    private static boolean moveMoney(Owner owner) {
        boolean isSwept = owner.newOwner != null && !owner.isFrozen;
        if (isSwept) {
            owner.available += owner.returns;
            owner.returns = 0;
        }
        if (owner.available == 0 || owner.isFrozen || (owner.debts.isEmpty() && !isSwept)) {
            return false;
        }
        Debt debt = owner.debts.isEmpty() ? new Debt(owner.newOwner, owner.available) : owner.debts.removeFirst();
        long amount = Math.min(debt.amount, owner.available);
        owner.available -= amount;
        debt.creditor.available += amount;
        if (amount < debt.amount) {
            owner.debts.addFirst(new Debt(debt.creditor, debt.amount - amount));
        }
        return true;
    }
}
