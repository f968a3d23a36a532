package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.OptionVariables;
import org.signonce.cli.common.Output;
import org.signonce.cluster.node.NodeContext;
import org.signonce.cluster.node.NodeInitializer;
import org.signonce.cluster.node.NodeInitializer.Mode;
import org.signonce.cluster.process.NodeRunner;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.MissingDataException;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that act on one node of this machine. */
public final class ProcessCommands {
    private ProcessCommands() {}

    /** A flag overrides an environment variable, which overrides the file. */
    static final class ConfigOptions {
        @Option(
                names = "--config",
                paramLabel = "FILE",
                description = "Node configuration. Default: $SIGNONCE_CONFIG, or node.json.")
        @Nullable
        Path configFile;

        @Option(
                names = "--data-directory",
                paramLabel = "DIR",
                description = "Overrides data_directory; also $SIGNONCE_DATA_DIRECTORY.")
        @Nullable
        Path dataDirectory;

        @Option(
                names = "--listen-host",
                paramLabel = "HOST",
                description = "Overrides listen_host; also $SIGNONCE_LISTEN_HOST.")
        @Nullable
        String listenHost;

        @Option(
                names = "--admin-address",
                paramLabel = "HOST:PORT",
                description = "Overrides admin_address; also $SIGNONCE_ADMIN_ADDRESS.")
        @Nullable
        String adminAddress;

        NodeContext loadContext() {
            Map<String, Object> overrides = new HashMap<>();
            OptionVariables.findPath(dataDirectory, "SIGNONCE_DATA_DIRECTORY")
                    .ifPresent(path -> overrides.put("data_directory", path.toAbsolutePath()));
            OptionVariables.findText(listenHost, "SIGNONCE_LISTEN_HOST")
                    .ifPresent(host -> overrides.put("listen_host", host));
            OptionVariables.findText(adminAddress, "SIGNONCE_ADMIN_ADDRESS")
                    .ifPresent(address -> overrides.put("admin_address", address));
            return NodeContext.load(
                    OptionVariables.findPath(configFile, "SIGNONCE_CONFIG").orElse(Path.of("node.json")), overrides);
        }
    }

    /** {@code signonce init}. */
    @Command(
            name = "init",
            description = {
                "Create the empty data directory of one node.",
                "By default the node joins: it replaces a lost disk or extends an operator, and catches up before it"
                        + " serves."
            })
    public static final class Init implements Callable<Integer> {
        static final class History {
            @Option(
                    names = "--genesis",
                    description = "First start of a new network or operator. Never use it for one that has signed.")
            boolean genesis;

            @Option(
                    names = "--after-total-loss",
                    description = "The operator's shard map is lost: all its shards stay closed until 'shard reopen'.")
            boolean totalLoss;
        }

        @Mixin
        private final ConfigOptions options = new ConfigOptions();

        @Mixin
        private final Output output = new Output();

        @ArgGroup
        History history = new History();

        @Option(
                names = "--nodes",
                paramLabel = "NAME=HOST:PORT",
                split = ",",
                description = "With --after-total-loss: the operator's nodes, if they are no longer its first ones.")
        Map<String, String> addressesByName = new HashMap<>();

        @Override
        public Integer call() throws IOException {
            NodeContext context = options.loadContext();
            Mode mode = history.genesis ? Mode.GENESIS : history.totalLoss ? Mode.TOTAL_LOSS : Mode.JOIN;
            if (!addressesByName.isEmpty() && mode != Mode.TOTAL_LOSS) {
                throw new IllegalArgumentException("--nodes needs --after-total-loss");
            }
            NodeInitializer.initialize(context, mode, addressesByName);
            output.printResult(
                    Map.of("node", context.config().name(), "data_directory", context.getDataDirectory()),
                    "Initialized %s in %s".formatted(context.config().name(), context.getDataDirectory()));
            return ExitCode.OK;
        }
    }

    /** {@code signonce start}. */
    @Command(
            name = "start",
            description = {
                "Run one node in the foreground, with JSON logs on stderr.",
                "SIGTERM stops it gracefully. It refuses a data directory that 'init' has not created."
            })
    public static final class Start implements Runnable {
        @Mixin
        private final ConfigOptions options = new ConfigOptions();

        @Override
        public void run() {
            try {
                NodeRunner.run(options.loadContext(), NodeContext::createNode);
            } catch (MissingDataException | CorruptDataException exception) {
                // A restart cannot repair the directory, and a supervisor does not restart after this code.
                throw new CommandException(
                        ExitCode.USAGE, "invalid_data_directory", String.valueOf(exception.getMessage()));
            }
        }
    }
}
