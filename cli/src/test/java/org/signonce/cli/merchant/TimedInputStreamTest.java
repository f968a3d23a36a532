package org.signonce.cli.merchant;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TimedInputStreamTest {
    @Test
    @Timeout(60)
    void readFailsWhenTheSourceGoesSilent() throws IOException {
        try (var sender = new PipedOutputStream();
                var input = new TimedInputStream(new PipedInputStream(sender), Duration.ofMillis(100))) {
            sender.write(new byte[] {1, 2});

            assertThatThrownBy(input::readAllBytes)
                    .isInstanceOf(IOException.class)
                    .hasCauseInstanceOf(TimeoutException.class);
        }
    }
}
