package org.signonce.cli.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.cli.CommandOutcome;
import org.signonce.cli.common.CommandExecution;
import org.signonce.cli.common.ExitCode;

class CursorFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"bank, redemptions", "merchant, events"})
    void secondRunIsRefusedWhileTheFirstHoldsTheCursor(String group, String command) throws IOException {
        Path cursorFile = directory.resolve("cursor");
        List<CommandOutcome> outcomes = new ArrayList<>();

        try (var firstRun = new CommandExecution()) {
            firstRun.executeCommand(
                    () -> {
                        lockCursorFile(cursorFile);
                        outcomes.add(CommandOutcome.runCommand(
                                group,
                                command,
                                "--cursor-file",
                                cursorFile,
                                "--network",
                                directory.resolve("missing.json")));
                        return ExitCode.OK;
                    },
                    new PrintWriter(Writer.nullWriter()));
        }

        assertThat(outcomes.getFirst().stderr()).contains("a command with the cursor file cursor is still running");
        assertThat(outcomes.getFirst().exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    }

    private static void lockCursorFile(Path cursorFile) {
        try {
            CommandExecution.lockCursorFile(cursorFile);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
