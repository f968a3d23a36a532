package org.signonce.cli.merchant;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.OutputFile;
import org.signonce.client.api.ApiClient;
import org.signonce.runtime.config.AtomicFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "report", description = "Write every confirmed credit and debit of a period to a CSV file.")
@SuppressWarnings("NullAway.Init") // picocli injects the required option.
final class ReportCommand extends ApiCommand {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final Pattern ROW_START = Pattern.compile("\n\"[a-z_]+\",[0-9]+,\"([0-9TZ:.-]+)\"");
    /** A merchant's text cannot match, because its quotes are doubled. */
    private static final Pattern LAST_ROW = Pattern.compile("\n\"opening_balance\",[^\n]*\n\\z");

    private static final int MAX_LAST_ROW_LENGTH = 256;

    @Mixin
    private final DateOptions dates = new DateOptions();

    @Option(
            names = "--write",
            required = true,
            paramLabel = "FILE",
            description = "Appears only once the report is complete.")
    private Path file;

    @Override
    void execute() throws IOException, InterruptedException {
        if (Files.isDirectory(file)) {
            throw new IllegalArgumentException("--write must name a file, got the directory " + file);
        }
        OutputFile.REPORT.requireReplaceable(file);
        AtomicFiles.createDirectories(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
        Path partialFile = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".partial");
        try (ApiClient client = openClient();
                InputStream report = client.openResponse("/v1/settlement/report" + dates.formatQuery(), null)) {
            try (OutputStream target = Files.newOutputStream(partialFile)) {
                copyReport(report, target);
            }
            AtomicFiles.syncPath(partialFile);
            Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partialFile);
        }
        output.printResult(Map.of("file", file.toString(), "bytes", Files.size(file)), "Wrote " + file);
    }

    void copyReport(InputStream report, OutputStream target) throws IOException {
        long progressNanos = System.nanoTime();
        long byteCount = 0;
        var tail = new StringBuilder();
        for (byte[] chunk = readChunk(report); chunk.length > 0; chunk = readChunk(report)) {
            target.write(chunk);
            byteCount += chunk.length;
            tail.append(new String(chunk, StandardCharsets.ISO_8859_1));
            tail.delete(0, Math.max(0, tail.length() - MAX_LAST_ROW_LENGTH));
            if (System.nanoTime() - progressNanos > PROGRESS_INTERVAL.toNanos()) {
                progressNanos = System.nanoTime();
                Matcher row = ROW_START.matcher(new String(chunk, StandardCharsets.UTF_8));
                output.printProgress(
                        "Read %d MB%s".formatted(byteCount / 1_000_000, row.find() ? ", back to " + row.group(1) : ""));
            }
        }
        // Behind a proxy that speaks HTTP/1.0, a body that was cut off ends without an error.
        if (!LAST_ROW.matcher(tail).find()) {
            throw describeInterruption("the last row is missing");
        }
    }

    private static byte[] readChunk(InputStream report) {
        try {
            return report.readNBytes(1 << 16);
        } catch (IOException exception) {
            throw describeInterruption(exception.toString());
        }
    }

    private static CommandException describeInterruption(String cause) {
        return new CommandException(
                ExitCode.UNAVAILABLE,
                "unavailable",
                "the download was interrupted (%s); repeat this command".formatted(cause));
    }
}
