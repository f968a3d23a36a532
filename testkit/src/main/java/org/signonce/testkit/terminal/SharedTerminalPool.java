package org.signonce.testkit.terminal;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.testkit.run.Merchants;
import org.signonce.testkit.workload.SkewedSampler;
import org.signonce.testkit.workload.TrafficSpec;

/** Two terminals for each merchant, all on the load thread's one host, which sends their payments in batches. */
public final class SharedTerminalPool implements TerminalPool {
    private static final int TERMINALS_PER_MERCHANT = 2;

    private final TrafficSpec traffic;
    private final Merchants merchants;
    private final long threadId;
    private final MerchantSampler merchantSampler;
    private final SharedHost sharedHost;
    private final @Nullable LoadTerminal[] terminals;

    /** {@code threadId} is unique among all workers. */
    public SharedTerminalPool(TerminalContext context, Merchants merchants, long threadId) {
        this.traffic = context.traffic();
        this.merchants = merchants;
        this.threadId = threadId;
        this.merchantSampler = new MerchantSampler(traffic.merchants());
        this.sharedHost = new SharedHost(context);
        this.terminals = new LoadTerminal[merchants.getCount() * TERMINALS_PER_MERCHANT];
    }

    @Override
    public int drawTerminalIndex(int burstIndex, RandomGenerator random) {
        int merchantIndex = burstIndex >= 0
                ? SkewedSampler.drawInBurst(burstIndex, traffic.bursts().merchantCount(), merchants.getCount(), random)
                : merchantSampler.drawMerchantIndex(random);
        return merchantIndex * TERMINALS_PER_MERCHANT;
    }

    @Override
    public int findOtherTerminalIndex(int index) {
        return index ^ 1;
    }

    @Override
    public LoadTerminal getTerminal(int index) {
        LoadTerminal terminal = terminals[index];
        if (terminal == null) {
            long terminalId = threadId * TERMINALS_PER_MERCHANT + index % TERMINALS_PER_MERCHANT;
            terminal = new HostedTerminal(
                    sharedHost.getHost(),
                    merchants.issueTerminalCredential(getMerchantIndex(index), terminalId),
                    traffic.holds().durationSeconds());
            terminals[index] = terminal;
        }
        return terminal;
    }

    @Override
    public int getMerchantIndex(int terminalIndex) {
        return terminalIndex / TERMINALS_PER_MERCHANT;
    }

    @Override
    public SharedHost getSharedHost() {
        return sharedHost;
    }

    /** The host connects to a gateway when it first has a payment for it. */
    @Override
    public void connect(Runnable onFinished) {
        onFinished.run();
    }

    @Override
    public void reconnect(double share) {
        throw new IllegalStateException("reconnections need separate terminals");
    }

    @Override
    public int countConnections() {
        return sharedHost.getEnvironment().countConnections();
    }

    @Override
    public int countPendingReversals() {
        return sharedHost.getHost().getPendingReversalCount();
    }
}
