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
    private static final int MAX_REASON_BYTES = 500;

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

    /** Returns why {@code node} is not ready, or null if it is. Throws if it does not answer. */
    public static @Nullable String fetchUnreadyReason(NodeSpec node) throws IOException {
        HttpURLConnection connection = openConnection(node, "/readyz");
        try {
            if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
                return null;
            }
            InputStream body = connection.getErrorStream();
            return body == null ? "" : new String(body.readNBytes(MAX_REASON_BYTES), StandardCharsets.UTF_8).strip();
        } finally {
            connection.disconnect();
        }
    }

    private static HttpURLConnection openConnection(NodeSpec node, String path) throws IOException {
        var connection = (HttpURLConnection) node.resolveAdminUri(path).toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        return connection;
    }

    /** Returns the body of {@code /livez}, {@code /readyz}, {@code /status} or {@code /metrics}. */
    public static String fetchPage(NodeSpec node, String path) throws IOException {
        HttpURLConnection connection = openConnection(node, path);
        try (InputStream body = connection.getInputStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        } finally {
            connection.disconnect();
        }
    }
}
