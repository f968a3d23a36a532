package org.signonce.runtime.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;

/**
 * Refuses null for a primitive, and a double that is not finite. Jackson's own feature for the former cannot tell null
 * from a missing key, so here it decides only whether a missing key is an error.
 */
final class StrictScalarDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1L;

    private static final class Modifier extends BeanDeserializerModifier {
        private static final long serialVersionUID = 1L;

        @Override
        public JsonDeserializer<?> modifyDeserializer(
                DeserializationConfig config, BeanDescription description, JsonDeserializer<?> deserializer) {
            Class<?> type = description.getBeanClass();
            return type.isPrimitive() || type == Double.class
                    ? new StrictScalarDeserializer(deserializer)
                    : deserializer;
        }
    }

    private StrictScalarDeserializer(JsonDeserializer<?> delegate) {
        super(delegate);
    }

    static SimpleModule createModule() {
        return new SimpleModule(StrictScalarDeserializer.class.getName()).setDeserializerModifier(new Modifier());
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
        return new StrictScalarDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        Object value = super.deserialize(parser, context);
        if (value instanceof Double number && !Double.isFinite(number)) {
            throw JsonMappingException.from(parser, "expected a finite number, got " + number);
        }
        return value;
    }

    @Override
    public Object getNullValue(DeserializationContext context) throws JsonMappingException {
        if (handledType().isPrimitive()) {
            throw JsonMappingException.from(context, "expected a value of type %s, got null".formatted(handledType()));
        }
        return super.getNullValue(context);
    }

    @Override
    public Object getAbsentValue(DeserializationContext context) throws JsonMappingException {
        if (handledType().isPrimitive() && context.isEnabled(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)) {
            throw JsonMappingException.from(context, "a required key is missing");
        }
        return super.getAbsentValue(context);
    }
}
