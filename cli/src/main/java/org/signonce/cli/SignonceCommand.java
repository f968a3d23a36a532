package org.signonce.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.bank.BankCommand;
import org.signonce.cli.cluster.AccessCommand;
import org.signonce.cli.cluster.AccountCommand;
import org.signonce.cli.cluster.AcquirerCommand;
import org.signonce.cli.cluster.ArchiveCommand;
import org.signonce.cli.cluster.BondCommand;
import org.signonce.cli.cluster.CertificateCommand;
import org.signonce.cli.cluster.ClusterCommand;
import org.signonce.cli.cluster.CommitteeCommand;
import org.signonce.cli.cluster.ConsoleCommand;
import org.signonce.cli.cluster.KeysCommand;
import org.signonce.cli.cluster.MinterCommand;
import org.signonce.cli.cluster.NodeCommand;
import org.signonce.cli.cluster.OperatorCommand;
import org.signonce.cli.cluster.OwnerCommand;
import org.signonce.cli.cluster.PolicyCommand;
import org.signonce.cli.cluster.ProcessCommands;
import org.signonce.cli.cluster.ShardCommand;
import org.signonce.cli.common.CommandExecution;
import org.signonce.cli.common.ErrorReporter;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.PassphraseInput;
import org.signonce.cli.demo.DemoCommand;
import org.signonce.cli.evidence.EvidenceCommand;
import org.signonce.cli.gate.GateCommand;
import org.signonce.cli.merchant.MerchantCommand;
import org.signonce.cli.wallet.WalletCommand;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.FileNames;
import org.signonce.runtime.config.KeyReader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root command. */
@Command(
        name = "signonce",
        description = "A payment network in which k of n guarantors make a transfer safe to accept.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            DemoCommand.class,
            WalletCommand.class,
            MerchantCommand.class,
            GateCommand.class,
            AcquirerCommand.class,
            EvidenceCommand.class,
            ClusterCommand.class,
            ConsoleCommand.class,
            ProcessCommands.Init.class,
            ProcessCommands.Start.class,
            ShardCommand.class,
            NodeCommand.class,
            CertificateCommand.class,
            KeysCommand.class,
            OperatorCommand.class,
            CommitteeCommand.class,
            AccountCommand.class,
            MinterCommand.class,
            BankCommand.class,
            OwnerCommand.class,
            BondCommand.class,
            PolicyCommand.class,
            AccessCommand.class,
            ArchiveCommand.class,
            VersionCommand.class,
        },
        footer = {
            "%n'signonce bench' runs a workload, and 'signonce check' checks a recorded history.",
            "In a source checkout, 'signonce test' runs the format check, the linters and every test."
        },
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:success",
            "1:unexpected error",
            "2:invalid argument or input file",
            "3:unreachable, not ready or timed out",
            "4:refused by the network",
            "5:a check found a violation"
        })
public final class SignonceCommand {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Print this help.")
    boolean helpRequested;

    @Option(
            names = PassphraseInput.OPTION_NAME,
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description =
                    "Its first line is the passphrase of an encrypted key. Default: SIGNONCE_PASSPHRASE_FILE, SIGNONCE_PASSPHRASE, or a prompt.")
    @Nullable
    List<Path> passphraseFiles;

    /** Returns the parser with the shared error handling. Tests set its output writers and call {@code execute}. */
    public static CommandLine createCommandLine(Object... extraSubcommands) {
        var errorReporter = new ErrorReporter();
        var commandLine = new CommandLine(new SignonceCommand());
        for (Object subcommand : extraSubcommands) {
            commandLine.addSubcommand(subcommand);
        }
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(110)
                .setExpandAtFiles(false)
                .registerConverter(Path.class, SignonceCommand::convertPath)
                // Unlike picocli's default writer, this one reports the write errors of System.out.
                .setOut(new PrintWriter(System.out, true, System.out.charset()))
                .setExecutionStrategy(parseResult -> executeCommand(parseResult, /* ownsProcess= */ false))
                .setExecutionExceptionHandler(errorReporter)
                .setParameterExceptionHandler(errorReporter);
    }

    private static Path convertPath(String text) {
        try {
            return FileNames.parsePath(text);
        } catch (ConfigException exception) {
            throw new CommandLine.TypeConversionException(exception.getMessage());
        }
    }

    /** Most commands have a default path under the working directory, so none runs in one that was not decoded. */
    private static int executeCommand(CommandLine.ParseResult parseResult, boolean ownsProcess) {
        CommandLine commandLine = parseResult.commandSpec().commandLine();
        try (var run = new CommandExecution()) {
            FileNames.requireDecodedWorkingDirectory();
            var keyReader = new KeyReader(PassphraseInput.ofCommand(parseResult.commandSpec()));
            int exitCode = keyReader.callAsCurrent(() ->
                    run.executeCommand(() -> new CommandLine.RunLast().execute(parseResult), commandLine.getErr()));
            if (ownsProcess && run.hasCompletedOperation()) {
                exitAfterDeletion(run);
            }
            run.deleteCompletedFiles();
            return exitCode;
        } catch (ConfigException | IOException exception) {
            throw new CommandLine.ExecutionException(commandLine, exception.getMessage(), exception);
        }
    }

    /** Deletes in a shutdown hook, so that SIGINT and SIGTERM either leave the retry record or cannot change the exit code. */
    private static void exitAfterDeletion(CommandExecution run) {
        Runtime runtime = Runtime.getRuntime();
        runtime.addShutdownHook(new Thread(() -> {
            try {
                run.deleteCompletedFiles();
                runtime.halt(ExitCode.OK);
            } catch (IOException exception) {
                System.err.println("error: cannot delete the command's retry record: " + exception);
                runtime.halt(ExitCode.ERROR);
            }
        }));
        System.exit(ExitCode.ERROR);
    }

    public static void main(String[] arguments) {
        System.exit(createCommandLine()
                .setExecutionStrategy(parseResult -> executeCommand(parseResult, /* ownsProcess= */ true))
                .execute(arguments.length == 0 ? new String[] {"--help"} : arguments));
    }
}
