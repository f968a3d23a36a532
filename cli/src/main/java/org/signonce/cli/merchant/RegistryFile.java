package org.signonce.cli.merchant;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CsvTable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.CsvText;
import org.signonce.protocol.InvisibleCharacters;
import org.signonce.protocol.crypto.PublicKey;

/**
 * A CSV file with one merchant or terminal in each row. An empty cell changes nothing.
 *
 * @param ignoredColumns the header's names that mean nothing to an import
 */
record RegistryFile(CsvTable table, List<Row> rows, List<String> ignoredColumns) {
    private static final int MAX_TEXT_LENGTH = 255;
    /** How a spreadsheet saves a long number, after it has dropped digits. */
    private static final Pattern ROUNDED_NUMBER = Pattern.compile("[0-9]([.,][0-9]+)?E\\+[0-9]+");

    private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)((sub|grand) ?)?(totals?|sum):?");
    /** The columns that only an export fills. */
    private static final Set<String> OUTPUT_COLUMNS = Set.of("apikey", "keyversion", "keyfile");

    private enum Column {
        MERCHANT("merchant", "merchantkey"),
        REFERENCE("reference", "merchantreference"),
        NAME("name", "merchantname"),
        MAX_AMOUNT("maxamount"),
        TERMINAL_ID("terminalid", "terminal"),
        TERMINAL_NAME("terminalname"),
        STATUS("status"),
        REPLACE_KEY("replacekey");

        @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
        private final List<String> spellings;

        Column(String... spellings) {
            this.spellings = List.of(spellings);
        }

        static Optional<Column> find(String heading) {
            return Stream.of(values())
                    .filter(column -> column.spellings.contains(normalizeHeading(heading)))
                    .findFirst();
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * A null field is an empty cell. {@code isRevoked} and {@code replacesKey} concern the terminal, or the merchant in a row
     * without one.
     *
     * @param maxAmount empty removes the limit
     */
    record Row(
            int index,
            @Nullable PublicKey merchant,
            @Nullable String reference,
            @Nullable String name,
            @Nullable OptionalLong maxAmount,
            @Nullable Long terminalId,
            @Nullable String terminalName,
            @Nullable Boolean isRevoked,
            boolean replacesKey) {
        Row withReference(String newReference) {
            return new Row(
                    index, merchant, newReference, name, maxAmount, terminalId, terminalName, isRevoked, replacesKey);
        }

        boolean isRevocation() {
            return replacesKey || Boolean.TRUE.equals(isRevoked);
        }
    }

    static RegistryFile read(Path file) throws IOException {
        CsvTable table = CsvTable.read(
                file,
                "a header row that has the column 'reference' or 'merchant', and at least one more of "
                        + List.of(Column.values()),
                RegistryFile::isHeader);
        Map<Column, Integer> indexesByColumn = findColumns(table);
        Map<String, PublicKey> keysByText = new HashMap<>();
        List<Row> rows = new ArrayList<>();
        for (int index = 0; index < table.rows().size(); index++) {
            List<String> cells = table.rows().get(index);
            long filledCount = cells.stream().filter(cell -> !cell.isEmpty()).count();
            try {
                if (index < table.headerIndex() && filledCount > 1) {
                    throw new IllegalArgumentException("it is above the header in row %d; move the header to the top"
                            .formatted(table.headerIndex() + 1));
                }
                if (index > table.headerIndex() && filledCount > 0) {
                    requireAlignment(table.getHeader(), cells);
                    rows.add(parseRow(
                            index,
                            column -> {
                                Integer cellIndex = indexesByColumn.get(column);
                                return cellIndex == null || cells.get(cellIndex).isEmpty()
                                        ? null
                                        : cells.get(cellIndex);
                            },
                            text -> keysByText.computeIfAbsent(text, PublicKey::fromHex)));
                }
            } catch (IllegalArgumentException exception) {
                throw table.createRowError(index, String.valueOf(exception.getMessage()));
            }
        }
        if (rows.isEmpty()) {
            throw new IllegalArgumentException(file + " has no row below its header");
        }
        return new RegistryFile(
                table,
                rows,
                table.getHeader().stream()
                        .filter(heading -> !heading.isEmpty()
                                && Column.find(heading).isEmpty()
                                && !OUTPUT_COLUMNS.contains(normalizeHeading(heading)))
                        .toList());
    }

    /** Returns the heading of an ignored column that may name the terminal of {@code row}, because no other column can. */
    Optional<String> findPossibleTerminalColumn(Row row) {
        List<String> header = table.getHeader();
        List<String> cells = table.rows().get(row.index());
        return header.stream().anyMatch(heading -> Column.find(heading).equals(Optional.of(Column.TERMINAL_ID)))
                ? Optional.empty()
                : IntStream.range(0, header.size())
                        .filter(index -> ignoredColumns.contains(header.get(index))
                                && !cells.get(index).isEmpty())
                        .mapToObj(header::get)
                        .findFirst();
    }

    static OptionalLong parseMaxAmount(String text) {
        if (text.equalsIgnoreCase("none")) {
            return OptionalLong.empty();
        }
        if (!text.matches("[0-9]{1,15}")) {
            throw new IllegalArgumentException(
                    "max_amount must be 'none' or a whole number of minor units, such as 1250 for 12.50, got '%s'"
                            .formatted(text));
        }
        return OptionalLong.of(Long.parseLong(text));
    }

    static boolean isRevokedStatus(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "active" -> false;
            case "revoked" -> true;
            default ->
                throw new IllegalArgumentException("status must be 'active' or 'revoked', got '%s'".formatted(text));
        };
    }

    private static String normalizeHeading(String heading) {
        return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
    }

    private static boolean isHeader(List<String> row) {
        Set<Column> columns =
                row.stream().flatMap(cell -> Column.find(cell).stream()).collect(Collectors.toSet());
        return columns.size() > 1 && (columns.contains(Column.MERCHANT) || columns.contains(Column.REFERENCE));
    }

    private static Map<Column, Integer> findColumns(CsvTable table) {
        Map<Column, Integer> indexesByColumn = new EnumMap<>(Column.class);
        for (int index = 0; index < table.getHeader().size(); index++) {
            Column column = Column.find(table.getHeader().get(index)).orElse(null);
            if (column != null && indexesByColumn.put(column, index) != null) {
                throw table.createRowError(table.headerIndex(), "several columns are named '%s'".formatted(column));
            }
        }
        return indexesByColumn;
    }

    /** An unquoted 1,250 is two cells, and must not be read as 1. An unclosed quotation mark joins rows. */
    private static void requireAlignment(List<String> header, List<String> cells) {
        if (cells.size() != header.size()) {
            throw new IllegalArgumentException(
                    "it has %d cells, and the header has %d".formatted(cells.size(), header.size()));
        }
        if (isHeader(cells)) {
            throw new IllegalArgumentException("it is a second header; remove it");
        }
        int firstNamedIndex = (int) header.stream().takeWhile(String::isEmpty).count();
        for (int index = firstNamedIndex; index < cells.size(); index++) {
            if (header.get(index).isEmpty() && !cells.get(index).isEmpty()) {
                throw new IllegalArgumentException("'%s' is in a column without a name".formatted(cells.get(index)));
            }
            if (Column.find(header.get(index)).isPresent()
                    && cells.get(index).lines().count() > 1) {
                throw new IllegalArgumentException(
                        "its %s spans several lines; check its quotation marks".formatted(header.get(index)));
            }
        }
    }

    private static Row parseRow(
            int index, Function<Column, @Nullable String> cells, Function<String, PublicKey> keyParser) {
        Function<Column, Optional<String>> find = column -> Optional.ofNullable(cells.apply(column));
        Function<Column, Optional<String>> findText =
                column -> find.apply(column).map(cell -> parseText(column, cell));
        var row = new Row(
                index,
                find.apply(Column.MERCHANT).map(keyParser).orElse(null),
                findText.apply(Column.REFERENCE)
                        .map(RegistryFile::requireValidReference)
                        .orElse(null),
                findText.apply(Column.NAME).orElse(null),
                find.apply(Column.MAX_AMOUNT).map(RegistryFile::parseMaxAmount).orElse(null),
                find.apply(Column.TERMINAL_ID)
                        .map(RegistryFile::parseTerminalId)
                        .orElse(null),
                findText.apply(Column.TERMINAL_NAME).orElse(null),
                find.apply(Column.STATUS).map(RegistryFile::isRevokedStatus).orElse(null),
                find.apply(Column.REPLACE_KEY).map(RegistryFile::parseFlag).orElse(false));
        if (row.merchant() == null && row.reference() == null) {
            throw new IllegalArgumentException("it needs a reference or a merchant");
        }
        if (row.merchant() == null
                && row.name() == null
                && TOTAL_LABEL.matcher(String.valueOf(row.reference())).matches()) {
            throw new IllegalArgumentException(
                    "it looks like a row of totals; remove it, or give it a name if it is a merchant");
        }
        if (row.terminalName() != null && row.terminalId() == null) {
            throw new IllegalArgumentException("it has a terminal_name and no terminal_id");
        }
        return row;
    }

    private static String parseText(Column column, String cell) {
        String text = CsvText.unescapeText(cell);
        Arguments.requireInRange("the length of " + column, text.codePointCount(0, text.length()), 1, MAX_TEXT_LENGTH);
        if (text.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException(column + " must have no control character, such as a tab");
        }
        return text;
    }

    /** A reference that only looks like an existing one would create a second merchant. */
    private static String requireValidReference(String reference) {
        if (ROUNDED_NUMBER.matcher(reference).matches()) {
            throw new IllegalArgumentException(
                    "reference '%s' is a number that a spreadsheet has rounded; format the column as text"
                            .formatted(reference));
        }
        InvisibleCharacters.describeFirst(reference).ifPresent(defect -> {
            throw new IllegalArgumentException("reference " + defect);
        });
        return reference;
    }

    private static long parseTerminalId(String cell) {
        String text = cell.replaceFirst("^'", "");
        if (!text.matches("[0-9]+") || new BigInteger(text).bitLength() >= Long.SIZE) {
            throw new IllegalArgumentException(
                    "terminal_id must be a whole number from 0 to %d, without separators, got '%s'"
                            .formatted(Long.MAX_VALUE, cell));
        }
        return Long.parseLong(text);
    }

    private static boolean parseFlag(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "1" -> true;
            case "false", "no", "0" -> false;
            default ->
                throw new IllegalArgumentException("replace_key must be 'yes' or 'no', got '%s'".formatted(text));
        };
    }
}
