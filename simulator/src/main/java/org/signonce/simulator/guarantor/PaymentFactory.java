package org.signonce.simulator.guarantor;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.BatchHeader;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.api.ledger.TimeReply;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerklePath;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.simulated.Simulation;

/** Creates proven locks and signed payments for a network of one operator, without a ledger. */
public final class PaymentFactory {
    public static final long BATCH_INTERVAL_MILLIS = 1_000;
    private static final long LOCK_AMOUNT = 1_000_000;
    private static final long LOCK_LIFETIME_MILLIS = 86_400_000;

    /** A lock with its owner's key. */
    public record OwnedLock(SigningKey ownerKey, Hash id, ProvenLock provenLock) {}

    private final RandomGenerator random;
    private final SigningKey ledgerKey;
    private final NetworkParameters parameters;
    private long lockCount;

    public PaymentFactory(long seed) {
        random = new SplittableRandom(seed);
        ledgerKey = createKey();
        parameters = new NetworkParameters(
                new NetworkId(Hash.createRandom(random)),
                ledgerKey.getPublicKey(),
                ledgerKey.getPublicKey(),
                Simulation.START_WALL_MILLIS,
                BATCH_INTERVAL_MILLIS,
                1,
                3 * BATCH_INTERVAL_MILLIS,
                LOCK_LIFETIME_MILLIS);
    }

    public NetworkParameters getParameters() {
        return parameters;
    }

    public SigningKey createKey() {
        return SigningKey.generate(random);
    }

    public TimeReply signTime(Hash nonce, long height) {
        return TimeReply.sign(parameters.networkId(), nonce, height, ledgerKey);
    }

    public List<ReversalProof> proveReversals(List<Payment> payments) {
        return ReversalProof.signAll(
                parameters.networkId(), payments.stream().map(Payment::id).toList(), ledgerKey);
    }

    public ReleaseOrder signOrder(OwnedLock lock, long offset, long amount) {
        return ReleaseOrder.sign(parameters.networkId(), lock.provenLock(), offset, amount, lock.ownerKey());
    }

    /** Returns a step of the recall of {@code lock} from {@code offset} on, which carries {@code restriction}. */
    public RecallStep signStep(
            OwnedLock lock, long offset, boolean listsSpends, @Nullable LockRestriction restriction) {
        ProvenLock proven = lock.provenLock();
        return new RecallStep(
                LockRecall.sign(
                        parameters.networkId(), proven.lock(), proven.proof().getLockNumber(), offset, ledgerKey),
                listsSpends,
                restriction == null ? null : restriction.sign(parameters.networkId(), ledgerKey));
    }

    /** Creates a lock of a new owner that outlives any simulation. */
    public OwnedLock createLock() {
        return createLock(createKey(), 0, LOCK_LIFETIME_MILLIS);
    }

    /** Creates a lock in the batch at {@code height} whose fallback time is {@code lifetimeMillis} after the genesis. */
    public OwnedLock createLock(SigningKey ownerKey, long height, long lifetimeMillis) {
        return createLock(ownerKey, 0, height, lifetimeMillis);
    }

    OwnedLock createLock(SigningKey ownerKey, int committeeId, long height, long lifetimeMillis) {
        LockTerms terms =
                new LockTerms(ownerKey.getPublicKey(), committeeId, parameters.genesisTimeMillis() + lifetimeMillis);
        Lock lock = new Lock(terms, LOCK_AMOUNT, Hash.createRandom(random));
        Hash lockId = lock.computeId(parameters.networkId());
        MerklePath path = createUniquePath();
        BatchHeader header = new BatchHeader(
                height,
                parameters.getBatchTimeMillis(height),
                Hash.ZERO,
                path.computeRoot(parameters.networkId(), lockId),
                Hash.ZERO);
        SignedHeader signedHeader =
                SignedHeader.sign(parameters.networkId(), header, SignedHeader.Status.CONFIRMED, ledgerKey);
        return new OwnedLock(ownerKey, lockId, new ProvenLock(lock, new LockProof.BatchInclusion(path, signedHeader)));
    }

    /** As on a ledger, no two locks have the same position. */
    private MerklePath createUniquePath() {
        long position = ++lockCount;
        int depth = Long.SIZE - 1 - Long.numberOfLeadingZeros(position);
        ByteWriter writer = new ByteWriter()
                .writeVarint(depth)
                .writeVarint(position ^ (1L << depth))
                .writeRaw(new byte[depth * Hash.BYTES]);
        return MerklePath.readFrom(new ByteReader(parameters.networkId(), writer.toByteArray()));
    }

    /** Creates a payment with a new payment ID, so two calls with equal arguments return conflicting payments. */
    public Payment createPayment(OwnedLock lock, long offset, long amount) {
        return createPayment(List.of(lock), offset, amount);
    }

    /** Creates a payment of the same range of each of {@code locks}, which have one owner. */
    public Payment createPayment(List<OwnedLock> locks, long offset, long amount) {
        List<OwnedLock> sorted =
                locks.stream().sorted(Comparator.comparing(OwnedLock::id)).toList();
        SigningKey ownerKey = sorted.getFirst().ownerKey();
        Spend spend = new Spend(
                parameters.networkId(),
                ownerKey.getPublicKey(),
                sorted.getFirst().provenLock().lock().committeeId(),
                sorted.stream()
                        .map(lock -> new Input(lock.id(), offset, amount))
                        .toList(),
                new Payee.Account(parameters.issuerKey()),
                PaymentId.createRandom(1, random));
        return new Payment(
                spend.sign(ownerKey), sorted.stream().map(OwnedLock::provenLock).toList());
    }
}
