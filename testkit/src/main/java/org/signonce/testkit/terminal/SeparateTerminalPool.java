package org.signonce.testkit.terminal;

import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.WorkerList;
import org.signonce.testkit.workload.SkewedSampler;
import org.signonce.testkit.workload.TerminalSpec;

/** Terminals that share the load thread and one log file, and nothing else. */
public final class SeparateTerminalPool implements TerminalPool {
    /** Terminals that have been running all day do not start the run with a mass connection. */
    private static final int MAX_CONNECTING_TERMINALS = 16;

    private final TerminalContext context;
    private final SharedHost sharedHost;
    private final SkewedSampler terminalSampler;
    private final List<SeparateTerminal> terminals = new ArrayList<>();
    private final int[] merchantIndexes;
    private int connectCount;
    private int connectedCount;

    /**
     * Creates the {@code count} terminals from {@code firstId} on. {@code random} assigns their merchants. The
     * pairs take the elements of {@code siteContexts} round robin.
     */
    public SeparateTerminalPool(
            List<TerminalContext> siteContexts, RunContext run, int firstId, int count, RandomGenerator random) {
        this.context = siteContexts.getFirst();
        this.sharedHost = new SharedHost(context);
        TerminalSpec spec = context.traffic().terminals();
        this.terminalSampler = new SkewedSampler(count, spec.skew());
        this.merchantIndexes = new int[count];
        var merchantSampler = new MerchantSampler(context.traffic().merchants());
        var log = new SharedLog(context.environment());
        SslContext tlsContext = NettyHttpLink.createTlsContext(context.directory());
        List<NodeSpec> gateways = run.getCluster().getDeployment().listNodes(Role.GATEWAY);
        String workerSite = WorkerList.findSite(
                run.getCluster().getDeployment().directory(), run.getShare().index());
        for (int index = 0; index < count; index++) {
            merchantIndexes[index] =
                    index % 2 == 0 ? merchantSampler.drawMerchantIndex(random) : merchantIndexes[index - 1];
            TerminalContext site = siteContexts.get((firstId + index / 2) % siteContexts.size());
            int terminalId = firstId + index;
            GatewayCredential credential =
                    run.getMerchants().issueTerminalCredential(merchantIndexes[index], terminalId);
            if (spec.usesHttp(terminalId)) {
                List<HttpConnectionPool> pools = drawGatewayGroup(gateways, site, workerSite, random).stream()
                        .map(gateway -> new HttpConnectionPool(
                                () -> new NettyHttpLink(site, tlsContext, gateway, credential.toApiKey())))
                        .toList();
                terminals.add(new HttpTerminal(site, credential, log, pools, spec.ignoresAdvice(terminalId)));
            } else {
                terminals.add(new SdkTerminal(site, credential, log));
            }
        }
    }

    @Override
    public int drawTerminalIndex(int burstIndex, RandomGenerator random) {
        if (burstIndex < 0) {
            return terminalSampler.drawRank(random);
        }
        int stationSize = Math.max(
                1, (int) (terminals.size() * context.traffic().terminals().burstShare()));
        return SkewedSampler.drawInBurst(burstIndex, stationSize, terminals.size(), random);
    }

    @Override
    public int findOtherTerminalIndex(int index) {
        return Math.min(index ^ 1, terminals.size() - 1);
    }

    @Override
    public LoadTerminal getTerminal(int index) {
        return terminals.get(index);
    }

    @Override
    public int getMerchantIndex(int terminalIndex) {
        return merchantIndexes[terminalIndex];
    }

    @Override
    public SharedHost getSharedHost() {
        return sharedHost;
    }

    @Override
    public void connect(Runnable onFinished) {
        while (connectCount < terminals.size() && connectCount - connectedCount < MAX_CONNECTING_TERMINALS) {
            terminals.get(connectCount++).connect(() -> {
                connectedCount++;
                connect(onFinished);
            });
        }
        if (connectedCount == terminals.size()) {
            onFinished.run();
        }
    }

    @Override
    public void reconnect(double share) {
        for (SeparateTerminal terminal : terminals) {
            if (context.environment().getRandom().nextDouble() < share) {
                // One task for each terminal lets the event loop serve the others in between.
                context.environment().execute(() -> {
                    terminal.closeConnections();
                    terminal.connect(() -> {});
                });
            }
        }
    }

    @Override
    public int countConnections() {
        return terminals.stream().mapToInt(SeparateTerminal::countConnections).sum();
    }

    @Override
    public int countExtraHttpConnections() {
        return terminals.stream()
                .mapToInt(SeparateTerminal::countExtraHttpConnections)
                .sum();
    }

    @Override
    public int countPendingReversals() {
        return terminals.stream()
                .mapToInt(SeparateTerminal::countPendingReversals)
                .sum();
    }

    /** Returns the members of a random group in a random order, but those in the emulated {@code site} and the declared {@code workerSite} first. */
    private static List<NodeSpec> drawGatewayGroup(
            List<NodeSpec> gateways, TerminalContext site, @Nullable String workerSite, RandomGenerator random) {
        int group = gateways.get(random.nextInt(gateways.size())).group();
        List<NodeSpec> members = new ArrayList<>(gateways);
        members.removeIf(gateway -> gateway.group() != group);
        Collections.shuffle(members, random);
        members.sort(Comparator.comparing(gateway -> site.roundTrips().containsKey(gateway.toEndpoint())
                || (workerSite != null && !workerSite.equals(gateway.site()))));
        return members;
    }
}
