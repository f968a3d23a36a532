package org.signonce.cluster.local;

import java.util.List;

/**
 * How one node's JVM is started: {@code java DEFAULTS jvmOptions -cp CLASSPATH mainClass CONFIG_FILE arguments}.
 *
 * @param mainClass a class on the launching JVM's class path
 * @param jvmOptions options that follow, and therefore override, the defaults
 */
public record LaunchOptions(String mainClass, List<String> jvmOptions, List<String> arguments) {
    public static final LaunchOptions DEFAULT =
            new LaunchOptions("org.signonce.cluster.process.NodeMain", List.of(), List.of());

    public LaunchOptions {
        jvmOptions = List.copyOf(jvmOptions);
        arguments = List.copyOf(arguments);
    }
}
