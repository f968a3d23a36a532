package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
    private static final int ENOLCK = 37;

    @TempDir
    Path directory;

    @Test
    void shouldNotMistakeAFileSystemWithoutLocksForAnotherHolder() throws IOException {
        try (DirectoryLock lock = DirectoryLock.tryAcquire(directory, _ -> -ENOLCK)) {
            assertThat(lock).isNotNull();
            assertThat(DirectoryLock.tryAcquire(directory, _ -> -ENOLCK)).isNull();
        }
        try (DirectoryLock lock = DirectoryLock.tryAcquire(directory)) {
            assertThat(lock).isNotNull();
        }
    }

    @Test
    void shouldGiveTheSystemsReasonIfItCannotOpenThePath() throws IOException {
        // Not even root can open a socket file.
        Path socketFile = directory.resolve("socket");
        try (var socket = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            socket.bind(UnixDomainSocketAddress.of(socketFile));

            assertThatThrownBy(() -> DirectoryLock.tryAcquire(socketFile))
                    .hasMessageMatching("cannot open data directory .*socket: \\S.+");
        }
    }
}
