package org.signonce.cli.merchant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ReportCommandTest {
    @Test
    void refusesEveryProperPrefixOfAReport() throws IOException {
        byte[] report =
                "\"type\",\"text\"\r\n\"payment\",\"\n\"\"opening_balance\"\",\n\"\r\n\"opening_balance\",\"\"\r\n"
                        .getBytes(StandardCharsets.UTF_8);
        var copy = new ByteArrayOutputStream();
        new ReportCommand().copyReport(new ByteArrayInputStream(report), copy);
        assertThat(copy.toByteArray()).isEqualTo(report);

        for (int length = 0; length < report.length; length++) {
            var prefix = new ByteArrayInputStream(report, 0, length);
            assertThatThrownBy(() -> new ReportCommand().copyReport(prefix, copy))
                    .hasMessageContaining("interrupted");
        }
    }
}
