package org.signonce.cluster.console;

import java.io.IOException;
import java.nio.file.Path;
import org.signonce.cluster.Deployment;
import org.signonce.runtime.config.AtomicFiles;

/** The console process of a local cluster: {@code ConsoleMain CLUSTER_DIRECTORY URL_FILE}. */
public final class ConsoleMain {
    private ConsoleMain() {}

    /** The server's dispatcher thread keeps the process alive. */
    public static void main(String[] arguments) throws IOException {
        var server = new ConsoleServer(Deployment.load(Path.of(arguments[0])));
        AtomicFiles.writePrivate(Path.of(arguments[1]), server.getUrl() + "\n");
    }
}
