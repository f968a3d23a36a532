package org.signonce.cli.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.signonce.client.api.ApiCallException;
import org.signonce.client.wallet.WalletException;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.PassphraseException;
import org.signonce.runtime.production.ListenException;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.storage.DirectoryLockedException;
import org.signonce.runtime.storage.StorageException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a command's exception into one message on stderr and an exit code. */
public final class ErrorReporter
        implements CommandLine.IExecutionExceptionHandler, CommandLine.IParameterExceptionHandler {
    private static final String INTERNAL_ERROR = "internal_error";

    private record ErrorObject(String code, String message, boolean retryable) {}

    @Override
    public int handleExecutionException(Exception exception, CommandLine commandLine, ParseResult parseResult) {
        CommandException failure = classifyFailure(exception);
        printFailure(failure, commandLine, isJsonRequested(parseResult.originalArgs()));
        if (failure.getCode().equals(INTERNAL_ERROR) || System.getenv("SIGNONCE_DEBUG") != null) {
            exception.printStackTrace(commandLine.getErr());
        }
        return failure.getExitCode();
    }

    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine commandLine = exception.getCommandLine();
        boolean json = isJsonRequested(List.of(arguments));
        // picocli starts the messages of argument groups with a prefix of its own.
        String message = String.valueOf(exception.getMessage()).replaceFirst("^Error: ", "");
        printFailure(new CommandException(ExitCode.USAGE, "invalid_argument", message), commandLine, json);
        if (!json) {
            if (!commandLine.getSubcommands().isEmpty()) {
                commandLine
                        .getErr()
                        .println("Commands: "
                                + String.join(", ", commandLine.getSubcommands().keySet()));
            }
            UnmatchedArgumentException.printSuggestions(exception, commandLine.getErr());
            commandLine
                    .getErr()
                    .printf(
                            "Run '%s --help' for usage.%n",
                            commandLine.getCommandSpec().qualifiedName());
        }
        return ExitCode.USAGE;
    }

    static CommandException classifyFailure(Throwable exception) {
        Throwable cause = exception.getCause();
        boolean isWrapper = exception instanceof UncheckedIOException
                || exception instanceof ExecutionException
                || exception instanceof CompletionException;
        if (isWrapper && cause != null) {
            return classifyFailure(cause);
        }
        return switch (exception) {
            case CommandException expected -> expected;
            case NoSuchFileException missing ->
                new CommandException(ExitCode.USAGE, "file_not_found", "file not found: " + missing.getMessage());
            case FileAlreadyExistsException existing ->
                new CommandException(ExitCode.USAGE, "file_exists", "already exists: " + existing.getMessage());
            case PassphraseException passphrase ->
                createFailure(
                        ExitCode.USAGE, passphrase.isMissing() ? "passphrase_required" : "wrong_passphrase", exception);
            case IllegalArgumentException _, ConfigException _ ->
                createFailure(ExitCode.USAGE, "invalid_argument", exception);
            case CallFailedException call ->
                createFailure(
                        call.getCode().isRetryable() ? ExitCode.UNAVAILABLE : ExitCode.REFUSED,
                        call.getCode().name().toLowerCase(Locale.ROOT),
                        call);
            case ApiCallException call ->
                createFailure(
                        switch (call.getKind()) {
                            case INVALID -> ExitCode.USAGE;
                            case REFUSED -> ExitCode.REFUSED;
                            case RETRYABLE -> ExitCode.UNAVAILABLE;
                        },
                        call.getCode(),
                        call);
            case WalletException refusal ->
                createFailure(
                        refusal.getCode() == WalletException.Code.NO_COMMITTEE
                                ? ExitCode.UNAVAILABLE
                                : ExitCode.REFUSED,
                        refusal.getCode().name().toLowerCase(Locale.ROOT),
                        refusal);
            case ListenException _ -> createFailure(ExitCode.UNAVAILABLE, "address_unavailable", exception);
            case DirectoryLockedException _ -> createFailure(ExitCode.UNAVAILABLE, "directory_locked", exception);
            case TimeoutException _ -> createFailure(ExitCode.UNAVAILABLE, "timeout", exception);
            case ConnectException _ -> createFailure(ExitCode.UNAVAILABLE, "unavailable", exception);
            case IOException _, StorageException _ -> createFailure(ExitCode.ERROR, "io_error", exception);
            case IllegalStateException _ -> createFailure(ExitCode.ERROR, "invalid_state", exception);
            default -> new CommandException(ExitCode.ERROR, INTERNAL_ERROR, exception.toString());
        };
    }

    private static CommandException createFailure(int exitCode, String code, Throwable exception) {
        return new CommandException(
                exitCode, code, Objects.requireNonNullElseGet(exception.getMessage(), exception::toString));
    }

    private static void printFailure(CommandException failure, CommandLine commandLine, boolean json) {
        String message = String.valueOf(failure.getMessage());
        var error = new ErrorObject(failure.getCode(), message, failure.getExitCode() == ExitCode.UNAVAILABLE);
        commandLine.getErr().println(json ? Output.formatJson(Map.of("error", error)) : "error: " + message);
        commandLine.getErr().flush();
    }

    /** Reads the raw arguments, because parsing may have failed before it reached the option. */
    private static boolean isJsonRequested(List<String> arguments) {
        return String.join("\0", arguments).matches("(?is)(.*\0)?(-o|" + Output.OPTION_NAME + ")[\0=]json(\0.*)?");
    }
}
