package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.StorageException;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.Pem;
import org.signonce.runtime.tls.TlsIdentity;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProductionEnvironmentTest {
    @TempDir
    Path directory;

    private static EnvironmentBuilder createBuilder() {
        return ProductionEnvironment.builder("test", TransportFixture.NETWORK_ID);
    }

    @Test
    void shouldKeepLogsAndSnapshotsAcrossARestart() {
        byte[] content = new byte[3_000_000];
        new Random(1).nextBytes(content);
        Path dataDirectory = directory.resolve("a/b");
        try (ProductionEnvironment first =
                createBuilder().createDataDirectory(dataDirectory).build()) {
            first.<Boolean>await(callback -> {
                RecordLog log = first.getStorage().createLog("log");
                log.append(new byte[0]);
                log.append(
                        content, () -> first.getStorage().writeSnapshot("state", content, () -> callback.accept(true)));
            });
        }
        try (ProductionEnvironment second =
                createBuilder().openDataDirectory(dataDirectory).build()) {
            List<byte[]> payloads = new ArrayList<>();
            second.runOnLoop(
                    () -> second.getStorage().openLog("log").replay(0, entry -> payloads.add(entry.payload())));
            assertThat(payloads).containsExactly(new byte[0], content);
            assertThat(second.callOnLoop(() -> second.getStorage().readSnapshot("state")))
                    .contains(content);
        }
    }

    /** A slice that has waited for 1 ms no longer yields, so only a trial that was shorter shows the order. */
    @Test
    void shouldRunQueuedTasksBeforeTheNextBackgroundSlice() {
        try (ProductionEnvironment environment = createBuilder().build()) {
            int shortTrialCount = 0;
            for (int trial = 0; trial < 100_000 && shortTrialCount < 10; trial++) {
                List<String> events = new CopyOnWriteArrayList<>();
                long elapsedNanos = environment.<Long>await(callback -> {
                    long startNanos = environment.getMonotonicNanos();
                    environment.executeInBackground(() -> environment.execute(() -> events.add("task")));
                    environment.executeInBackground(() -> {
                        events.add("slice");
                        callback.accept(environment.getMonotonicNanos() - startNanos);
                    });
                });
                if (elapsedNanos < 1_000_000) {
                    shortTrialCount++;
                    assertThat(events).containsExactly("task", "slice");
                }
            }
            assertThat(shortTrialCount).isEqualTo(10);
        }
    }

    @Test
    void shouldRunBackgroundSlicesOnABusyEventLoop() {
        try (ProductionEnvironment environment = createBuilder().build()) {
            environment.execute(() -> requeueTask(environment));
            assertThat(environment.<Boolean>await(callback -> environment.executeInBackground(
                            () -> environment.executeInBackground(() -> callback.accept(true)))))
                    .isTrue();
        }
    }

    /** A task of 1 s stands for a pause of the process. A quarter of that would be 50 slices. */
    @Test
    void shouldNotMakeUpForAPauseWithBackgroundSlices() {
        try (ProductionEnvironment environment = createBuilder().build()) {
            AtomicInteger sliceCount = new AtomicInteger();
            int earlierSliceCount = environment.<Integer>await(callback -> {
                environment.executeInBackground(() -> environment.execute(() -> callback.accept(sliceCount.get())));
                for (int count = 0; count < 100; count++) {
                    environment.executeInBackground(() -> {
                        blockThread(Duration.ofMillis(5));
                        sliceCount.incrementAndGet();
                    });
                }
                blockThread(Duration.ofSeconds(1));
            });
            assertThat(earlierSliceCount).isLessThanOrEqualTo(10);
        }
    }

    private static void blockThread(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private static void requeueTask(ProductionEnvironment environment) {
        environment.execute(() -> requeueTask(environment));
    }

    @Test
    void shouldRefuseAMissingOrLockedDataDirectory() {
        assertThatThrownBy(createBuilder().openDataDirectory(directory.resolve("missing"))::build)
                .isInstanceOf(MissingDataException.class);
        EnvironmentBuilder builder = createBuilder().openDataDirectory(directory);
        try (ProductionEnvironment _ = builder.build()) {
            assertThatThrownBy(builder::build)
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("locked");
        }
        builder.build().close();
    }

    @Test
    void shouldRefuseALockedDataDirectoryUnderAnotherRealPath() throws IOException {
        Path original = Files.createDirectory(directory.resolve("original"));
        try (ProductionEnvironment _ =
                createBuilder().openDataDirectory(original).build()) {
            Path renamed = Files.move(original, directory.resolve("renamed"));
            assertThatThrownBy(createBuilder().openDataDirectory(renamed)::build)
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("locked");
        }
    }

    @Test
    void shouldKeepOtherProcessesOutAfterThisOneReadsTheLockFile() throws Exception {
        try (ProductionEnvironment _ =
                createBuilder().openDataDirectory(directory).build()) {
            Files.readAllBytes(directory.resolve("LOCK"));
            assertThat(lockInAnotherProcess()).contains("is locked by another process");
        }
        assertThat(lockInAnotherProcess()).isEmpty();
    }

    /** Returns what the process printed, which is nothing if it got the lock. */
    private String lockInAnotherProcess() throws IOException {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DirectoryLocker.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        return new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    static final class DirectoryLocker {
        private DirectoryLocker() {}

        static void main(String[] arguments) throws IOException {
            LocalDisk.lockDirectory(Path.of(arguments[0])).close();
        }
    }

    @Test
    void shouldHaltOnADiskErrorWithoutRunningTheCallback() {
        try (ProductionEnvironment environment =
                createBuilder().openDataDirectory(directory).build()) {
            assertThatThrownBy(() -> environment.<Boolean>await(callback -> environment
                            .getStorage()
                            .createIoQueue()
                            .submit(
                                    () -> {
                                        throw new IOException("fsync failed");
                                    },
                                    callback)))
                    .hasRootCauseMessage("fsync failed");
            assertThatThrownBy(environment.getTermination()::join).hasRootCauseMessage("fsync failed");
        }
    }

    @Test
    void shouldHaltOnAnExceptionInOffloadedWork() {
        try (ProductionEnvironment environment = createBuilder().build()) {
            assertThatThrownBy(() -> environment.<Integer>await(
                            callback -> environment.offload(() -> Integer.parseInt("x"), callback)))
                    .hasRootCauseInstanceOf(NumberFormatException.class);
            assertThatThrownBy(() -> environment.callOnLoop(() -> 1)).hasMessageContaining("halted");
        }
    }

    @Test
    void shouldRunTimersInOrderAndSkipCancelledOnes() {
        try (ProductionEnvironment environment = createBuilder().build()) {
            List<String> events = environment.await(callback -> {
                List<String> fired = new ArrayList<>();
                environment.schedule(Duration.ofMillis(1), () -> fired.add("first"));
                environment
                        .schedule(Duration.ofMillis(2), () -> fired.add("cancelled"))
                        .cancel();
                environment.schedule(Duration.ofMillis(3), () -> callback.accept(fired));
            });
            assertThat(events).containsExactly("first");
        }
    }

    @Test
    void shouldKeepKeyFilesPrivate() throws Exception {
        Path path = directory.resolve("ca.pem");
        TransportFixture.ALPHA.write(path);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                .isEqualTo("rw-------");
        TlsIdentity identity = CertificateAuthority.read(path).issue("node", "localhost", "127.0.0.1");
        identity.certificate()
                .verify(Pem.parseCertificate(TransportFixture.ALPHA.getCertificatePem())
                        .getPublicKey());
        assertThat(identity.getOrganization() + "/" + identity.getName()).isEqualTo("alpha/node");

        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-r-----"));
        assertThatThrownBy(() -> CertificateAuthority.read(path))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("chmod 600");
    }
}
