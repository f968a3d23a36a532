package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.ledger.history.ArchiveReport;
import org.signonce.runtime.production.LocalDisk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Works on the files of a ledger's archive, without a running node. */
@Command(
        name = "archive",
        description = "Check the ledger's archived history.",
        subcommands = ArchiveCommand.Verify.class)
public final class ArchiveCommand {
    private ArchiveCommand() {}

    @Command(
            name = "verify",
            description = "Verify every checksum in an archive directory, and that its files have no gap.")
    static final class Verify implements Callable<Integer> {
        @Parameters(paramLabel = "DIRECTORY", description = "A ledger node's archive_directory, or a copy of it.")
        private Path directory = Path.of("");

        @Mixin
        private final Output output = new Output();

        @Override
        public Integer call() throws IOException {
            if (!Files.isDirectory(directory)) {
                throw new IllegalArgumentException(directory + " is not a directory");
            }
            try (LocalDisk archive = LocalDisk.openUnlocked(directory)) {
                ArchiveReport report = ArchiveReport.verify(archive);
                if (report.fileCount() == 0) {
                    throw new IllegalArgumentException(directory + " holds no archived history");
                }
                boolean isIntact = report.problems().isEmpty();
                output.printResult(
                        report,
                        isIntact
                                ? "Verified %d files with %d bytes"
                                        .formatted(report.fileCount(), report.verifiedBytes())
                                : String.join("\n", report.problems()));
                return isIntact ? ExitCode.OK : ExitCode.VIOLATION;
            }
        }
    }
}
