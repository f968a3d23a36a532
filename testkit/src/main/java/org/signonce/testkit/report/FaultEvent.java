package org.signonce.testkit.report;

import java.util.List;
import org.signonce.testkit.workload.FaultType;

/**
 * A fault that really happened.
 *
 * @param nodes the names of the nodes that it hit, or of the operator whose shard map changed
 * @param startSeconds the offset in the measured interval at which it began
 * @param endSeconds the offset at which the nodes were ready again
 */
public record FaultEvent(FaultType type, List<String> nodes, double startSeconds, double endSeconds) {}
