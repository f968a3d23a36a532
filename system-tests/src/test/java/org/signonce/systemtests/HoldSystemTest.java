package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell blocks of the manual's page on holds, and the metro example against the network that they start. */
class HoldSystemTest {
    @Test
    void guideAndExampleChargeTheirFares(@TempDir Path directory) throws Exception {
        String cleanUpHeading = "\n### Clean up\n";
        // The page shows the same run with a JAR that Maven has built.
        String example = """
                ```sh
                '%s/bin/java' -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED -cp '%s' '%s' \\
                    "$METRO/cluster/network.json" "$METRO/wallet" "$METRO/gate-1.key" "$METRO/gate-2.key" "$METRO/example"
                ./signonce wallet history -w "$METRO/wallet"
                ./signonce merchant events --merchant "$MERCHANT"
                ```
                """.formatted(
                        System.getProperty("java.home"),
                        System.getProperty("java.class.path"),
                        Path.of("../examples/java/src/main/java/example/metro/Metro.java")
                                .toAbsolutePath()
                                .normalize());
        String guide = Files.readString(Path.of("..", "docs", "holds.md")).replace(cleanUpHeading, "\n" + example);

        String output = ShellBlocks.runBlocks(guide, directory, directory.resolve(".signonce/metro/cluster"));

        assertThat(output)
                .containsSubsequence(
                        "\"status\": \"accepted\"",
                        "Signature Verified Successfully",
                        "\"captured_amount\": 280",
                        "\"returned_amount\": 220",
                        "captured  600",
                        "canceled  0",
                        "Harbor to Market: 190",
                        "Market to Airport: 470",
                        "Airport to Harbor: 240",
                        "Harbor to Market: 0",
                        "A replayed response opens the gate: false",
                        "An exit without an entry opens the gate: false",
                        "Charged today: 900",
                        "spendable: 3220",
                        "deleted the cluster");
    }
}
