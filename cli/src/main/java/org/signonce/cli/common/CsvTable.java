package org.signonce.cli.common;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.signonce.protocol.InvisibleCharacters;
import org.signonce.runtime.config.AtomicFiles;

/** The rows of a UTF-8 CSV file that is separated by commas, semicolons or tabs. Cells have no surrounding white space. */
public record CsvTable(Path file, List<List<String>> rows, int headerIndex) {
    private static final String SEPARATORS = ",;\t";

    /** Takes the first separator that gives a row for which {@code isHeader} holds. {@code expectedHeader} describes that row. */
    public static CsvTable read(Path file, String expectedHeader, Predicate<List<String>> isHeader) throws IOException {
        String text = AtomicFiles.readPublic(file);
        for (int index = 0; index < SEPARATORS.length(); index++) {
            List<List<String>> rows = new ArrayList<>();
            boolean isValid = parseRows(text, SEPARATORS.charAt(index), rows);
            for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
                if (isHeader.test(rows.get(rowIndex))) {
                    var table = new CsvTable(file, rows, rowIndex);
                    if (!isValid) {
                        throw table.createRowError(rows.size(), "a quotation mark is misplaced");
                    }
                    return table;
                }
            }
        }
        throw new IllegalArgumentException(file + " must be a UTF-8 CSV file with " + expectedHeader);
    }

    public List<String> getHeader() {
        return rows.get(headerIndex);
    }

    public IllegalArgumentException createRowError(int rowIndex, String cause) {
        return new IllegalArgumentException("%s, row %d: %s".formatted(file, rowIndex + 1, cause));
    }

    /** Adds the rows up to the first syntax error to {@code rows}, and returns whether there is none. */
    private static boolean parseRows(String text, char separator, List<List<String>> rows) throws IOException {
        try (MappingIterator<List<String>> parsed = new CsvMapper()
                .readerForListOf(String.class)
                .with(CsvParser.Feature.WRAP_AS_ARRAY)
                .with(CsvSchema.emptySchema().withColumnSeparator(separator))
                .readValues(text)) {
            while (parsed.hasNextValue()) {
                rows.add(parsed.nextValue().stream()
                        .map(InvisibleCharacters::stripEdges)
                        .toList());
            }
            return true;
        } catch (JsonProcessingException _) {
            return false;
        }
    }
}
