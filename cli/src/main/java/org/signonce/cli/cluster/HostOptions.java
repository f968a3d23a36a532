package org.signonce.cli.cluster;

import org.signonce.cluster.NodeLayout;
import picocli.CommandLine.Option;

/** The mixin of commands that turn a host list into node configurations. */
final class HostOptions {
    @Option(
            names = "--first-port",
            paramLabel = "PORT",
            description = "First port on each host; a node takes 3. Default: ${DEFAULT-VALUE}.")
    int firstPort = NodeLayout.DEFAULT_FIRST_PORT;

    @Option(
            names = "--expose-metrics",
            description = "Serve the unauthenticated metrics and health endpoints on every interface, not on loopback.")
    boolean exposesMetrics;
}
