package org.signonce.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.signonce.runtime.config.AtomicFiles;

/** A text file with one host name or IPv4 address on each line. Blank lines and {@code #} comments are ignored. */
public final class HostList {
    private HostList() {}

    public static List<String> read(Path file) throws IOException {
        List<String> hosts = AtomicFiles.readPublic(file)
                .lines()
                .map(line -> line.replaceFirst("#.*", "").strip())
                .filter(line -> !line.isEmpty())
                .toList();
        for (String host : hosts) {
            if (!host.matches("[A-Za-z0-9][A-Za-z0-9.-]*")) {
                throw new IllegalArgumentException(
                        "%s: '%s' is not a host name or IPv4 address; write one on each line, without a port"
                                .formatted(file, host));
            }
        }
        if (hosts.isEmpty()) {
            throw new IllegalArgumentException("%s lists no host".formatted(file));
        }
        return hosts;
    }
}
