package org.signonce.cli.common;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A CSV file with a key and an {@code amount} in each row. Other columns, empty rows and a title are ignored. */
public final class AmountFile {
    /** Half of a key, so that a mistyped one matches too. */
    private static final Pattern KEY_FRAGMENT = Pattern.compile("\\p{XDigit}{31}");

    private final CsvTable table;
    private final List<String> columns;
    private final List<String> header;

    /** @param number counts the rows of the file from 1 */
    public record Row(int number, List<String> header, List<String> cells) {
        public String getCell(String column) {
            return cells.get(header.indexOf(column));
        }

        public long parseAmount() {
            String text = getCell("amount");
            if (!text.matches("[1-9][0-9]{0,14}")) {
                throw new IllegalArgumentException(
                        "amount must be a positive whole number of minor units, such as 1250 for 12.50, got '%s'"
                                .formatted(text));
            }
            return Long.parseLong(text);
        }
    }

    private AmountFile(CsvTable table, List<String> columns) {
        this.table = table;
        this.columns = columns;
        header = table.getHeader().stream()
                .map(cell -> cell.toLowerCase(Locale.ROOT))
                .toList();
    }

    /** @param columns the required columns, in lower case, including {@code amount} */
    public static AmountFile read(Path file, List<String> columns) throws IOException {
        CsvTable table = CsvTable.read(
                file,
                "the header row '%s'".formatted(String.join(",", columns)),
                row -> columns.stream().allMatch(name -> row.stream().anyMatch(name::equalsIgnoreCase)));
        var amountFile = new AmountFile(table, columns);
        amountFile.requireUnambiguousLayout();
        return amountFile;
    }

    public long countRows() {
        return table.rows().stream()
                .skip(table.headerIndex() + 1L)
                .filter(row -> !row.stream().allMatch(String::isEmpty))
                .count();
    }

    /** Passes each row that is not empty to {@code visitor}, and adds the row's number to its {@link IllegalArgumentException}. */
    public void visitRows(Consumer<Row> visitor) {
        for (int index = table.headerIndex() + 1; index < table.rows().size(); index++) {
            var row = new Row(index + 1, header, table.rows().get(index));
            if (!row.cells().stream().allMatch(String::isEmpty)) {
                try {
                    requireUnambiguousRow(row);
                    visitor.accept(row);
                } catch (IllegalArgumentException exception) {
                    throw table.createRowError(index, String.valueOf(exception.getMessage()));
                }
            }
        }
    }

    /** Refuses a file in which a key or an amount may stand anywhere but in its one column below the header. */
    private void requireUnambiguousLayout() {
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
        for (String name : columns) {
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

    private void requireUnambiguousRow(Row row) {
        List<String> cells = row.cells();
        // An unquoted 1,250 is two cells, and must not be read as 1.
        if (cells.size() != header.size()) {
            throw new IllegalArgumentException(
                    "it has %d cells, and the header has %d".formatted(cells.size(), header.size()));
        }
        int nextIndex = header.indexOf("amount") + 1;
        if (nextIndex < header.size()
                && header.get(nextIndex).isEmpty()
                && cells.get(nextIndex).matches("[0-9.]+")) {
            throw new IllegalArgumentException(
                    "the amount is followed by '%s' in a column without a name".formatted(cells.get(nextIndex)));
        }
        if (columns.stream().anyMatch(name -> row.getCell(name).equalsIgnoreCase(name))) {
            throw new IllegalArgumentException("it is a second header; remove it");
        }
    }
}
