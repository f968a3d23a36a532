package org.signonce.cli;

import org.signonce.cli.common.Output;
import org.signonce.cluster.SoftwareVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "version", description = "Print the versions of signonce and the JVM.")
final class VersionCommand implements Runnable {
    private record Versions(String version, String javaVersion) {}

    @Mixin
    private final Output output = new Output();

    @Override
    public void run() {
        var versions = new Versions(SoftwareVersion.CURRENT, Runtime.version().toString());
        output.printResult(versions, "signonce %s (Java %s)".formatted(versions.version(), versions.javaVersion()));
    }
}
