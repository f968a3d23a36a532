package org.signonce.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.cluster.Role;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class WarmUpTest {
    /** The threads that the JDK, the native signature library and Ratis start once per JVM. */
    private static final Pattern SHARED_THREADS =
            Pattern.compile("ForkJoinPool.*|Native reference cleanup thread|timer\\d+");

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY", "GUARANTOR"})
    void getsPaymentsAcceptedAndLeavesNoThreadOrFile(Role role, @TempDir Path directory) throws Exception {
        Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
        Path warmUpDirectory = Files.createDirectory(directory.resolve("warm-up"));
        Files.writeString(warmUpDirectory.resolve("network.json"), "left by a process that was killed");

        // The start of the network counts against the timeout, and takes longer on a busy machine.
        int timeoutSeconds = 5;
        while (WarmUp.runPayments(
                        role, warmUpDirectory, 1, System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds))
                == 0) {
            timeoutSeconds *= 2;
            assertThat(timeoutSeconds)
                    .as("timeout after runs without a payment")
                    .isLessThan(100);
        }

        assertThat(directory).isEmptyDirectory();
        for (int pollCount = 0;
                pollCount < 100 && !listNewThreads(earlierThreads).isEmpty();
                pollCount++) {
            Thread.sleep(100);
        }
        assertThat(listNewThreads(earlierThreads)).isEmpty();
    }

    private static List<String> listNewThreads(Set<Thread> earlierThreads) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> !earlierThreads.contains(thread))
                .map(Thread::getName)
                .filter(SHARED_THREADS.asMatchPredicate().negate())
                .toList();
    }
}
