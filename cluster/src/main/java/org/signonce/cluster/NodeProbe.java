package org.signonce.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.charset.StandardCharsets;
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
        var connection = (HttpURLConnection) node.resolveAdminUri(path).toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        try (InputStream body = connection.getInputStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        } finally {
            connection.disconnect();
        }
    }
}
