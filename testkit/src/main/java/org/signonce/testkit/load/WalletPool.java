package org.signonce.testkit.load;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.testkit.ledger.FundedLocks;
import org.signonce.testkit.workload.TrafficSpec;

/** The wallets of one load thread, addressed by popularity rank. Each spends its locks from left to right. */
final class WalletPool {
    /** A wallet's locks: consecutive entries of {@code locks} from {@code firstIndex} on. */
    record LockSet(FundedLocks locks, int firstIndex, int committeeId) {}

    private final NetworkId networkId;
    private final WalletKeys keys;
    private final int[] walletIndexes;
    private final FundedLocks initialLocks;
    private final int locksPerWallet;
    private final long lockAmount;
    private final long[] nextOffsets;
    private final Int2ObjectMap<LockSet> topUps = new Int2ObjectOpenHashMap<>();

    WalletPool(
            NetworkId networkId, TrafficSpec traffic, WalletKeys keys, int[] walletIndexes, FundedLocks initialLocks) {
        this.networkId = networkId;
        this.keys = keys;
        this.walletIndexes = walletIndexes;
        this.initialLocks = initialLocks;
        this.locksPerWallet = traffic.inputsPerSpend().max();
        this.lockAmount = traffic.lockAmount();
        this.nextOffsets = new long[walletIndexes.length * locksPerWallet];
    }

    int getCount() {
        return walletIndexes.length;
    }

    int getWalletIndex(int rank) {
        return walletIndexes[rank];
    }

    int getCommitteeId(int rank) {
        return getLockSet(rank).committeeId();
    }

    long getKeyHash(int rank) {
        return keys.getKeyHash(walletIndexes[rank]);
    }

    /** The first lock takes the largest part of every spend, so it runs out first. */
    boolean canPay(int rank, long amount) {
        return nextOffsets[rank * locksPerWallet] + amount <= lockAmount;
    }

    LockTerms getLockTerms(int rank) {
        return getLockSet(rank)
                .locks()
                .createProvenLock(getLockSet(rank).firstIndex())
                .lock()
                .terms();
    }

    List<Hash> listLockIds(int rank) {
        LockSet lockSet = getLockSet(rank);
        return IntStream.range(0, locksPerWallet)
                .mapToObj(slot -> lockSet.locks().getLockId(lockSet.firstIndex() + slot))
                .toList();
    }

    SigningKey deriveSigningKey(int rank) {
        return keys.deriveSigningKey(walletIndexes[rank]);
    }

    /** Switches the wallet to new locks. What remains of the old ones is never spent. */
    void replaceLocks(int rank, LockSet locks) {
        topUps.put(rank, locks);
        Arrays.fill(nextOffsets, rank * locksPerWallet, (rank + 1) * locksPerWallet, 0);
    }

    /** Signs a spend that takes {@code amount} from the wallet's first {@code inputCount} locks. */
    Payment signPayment(int rank, long amount, int inputCount, Payee payee, PaymentId paymentId) {
        LockSet lockSet = getLockSet(rank);
        Integer[] slots = new Integer[inputCount];
        Arrays.setAll(slots, slot -> slot);
        Arrays.sort(slots, Comparator.comparing(slot -> lockSet.locks().getLockId(lockSet.firstIndex() + slot)));
        var inputs = new Input[inputCount];
        var locks = new ProvenLock[inputCount];
        for (int position = 0; position < inputCount; position++) {
            int slot = slots[position];
            int lockIndex = lockSet.firstIndex() + slot;
            long part = amount / inputCount + (slot == 0 ? amount % inputCount : 0);
            inputs[position] =
                    new Input(lockSet.locks().getLockId(lockIndex), nextOffsets[rank * locksPerWallet + slot], part);
            locks[position] = lockSet.locks().createProvenLock(lockIndex);
            nextOffsets[rank * locksPerWallet + slot] += part;
        }
        return signInputs(rank, List.of(inputs), List.of(locks), payee, paymentId);
    }

    /** Signs a spend of all coins of {@code lock}, which the wallet has received. */
    Payment signWholeLock(int rank, ProvenLock lock, Payee payee, PaymentId paymentId) {
        return signInputs(
                rank,
                List.of(new Input(
                        lock.lock().computeId(networkId), 0, lock.lock().amount())),
                List.of(lock),
                payee,
                paymentId);
    }

    private Payment signInputs(int rank, List<Input> inputs, List<ProvenLock> locks, Payee payee, PaymentId paymentId) {
        LockTerms terms = locks.getFirst().lock().terms();
        var spend = new Spend(networkId, terms.owner(), terms.committeeId(), inputs, payee, paymentId);
        return new Payment(new SignedSpend(spend, keys.signDigest(walletIndexes[rank], spend.id())), locks);
    }

    /** Returns a payment from the wallet's next coins whose signature is the owner's, but of another message. */
    Payment forgePayment(int rank, long amount, Payee payee, PaymentId paymentId) {
        LockSet lockSet = getLockSet(rank);
        ProvenLock lock = lockSet.locks().createProvenLock(lockSet.firstIndex());
        var input =
                new Input(lockSet.locks().getLockId(lockSet.firstIndex()), nextOffsets[rank * locksPerWallet], amount);
        var spend =
                new Spend(networkId, lock.lock().owner(), lock.lock().committeeId(), List.of(input), payee, paymentId);
        return new Payment(new SignedSpend(spend, keys.signDigest(walletIndexes[rank], Hash.ZERO)), List.of(lock));
    }

    private LockSet getLockSet(int rank) {
        LockSet topUp = topUps.get(rank);
        return topUp != null
                ? topUp
                : new LockSet(
                        initialLocks, walletIndexes[rank] * locksPerWallet, keys.getCommitteeId(walletIndexes[rank]));
    }
}
