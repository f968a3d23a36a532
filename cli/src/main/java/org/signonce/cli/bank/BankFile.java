package org.signonce.cli.bank;

import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.signonce.runtime.config.AtomicFiles;

/** Writes the files of the bank commands. */
final class BankFile {
    /** Every text cell is quoted. The caller passes a user's text through {@link org.signonce.protocol.CsvText}. */
    private static final ObjectWriter ROW_WRITER = CsvMapper.builder()
            .enable(CsvGenerator.Feature.ALWAYS_QUOTE_STRINGS)
            .build()
            .writer(CsvSchema.emptySchema().withLineSeparator("\r\n"));

    @FunctionalInterface
    interface Content<T> {
        T writeTo(Writer writer) throws IOException;
    }

    private BankFile() {}

    /** Returns the result of {@code content}. {@code file} appears only once it is complete and durable. */
    static <T> T writeAtomically(Path file, Content<T> content) throws IOException {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        AtomicFiles.createDirectories(directory);
        Path partialFile = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".partial");
        try {
            T result;
            try (Writer writer = Files.newBufferedWriter(partialFile)) {
                result = content.writeTo(writer);
            }
            AtomicFiles.syncPath(partialFile);
            Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
            AtomicFiles.syncPath(directory);
            return result;
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }

    static void writeRow(Writer writer, Object... cells) {
        try {
            writer.write(ROW_WRITER.writeValueAsString(List.of(cells)));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
