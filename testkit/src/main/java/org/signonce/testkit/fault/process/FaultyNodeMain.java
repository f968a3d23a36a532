package org.signonce.testkit.fault.process;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.local.LaunchOptions;
import org.signonce.cluster.process.NodeRunner;
import org.signonce.runtime.Environment;
import org.signonce.testkit.workload.SiteSpec;
import org.signonce.testkit.workload.Workload;

/** Runs a node of any role in a {@link FaultyEnvironment}. The only argument is the node's configuration file. */
public final class FaultyNodeMain {
    private static final String LINK_DELAY_PROPERTY = "signonce.fault.linkDelay";
    private static final String LOSS_RATIO_PROPERTY = "signonce.fault.lossRatio";
    private static final String SITE_COUNT_PROPERTY = "signonce.fault.siteCount";
    private static final String SITE_DELAY_PROPERTY = "signonce.fault.siteDelayMillis";
    private static final String SITE_PROPERTY = "signonce.fault.site";

    private FaultyNodeMain() {}

    public static void main(String[] arguments) {
        NodeRunner.run(
                Path.of(arguments[0]),
                (context, environment) -> context.createNode(environment, wrapEnvironment(environment)));
    }

    /** Returns options under which every start of {@code node} begins with the workload's links, and no other fault. */
    public static LaunchOptions createLaunchOptions(Workload workload, NodeSpec node) {
        return new LaunchOptions(
                FaultyNodeMain.class.getName(),
                List.of(
                        "-D" + LINK_DELAY_PROPERTY + "="
                                + Duration.ofMillis(workload.topology().linkDelayMillis()),
                        "-D" + LOSS_RATIO_PROPERTY + "=" + workload.topology().linkLossRatio(),
                        "-D" + SITE_COUNT_PROPERTY + "=" + workload.sites().count(),
                        "-D" + SITE_DELAY_PROPERTY + "=" + workload.sites().delayMillis(),
                        "-D" + SITE_PROPERTY + "=" + workload.sites().findNodeSite(node.name())),
                List.of());
    }

    /** Wraps {@code environment} as the JVM options of {@link #createLaunchOptions} specify; for other main classes. */
    public static Environment wrapEnvironment(Environment environment) {
        LinkConditions link = new LinkConditions(
                Duration.parse(System.getProperty(LINK_DELAY_PROPERTY, "PT0S")),
                Double.parseDouble(System.getProperty(LOSS_RATIO_PROPERTY, "0")));
        var sites =
                new SiteSpec(Integer.getInteger(SITE_COUNT_PROPERTY, 1), Integer.getInteger(SITE_DELAY_PROPERTY, 0));
        int site = Integer.getInteger(SITE_PROPERTY, 0);
        // An anonymous terminal applies its own delay.
        return new FaultyEnvironment(
                environment,
                link,
                caller -> caller.name() == null || !sites.hasDelay()
                        ? Duration.ZERO
                        : sites.findDelay(site, caller.name()));
    }
}
