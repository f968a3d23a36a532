package org.signonce.cli.merchant;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.AtomicFiles;

/** Reads a CSV file with the columns {@code recipient} and {@code amount}. It ignores other columns and empty rows. */
final class PayoutFile {
    private static final String SEPARATORS = ",;\t";

    private PayoutFile() {}

    /** Returns the amounts in the order of the file. */
    static Map<PublicKey, Long> readAmounts(Path file, Function<String, PublicKey> keyParser) throws IOException {
        String text = AtomicFiles.readPublic(file).replace("\uFEFF", "");
        for (int index = 0; index < SEPARATORS.length(); index++) {
            List<List<String>> rows = new ArrayList<>();
            boolean isValid = parseRows(text, SEPARATORS.charAt(index), rows);
            for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
                List<String> header = rows.get(rowIndex).stream()
                        .map(cell -> cell.toLowerCase(Locale.ROOT))
                        .toList();
                if (Collections.frequency(header, "recipient") == 1 && Collections.frequency(header, "amount") == 1) {
                    if (!isValid) {
                        throw new IllegalArgumentException(
                                "%s, row %d: a quotation mark is misplaced".formatted(file, rows.size() + 1));
                    }
                    return parseAmounts(file, rows, rowIndex + 1, header, keyParser);
                }
            }
        }
        throw new IllegalArgumentException(file + " must be a UTF-8 CSV file with the header row 'recipient,amount'");
    }

    /** Adds the rows up to the first syntax error to {@code rows}, and returns whether there is none. */
    private static boolean parseRows(String text, char separator, List<List<String>> rows) throws IOException {
        try (MappingIterator<List<String>> parsed = new CsvMapper()
                .readerForListOf(String.class)
                .with(CsvParser.Feature.WRAP_AS_ARRAY)
                .with(CsvSchema.emptySchema().withColumnSeparator(separator))
                .readValues(text)) {
            while (parsed.hasNextValue()) {
                rows.add(parsed.nextValue().stream().map(String::strip).toList());
            }
            return true;
        } catch (JsonProcessingException _) {
            return false;
        }
    }

    private static Map<PublicKey, Long> parseAmounts(
            Path file,
            List<List<String>> rows,
            int firstIndex,
            List<String> header,
            Function<String, PublicKey> keyParser) {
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
                PublicKey recipient = keyParser.apply(row.get(header.indexOf("recipient")));
                if (amounts.put(recipient, parseAmount(row.get(header.indexOf("amount")))) != null) {
                    throw new IllegalArgumentException("an earlier row has the same recipient; add the two amounts");
                }
            } catch (IllegalArgumentException exception) {
                throw new IllegalArgumentException(
                        "%s, row %d: %s".formatted(file, index + 1, exception.getMessage()), exception);
            }
        }
        if (amounts.isEmpty()) {
            throw new IllegalArgumentException(file + " has no row below its header");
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
