package org.signonce.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.signonce.runtime.config.AtomicFiles;

/** A text file with one host name or IPv4 address on each line. Blank lines and {@code #} comments are ignored. */
public final class HostList {
    private static final String OCTET = "(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])";
    private static final String LABEL = "[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?";
    private static final Pattern IPV4_ADDRESS = Pattern.compile("(" + OCTET + "\\.){3}" + OCTET);

    /** The last label is not a number, which tells a name from a mistyped address. */
    private static final Pattern HOST_NAME = Pattern.compile("(" + LABEL + "\\.)*(?![0-9]+\\.?$)" + LABEL + "\\.?");

    private HostList() {}

    public static List<String> read(Path file) throws IOException {
        List<String> hosts = AtomicFiles.readPublic(file)
                .lines()
                .map(line -> line.replaceFirst("#.*", "").strip())
                .filter(line -> !line.isEmpty())
                .toList();
        for (String host : hosts) {
            if (!IPV4_ADDRESS.matcher(host).matches()
                    && !HOST_NAME.matcher(host).matches()) {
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
