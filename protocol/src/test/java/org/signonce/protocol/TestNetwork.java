package org.signonce.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;

/** Deterministic keys, one committee, and factories of valid protocol objects for tests. */
public final class TestNetwork {
    public static final long GENESIS_TIME_MILLIS = 1_800_000_000_000L;

    public final Random random;
    public final NetworkId networkId;
    public final SigningKey ledgerKey;
    public final SigningKey issuerKey;
    public final List<SigningKey> operatorKeys;
    public final Committee committee;
    public final NetworkParameters parameters;

    /** Creates a network whose committee 0 is 3-of-5. */
    public TestNetwork(long seed) {
        this(seed, 3, 5);
    }

    public TestNetwork(long seed, int threshold, int operatorCount) {
        random = new Random(seed);
        networkId = new NetworkId(Hash.createRandom(random));
        ledgerKey = createKey();
        issuerKey = createKey();
        operatorKeys = Stream.generate(this::createKey).limit(operatorCount).toList();
        committee = new Committee(
                0, operatorKeys.stream().map(SigningKey::getPublicKey).toList(), threshold);
        parameters = new NetworkParameters(
                networkId,
                ledgerKey.getPublicKey(),
                issuerKey.getPublicKey(),
                GENESIS_TIME_MILLIS,
                NetworkParameters.DEFAULT_BATCH_INTERVAL_MILLIS,
                NetworkParameters.DEFAULT_CONFIRMATION_DEPTH,
                NetworkParameters.DEFAULT_ACCEPT_MARGIN_MILLIS,
                NetworkParameters.DEFAULT_LOCK_LIFETIME_MILLIS);
    }

    public SigningKey createKey() {
        return SigningKey.generate(random);
    }

    /** Creates a lock with the default lifetime, confirmed in batch 1. */
    public ProvenLock createLock(SigningKey owner, long amount) {
        LockTerms terms = new LockTerms(owner.getPublicKey(), 0, GENESIS_TIME_MILLIS + parameters.lockLifetimeMillis());
        return prove(new Lock(terms, amount, Hash.createRandom(random)), SignedHeader.Status.CONFIRMED);
    }

    public ProvenLock prove(Lock lock, SignedHeader.Status status) {
        MerkleTree tree = MerkleTree.build(
                networkId, List.of(Hash.createRandom(random), lock.computeId(networkId), Hash.createRandom(random)));
        BatchHeader header = new BatchHeader(1, parameters.getBatchTimeMillis(1), Hash.ZERO, tree.getRoot(), Hash.ZERO);
        return new ProvenLock(
                lock,
                new LockProof.BatchInclusion(tree.getPath(1), SignedHeader.sign(networkId, header, status, ledgerKey)));
    }

    /** Returns {@code lock} with a signed proof. */
    public ProvenLock signProof(Lock lock, long lockNumber) {
        return new ProvenLock(
                lock, LockProof.LedgerSignature.sign(networkId, lock.computeId(networkId), lockNumber, ledgerKey));
    }

    /** Creates a payment with a fresh payment ID to the issuer's account. */
    public Payment createPayment(SigningKey owner, ProvenLock lock, long offset, long amount) {
        Spend spend = new Spend(
                networkId,
                owner.getPublicKey(),
                lock.lock().committeeId(),
                List.of(new Input(lock.lock().computeId(networkId), offset, amount)),
                new Payee.Account(issuerKey.getPublicKey()),
                PaymentId.createRandom(1, random));
        return new Payment(spend.sign(owner), List.of(lock));
    }

    public Certificate certify(Payment payment, int... operatorIndexes) {
        return new Certificate(
                payment.signedSpend(),
                Arrays.stream(operatorIndexes)
                        .mapToObj(index -> Vote.sign(networkId, payment.id(), operatorKeys.get(index)))
                        .toList());
    }
}
