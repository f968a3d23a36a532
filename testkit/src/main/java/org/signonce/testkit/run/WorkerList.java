package org.signonce.testkit.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.HostList;

/** The host list of a cluster directory's load generators, in the order of their worker indexes. */
public final class WorkerList {
    private static final String FILE_NAME = "workers.txt";

    private WorkerList() {}

    public static void writeHosts(Path directory, List<HostList.Host> workers) throws IOException {
        Files.write(
                directory.resolve(FILE_NAME),
                workers.stream()
                        .map(host -> host.site() == null ? host.name() : host.name() + " " + host.site())
                        .toList());
    }

    /** Returns null if {@code directory} declares no site for {@code workerIndex}. */
    public static @Nullable String findSite(Path directory, int workerIndex) {
        Path file = directory.resolve(FILE_NAME);
        try {
            List<HostList.Host> workers = Files.exists(file) ? HostList.read(file) : List.of();
            return workerIndex < workers.size() ? workers.get(workerIndex).site() : null;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
