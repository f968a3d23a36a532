package org.signonce.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.config.AtomicFiles;

/** A text file with one host name or IPv4 address on each line, and optionally its site. Blank lines and {@code #} comments are ignored. */
public final class HostList {
    private static final String OCTET = "(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])";
    private static final String LABEL = "[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?";
    private static final Pattern IPV4_ADDRESS = Pattern.compile("(" + OCTET + "\\.){3}" + OCTET);

    /** The last label is not a number, which tells a name from a mistyped address. */
    private static final Pattern HOST_NAME = Pattern.compile("(" + LABEL + "\\.)*(?![0-9]+\\.?$)" + LABEL + "\\.?");

    private static final Pattern HEADER = Pattern.compile("(?i)host(name)?s?(\\s+(site|zone)s?)?");
    private static final Pattern LINE = Pattern.compile("(\\S+)(?:\\s+([A-Za-z][\\w-]*))?");

    /** {@code site} names the zone or data center, or is null if the list declares none. */
    public record Host(String name, @Nullable String site) {}

    private HostList() {}

    public static List<Host> read(Path file) throws IOException {
        List<Host> hosts = AtomicFiles.readPublic(file)
                .lines()
                .map(line -> line.replaceFirst("#.*", "").strip())
                .filter(line -> !line.isEmpty())
                .map(line -> parseHost(file, line))
                .toList();
        Map<String, Host> hostsByName = new HashMap<>();
        Map<String, String> spellingsBySite = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (Host host : hosts) {
            if ((host.site == null) != (hosts.getFirst().site == null)) {
                throw new IllegalArgumentException(
                        "%s: only one of '%s' and '%s' has a site; give one to every host or to none"
                                .formatted(file, hosts.getFirst().name, host.name));
            }
            if (host.site != null
                    && !spellingsBySite.computeIfAbsent(host.site, site -> site).equals(host.site)) {
                throw new IllegalArgumentException("%s: the sites '%s' and '%s' differ only in case; use one spelling"
                        .formatted(file, spellingsBySite.get(host.site), host.site));
            }
            if (!Objects.equals(
                    hostsByName.computeIfAbsent(host.name.toLowerCase(Locale.ROOT), _ -> host).site, host.site)) {
                throw new IllegalArgumentException("%s: '%s' is in two sites".formatted(file, host.name));
            }
        }
        if (hosts.isEmpty()) {
            throw new IllegalArgumentException("%s lists no host".formatted(file));
        }
        return hosts;
    }

    public static String requireHost(String host) {
        if (!isHost(host)) {
            throw new IllegalArgumentException(
                    "host must be a host name or IPv4 address without a port, got '%s'".formatted(host));
        }
        return host;
    }

    private static boolean isHost(String text) {
        return IPV4_ADDRESS.matcher(text).matches() || HOST_NAME.matcher(text).matches();
    }

    private static Host parseHost(Path file, String line) {
        if (HEADER.matcher(line).matches()) {
            throw new IllegalArgumentException(
                    "%s: '%s' is a header; remove it, or start it with #".formatted(file, line));
        }
        Matcher matcher = LINE.matcher(line);
        if (!matcher.matches() || !isHost(matcher.group(1))) {
            throw new IllegalArgumentException(
                    "%s: '%s' is not a host name or IPv4 address; write HOST or HOST SITE on each line, without a port"
                            .formatted(file, line));
        }
        return new Host(matcher.group(1), matcher.group(2));
    }
}
