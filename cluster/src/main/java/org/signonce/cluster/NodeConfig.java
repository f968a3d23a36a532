package org.signonce.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.Endpoint;

/**
 * The content of {@code node.json}. Paths are relative to the directory of that file.
 *
 * @param address {@code host:port} as other nodes know it
 * @param listenHost the interface to bind; the default is the host of {@code address}
 * @param adminAddress {@code host:port} of the unauthenticated metrics and health endpoints
 * @param httpPort the port of a gateway's HTTP API
 * @param signingKeyFile the operator's voting key, the ledger's key or the acquirer's reversal key
 * @param tokenSecretFile the secret from which a gateway derives terminal and merchant credentials
 * @param shardsPerCommittee the number of shards with which a new operator starts, for each of its committees
 * @param settings keys that override the role's defaults
 * @param controller keys that override the defaults of a guarantor's controller
 */
public record NodeConfig(
        String name,
        Role role,
        String address,
        @Nullable String listenHost,
        String adminAddress,
        @Nullable Integer httpPort,
        Path dataDirectory,
        Path networkFile,
        Path tlsFile,
        @Nullable Path signingKeyFile,
        @Nullable Path tokenSecretFile,
        @Nullable Integer shardsPerCommittee,
        @Nullable Map<String, Object> settings,
        @Nullable Map<String, Object> controller) {
    public NodeConfig {
        requireKey("name", name);
        requireKey("role", role);
        requireKey("address", address);
        requireKey("admin_address", adminAddress);
        requireKey("data_directory", dataDirectory);
        requireKey("network_file", networkFile);
        requireKey("tls_file", tlsFile);
        var _ = Endpoint.of(name, address);
        if (httpPort != null) {
            Arguments.requireInRange("http_port", httpPort, 0, 65_535);
        }
    }

    /** Reads {@code file} and replaces the keys in {@code overrides}, such as those given on the command line. */
    public static NodeConfig read(Path file, Map<String, Object> overrides) {
        JsonNode tree = Json.getMapper().valueToTree(overrides);
        return Json.applyOverrides(file.toString(), Json.read(file, NodeConfig.class), tree, NodeConfig.class);
    }

    /** Returns {@code defaults} with the keys of a section replaced; an unknown key is an error. */
    public static <T> T applySection(
            String sourceName, @Nullable Map<String, Object> section, T defaults, Class<T> type) {
        JsonNode tree = Json.getMapper().valueToTree(Objects.requireNonNullElse(section, Map.of()));
        return Json.applyOverrides(sourceName, defaults, tree, type);
    }

    public static <T> T requireKey(String key, @Nullable T value) {
        if (value == null || value.equals("")) {
            throw new IllegalArgumentException("the required key \"%s\" is missing or empty".formatted(key));
        }
        return value;
    }
}
