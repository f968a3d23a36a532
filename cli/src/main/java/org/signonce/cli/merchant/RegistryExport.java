package org.signonce.cli.merchant;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.signonce.client.api.RegistryEntry;
import org.signonce.protocol.CsvText;
import org.signonce.protocol.crypto.PublicKey;

/** Formats merchants and terminals as CSV that an import reads back. No spreadsheet runs a cell as a formula. */
final class RegistryExport {
    private static final List<String> COLUMNS = List.of(
            "merchant", "reference", "name", "max_amount", "terminal_id", "terminal_name", "status", "key_version");
    /** A spreadsheet rounds a longer number, and would then name another terminal. */
    private static final long MAX_SPREADSHEET_NUMBER = 999_999_999_999_999L;

    private RegistryExport() {}

    /** {@code merchants} supplies the merchant's reference for the row of each terminal in {@code entries}. */
    static String formatList(List<RegistryEntry> entries, List<RegistryEntry> merchants) {
        return formatRows(createRows(entries, merchants));
    }

    /** Adds each entry's API key, and the file with the account key of each merchant in {@code keyFiles}. */
    static String formatKeys(
            List<RegistryEntry> entries, List<RegistryEntry> merchants, Map<PublicKey, Path> keyFiles) {
        List<List<Object>> rows = createRows(entries, merchants);
        rows.getFirst().addFirst("api_key");
        rows.getFirst().addLast("key_file");
        for (int index = 0; index < entries.size(); index++) {
            RegistryEntry entry = entries.get(index);
            Path keyFile = entry.terminalId() == null ? keyFiles.get(entry.merchant()) : null;
            rows.get(index + 1).addFirst(Objects.toString(entry.apiKey(), ""));
            rows.get(index + 1).addLast(CsvText.escapeText(Objects.toString(keyFile, null)));
        }
        return formatRows(rows);
    }

    private static List<List<Object>> createRows(List<RegistryEntry> entries, List<RegistryEntry> merchants) {
        Map<PublicKey, RegistryEntry> merchantsByKey =
                merchants.stream().collect(Collectors.toMap(RegistryEntry::merchant, entry -> entry));
        List<List<Object>> rows = new ArrayList<>();
        rows.add(new ArrayList<>(COLUMNS));
        for (RegistryEntry entry : entries) {
            RegistryEntry merchant = merchantsByKey.get(entry.merchant());
            Long terminalId = entry.terminalId();
            rows.add(new ArrayList<>(List.of(
                    entry.merchant().toString(),
                    CsvText.escapeText(merchant == null ? null : merchant.reference()),
                    CsvText.escapeText(terminalId == null ? entry.name() : null),
                    entry.maxAmount() == null ? "" : entry.maxAmount(),
                    terminalId == null ? "" : terminalId > MAX_SPREADSHEET_NUMBER ? "'" + terminalId : terminalId,
                    CsvText.escapeText(terminalId == null ? null : entry.name()),
                    entry.status(),
                    entry.keyVersion())));
        }
        return rows;
    }

    private static String formatRows(List<List<Object>> rows) {
        try {
            return CsvMapper.builder()
                    .enable(CsvGenerator.Feature.ALWAYS_QUOTE_STRINGS)
                    .build()
                    .writer(CsvSchema.emptySchema().withLineSeparator("\r\n"))
                    .writeValueAsString(rows);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
