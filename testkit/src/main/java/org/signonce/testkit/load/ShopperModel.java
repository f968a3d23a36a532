package org.signonce.testkit.load;

import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.ProvenLock;
import org.signonce.testkit.terminal.TerminalPool;
import org.signonce.testkit.workload.SkewedSampler;
import org.signonce.testkit.workload.TrafficSpec;

/** Decides who pays whom and how much on one load thread, and when a wallet tops up. */
final class ShopperModel {
    private static final int MAX_WALLET_DRAWS = 64;

    /** One payment that a shopper intends. It spends all of {@code receivedLock}, if there is one. */
    record Purchase(
            int walletRank,
            int terminalIndex,
            long amount,
            int inputCount,
            int retryCount,
            @Nullable ProvenLock receivedLock) {}

    private final TrafficSpec traffic;
    private final WalletPool wallets;
    private final WalletFunding funding;
    private final Executor eventLoop;
    private final RandomGenerator random;
    private final double hottestWalletProbability;
    private final SkewedSampler walletSampler;
    private final BitSet ranksToppingUp = new BitSet();

    ShopperModel(
            TrafficSpec traffic,
            WalletPool wallets,
            WalletFunding funding,
            double hottestWalletProbability,
            Executor eventLoop,
            RandomGenerator random) {
        this.traffic = traffic;
        this.wallets = wallets;
        this.funding = funding;
        this.hottestWalletProbability = hottestWalletProbability;
        this.eventLoop = eventLoop;
        this.random = random;
        this.walletSampler =
                new SkewedSampler(wallets.getCount(), traffic.wallets().skew());
    }

    /** Returns null if the drawn wallets are all empty. {@code burstIndex} is negative outside a burst. */
    @Nullable
    Purchase drawPurchase(TerminalPool terminals, int burstIndex) {
        int amount = drawUniform(traffic.amount());
        int rank = drawBoolean(hottestWalletProbability) ? 0 : walletSampler.drawRank(random);
        for (int drawCount = 1; !wallets.canPay(rank, amount); drawCount++) {
            startTopUp(rank);
            if (drawCount == MAX_WALLET_DRAWS) {
                return null;
            }
            rank = drawUniformWalletRank();
        }
        if (drawBoolean(traffic.topUpRatio()) || funding.getCommittees().shouldMove(wallets, rank)) {
            startTopUp(rank);
        }
        return new Purchase(
                rank, terminals.drawTerminalIndex(burstIndex, random), amount, traffic.drawInputCount(random), 0, null);
    }

    Purchase drawRespend(TerminalPool terminals, int burstIndex, IncomingFunds.ReceivedLock received) {
        return new Purchase(
                received.walletRank(),
                terminals.drawTerminalIndex(burstIndex, random),
                received.lock().lock().amount(),
                1,
                0,
                received.lock());
    }

    /** Returns the shopper's next attempt after a failed tap, or null if the shopper gives up. */
    @Nullable
    Purchase drawRetry(TerminalPool terminals, Purchase failed) {
        TrafficSpec.Retries retries = traffic.retries();
        if (failed.retryCount() >= retries.maxCount() || !drawBoolean(retries.ratio())) {
            return null;
        }
        int terminalIndex = drawBoolean(retries.otherGateRatio())
                ? terminals.findOtherTerminalIndex(failed.terminalIndex())
                : failed.terminalIndex();
        return new Purchase(
                failed.walletRank(),
                terminalIndex,
                failed.amount(),
                failed.inputCount(),
                failed.retryCount() + 1,
                null);
    }

    int drawUniformWalletRank() {
        return random.nextInt(wallets.getCount());
    }

    boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private int drawUniform(TrafficSpec.Range range) {
        return random.nextInt(range.min(), range.max() + 1);
    }

    private void startTopUp(int rank) {
        if (ranksToppingUp.get(rank)) {
            return;
        }
        ranksToppingUp.set(rank);
        funding.requestTopUp(
                wallets.getWalletIndex(rank),
                funding.getCommittees().selectCommittee(wallets, rank),
                locks -> eventLoop.execute(() -> {
                    wallets.replaceLocks(rank, locks);
                    ranksToppingUp.clear(rank);
                }));
    }
}
