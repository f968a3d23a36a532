package org.signonce.testkit.workload;

import static org.signonce.testkit.workload.RangeChecks.requireRange;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Emulated sites, and the one-way delay between any two of them. docs/workloads.md describes the placement. */
public record SiteSpec(int count, int delayMillis) {
    public static final SiteSpec SINGLE = new SiteSpec(1, 0);

    /** Matches the names of {@link NodeSpec}. A watchtower's has one number. */
    private static final Pattern NODE_NAME = Pattern.compile("([a-z]+)-([0-9]+)(?:-([0-9]+))?");

    public SiteSpec {
        requireRange("count", count, 1, 64);
        requireRange("delay_millis", delayMillis, 0, 10_000);
    }

    public boolean hasDelay() {
        return count > 1 && delayMillis > 0;
    }

    /** Returns the one-way delay from {@code site} to a node. It is zero for a name that is no node's, such as "admin". */
    public Duration findDelay(int site, String nodeName) {
        int nodeSite = findNodeSite(nodeName);
        return nodeSite < 0 || nodeSite == site ? Duration.ZERO : Duration.ofMillis(delayMillis);
    }

    /** An operator is in one site, and the members of any other group are in consecutive sites. -1 means no node. */
    public int findNodeSite(String nodeName) {
        Matcher matcher = NODE_NAME.matcher(nodeName);
        if (!matcher.matches()) {
            return -1;
        }
        boolean isSpread = !matcher.group(1).equals("operator") && matcher.group(3) != null;
        return (Integer.parseInt(matcher.group(2)) + (isSpread ? Integer.parseInt(matcher.group(3)) : 0)) % count;
    }
}
