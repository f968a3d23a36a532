package org.signonce.testkit.terminal;

import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.testkit.workload.TrafficSpec;

/** What the terminals of one load thread share. */
public record TerminalContext(
        ProductionEnvironment environment,
        NetworkDirectory directory,
        TrafficSpec traffic,
        TerminalListener listener) {}
