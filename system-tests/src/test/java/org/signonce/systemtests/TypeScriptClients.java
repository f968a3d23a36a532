package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.Processes.runProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.SenderKind;
import org.signonce.checker.history.TapOutcome;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.Codec;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.testkit.bench.RunContext;
import org.signonce.testkit.scenario.Scenario;

/** Runs the TypeScript SDK's wallets and terminal in a process that is killed again and again, and records their taps. */
final class TypeScriptClients implements Scenario {
    private static final Path SDK = Path.of("..", "sdk", "typescript").toAbsolutePath();
    private static final long TERMINAL_ID = 1L << 40;
    private static final int ACCEPTANCES_PER_PROCESS = 25;
    private static final int MIN_KILL_COUNT = 2;

    private final CountDownLatch stopRequested = new CountDownLatch(1);
    private RunContext context;
    private Path directory;
    private RunContext.RunningTask load;

    @Override
    public void configureCluster(RunContext runContext) throws Exception {
        runProcess(SDK, "npm", "ci", "--prefer-offline");
    }

    @Override
    public void prepare(RunContext runContext) throws Exception {
        context = runContext;
        directory = Files.createDirectories(context.resolveScratchDirectory("typescript"));
        AtomicFiles.writePrivate(
                directory.resolve("terminal.key"),
                context.getMerchants().issueTerminalCredential(0, TERMINAL_ID).toApiKey());
        Files.createFile(directory.resolve("events"));
        runProcess(SDK, createCommand("prepare").toArray());
    }

    @Override
    public void start() {
        load = context.startTask(() -> {
            for (int killCount = 0; killCount < MIN_KILL_COUNT || stopRequested.getCount() > 0; killCount++) {
                runUntilKilled();
                context.getCounters().increment("typescript.kills");
            }
        });
    }

    @Override
    public void stop() throws Exception {
        stopRequested.countDown();
        load.await();
        runProcess(SDK, createCommand("finish").toArray());
        HistoryWriter history = context.createHistoryWriter("typescript");
        for (String line : Files.readAllLines(directory.resolve("events"))) {
            String[] fields = line.split(" ", 2);
            recordEvent(history, fields[0], HexFormat.of().parseHex(fields[1]));
        }
    }

    private void recordEvent(HistoryWriter history, String event, byte[] encodedSpend) {
        context.getCounters().increment("typescript." + event);
        if (event.equals("reversed")) {
            history.recordReversalReceipt(encodedSpend, 0);
        } else if (!event.equals("begun")) {
            Spend spend = Codec.of(Spend::readFrom)
                    .decode(context.getDirectory().parameters().networkId(), encodedSpend);
            TapOutcome outcome = TapOutcome.valueOf(event.toUpperCase(Locale.ROOT));
            history.recordTap(encodedSpend, spend.amount(), SenderKind.HONEST, outcome, 0, 0);
        }
    }

    private void runUntilKilled() throws Exception {
        long expectedCount = countAcceptances() + ACCEPTANCES_PER_PROCESS;
        Path logFile = directory.resolve("load.log");
        Process process = new ProcessBuilder(createCommand("run"))
                .directory(SDK.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            ClusterExtension.waitUntil(
                    "the terminal accepts more taps", () -> !process.isAlive() || countAcceptances() >= expectedCount);
            assertThat(process.isAlive()).as(Files.readString(logFile)).isTrue();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private long countAcceptances() throws IOException {
        return Files.readAllLines(directory.resolve("events")).stream()
                .filter(line -> line.startsWith("accepted "))
                .count();
    }

    private List<String> createCommand(String mode) {
        return List.of(
                "node",
                "target/test/system/load.js",
                mode,
                context.getCluster().getDeployment().directory().toString(),
                directory.resolve("terminal.key").toString(),
                directory.toString());
    }
}
