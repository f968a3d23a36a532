package org.signonce.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AtomicFilesTest {
    @Test
    void readSkipsAByteOrderMark(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("hosts.txt"), "\uFEFFhost");

        assertThat(AtomicFiles.readPublic(file)).isEqualTo("host");
    }

    @Test
    void readFailureNamesTheFileAndTheCause(@TempDir Path directory) throws IOException {
        Path missingFile = directory.resolve("missing.key");
        Path utf16File = Files.writeString(directory.resolve("hosts.txt"), "host", StandardCharsets.UTF_16);

        assertThatThrownBy(() -> AtomicFiles.readPrivate(missingFile))
                .hasMessage("cannot read %s: file not found", missingFile);
        assertThatThrownBy(() -> AtomicFiles.readPublic(utf16File))
                .hasMessage("cannot read %s: the encoding must be UTF-8", utf16File);
    }
}
