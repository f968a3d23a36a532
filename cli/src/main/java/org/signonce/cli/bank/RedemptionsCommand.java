package org.signonce.cli.bank;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandExecution;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Bank;
import org.signonce.client.bank.RedemptionPage;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.CsvText;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.runtime.config.AtomicFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "redemptions", description = "List the confirmed redemptions, to pay them out.")
final class RedemptionsCommand implements Callable<Integer> {
    @Mixin
    private final BankOptions options = new BankOptions();

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "Continue after the redemptions that earlier runs with this file listed.")
    private @Nullable Path cursorFile;

    @Option(names = "--write", paramLabel = "FILE", description = "Write them to this new CSV file instead.")
    private @Nullable Path file;

    private long redemptionCount;
    private BigInteger totalAmount = BigInteger.ZERO;

    @Override
    public Integer call() throws IOException {
        if (file != null && Files.exists(file)) {
            throw new FileAlreadyExistsException(
                    file.toString(), null, "it may list redemptions that are not paid out yet; choose another name");
        }
        String cursor = "";
        if (cursorFile != null) {
            if (file != null
                    && file.toAbsolutePath()
                            .normalize()
                            .equals(cursorFile.toAbsolutePath().normalize())) {
                throw new IllegalArgumentException("--write and --cursor-file must differ, got " + file);
            }
            KeyFiles.requireNoSecret(cursorFile);
            CommandExecution.lockCursorFile(cursorFile);
            cursor = Files.exists(cursorFile) ? readCursor(cursorFile) : "";
        }
        NetworkParameters parameters = options.network.readNetwork().parameters();
        try (Bank bank = options.connect()) {
            String nextCursor = file == null
                    ? readPages(bank, parameters, cursor, this::printPage)
                    : writeFile(bank, parameters, cursor, file);
            if (cursorFile != null) {
                AtomicFiles.writePublic(cursorFile, nextCursor + "\n");
            }
        }
        String total = "%s redemption(s) of %s in all".formatted(redemptionCount, totalAmount);
        if (file == null) {
            options.output.printProgress(total);
        } else {
            options.output.printResult(
                    Map.of("file", file.toString(), "count", redemptionCount, "amount", totalAmount),
                    "Wrote %s to %s".formatted(total, file));
        }
        return ExitCode.OK;
    }

    private static String readCursor(Path path) {
        String cursor = AtomicFiles.readPublic(path).strip();
        if (cursor.isEmpty()) {
            throw new IllegalArgumentException(path
                    + " is empty; restore it, or delete it to list all redemptions, including those that are paid out");
        }
        return cursor;
    }

    private String writeFile(Bank bank, NetworkParameters parameters, String cursor, Path path) throws IOException {
        return BankFile.writeAtomically(path, writer -> {
            BankFile.writeRow(writer, "id", "height", "ledger_time", "account", "reference", "amount");
            return readPages(
                    bank,
                    parameters,
                    cursor,
                    page -> page.forEach(view -> BankFile.writeRow(
                            writer,
                            view.id().toString(),
                            view.height(),
                            view.ledgerTime(),
                            view.account().toString(),
                            CsvText.escapeText(view.reference()),
                            view.amount())));
        });
    }

    /** Returns the cursor after the last page. */
    private String readPages(
            Bank bank, NetworkParameters parameters, String firstCursor, Consumer<List<ChangeView>> consumer) {
        RedemptionPage page = new RedemptionPage(List.of(), firstCursor, /* hasMore= */ true);
        while (page.hasMore()) {
            page = bank.readRedemptions(page.nextCursor());
            consumer.accept(page.redemptions().stream()
                    .map(change -> ChangeView.of(parameters, change))
                    .toList());
            for (SupplyChange change : page.redemptions()) {
                redemptionCount++;
                totalAmount = totalAmount.add(BigInteger.valueOf(change.amount()));
            }
        }
        return page.nextCursor();
    }

    private void printPage(List<ChangeView> page) {
        if (options.output.isJson()) {
            page.forEach(view -> options.output.printResult(view, ""));
        } else if (!page.isEmpty()) {
            String table = ChangeView.formatTable(page);
            options.output.printResult(page, redemptionCount == 0 ? table : table.substring(table.indexOf('\n') + 1));
        }
    }
}
