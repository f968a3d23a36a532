package org.signonce.cluster.process;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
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
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;

/** The wallets of a {@link WarmUpNetwork}. Their lock proofs are signed with its ledger key, so they need no batch. */
final class WarmUpWallets {
    private static final int WALLET_COUNT = 512;
    private static final int LOCKS_PER_WALLET = 2;
    private static final long LOCK_AMOUNT = 1_000_000_000;
    private static final long INPUT_AMOUNT = 280;

    private final NetworkId networkId;
    private final RandomGenerator random = new SplittableRandom();
    private final List<SigningKey> keys = Stream.generate(() -> SigningKey.generate(random))
            .limit(WALLET_COUNT)
            .toList();
    private final List<SignedOperation> funding;
    private final List<Hash> lockIds;
    private final List<ProvenLock> locks;
    private final long[] nextOffsets = new long[WALLET_COUNT * LOCKS_PER_WALLET];

    WarmUpWallets(WarmUpNetwork network, LedgerClient ledger) {
        NetworkParameters parameters = network.getDirectory().parameters();
        this.networkId = parameters.networkId();
        long fallbackTimeMillis = parameters.genesisTimeMillis() + parameters.lockLifetimeMillis();
        List<LockOrder> orders = keys.stream()
                .flatMap(key -> Collections.nCopies(
                        LOCKS_PER_WALLET,
                        new LockOrder(new LockTerms(key.getPublicKey(), 0, fallbackTimeMillis), LOCK_AMOUNT))
                        .stream())
                .toList();
        SigningKey issuerKey = network.getDeployment().readIssuerKey();
        this.funding = List.of(
                ledger.signOperation(
                        new Operation.Issue(issuerKey.getPublicKey(), orders.size() * LOCK_AMOUNT), issuerKey),
                ledger.signOperation(new Operation.FundLocks(orders), issuerKey));
        List<Lock> funded = funding.getLast().getFundedLocks(networkId);
        this.lockIds = funded.stream().map(lock -> lock.computeId(networkId)).toList();
        MerkleTree tree = MerkleTree.build(networkId, lockIds);
        SignedHeader header = SignedHeader.sign(
                networkId,
                new BatchHeader(1, parameters.getBatchTimeMillis(1), Hash.ZERO, tree.getRoot(), Hash.ZERO),
                SignedHeader.Status.CONFIRMED,
                network.getDeployment()
                        .getOrganization(Deployment.LEDGER_ORGANIZATION)
                        .readSigningKey());
        this.locks = IntStream.range(0, funded.size())
                .mapToObj(index ->
                        new ProvenLock(funded.get(index), new LockProof.BatchInclusion(tree.getPath(index), header)))
                .toList();
    }

    /** Returns the operations that create the locks on the ledger, in order. */
    List<SignedOperation> getFunding() {
        return funding;
    }

    /** Signs a payment of a random wallet. One in ten has two inputs. */
    Payment signPayment(GatewayCredential terminal) {
        int walletIndex = random.nextInt(WALLET_COUNT);
        List<Integer> lockIndexes = IntStream.range(0, random.nextInt(10) == 0 ? LOCKS_PER_WALLET : 1)
                .mapToObj(index -> walletIndex * LOCKS_PER_WALLET + index)
                .sorted(Comparator.comparing(lockIds::get))
                .toList();
        List<Input> inputs = new ArrayList<>();
        for (int lockIndex : lockIndexes) {
            inputs.add(new Input(lockIds.get(lockIndex), nextOffsets[lockIndex], INPUT_AMOUNT));
            nextOffsets[lockIndex] += INPUT_AMOUNT;
        }
        SigningKey key = keys.get(walletIndex);
        var spend = new Spend(
                networkId,
                key.getPublicKey(),
                0,
                inputs,
                new Payee.Account(terminal.merchant()),
                PaymentId.createRandom(terminal.terminalId(), random));
        return new Payment(spend.sign(key), lockIndexes.stream().map(locks::get).toList());
    }
}
