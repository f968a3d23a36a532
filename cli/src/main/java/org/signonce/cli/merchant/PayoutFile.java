package org.signonce.cli.merchant;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.signonce.protocol.api.gateway.PayoutTransfers;
import org.signonce.protocol.crypto.PublicKey;

/** Reads a CSV file with the columns {@code recipient} and {@code amount}. It ignores other columns, empty rows and a title. */
final class PayoutFile {

    /** Half of a key, so that a mistyped one matches too. */
    private static final Pattern KEY_FRAGMENT = Pattern.compile("\\p{XDigit}{31}");

    private PayoutFile() {}

    /** Returns the amounts in the order of the file. */
    static Map<PublicKey, Long> readAmounts(Path file, Function<String, PublicKey> keyParser) throws IOException {
        CsvTable table = CsvTable.read(
                file,
                "the header row 'recipient,amount'",
                row -> Stream.of("recipient", "amount")
                        .allMatch(name -> row.stream().anyMatch(name::equalsIgnoreCase)));
        List<String> header = table.getHeader().stream()
                .map(cell -> cell.toLowerCase(Locale.ROOT))
                .toList();
        requireUnambiguousLayout(table, header);
        return parseAmounts(table, header, keyParser);
    }

    /** Refuses a file in which a recipient or an amount may stand anywhere but in its one column below the header. */
    private static void requireUnambiguousLayout(CsvTable table, List<String> header) {
        List<List<String>> rows = table.rows();
        int headerIndex = table.headerIndex();
        for (int index = 0; index < headerIndex; index++) {
            List<String> cells =
                    rows.get(index).stream().filter(cell -> !cell.isEmpty()).toList();
            if (cells.size() > 1 || cells.stream().anyMatch(KEY_FRAGMENT.asPredicate())) {
                throw table.createRowError(
                        index,
                        "it is above the header in row %d; move the header to the top".formatted(headerIndex + 1));
            }
        }
        for (String name : List.of("recipient", "amount")) {
            if (header.stream()
                            .filter(cell -> cell.replaceAll("\\P{L}", "").equals(name))
                            .count()
                    > 1) {
                throw table.createRowError(headerIndex, "several columns are named '%s'".formatted(name));
            }
        }
        for (int index = headerIndex; index < rows.size(); index++) {
            if (rows.get(index).stream()
                    .anyMatch(cell -> cell.lines().count() > 1
                            && KEY_FRAGMENT.matcher(cell).find())) {
                throw table.createRowError(
                        index, "a quoted cell spans several lines and holds a key; check its quotation marks");
            }
        }
    }

    private static Map<PublicKey, Long> parseAmounts(
            CsvTable table, List<String> header, Function<String, PublicKey> keyParser) {
        List<List<String>> rows = table.rows();
        int firstIndex = table.headerIndex() + 1;
        // This precedes the keys' checks, each of which costs a fifth of a millisecond.
        long rowCount = rows.stream()
                .skip(firstIndex)
                .filter(row -> !row.stream().allMatch(String::isEmpty))
                .count();
        if (rowCount > PayoutTransfers.MAX_COUNT) {
            throw new IllegalArgumentException(
                    "a payout has at most %d recipients, got %d; split the file, and give each part its own --payout-id"
                            .formatted(PayoutTransfers.MAX_COUNT, rowCount));
        }
        Map<PublicKey, Long> amounts = new LinkedHashMap<>();
        for (int index = firstIndex; index < rows.size(); index++) {
            List<String> row = rows.get(index);
            if (row.stream().allMatch(String::isEmpty)) {
                continue;
            }
            try {
                // An unquoted 1,250 is two cells, and must not be read as 1.
                if (row.size() != header.size()) {
                    throw new IllegalArgumentException(
                            "it has %d cells, and the header has %d".formatted(row.size(), header.size()));
                }
                int nextIndex = header.indexOf("amount") + 1;
                if (nextIndex < header.size()
                        && header.get(nextIndex).isEmpty()
                        && row.get(nextIndex).matches("[0-9.]+")) {
                    throw new IllegalArgumentException(
                            "the amount is followed by '%s' in a column without a name".formatted(row.get(nextIndex)));
                }
                if (row.get(header.indexOf("recipient")).equalsIgnoreCase("recipient")) {
                    throw new IllegalArgumentException("it is a second header; remove it");
                }
                PublicKey recipient = keyParser.apply(row.get(header.indexOf("recipient")));
                if (amounts.put(recipient, parseAmount(row.get(header.indexOf("amount")))) != null) {
                    throw new IllegalArgumentException("an earlier row has the same recipient; add the two amounts");
                }
            } catch (IllegalArgumentException exception) {
                throw table.createRowError(index, String.valueOf(exception.getMessage()));
            }
        }
        if (amounts.isEmpty()) {
            throw new IllegalArgumentException(table.file() + " has no row below its header");
        }
        return amounts;
    }

    private static long parseAmount(String text) {
        if (!text.matches("[1-9][0-9]{0,14}")) {
            throw new IllegalArgumentException(
                    "amount must be a positive whole number of minor units, such as 1250 for 12.50, got '%s'"
                            .formatted(text));
        }
        return Long.parseLong(text);
    }
}
