package org.signonce.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.cli.CommandOutcome;
import org.signonce.cli.SignonceCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

class RetryRecordTest {
    @TempDir
    Path directory;

    private final List<Long> nonces = new ArrayList<>();

    @Command(name = "example")
    private final class ExampleCommand implements Callable<Integer> {
        @Mixin
        final Output output = new Output();

        @Spec
        CommandSpec specification;

        Consumer<RetryRecord> effect = _ -> {};
        Runnable cleanUp = () -> {};

        @Override
        public Integer call() throws IOException {
            RetryRecord.runOnce(directory, List.of("example"), output, retry -> {
                nonces.add(retry.getNonce());
                effect.accept(retry);
                output.printResult("done", "done");
            });
            cleanUp.run();
            return ExitCode.OK;
        }

        CommandOutcome runCommand() {
            return CommandOutcome.runCommandLine(SignonceCommand.createCommandLine(this), "example");
        }
    }

    @Test
    void runAfterAnUnwritableResultIsTheSameOperationAndTheNextIsNew() {
        var command = new ExampleCommand();
        command.effect = _ -> command.specification.commandLine().getOut().close();
        assertThat(command.runCommand().exitCode()).isEqualTo(ExitCode.ERROR);

        new ExampleCommand().runCommand().requireSuccess();
        new ExampleCommand().runCommand().requireSuccess();

        assertThat(nonces.get(1)).isEqualTo(nonces.get(0)).isNotEqualTo(nonces.get(2));
    }

    @Test
    void equalCommandIsRefusedUntilTheFirstHasEnded() {
        List<CommandOutcome> outcomes = new ArrayList<>();
        var command = new ExampleCommand();
        command.cleanUp = () -> outcomes.add(new ExampleCommand().runCommand());
        command.effect = _ -> command.cleanUp.run();

        command.runCommand().requireSuccess();

        assertThat(outcomes).map(CommandOutcome::exitCode).containsExactly(ExitCode.UNAVAILABLE, ExitCode.UNAVAILABLE);
        assertThat(nonces).hasSize(1);
    }

    @Test
    void failureAfterTheWrittenResultIsASuccess() {
        var command = new ExampleCommand();
        command.cleanUp = () -> {
            throw new IllegalStateException("the disk is full");
        };

        assertThat(command.runCommand().requireSuccess().stderr()).contains("warning", "the disk is full");
        new ExampleCommand().runCommand().requireSuccess();

        assertThat(nonces).hasSize(2).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({
        "4, insufficient_funds, false, 2",
        "4, failed_precondition, true, 1",
        "4, unauthorized, false, 1",
        "2, invalid_argument, false, 1"
    })
    void onlyARefusalOfTheWholeOperationEndsIt(int exitCode, String code, boolean isHalfDone, int expectedNonceCount) {
        var first = new ExampleCommand();
        first.effect = _ -> {
            throw new CommandException(ExitCode.UNAVAILABLE, "timeout", "timeout");
        };
        first.runCommand();
        var second = new ExampleCommand();
        second.effect = retry -> {
            if (isHalfDone) {
                retry.markHalfDone();
            }
            throw new CommandException(exitCode, code, code);
        };
        assertThat(second.runCommand().exitCode()).isEqualTo(exitCode);

        new ExampleCommand().runCommand().requireSuccess();

        assertThat(Set.copyOf(nonces)).hasSize(expectedNonceCount);
    }

    @Test
    void resumesARecordOfVersion030() throws IOException {
        Path file = Files.writeString(
                directory.resolve(".retry-v1-494bbb31-bb80-3970-92ee-c9dfde4c6783.json"), "{\n  \"nonce\" : 42\n}\n");

        new ExampleCommand().runCommand().requireSuccess();

        assertThat(nonces).containsExactly(42L);
        assertThat(file).doesNotExist();
    }
}
