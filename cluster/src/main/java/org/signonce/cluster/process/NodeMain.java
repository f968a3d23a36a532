package org.signonce.cluster.process;

import java.nio.file.Path;
import org.signonce.cluster.node.NodeContext;

/** The main class of a node in a local cluster. It starts faster than the command line parser. */
public final class NodeMain {
    private NodeMain() {}

    /** Runs the node that the configuration file {@code arguments[0]} describes. */
    public static void main(String[] arguments) {
        NodeRunner.run(Path.of(arguments[0]), NodeContext::createNode);
    }
}
