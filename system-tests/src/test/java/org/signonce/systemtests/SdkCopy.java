package org.signonce.systemtests;

import static org.signonce.systemtests.Processes.runProcess;

import java.nio.file.Files;
import java.nio.file.Path;

/** Builds the TypeScript SDK outside the checkout, whose own build {@link TypeScriptSdkTest} may replace at any time. */
final class SdkCopy {
    private SdkCopy() {}

    /** Returns {@code directory}, which then holds the sources, the dependencies and the compiled files. */
    static Path buildIn(Path directory) throws Exception {
        Path archive = Files.createDirectories(directory).toAbsolutePath().resolve("sources.tar");
        runProcess(
                Path.of("../sdk/typescript"),
                "tar",
                "--create",
                "--exclude=node_modules",
                "--exclude=target",
                "--file",
                archive,
                ".");
        runProcess(directory, "tar", "--extract", "--file", archive);
        runProcess(directory, "npm", "ci", "--prefer-offline");
        return directory;
    }
}
