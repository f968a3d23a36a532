package org.signonce.testkit.fault.process;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.signonce.cluster.local.LaunchOptions;
import org.signonce.cluster.node.NodeRunner;
import org.signonce.runtime.Environment;

/** Runs a node of any role in a {@link FaultyEnvironment}. The only argument is the node's configuration file. */
public final class FaultyNodeMain {
    private static final String LINK_DELAY_PROPERTY = "signonce.fault.linkDelay";
    private static final String LOSS_RATIO_PROPERTY = "signonce.fault.lossRatio";
    private static final String CLOCK_OFFSET_PROPERTY = "signonce.fault.wallClockOffset";

    private FaultyNodeMain() {}

    public static void main(String[] arguments) {
        NodeRunner.run(
                Path.of(arguments[0]),
                (context, environment) -> context.createNode(environment, wrapEnvironment(environment)));
    }

    /** Returns options under which every start of the node begins with this link and clock offset, and no other fault. */
    public static LaunchOptions createLaunchOptions(LinkConditions link, Duration wallClockOffset) {
        return new LaunchOptions(
                FaultyNodeMain.class.getName(),
                List.of(
                        "-D" + LINK_DELAY_PROPERTY + "=" + link.delay(),
                        "-D" + LOSS_RATIO_PROPERTY + "=" + link.lossRatio(),
                        "-D" + CLOCK_OFFSET_PROPERTY + "=" + wallClockOffset),
                List.of());
    }

    /** Wraps {@code environment} as the JVM options of {@link #createLaunchOptions} specify; for other main classes. */
    public static Environment wrapEnvironment(Environment environment) {
        LinkConditions link = new LinkConditions(
                Duration.parse(System.getProperty(LINK_DELAY_PROPERTY, "PT0S")),
                Double.parseDouble(System.getProperty(LOSS_RATIO_PROPERTY, "0")));
        return new FaultyEnvironment(
                environment, link, Duration.parse(System.getProperty(CLOCK_OFFSET_PROPERTY, "PT0S")));
    }
}
