package org.signonce.cli.bank;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.signonce.cli.common.AmountFile;
import org.signonce.protocol.CsvText;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;

/** Reads an {@link AmountFile} with the columns {@code reference}, {@code account} and {@code amount}. */
final class MintFile {
    /** What a spreadsheet makes of a long number. It would be a new reference for a transfer that may be minted. */
    private static final Pattern ROUNDED_NUMBER =
            Pattern.compile("[0-9]([.,][0-9]+E[-+]?|E[-+])[0-9]+", Pattern.CASE_INSENSITIVE);

    record Entry(int rowNumber, Operation.Mint mint) {}

    private MintFile() {}

    /** Returns the mints in the order of the file, which may have none. Equal rows are repeated notifications. */
    static List<Entry> readMints(Path file, Function<String, PublicKey> keyParser) throws IOException {
        List<Entry> entries = new ArrayList<>();
        Map<BankReference, Entry> firstEntries = new HashMap<>();
        AmountFile.read(file, List.of("reference", "account", "amount")).visitRows(row -> {
            var mint = new Operation.Mint(
                    parseReference(row.getCell("reference")),
                    keyParser.apply(row.getCell("account")),
                    row.parseAmount());
            entries.add(new Entry(row.number(), mint));
            Entry first = firstEntries.putIfAbsent(mint.reference(), entries.getLast());
            if (first != null && !first.mint().equals(mint)) {
                throw new IllegalArgumentException("row %d has the reference '%s' too, with another account or amount"
                        .formatted(first.rowNumber(), mint.reference()));
            }
        });
        return entries;
    }

    private static BankReference parseReference(String cell) {
        if (ROUNDED_NUMBER.matcher(cell).matches()) {
            throw new IllegalArgumentException(
                    "a spreadsheet has rounded the reference to '%s'; use the bank's own file, or import the column as text"
                            .formatted(cell));
        }
        if (cell.startsWith("=\"") && cell.endsWith("\"")) {
            throw new IllegalArgumentException(
                    "the reference %s is a spreadsheet formula; keep only the text inside its quotation marks"
                            .formatted(cell));
        }
        return new BankReference(CsvText.unescapeText(cell));
    }
}
