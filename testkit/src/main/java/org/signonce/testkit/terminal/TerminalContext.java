package org.signonce.testkit.terminal;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.SiteSpec;
import org.signonce.testkit.workload.TrafficSpec;

/** What the terminals of one load thread and one site share. {@code roundTrips} has the gateways of other sites. */
public record TerminalContext(
        ProductionEnvironment environment,
        NetworkDirectory directory,
        TrafficSpec traffic,
        TerminalListener listener,
        Map<Endpoint, Duration> roundTrips) {

    public static TerminalContext create(
            ProductionEnvironment environment, RunContext run, TerminalListener listener, int site) {
        SiteSpec sites = run.getWorkload().sites();
        Map<Endpoint, Duration> roundTrips = new HashMap<>();
        for (NodeSpec gateway : run.getCluster().getDeployment().listNodes(Role.GATEWAY)) {
            Duration delay = sites.findDelay(site, gateway.name());
            if (delay.isPositive()) {
                roundTrips.put(gateway.toEndpoint(), delay.multipliedBy(2));
            }
        }
        return new TerminalContext(
                environment, run.getDirectory(), run.getWorkload().traffic(), listener, roundTrips);
    }

    /** Runs {@code onReply} after the round trip to {@code gateway}, or inside this call if that is in the same site. */
    void delayReply(Endpoint gateway, Runnable onReply) {
        Duration roundTrip = roundTrips.get(gateway);
        if (roundTrip == null) {
            onReply.run();
        } else {
            environment.schedule(roundTrip, onReply);
        }
    }
}
