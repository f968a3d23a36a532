package org.signonce.cluster.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Computes the JVM options of a command for the launcher script, from the memory limit and the user's options. It runs in a
 * small JVM of its own, which knows the limit of its container or control group.
 */
final class LauncherOptions {
    private static final int EXIT_INVALID_CONFIGURATION = 2;
    private static final int HEAP_PERCENT = 60;

    /** With less, a node's caches and its warm-up leave no room for payments. */
    private static final long MIN_HEAP_MIB = 384;

    /** The memory outside the heap: code, classes, threads, buffers and, for a ledger node, RocksDB. */
    private static final Map<String, Long> NATIVE_MIB_BY_ROLE =
            Map.of("gateway", 576L, "guarantor", 512L, "ledger", 704L, "watchtower", 256L);

    /** The native memory of one TLS connection. That of {@link #MIN_CONNECTIONS} is part of each role's figure. */
    private static final long CONNECTION_KIB = 24;

    private static final long MIN_CONNECTIONS = 2048;
    private static final long MAX_TERMINAL_CONNECTIONS = 16_384;

    /** The collector's tables take a further 5% of the heap. */
    private static final long HEAP_FOOTPRINT_PERCENT = 105;

    private final Path optionsDirectory;
    private final UserJvmOptions user;
    private final long memoryMib;
    private final Consumer<String> onWarning;

    LauncherOptions(Path optionsDirectory, UserJvmOptions user, long detectedMemoryMib, Consumer<String> onWarning) {
        this.optionsDirectory = optionsDirectory;
        this.user = user;
        this.memoryMib = user.getMemoryMib(detectedMemoryMib);
        this.onWarning = onWarning;
    }

    /**
     * Prints one option a line. The arguments are the directory of the option files, the command, the node's role or an
     * empty string, each of the user's variables as {@code NAME=VALUE}, and then the default options.
     */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Map<String, String> variables = new HashMap<>();
        List<String> defaults = new ArrayList<>();
        for (String argument : List.of(arguments).subList(3, arguments.length)) {
            if (argument.startsWith("-")) {
                defaults.add(argument);
            } else {
                String[] parts = argument.split("=", 2);
                variables.put(parts[0], parts[1]);
            }
        }
        var user = new UserJvmOptions(variables, "SIGNONCE_JAVA_OPTS");
        Consumer<String> printMessage = message -> System.err.println("signonce: " + message);
        var planner = new LauncherOptions(Path.of(arguments[0]), user, JvmOptions.readMemoryMib(), printMessage);
        try {
            List<String> options = planner.createOptions(arguments[1], arguments[2], defaults);
            if (arguments[1].equals("start") && !user.listAll().isEmpty()) {
                planner.requireValid(options);
            }
            options.forEach(System.out::println);
        } catch (IllegalArgumentException exception) {
            printMessage.accept(String.valueOf(exception.getMessage()));
            System.exit(EXIT_INVALID_CONFIGURATION);
        }
    }

    /**
     * Returns the options that precede those of {@code SIGNONCE_JAVA_OPTS}.
     *
     * @throws IllegalArgumentException if a node with {@code role} cannot fit in the memory
     */
    List<String> createOptions(String command, String role, List<String> defaults) throws IOException {
        List<String> options = new ArrayList<>(defaults);
        long maxHeapMib = memoryMib * HEAP_PERCENT / 100;
        Long nativeMib = NATIVE_MIB_BY_ROLE.get(role);
        if (nativeMib != null) {
            maxHeapMib = fitHeap(role, nativeMib);
            options.add("-Xmx" + maxHeapMib + "m");
            options.addAll(limitConnections(role, memoryMib - computeRequiredMib(maxHeapMib, nativeMib)));
        } else {
            options.add("-XX:MaxRAMPercentage=" + HEAP_PERCENT);
        }
        if (List.of("start", "bench", "check").contains(command)) {
            options.addAll(readOptions("server.options"));
            if (Runtime.getRuntime().availableProcessors() > JvmOptions.GC_THREAD_COUNT) {
                options.add("-XX:ParallelGCThreads=" + JvmOptions.GC_THREAD_COUNT);
            }
            if (JvmOptions.isLinux() && !user.selectsCollector() && !user.setsMaxHeap() && !user.setsInitialHeap()) {
                options.addAll(createHeapOptions(command, role, maxHeapMib));
            }
        }
        return user.removeOverridden(options);
    }

    /** Returns the limit of a node's heap. The user's limit stands even if it is too high, since a heap may never reach it. */
    private long fitHeap(String role, long nativeMib) {
        long roomMib = (memoryMib - nativeMib) * 100 / HEAP_FOOTPRINT_PERCENT;
        // A gateway keeps a quarter of the room for the connections of its terminals.
        long shareMib = role.equals("gateway") ? Math.max(MIN_HEAP_MIB, roomMib * 3 / 4) : roomMib;
        long initialMib = user.findInitialHeapMib(memoryMib).orElse(0);
        long maxMib = user.findMaxHeapMib(memoryMib)
                .orElse(Math.max(initialMib, Math.min(memoryMib * HEAP_PERCENT / 100, shareMib)));
        long requiredHeapMib = Math.max(initialMib, user.setsMaxHeap() ? Math.min(maxMib, MIN_HEAP_MIB) : MIN_HEAP_MIB);
        if (requiredHeapMib > roomMib) {
            throw new IllegalArgumentException(
                    "this %s needs %d MiB of memory, for a heap of %d MiB and the JVM's own use, but its limit is %d MiB; raise the limit%s"
                            .formatted(
                                    role,
                                    computeRequiredMib(requiredHeapMib, nativeMib),
                                    requiredHeapMib,
                                    memoryMib,
                                    initialMib > MIN_HEAP_MIB ? ", or lower the initial heap size" : ""));
        }
        if (maxMib > roomMib) {
            onWarning.accept(
                    "warning: the JVM options allow a heap of %d MiB, but the memory limit of %d MiB leaves room for %d MiB; the kernel kills this %s if its heap grows beyond that"
                            .formatted(maxMib, memoryMib, roomMib, role));
        }
        return maxMib;
    }

    private static long computeRequiredMib(long heapMib, long nativeMib) {
        return Math.ceilDiv(heapMib * HEAP_FOOTPRINT_PERCENT, 100) + nativeMib;
    }

    /** Sets no limit if {@code spareMib} is negative, since the user then relies on a heap that stays below its maximum. */
    private List<String> limitConnections(String role, long spareMib) {
        if (spareMib < 0) {
            return List.of();
        }
        long maxCount = MIN_CONNECTIONS + spareMib * 1024 / CONNECTION_KIB;
        if (role.equals("gateway") && maxCount < MAX_TERMINAL_CONNECTIONS) {
            onWarning.accept("warning: the memory limit of %d MiB leaves room for %d connections of terminals"
                    .formatted(memoryMib, maxCount));
        }
        return List.of("-Dsignonce.maxConnections=" + maxCount);
    }

    /** Shrinks the files' initial heap to {@code maxHeapMib}, and their young generation to a third of that. */
    private List<String> createHeapOptions(String command, String role, long maxHeapMib) throws IOException {
        List<String> options = new ArrayList<>(readOptions("heap.options"));
        if (command.equals("bench")) {
            options.addAll(List.of("-Xms2g", "-Xmn512m", "-XX:+UseCompressedOops"));
        } else if (role.equals("gateway")) {
            options.addAll(readOptions("gateway-heap.options"));
        }
        if (UserJvmOptions.findSizeMib(options, "-XX:InitialHeapSize").orElse(0) > maxHeapMib) {
            options.add("-Xms" + maxHeapMib + "m");
        }
        if (UserJvmOptions.findSizeMib(options, "-XX:NewSize").orElse(0) > maxHeapMib / 3) {
            options.add("-Xmn" + maxHeapMib / 3 + "m");
        }
        return options;
    }

    /** A JVM that refuses an option exits with 1, after which a supervisor would restart the node for ever. */
    private void requireValid(List<String> options) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(JvmOptions.getJavaExecutable()));
        command.addAll(options);
        // Agents, recordings and logs must start only once.
        user.listAll().stream()
                .filter(option ->
                        !option.matches("(?s)-(javaagent|agent|Xrun|Xlog|XX:.*FlightRecord|Dcom\\.sun\\.management).*"))
                .forEach(command::add);
        command.addAll(List.of("-XX:-AlwaysPreTouch", "-version"));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IllegalArgumentException(
                    "the JVM refuses the options of SIGNONCE_JAVA_OPTS, JAVA_TOOL_OPTIONS or JDK_JAVA_OPTIONS:\n"
                            + output.strip());
        }
    }

    private List<String> readOptions(String fileName) throws IOException {
        return JvmOptions.parseOptionFile(Files.readString(optionsDirectory.resolve(fileName)));
    }
}
