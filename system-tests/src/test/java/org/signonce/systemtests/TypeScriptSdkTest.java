package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.Processes.runProcess;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Runs the checks of the TypeScript SDK that need no cluster. {@link PackagingTest} pays with it. */
class TypeScriptSdkTest {
    private static final Path SDK = Path.of("..", "sdk", "typescript");

    @BeforeAll
    static void installDependencies() throws Exception {
        runProcess(SDK, "npm", "ci", "--prefer-offline", "--ignore-scripts");
    }

    @Test
    void sourcesAreFormattedAndPassTheLinter() throws Exception {
        assertThat(runProcess(SDK, "npm", "run", "lint")).containsPattern("Checked [1-9]");
    }

    @Test
    void sourcesCompileAndPassTheUnitTests() throws Exception {
        assertThat(runProcess(SDK, "npm", "test"))
                .containsPattern("# pass [1-9]")
                .contains("# fail 0");
    }

    @Test
    void lockFileNamesNoRegistryHost() {
        assertThat(SDK.resolve("package-lock.json")).content().doesNotContain("\"resolved\"");
    }
}
