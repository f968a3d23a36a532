package org.signonce.testkit.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.HostList;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.runtime.config.ConfigException;

/** The load generators of a cluster directory, in the order of their worker indexes: {@code HOST PORT [SITE]} on each line. */
public final class WorkerList {
    private static final String FILE_NAME = "workers.txt";

    /** The other machines of a run read the worker's state at {@code port}. */
    public record Worker(String host, int port, @Nullable String site) {
        public String describe(int workerIndex) {
            return "worker %s (%s:%s)".formatted(workerIndex, host, port);
        }
    }

    private WorkerList() {}

    public static void writeHosts(Deployment deployment, List<HostList.Host> hosts) throws IOException {
        Files.write(
                deployment.directory().resolve(FILE_NAME),
                assignPorts(deployment, hosts).stream()
                        .map(worker ->
                                (worker.host + " " + worker.port + " " + Objects.toString(worker.site, "")).strip())
                        .toList());
    }

    /**
     * Returns the workers that the directory lists. Without a list, several workers run on this machine, and a single one
     * needs no address, so the result is empty.
     */
    public static List<Worker> listWorkers(Path directory, int workerCount) throws IOException {
        List<Worker> workers = readWorkers(directory);
        if (workers.size() == workerCount) {
            return workers;
        }
        if (workerCount == 1) {
            return List.of();
        }
        if (!workers.isEmpty()) {
            throw new ConfigException(
                    "%s lists %d workers, but the worker count is %d"
                            .formatted(directory.resolve(FILE_NAME), workers.size(), workerCount),
                    null);
        }
        return assignPorts(
                Deployment.load(directory),
                Collections.nCopies(workerCount, new HostList.Host(NodeLayout.LOOPBACK_HOST, null)));
    }

    /** Returns null if {@code directory} declares no site for {@code workerIndex}. */
    public static @Nullable String findSite(Path directory, int workerIndex) {
        try {
            List<Worker> workers = readWorkers(directory);
            return workerIndex < workers.size() ? workers.get(workerIndex).site() : null;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** The ports follow those of every node, because a worker may share its machine with nodes and other workers. */
    private static List<Worker> assignPorts(Deployment deployment, List<HostList.Host> hosts) {
        int firstPort =
                deployment.nodes().stream().mapToInt(NodeSpec::port).max().orElseThrow() + NodeSpec.PORT_COUNT;
        List<Worker> workers = new ArrayList<>();
        hosts.forEach(host -> workers.add(new Worker(host.name(), firstPort + workers.size(), host.site())));
        return workers;
    }

    private static List<Worker> readWorkers(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        List<Worker> workers = new ArrayList<>();
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
            if (!line.matches("\\S+ [0-9]{1,5}( \\S+)?")) {
                throw new ConfigException(
                        "%s: expected HOST PORT [SITE], got '%s'; run 'bench prepare' again".formatted(file, line),
                        null);
            }
            String[] fields = line.split(" ", -1);
            workers.add(new Worker(fields[0], Integer.parseInt(fields[1]), fields.length > 2 ? fields[2] : null));
        }
        return workers;
    }
}
