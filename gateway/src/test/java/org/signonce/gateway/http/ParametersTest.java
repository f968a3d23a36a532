package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParametersTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"id\":\"42\",\"rows\":[",
                "{\"rows\":[1,], \"id\" : \"42\"}",
                "{\"id\":42}",
                "[{\"id\":\"\\u00342\"}]"
            })
    void findsAFieldInAnInvalidBody(String body) {
        assertThat(Parameters.findScalarText(body.getBytes(StandardCharsets.UTF_8), "id"))
                .isEqualTo("42");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "{\"id\":", "{\"id\":]", "{\"id\":\"4", "{\"id\":null}", "{\"id\":{}}", "{\"name\":\"id\"}"})
    void findsNoTextInAMissingOrTruncatedField(String body) {
        assertThat(Parameters.findScalarText(body.getBytes(StandardCharsets.UTF_8), "id"))
                .isNull();
    }
}
