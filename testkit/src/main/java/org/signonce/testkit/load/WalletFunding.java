package org.signonce.testkit.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.testkit.ledger.FundedLocks;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.TrafficSpec;

/** Creates the honest wallets' locks: all at once before the run, and as top-ups during it. */
final class WalletFunding {
    private static final long MIN_TOP_UP_INTERVAL_MILLIS = 500;
    /** Each group of top-ups reads all lock IDs of its batch. */
    private static final int MAX_GROUPS_PER_BATCH = 4;

    private record TopUp(int walletIndex, int committeeId, Consumer<WalletPool.LockSet> onConfirmed) {}

    private final RunContext context;
    private final TrafficSpec traffic;
    private final WalletKeys keys;
    private final CommitteeFollower committees;

    /** Bounded by the wallet count, because a wallet has at most one top-up in progress. */
    private final BlockingQueue<TopUp> requestedTopUps = new LinkedBlockingQueue<>();

    WalletFunding(RunContext context, WalletKeys keys) {
        this.context = context;
        this.traffic = context.getWorkload().traffic();
        this.keys = keys;
        this.committees = new CommitteeFollower(context);
    }

    CommitteeFollower getCommittees() {
        return committees;
    }

    FundedLocks fundAllWallets() throws InterruptedException {
        // Off by default, because it needs the ledger's key and gains little below some millions of locks. With 40
        // million, the ledger's signing takes minutes. See journal/decisions/harness-at-full-scale.md.
        SigningKey ledgerKey = traffic.generatorSignsProofs()
                ? context.getCluster()
                        .getDeployment()
                        .getOrganization(Deployment.LEDGER_ORGANIZATION)
                        .readSigningKey()
                : null;
        return fundWallets(keys.getCount(), position -> position, keys::getCommitteeId, ledgerKey);
    }

    /** Thread-safe; {@code onConfirmed} runs on another thread once the new locks are spendable. */
    void requestTopUp(int walletIndex, int committeeId, Consumer<WalletPool.LockSet> onConfirmed) {
        requestedTopUps.add(new TopUp(walletIndex, committeeId, onConfirmed));
    }

    /** Submits the requested top-ups periodically until the run ends. */
    void startTopUps() {
        committees.startPolling();
        long intervalMillis = Math.max(
                MIN_TOP_UP_INTERVAL_MILLIS,
                context.getDirectory().parameters().batchIntervalMillis() / MAX_GROUPS_PER_BATCH);
        context.startTask(() -> {
            while (true) {
                List<TopUp> topUps = new ArrayList<>(List.of(requestedTopUps.take()));
                Thread.sleep(intervalMillis);
                requestedTopUps.drainTo(topUps);
                context.startTask(() -> fundTopUps(topUps));
            }
        });
    }

    private void fundTopUps(List<TopUp> topUps) throws InterruptedException {
        FundedLocks locks = fundWallets(
                topUps.size(),
                position -> topUps.get(position).walletIndex(),
                position -> topUps.get(position).committeeId(),
                null);
        for (int position = 0; position < topUps.size(); position++) {
            if (topUps.get(position).committeeId()
                    != keys.getCommitteeId(topUps.get(position).walletIndex())) {
                context.getCounters().add("top_ups.other_committee", 1);
            }
            int firstIndex = position * traffic.inputsPerSpend().max();
            topUps.get(position)
                    .onConfirmed()
                    .accept(new WalletPool.LockSet(
                            locks, firstIndex, topUps.get(position).committeeId()));
        }
        context.getCounters().add("top_ups", topUps.size());
    }

    private FundedLocks fundWallets(
            int walletCount,
            IntUnaryOperator walletIndexes,
            IntUnaryOperator committeeIds,
            @Nullable SigningKey ledgerKey)
            throws InterruptedException {
        long fallbackTimeMillis = context.getLedger().fetchTimeMillis() + traffic.lockLifetimeMillis();
        int locksPerWallet = traffic.inputsPerSpend().max();
        FundedLocks locks = context.getFunder()
                .fundLocks(
                        Math.multiplyExact(walletCount, locksPerWallet),
                        lockIndex -> {
                            int walletIndex = walletIndexes.applyAsInt(lockIndex / locksPerWallet);
                            var terms = new LockTerms(
                                    keys.getPublicKey(walletIndex),
                                    committeeIds.applyAsInt(lockIndex / locksPerWallet),
                                    fallbackTimeMillis);
                            return new LockOrder(terms, traffic.lockAmount());
                        },
                        ledgerKey);
        List<SignedOperation> collections = IntStream.range(0, walletCount)
                .parallel()
                .filter(position -> traffic.isRespending(keys.getKeyHash(walletIndexes.applyAsInt(position))))
                .mapToObj(position -> context.getLedger()
                        .signOperation(
                                new Operation.CollectReturns(
                                        committeeIds.applyAsInt(position), locks.getLockId(position * locksPerWallet)),
                                keys.deriveSigningKey(walletIndexes.applyAsInt(position))))
                .toList();
        for (Decision decision : context.getLedger().submitOperations(collections)) {
            if (decision.outcome().isRefusal()) {
                throw new IllegalStateException("the ledger opened no return balance: "
                        + decision.outcome().getExternalName());
            }
        }
        return locks;
    }
}
