package org.signonce.cluster.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;

/** JVM options for many nodes that share one machine. */
public final class JvmOptions {
    /** The options that every signonce JVM needs. */
    public static final List<String> REQUIRED = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-modules=jdk.incubator.vector",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+UseCompactObjectHeaders",
            "-Dio.netty.leakDetection.level=disabled");

    /** Makes a node report ready without warming up, for a cluster that carries little load. */
    public static final String NO_WARM_UP = "-Dsignonce.warmUpSeconds=0";

    private static final String USER_OPTIONS_VARIABLE = "SIGNONCE_NODE_JAVA_OPTS";
    private static final int SMALL_MACHINE_CORES = 4;
    /** The heap that heap.options touches at the start. */
    private static final long INITIAL_HEAP_MIB = 640;

    private static final long INITIAL_GATEWAY_HEAP_MIB = 1_536;

    static final int GC_THREAD_COUNT = 4;

    private JvmOptions() {}

    public static String getJavaExecutable() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    /** Returns this JVM's class path with absolute entries, the libraries first as {@link ClassDataArchive} requires. */
    public static String getClassPath() {
        return Stream.concat(listLibraries().stream(), streamClassPath())
                .distinct()
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** Returns the third-party jars on this JVM's class path. */
    static List<String> listLibraries() {
        return streamClassPath()
                .filter(entry ->
                        entry.endsWith(".jar") && !new File(entry).getName().startsWith("signonce-"))
                .sorted()
                .toList();
    }

    /** Returns whether dozens of JVMs compete for a few cores, so that start-up cost matters more than peak speed. */
    static boolean isSmallMachine() {
        return Runtime.getRuntime().availableProcessors() <= SMALL_MACHINE_CORES;
    }

    private static Stream<String> streamClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString());
    }

    /** Returns the memory of this machine, or the limit of this process's container or control group. */
    static long readMemoryMib() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
                / UserJvmOptions.MIB;
    }

    static boolean isLinux() {
        return System.getProperty("os.name").equals("Linux");
    }

    /** Returns the options of {@code signonce start}, as far as the machine can afford them for {@code nodeCount} nodes. */
    static List<String> createNodeOptions(
            Topology topology, Role role, int nodeCount, Map<String, String> environment) {
        var user = new UserJvmOptions(environment, USER_OPTIONS_VARIABLE);
        List<String> options = new ArrayList<>(REQUIRED);
        // The heap limit is a ceiling, not a reservation: only a few nodes of a cluster ever approach it.
        long memoryMib = user.getMemoryMib(readMemoryMib());
        long defaultHeapMib = topology.heapMib().getOrDefault(role, (int) Math.max(256, 2 * memoryMib / nodeCount));
        long heapMib = user.findMaxHeapMib(memoryMib)
                .orElse(Math.max(
                        defaultHeapMib, user.findInitialHeapMib(memoryMib).orElse(0)));
        options.add("-Xmx" + heapMib + "m");
        options.addAll(readOptions("server.options"));
        long initialHeapRoomMib = Math.min(heapMib, memoryMib / 2 / nodeCount);
        if (isSmallMachine()) {
            // Dozens of optimizing compilers would take the few cores away from the payments.
            options.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", NO_WARM_UP));
            if (!user.selectsCollector()) {
                options.addAll(List.of("-Xms32m", "-Xmn24m"));
            }
        } else {
            options.addAll(List.of(
                    "-XX:MaxGCPauseMillis=20", "-XX:ParallelGCThreads=" + GC_THREAD_COUNT, "-XX:CICompilerCount=3"));
            if (initialHeapRoomMib >= INITIAL_HEAP_MIB && isLinux() && !user.selectsCollector()) {
                options.addAll(readOptions("heap.options"));
                if (role == Role.GATEWAY && heapMib >= INITIAL_GATEWAY_HEAP_MIB) {
                    options.addAll(readOptions("gateway-heap.options"));
                }
            }
        }
        return Stream.concat(user.removeOverridden(options).stream(), user.listCommandLineOptions().stream())
                .toList();
    }

    /** Returns {@code defaults} without those that compete with the options that a child JVM reads from its environment. */
    static List<String> removeOverridden(List<String> defaults) {
        Map<String, String> environment = new HashMap<>(System.getenv());
        environment.remove(USER_OPTIONS_VARIABLE);
        return new UserJvmOptions(environment, USER_OPTIONS_VARIABLE).removeOverridden(defaults);
    }

    static List<String> parseOptionFile(String text) {
        return text.lines()
                .map(String::strip)
                .filter(line -> line.startsWith("-"))
                .toList();
    }

    private static List<String> readOptions(String resourceName) {
        try (InputStream input = Objects.requireNonNull(JvmOptions.class.getResourceAsStream(resourceName))) {
            return parseOptionFile(new String(input.readAllBytes(), StandardCharsets.UTF_8));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
