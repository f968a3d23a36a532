package org.signonce.cluster;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.config.Json;

/** Reads a node's health and metrics endpoints. */
public final class NodeProbe {
    private static final int TIMEOUT_MILLIS = 3_000;

    private NodeProbe() {}

    public static boolean isReady(NodeSpec node) {
        try {
            fetchPage(node, "/readyz");
            return true;
        } catch (IOException notReady) {
            return false;
        }
    }

    /** Returns the release that {@code node} runs, or null if it does not answer or reports none. */
    public static @Nullable String fetchVersion(NodeSpec node) {
        return fetchStatusField(node, "version");
    }

    /** Returns {@code private} or {@code public}, or null if {@code node} does not answer or reports neither. */
    public static @Nullable String fetchAccess(NodeSpec node) {
        return fetchStatusField(node, "access");
    }

    /** Returns what {@code node} waits for, or null if it is ready or does not answer. */
    public static @Nullable String fetchUnreadyReason(NodeSpec node) {
        return fetchStatusField(node, "not_ready_reason");
    }

    private static @Nullable String fetchStatusField(NodeSpec node, String fieldName) {
        try {
            return Json.getMapper()
                    .readTree(fetchPage(node, "/status"))
                    .path(fieldName)
                    .textValue();
        } catch (IOException unavailable) {
            return null;
        }
    }

    /** Returns the body of {@code /livez}, {@code /readyz}, {@code /status} or {@code /metrics}. */
    public static String fetchPage(NodeSpec node, String path) throws IOException {
        URI uri = node.resolveAdminUri(path);
        return fetchPage(uri, List.of(InetAddress.getAllByName(uri.toURL().getHost())));
    }

    /** Uses the first of {@code addresses} that takes a connection. The JDK's client would try only a name's first one. */
    static String fetchPage(URI uri, List<InetAddress> addresses) throws IOException {
        String authority = NetUtil.toSocketAddressString(
                addresses.getFirst().getHostAddress(), uri.toURL().getPort());
        var connection = (HttpURLConnection)
                URI.create("http://" + authority + uri.getRawPath()).toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        try {
            connection.connect();
        } catch (IOException exception) {
            if (addresses.size() == 1) {
                throw exception;
            }
            return fetchPage(uri, addresses.subList(1, addresses.size()));
        }
        try (InputStream body = connection.getInputStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        } finally {
            connection.disconnect();
        }
    }
}
