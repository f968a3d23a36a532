package org.signonce.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.signonce.checker.CheckReport;
import org.signonce.checker.HistoryChecker;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code check} command. */
@Command(name = "check", description = "Check a recorded history against the promises. Needs no running cluster.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class CheckCommand implements Callable<Integer> {
    @Mixin
    private final Output output = new Output();

    @Parameters(paramLabel = "HISTORY_DIR", description = "The history directory inside a bench --run-directory.")
    private Path historyDirectory;

    @Override
    public Integer call() throws IOException {
        output.printProgress("Checking " + historyDirectory);
        CheckReport report = HistoryChecker.check(historyDirectory);
        var text = new StringBuilder();
        report.counts().forEach((name, count) -> text.append("%-40s %d%n".formatted(name, count)));
        report.violations()
                .forEach(violation -> text.append("%s: %s%n".formatted(violation.promise(), violation.message())));
        text.append("%d violations, %d unsettled transfers"
                .formatted(report.violations().size(), report.unsettled()));
        output.printResult(report, text.toString());

        return report.violations().isEmpty() && report.unsettled() == 0 ? ExitCode.OK : ExitCode.VIOLATION;
    }
}
