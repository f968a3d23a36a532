package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks requests and responses against {@code docs/openapi.yaml}. */
final class OpenApiDocument {
    private static final Path FILE =
            Path.of("..", "docs", "openapi.yaml").toAbsolutePath().normalize();

    private final JsonSchemaFactory schemas = JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012);
    private final JsonNode root;

    OpenApiDocument() {
        try {
            root = new YAMLMapper().readTree(FILE.toFile());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the operations with {@code tag}, or those without a tag for the empty string. */
    List<String> listOperationIds(String tag) {
        return root.get("paths").findParents("operationId").stream()
                .filter(operation -> operation.at("/tags/0").asText().equals(tag))
                .map(operation -> operation.get("operationId").asText())
                .toList();
    }

    List<String> listPaths(String method) {
        return root.get("paths")
                .propertyStream()
                .filter(path -> path.getValue().has(method))
                .map(Map.Entry::getKey)
                .toList();
    }

    List<String> listErrorCodes() {
        return root.at("/components/schemas/Error/properties/error/properties/code/enum")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    /** Fails unless the document describes this successful exchange, and returns the ID of its operation. */
    String checkSuccess(HttpResponse<?> response, @Nullable JsonNode requestBody, @Nullable JsonNode responseBody) {
        URI uri = response.request().uri();
        String template = uri.getPath().replaceAll("(?<=/payments/|/holds/|/webhooks/)[^/]+", "{id}");
        String pointer = "/paths/" + template.replace("/", "~1") + "/"
                + response.request().method().toLowerCase(Locale.ROOT);
        JsonNode operation = root.at(pointer);
        String contentType =
                response.headers().firstValue("Content-Type").orElseThrow().split(";", -1)[0];
        assertThat(operation
                        .at("/responses/" + response.statusCode() + "/content")
                        .has(contentType))
                .as(pointer)
                .isTrue();
        if (uri.getQuery() != null) {
            assertThat(operation.path("parameters").findValuesAsText("name"))
                    .contains(uri.getQuery().replaceAll("=[^&]*", "").split("&", -1));
        }
        if (requestBody != null) {
            checkValue(pointer + "/requestBody/content/application~1json/schema", requestBody);
        }
        if (responseBody != null) {
            checkValue(pointer + "/responses/200/content/application~1json/schema", responseBody);
        }
        return operation.get("operationId").asText();
    }

    void checkValue(String schemaPointer, JsonNode value) {
        assertThat(root.at(schemaPointer).isObject()).as(schemaPointer).isTrue();
        ObjectNode schema = root.at(schemaPointer).deepCopy();
        schema.putObject("$defs").setAll((ObjectNode) root.at("/components/schemas"));
        String selfContained = schema.toString().replace("#/components/schemas/", "#/$defs/");
        assertThat(schemas.getSchema(selfContained).validate(value))
                .as("%s", value)
                .isEmpty();
    }
}
