package org.signonce.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.runtime.config.Json;

/** The fields of a JSON object or a query string. An unknown or invalid one causes an {@link ApiException}. */
final class Parameters {
    /** The largest integer that every JSON parser reads exactly. */
    static final long MAX_EXACT_INTEGER = (1L << 53) - 1;

    private static final int MAX_TEXT_LENGTH = 255;
    private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,19}");

    private final JsonNode fields;

    /** @param names the permitted fields */
    Parameters(JsonNode fields, List<String> names) {
        if (!fields.isObject()) {
            throw new ApiException(ApiError.ofMalformedRequest("expected a JSON object"));
        }
        for (Map.Entry<String, JsonNode> field : fields.properties()) {
            if (!names.contains(field.getKey())) {
                throw ApiException.ofInvalidParameter(field.getKey(), "is unknown; the known parameters are " + names);
            }
        }
        this.fields = fields;
    }

    static Parameters parseBody(byte[] body, List<String> names) {
        try {
            // Jackson's own decoder maps overlong sequences to the characters that they imitate.
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(body))
                    .toString();
            return new Parameters(
                    Json.getMapper().readTree(text.startsWith("\uFEFF") ? text.substring(1) : text), names);
        } catch (CharacterCodingException _) {
            throw new ApiException(
                    ApiError.ofMalformedRequest("the body is not valid JSON: its encoding must be UTF-8"));
        } catch (IOException exception) {
            String reason = exception instanceof JsonProcessingException invalid
                    ? invalid.getOriginalMessage()
                    : exception.getMessage();
            throw new ApiException(ApiError.ofMalformedRequest("the body is not valid JSON: " + reason));
        }
    }

    /** Returns the first field {@code name} in {@code body} if it is a string or a number, however invalid the rest of {@code body} is. */
    static @Nullable String findScalarText(byte[] body, String name) {
        String text = new String(body, StandardCharsets.UTF_8);
        Matcher field = Pattern.compile("\"" + name + "\"\\s*:").matcher(text);
        if (!field.find()) {
            return null;
        }
        try (JsonParser parser = Json.getMapper().createParser("[" + text.substring(field.end()))) {
            parser.nextToken();
            JsonToken value = parser.nextToken();
            return value == JsonToken.VALUE_STRING || value.isNumeric() ? parser.getText() : null;
        } catch (IOException _) {
            return null;
        }
    }

    /** Treats decimal values as integers and all others as strings. */
    static Parameters parseQuery(QueryStringDecoder uri, List<String> names) {
        return parseQuery(uri, names, /* parsesIntegers= */ true);
    }

    /** Without {@code parsesIntegers}, every value is a string, and keeps its leading zeros. */
    static Parameters parseQuery(QueryStringDecoder uri, List<String> names, boolean parsesIntegers) {
        Map<String, List<String>> query;
        try {
            query = uri.parameters();
        } catch (IllegalArgumentException _) {
            throw new ApiException(ApiError.ofMalformedRequest("the query string has an invalid percent-encoding"));
        }
        var fields = Json.getMapper().createObjectNode();
        query.forEach((name, values) -> {
            if (values.size() > 1) {
                throw ApiException.ofInvalidParameter(name, "must be given at most once");
            } else if (parsesIntegers && DECIMAL.matcher(values.getFirst()).matches()) {
                fields.put(name, new BigInteger(values.getFirst()));
            } else {
                fields.put(name, values.getFirst());
            }
        });
        return new Parameters(fields, names);
    }

    boolean hasField(String name) {
        return fields.hasNonNull(name);
    }

    /** Returns whether the request sets {@code name} to null. */
    boolean isNull(String name) {
        return fields.path(name).isNull();
    }

    boolean getBoolean(String name, boolean defaultValue) {
        if (hasField(name) && !fields.path(name).isBoolean()) {
            throw ApiException.ofInvalidParameter(name, "must be true or false");
        }
        return hasField(name) ? fields.path(name).booleanValue() : defaultValue;
    }

    /** Takes a decimal string too, which is how a response gives an ID from 2^53 on. */
    long getTerminalId(String name) {
        return fields.path(name).isTextual()
                ? parseString(name, text -> {
                    if (!DECIMAL.matcher(text).matches() || new BigInteger(text).bitLength() >= Long.SIZE) {
                        throw new IllegalArgumentException("expected an integer from 0 to " + Long.MAX_VALUE);
                    }
                    return Long.valueOf(text);
                })
                : getInteger(name, 0, Long.MAX_VALUE);
    }

    long getInteger(String name, long min, long max) {
        JsonNode value = fields.path(name);
        if (!value.isIntegralNumber() || !value.canConvertToLong() || value.asLong() < min || value.asLong() > max) {
            throw ApiException.ofInvalidParameter(name, "must be an integer from %d to %d".formatted(min, max));
        }
        return value.asLong();
    }

    long getInteger(String name, long min, long max, long defaultValue) {
        return hasField(name) ? getInteger(name, min, max) : defaultValue;
    }

    long getAmount() {
        return getInteger("amount", 1, MAX_EXACT_INTEGER);
    }

    /** Returns a text of the merchant's choice. */
    String getText(String name) {
        return parseString(name, text -> {
            Arguments.requireInRange("its length", text.codePointCount(0, text.length()), 1, MAX_TEXT_LENGTH);
            if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
                throw new IllegalArgumentException("it has an unpaired surrogate");
            }
            return text;
        });
    }

    /** Applies {@code parser}, which rejects a value with an IllegalArgumentException or a DecodeException. */
    <T> T parseString(String name, Function<String, T> parser) {
        JsonNode value = fields.path(name);
        if (!value.isTextual()) {
            throw ApiException.ofInvalidParameter(name, "must be a string");
        }
        try {
            return parser.apply(value.textValue());
        } catch (IllegalArgumentException | DecodeException exception) {
            throw ApiException.ofInvalidParameter(name, "is invalid: " + exception.getMessage());
        }
    }

    /** Returns an empty list if the field is absent. */
    List<String> getOptionalStrings(String name, int maxSize) {
        JsonNode value = fields.path(name);
        List<String> strings = new ArrayList<>();
        value.forEach(element -> strings.add(element.textValue()));
        if (hasField(name) && (!value.isArray() || strings.size() > maxSize || strings.contains(null))) {
            throw ApiException.ofInvalidParameter(name, "must be an array of at most %d strings".formatted(maxSize));
        }
        return strings;
    }

    JsonNode getArray(String name, int maxSize) {
        JsonNode value = fields.path(name);
        if (!value.isArray() || value.isEmpty() || value.size() > maxSize) {
            throw ApiException.ofInvalidParameter(name, "must be an array of 1 to %d objects".formatted(maxSize));
        }
        return value;
    }
}
