package org.signonce.runtime.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.introspect.AccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.DefaultAccessorNamingStrategy;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.type.LogicalType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Strict JSON for records. Keys are the snake_case component names; unknown keys, duplicate keys and lossy coercions are
 * errors, and so is null for a number, a boolean or an element. A missing key gives null or zero, except that {@link #read}
 * requires every number and boolean. Hashes, public keys and network IDs are hex strings.
 */
public final class Json {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .withCoercionConfig(
                    LogicalType.Textual,
                    config -> config.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
            .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .addModule(StrictScalarDeserializer.createModule())
            .accessorNaming(new ComponentsOnlyNaming())
            .addModule(createTextModule(Hash.class, Hash::fromHex))
            .addModule(createTextModule(PublicKey.class, PublicKey::fromHex))
            .addModule(createTextModule(NetworkId.class, NetworkId::fromHex))
            .addModule(createTextModule(Path.class, Path::of))
            .build();

    /** The end of a Jackson message that names a mapper feature, which the author of a file cannot enable. */
    private static final Pattern MAPPER_ADVICE =
            Pattern.compile("(: enable `| \\(but (could|might) if | \\(not recognized as one).*");

    /** Keeps derived getters of a record, which could not be read back, out of its JSON form. */
    private static final class ComponentsOnlyNaming extends DefaultAccessorNamingStrategy.Provider {
        private static final long serialVersionUID = 1L;

        @Override
        public AccessorNamingStrategy forRecord(MapperConfig<?> config, AnnotatedClass recordClass) {
            return new DefaultAccessorNamingStrategy.RecordNaming(config, recordClass) {
                @Override
                public @Nullable String findNameForRegularGetter(AnnotatedMethod method, String name) {
                    return _fieldNames.contains(name) ? name : null;
                }

                @Override
                public @Nullable String findNameForIsGetter(AnnotatedMethod method, String name) {
                    return null;
                }
            };
        }
    }

    private Json() {}

    /** Returns the shared mapper, which must not be reconfigured. */
    public static ObjectMapper getMapper() {
        return MAPPER;
    }

    /** Reads a file; a {@link ConfigException} names the file and the offending key. */
    public static <T> T read(Path path, Class<T> type) {
        return convertTree(
                path.toString(),
                parseTree(path.toString(), AtomicFiles.readPublic(path)),
                type,
                MAPPER.reader().with(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES));
    }

    /** Parses {@code text}; a {@link ConfigException} names {@code sourceName} and the offending key. */
    public static <T> T parse(String sourceName, String text, Class<T> type) {
        return convert(sourceName, parseTree(sourceName, text), type);
    }

    /** Returns {@code defaults} with the keys of {@code overrides} replaced. Nested objects merge key by key. */
    public static <T> T applyOverrides(String sourceName, T defaults, JsonNode overrides, Class<T> type) {
        return convert(sourceName, mergeTrees(MAPPER.valueToTree(defaults), overrides), type);
    }

    /** Converts a parsed tree with the same checks as {@link #parse}. */
    public static <T> T convert(String sourceName, JsonNode tree, Class<T> type) {
        return convertTree(sourceName, tree, type, MAPPER.reader());
    }

    private static <T> T convertTree(String sourceName, JsonNode tree, Class<T> type, ObjectReader reader) {
        if (tree.isNull() || tree.isMissingNode()) {
            throw new ConfigException(sourceName + ": expected a JSON value, got nothing", null);
        }
        try {
            return reader.treeToValue(tree, type);
        } catch (JsonProcessingException exception) {
            throw new ConfigException(sourceName + ": " + describeError(exception), exception);
        }
    }

    /** Returns {@code value} as indented JSON. */
    public static String format(Object value) {
        try {
            return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Atomically writes a world-readable file. */
    public static void write(Path path, Object value) {
        AtomicFiles.writePublic(path, format(value) + "\n");
    }

    private static JsonNode parseTree(String sourceName, String text) {
        try {
            return MAPPER.readTree(text);
        } catch (JsonProcessingException exception) {
            String line = exception.getLocation() == null
                    ? ""
                    : ":" + exception.getLocation().getLineNr();
            throw new ConfigException(sourceName + line + ": " + getUserMessage(exception), exception);
        }
    }

    private static JsonNode mergeTrees(JsonNode base, JsonNode overrides) {
        if (!(base instanceof ObjectNode merged) || !overrides.isObject()) {
            return overrides;
        }
        overrides
                .properties()
                .forEach(
                        entry -> merged.set(entry.getKey(), mergeTrees(merged.path(entry.getKey()), entry.getValue())));
        return merged;
    }

    private static String describeError(JsonProcessingException exception) {
        if (!(exception instanceof JsonMappingException mappingException)) {
            return getUserMessage(exception);
        }
        String key = mappingException.getPath().stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(Collectors.joining())
                .replaceFirst("^\\.", "");
        if (exception instanceof UnrecognizedPropertyException unknown) {
            return "unknown key \"%s\"; the known keys are %s"
                    .formatted(
                            key,
                            unknown.getKnownPropertyIds().stream()
                                    .map(String::valueOf)
                                    .sorted()
                                    .toList());
        }
        String location = key.isEmpty() ? "" : "in \"%s\": ".formatted(key);
        if (exception instanceof ValueInstantiationException failure && failure.getCause() != null) {
            return location
                    + (failure.getCause() instanceof NullPointerException
                            ? "a required key is missing; the keys are "
                                    + listKeys(failure.getType().getRawClass())
                            : failure.getCause().getMessage());
        }
        return location + getUserMessage(exception);
    }

    private static String getUserMessage(JsonProcessingException exception) {
        return MAPPER_ADVICE.matcher(exception.getOriginalMessage()).replaceFirst("");
    }

    private static List<String> listKeys(Class<?> type) {
        return !type.isRecord()
                ? List.of()
                : Arrays.stream(type.getRecordComponents())
                        .map(component ->
                                PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(component.getName()))
                        .toList();
    }

    /** Maps {@code type} to a JSON string through its {@code toString} and {@code parser}. */
    private static <T> SimpleModule createTextModule(Class<T> type, Function<String, T> textParser) {
        return new SimpleModule(type.getName())
                .addSerializer(type, ToStringSerializer.instance)
                .addDeserializer(type, new JsonDeserializer<T>() {
                    @Override
                    public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                        String text = parser.getText();
                        if (!parser.hasToken(JsonToken.VALUE_STRING) || text.isEmpty()) {
                            throw JsonMappingException.from(parser, "expected a non-empty string");
                        }
                        try {
                            return textParser.apply(text);
                        } catch (IllegalArgumentException exception) {
                            throw JsonMappingException.from(parser, exception.getMessage());
                        }
                    }
                });
    }
}
