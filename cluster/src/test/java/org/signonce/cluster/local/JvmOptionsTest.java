package org.signonce.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;

/** The options that the launcher and a local cluster give a JVM. */
class JvmOptionsTest {
    private static final Path OPTIONS_DIRECTORY = Path.of("src/main/resources/org/signonce/cluster/local");
    private static final String USER_VARIABLE = "SIGNONCE_JAVA_OPTS";

    private final List<String> warnings = new ArrayList<>();

    @ParameterizedTest
    @EnumSource(Role.class)
    void nodeLeavesRoomBesideItsHeapOrIsRefused(Role role) throws IOException {
        assertThatThrownBy(() -> createOptions("start", role.toString(), 512, Map.of()))
                .hasMessageMatching("this " + role + " needs \\d+ MiB of memory.*its limit is 512 MiB.*");
        for (long memoryMib = 1152; memoryMib < 8192; memoryMib += 128) {
            List<String> options = createOptions("start", role.toString(), memoryMib, Map.of());

            long maxHeapMib = findSizeMib(options, "MaxHeapSize");
            assertThat(maxHeapMib).isBetween(384L, memoryMib * 60 / 100);
            assertThat(findSizeMib(options, "InitialHeapSize")).isLessThanOrEqualTo(maxHeapMib);
            assertThat(findSizeMib(options, "NewSize")).isLessThanOrEqualTo(maxHeapMib / 3);
        }
        assertThat(warnings).allMatch(warning -> warning.contains("connections of terminals"));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void gatewayOnALargeMachineKeepsItsTunedHeap() throws IOException {
        List<String> options = createOptions("start", "gateway", 65_536, Map.of());

        assertThat(findSizeMib(options, "InitialHeapSize")).isEqualTo(1536);
        assertThat(findSizeMib(options, "NewSize")).isEqualTo(768);
        assertThat(findSizeMib(options, "MaxHeapSize")).isEqualTo(65_536 * 60 / 100);
        assertThat(options).contains("-XX:+UseG1GC", "-XX:+AlwaysPreTouch");
    }

    @Test
    void heapThatExceedsTheLimitIsRefusedOnlyIfTheNodeStartsWithIt() throws IOException {
        assertThatThrownBy(() -> createOptions("start", "ledger", 2048, Map.of("JAVA_TOOL_OPTIONS", "-Xms2g")))
                .hasMessageContaining("heap of 2048 MiB", "lower the initial heap size");

        createOptions("start", "ledger", 2048, Map.of(USER_VARIABLE, "-XX:MaxRAMPercentage=90"));

        assertThat(warnings).singleElement().asString().contains("heap of 1843 MiB", "limit of 2048 MiB");
    }

    @ParameterizedTest
    @CsvSource({
        "-XX:MaxRAM=1g -XX:+UseZGC, UseZGC, true",
        "-XX:+UseParallelGC, UseParallelGC, true",
        "-Xmx512m, MaxHeapSize, 536870912",
        "-XX:MaxRAM=4g -XX:MaxRAMPercentage=10, MaxHeapSize, 4[23]\\d{7}",
        "-XX:MaxRAM=4g -Xms3g, InitialHeapSize, 3221225472",
        "\"-XX:MaxGCPauseMillis=77\", MaxGCPauseMillis, 77",
        "-XX:TieredStopAtLevel=3, TieredStopAtLevel, 3"
    })
    void userOptionTakesEffectFromEveryVariable(
            String option, String flag, String expectedValue, @TempDir Path directory) throws Exception {
        String text = option + " -XX:-AlwaysPreTouch";
        String file = "@" + Files.writeString(directory.resolve("options"), "# -XX:+UseG1GC\n" + text);
        for (var variables : List.of(
                Map.of("JAVA_TOOL_OPTIONS", text), Map.of("JDK_JAVA_OPTIONS", file), Map.of(USER_VARIABLE, file))) {
            List<String> appended = variables.containsKey(USER_VARIABLE) ? List.of(file) : List.of();
            var nodeVariables = appended.isEmpty() ? variables : Map.of("SIGNONCE_NODE_JAVA_OPTS", file);
            for (List<String> options : List.of(
                    concatenate(createOptions("start", "watchtower", 8192, variables), appended),
                    concatenate(createOptions("init", "", 8192, variables), appended),
                    JvmOptions.createNodeOptions(Topology.builder().build(), Role.GATEWAY, 1, nodeVariables))) {
                assertThat(printFlags(options, variables))
                        .as("%s with %s", options, variables)
                        .containsPattern(" " + flag + " += " + expectedValue + " ");
            }
        }
    }

    private List<String> createOptions(String command, String role, long memoryMib, Map<String, String> variables)
            throws IOException {
        List<String> defaults =
                command.equals("start") ? List.of() : List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
        return new LauncherOptions(
                        OPTIONS_DIRECTORY, new UserJvmOptions(variables, USER_VARIABLE), memoryMib, warnings::add)
                .createOptions(command, role, defaults);
    }

    private static long findSizeMib(List<String> options, String flag) {
        return UserJvmOptions.findSizeMib(options, "-XX:" + flag).orElse(0);
    }

    private static List<String> concatenate(List<String> first, List<String> second) {
        List<String> all = new ArrayList<>(first);
        all.addAll(second);
        return all;
    }

    /** Returns the flags of a real JVM. */
    private static String printFlags(List<String> options, Map<String, String> variables) throws Exception {
        var builder = new ProcessBuilder(concatenate(
                concatenate(List.of(JvmOptions.getJavaExecutable()), options),
                List.of("-XX:+PrintFlagsFinal", "-version")));
        builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        builder.environment().putAll(variables);
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
