package org.signonce.cluster.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The JVM options that a user has set. A JVM reads {@code JAVA_TOOL_OPTIONS} and {@code JDK_JAVA_OPTIONS} before its command
 * line, and refuses two collectors, so a default that competes with one of these options has to be left out.
 */
final class UserJvmOptions {
    static final long MIB = 1 << 20;

    private static final Pattern WORD = Pattern.compile("(?:\"[^\"]*\"|'[^']*'|\\S)+");
    private static final Pattern QUOTED_PART = Pattern.compile("\"([^\"]*)\"|'([^']*)'");
    private static final Pattern FILE_OPTION = Pattern.compile("(?:@|-XX:VMOptionsFile=)(.+)");
    private static final Pattern SIZE = Pattern.compile("([0-9]{1,15})([kKmMgGtT]?)");
    private static final Predicate<String> IS_COLLECTOR = Pattern.compile(
                    "-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC")
            .asMatchPredicate();
    private static final Map<String, String> NAMES_BY_SHORT_FORM =
            Map.of("-Xmx", "-XX:MaxHeapSize", "-Xms", "-XX:InitialHeapSize", "-Xmn", "-XX:NewSize", "-Xlog", "-Xlog");
    private static final List<String> MAX_HEAP_NAMES = List.of("-XX:MaxHeapSize", "-XX:MaxRAMPercentage");
    private static final List<String> INITIAL_HEAP_NAMES = List.of(
            "-XX:InitialHeapSize",
            "-XX:InitialRAMPercentage",
            "-XX:MinHeapSize",
            "-XX:NewSize",
            "-XX:MaxNewSize",
            "-XX:NewRatio");

    /** In the order in which the JVM applies them, with the options of argument files in place of their names. */
    private final List<String> options;

    /** Those that precede the command line. */
    private final List<String> earlyOptions;

    private final List<String> commandLineOptions;

    /** {@code variableName} is the variable whose options the caller appends to the command line. */
    UserJvmOptions(Map<String, String> environment, String variableName) {
        earlyOptions = expandFiles(Stream.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS")
                .flatMap(name -> splitWords(environment.getOrDefault(name, ""))));
        commandLineOptions = Stream.of(
                        environment.getOrDefault(variableName, "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .toList();
        options = new ArrayList<>(earlyOptions);
        options.addAll(expandFiles(
                Stream.concat(commandLineOptions.stream(), splitWords(environment.getOrDefault("_JAVA_OPTIONS", "")))));
    }

    List<String> listAll() {
        return List.copyOf(options);
    }

    List<String> listCommandLineOptions() {
        return commandLineOptions;
    }

    boolean selectsCollector() {
        return options.stream().anyMatch(IS_COLLECTOR);
    }

    boolean setsMaxHeap() {
        return setsAny(options, MAX_HEAP_NAMES);
    }

    boolean setsInitialHeap() {
        return setsAny(options, INITIAL_HEAP_NAMES);
    }

    /** Returns {@code defaults} without those that would override or contradict one of the user's options. */
    List<String> removeOverridden(List<String> defaults) {
        return defaults.stream().filter(option -> !isOverridden(option)).toList();
    }

    /** Returns the memory that the JVM will take itself to have. */
    long getMemoryMib(long detectedMib) {
        return findSizeMib(options, "-XX:MaxRAM").orElse(detectedMib);
    }

    OptionalLong findMaxHeapMib(long memoryMib) {
        return findHeapMib("-XX:MaxHeapSize", "-XX:MaxRAMPercentage", memoryMib);
    }

    OptionalLong findInitialHeapMib(long memoryMib) {
        return findHeapMib("-XX:InitialHeapSize", "-XX:InitialRAMPercentage", memoryMib);
    }

    /** Returns the value of the last of {@code options} that sets the size {@code name}, such as {@code -XX:NewSize}. */
    static OptionalLong findSizeMib(List<String> options, String name) {
        Matcher size = SIZE.matcher(findValue(options, name));
        if (!size.matches()) {
            return OptionalLong.empty();
        }
        int exponent =
                size.group(2).isEmpty() ? 0 : 1 + "kmgt".indexOf(size.group(2).toLowerCase(Locale.ROOT));
        return OptionalLong.of((long) (Math.scalb(Double.parseDouble(size.group(1)), 10 * exponent) / MIB));
    }

    private OptionalLong findHeapMib(String sizeName, String percentageName, long memoryMib) {
        OptionalLong sizeMib = findSizeMib(options, sizeName);
        String percentage = findValue(options, percentageName);
        return sizeMib.isEmpty() && percentage.matches("[0-9]+(\\.[0-9]*)?")
                ? OptionalLong.of((long) (memoryMib * Double.parseDouble(percentage) / 100))
                : sizeMib;
    }

    private boolean isOverridden(String option) {
        String name = getName(option);
        return setsAny(earlyOptions, List.of(name))
                || (IS_COLLECTOR.test(option) && selectsCollector())
                || (MAX_HEAP_NAMES.contains(name) && setsMaxHeap())
                || (INITIAL_HEAP_NAMES.contains(name) && setsInitialHeap());
    }

    private static boolean setsAny(List<String> options, List<String> names) {
        return options.stream().map(UserJvmOptions::getName).anyMatch(names::contains);
    }

    /** Returns the same name for all options that set one flag or property. */
    private static String getName(String option) {
        for (Map.Entry<String, String> entry : NAMES_BY_SHORT_FORM.entrySet()) {
            if (option.startsWith(entry.getKey())) {
                return entry.getValue();
            }
        }
        // The modules of several such options add up.
        return option.startsWith("--add-modules") || option.startsWith("--enable-native-access")
                ? option
                : option.replaceFirst("^-XX:[+-]", "-XX:").replaceFirst("=.*", "");
    }

    private static String findValue(List<String> options, String name) {
        return options.reversed().stream()
                .filter(option -> getName(option).equals(name))
                .map(option -> option.replaceFirst("^(-Xm.|[^=]*=)", ""))
                .findFirst()
                .orElse("");
    }

    private static Stream<String> splitWords(String text) {
        return WORD.matcher(text)
                .results()
                .map(word -> QUOTED_PART.matcher(word.group()).replaceAll("$1$2"));
    }

    private static List<String> expandFiles(Stream<String> options) {
        return options.flatMap(option -> {
                    Matcher file = FILE_OPTION.matcher(option);
                    try {
                        return file.matches()
                                ? splitWords(
                                        Files.readString(Path.of(file.group(1))).replaceAll("(?m)(^|\\s)#.*", ""))
                                : Stream.of(option);
                    } catch (IOException _) {
                        // The JVM reports it.
                        return Stream.of(option);
                    }
                })
                .toList();
    }
}
