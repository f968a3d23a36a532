package org.signonce.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.runtime.rpc.Endpoint;

class JsonTest {
    record Limits(int maxCount, boolean isStrict) {
        Limits {
            if (maxCount < 0) {
                throw new IllegalArgumentException("max_count is negative");
            }
        }

        public int getDerivedValue() {
            return maxCount + 1;
        }
    }

    record Config(Limits limits, List<Endpoint> peers, Path dataDirectory) {
        Config {
            peers = List.copyOf(peers);
        }
    }

    private static final Config DEFAULTS =
            new Config(new Limits(3, true), List.of(Endpoint.parse("a@host:1")), Path.of("data"));

    @Test
    void shouldWriteOnlyComponentsAndReadThemBack() {
        String text = Json.format(DEFAULTS);
        assertThat(text.replaceAll("\\s", "")).isEqualTo("""
                {"limits":{"max_count":3,"is_strict":true},"peers":["a@host:1"],"data_directory":"data"}""");
        assertThat(Json.parse("file", text, Config.class)).isEqualTo(DEFAULTS);
    }

    @Test
    void shouldMergeNestedOverridesIntoDefaults() throws Exception {
        Config config = Json.applyOverrides(
                "file", DEFAULTS, Json.getMapper().readTree("{\"limits\": {\"max_count\": 9}}"), Config.class);
        assertThat(config).isEqualTo(new Config(new Limits(9, true), DEFAULTS.peers(), Path.of("data")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"peers": [], "limits": {"max_cuont": 1}}  | unknown key "limits.max_cuont"
            {"peers": [], "limits": {"max_count": -1}} | in "limits": max_count is negative
            {"peers": [], "limits": {"max_count": 1.5}}| limits.max_count
            {"peers": [], "limits": {"max_count": "1"}}| limits.max_count
            {"peers": ["host:1"]}                      | in "peers[0]": endpoint must be
            {"peers": [], "peers": []}                 | Duplicate field
            {"peers": []} {}                           | Trailing token
            {}                                         | a required key is missing
            {"peers": NaN}                             | Non-standard token 'NaN'
            null                                       | expected a JSON value
            """)
    void shouldNameWhatIsInvalid(String text, String expectedMessage) {
        assertThatThrownBy(() -> Json.parse("node.json", text, Config.class))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith("node.json")
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("enable");
    }
}
