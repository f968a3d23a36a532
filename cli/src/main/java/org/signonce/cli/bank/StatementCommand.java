package org.signonce.cli.bank;

import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.OutputFile;
import org.signonce.client.Bank;
import org.signonce.client.bank.StatementReader;
import org.signonce.client.bank.SupplyStatement;
import org.signonce.protocol.Arguments;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "statement", description = "Reconcile one day's issued, redeemed and outstanding money.")
final class StatementCommand implements Callable<Integer> {
    @Mixin
    private final BankOptions options = new BankOptions();

    @Option(names = "--date", paramLabel = "DATE", description = "The day, such as 2027-01-31. Default: today, so far.")
    private @Nullable String dateText;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "Of the day, such as Europe/Berlin. Default: UTC.")
    private String zoneText = "UTC";

    @Option(
            names = "--write",
            paramLabel = "FILE",
            description =
                    "Also write the statement with every mint and redemption. The name must end in .csv or .json.")
    private @Nullable Path file;

    @Override
    public Integer call() throws IOException {
        ZoneId zone = parseOption("--time-zone", "a name such as Europe/Berlin", zoneText, ZoneId::of);
        LocalDate date = dateText == null
                ? LocalDate.now(zone)
                : parseOption("--date", "a day such as 2027-01-31", dateText, StatementCommand::parseDate);
        String name = file == null ? "" : file.toString().toLowerCase(Locale.ROOT);
        if (file != null) {
            if (!name.endsWith(".csv") && !name.endsWith(".json")) {
                throw new IllegalArgumentException("--write must end in .csv or .json, got " + file);
            }
            OutputFile.BANK_STATEMENT.requireReplaceable(file);
        }
        var format = new StatementFormat(options.network.readNetwork().parameters(), date, zone);
        SupplyStatement statement;
        try (Bank bank = options.connect()) {
            StatementReader reader = bank.openStatement(date, zone);
            statement = file == null
                    ? reader.readChanges(_ -> {})
                    : BankFile.writeAtomically(
                            file,
                            writer -> name.endsWith(".csv")
                                    ? format.writeCsv(reader, writer)
                                    : format.writeJson(reader, writer));
        }
        options.output.printResult(format.createSummary(statement), format.formatText(statement));
        if (statement.getDifference() != 0) {
            throw new CommandException(
                    ExitCode.VIOLATION,
                    "value_not_conserved",
                    "the signed batches and the listed changes differ by " + statement.getDifference());
        }
        return ExitCode.OK;
    }

    private static LocalDate parseDate(String text) {
        LocalDate date = LocalDate.parse(text);
        Arguments.requireInRange("the year of --date", date.getYear(), 1970, 9999);
        return date;
    }

    private static <T> T parseOption(String option, String expected, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (DateTimeException exception) {
            throw new IllegalArgumentException("%s must be %s, got '%s'".formatted(option, expected, text), exception);
        }
    }
}
