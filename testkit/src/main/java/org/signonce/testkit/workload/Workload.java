package org.signonce.testkit.workload;

import java.util.List;
import org.signonce.cluster.Topology;

/** A parsed workload file. docs/workloads.md describes every key. */
public record Workload(
        long seed,
        Topology topology,
        SiteSpec sites,
        TrafficSpec traffic,
        CheatingSpec cheating,
        List<OperatorSpec> operators,
        FaultSpec faults,
        boolean measureLiveHeap) {}
