package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.cluster.SoftwareVersion;

/** Every copy of the version equals that of {@code pom.xml}. {@link ClusterLifeCycleTest} checks what nodes report. */
class VersionTest {
    private static final String VERSION_REFERENCE =
            "(?:signonce-[\\w-]+</artifactId>\\s*<version>|\"@signonce/sdk\",\\s*\"version\": \"|signonce-(?:sdk-)?)(\\d+\\.\\d+\\.\\d+)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pom.xml",
                "examples/java/pom.xml",
                "package.json",
                "sdk/typescript/package.json",
                "sdk/typescript/package-lock.json",
                "docs/java-sdk.md",
                "docs/typescript-sdk.md",
                "docs/operator-guide.md"
            })
    void fileNamesTheCurrentVersion(String path) throws IOException {
        assertThat(findMatches(VERSION_REFERENCE, path)).containsOnly(SoftwareVersion.CURRENT);
    }

    @Test
    void commandPrintsTheCurrentVersion() {
        assertThat(CommandResult.runCommand("version").requireSuccess().stdout())
                .startsWith("signonce " + SoftwareVersion.CURRENT + " ");
    }

    @Test
    void changelogHasTheCurrentAndThePreviousVersion() throws IOException {
        assertThat(findMatches("(?m)^## (\\S+)", "CHANGELOG.md"))
                .doesNotHaveDuplicates()
                .startsWith(SoftwareVersion.CURRENT, PublishedVersion.PREVIOUS.version());
    }

    private static List<String> findMatches(String regex, String path) throws IOException {
        return Pattern.compile(regex)
                .matcher(Files.readString(Path.of("..", path)))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
