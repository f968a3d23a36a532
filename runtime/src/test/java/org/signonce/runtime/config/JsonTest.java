package org.signonce.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

    record Scalars(
            int count,
            double ratio,
            boolean isOn,
            String name,
            Path file,
            List<Integer> sizes,
            Map<String, Integer> limits) {}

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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"count": null}           | count
            {"count": 4294967297}     | count
            {"count": ""}             | count
            {"ratio": null}           | ratio
            {"ratio": "NaN"}          | ratio
            {"ratio": 1e999}          | ratio
            {"is_on": null}           | is_on
            {"is_on": 1}              | is_on
            {"name": 1.10}            | name
            {"name": 7}               | name
            {"name": true}            | name
            {"file": 7}               | file
            {"file": ""}              | file
            {"sizes": [1, null]}      | sizes[1]
            {"limits": {"a": null}}   | limits
            """)
    void shouldRefuseAValueOfAnotherType(String text, String expectedKey) {
        assertThatThrownBy(() -> Json.parse("node.json", text, Scalars.class))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith("node.json: in \"" + expectedKey)
                .hasMessageNotContaining("enable");
    }

    @Test
    void shouldRequireEveryNumberOfAFileButNotOfParsedText(@TempDir Path directory) throws Exception {
        String text = "{\"is_strict\": true}";
        Path file = Files.writeString(directory.resolve("limits.json"), text);

        assertThat(Json.parse("text", text, Limits.class)).isEqualTo(new Limits(0, true));
        assertThatThrownBy(() -> Json.read(file, Limits.class))
                .isInstanceOf(ConfigException.class)
                .hasMessageEndingWith("in \"max_count\": a required key is missing");
    }
}
