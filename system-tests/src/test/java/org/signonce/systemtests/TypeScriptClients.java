package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.Processes.runProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.TapOutcome;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.Codec;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;

/** Runs the TypeScript SDK's wallets and terminal in a process that is killed again and again, and records their taps. */
final class TypeScriptClients implements Scenario {
    private static final long TERMINAL_ID = 1L << 40;
    private static final int ACCEPTANCES_PER_PROCESS = 25;
    private static final int MIN_KILL_COUNT = 2;

    private final CountDownLatch stopRequested = new CountDownLatch(1);
    private final Map<Spend, Long> sendTimesMillis = new HashMap<>();
    private RunContext context;
    private Path sdkDirectory;
    private Path directory;
    private RunContext.RunningTask load;

    private record Event(String name, Spend spend, long timeMillis) {}

    @Override
    public void configureCluster(RunContext runContext) throws Exception {
        sdkDirectory = SdkCopy.buildIn(runContext.resolveScratchDirectory("sdk"));
    }

    @Override
    public void prepare(RunContext runContext) throws Exception {
        context = runContext;
        directory = Files.createDirectories(context.resolveScratchDirectory("typescript"));
        AtomicFiles.writePrivate(
                directory.resolve("terminal.key"),
                context.getMerchants().issueTerminalCredential(0, TERMINAL_ID).toApiKey());
        Files.createFile(directory.resolve("events"));
        runProcess(sdkDirectory, createCommand("prepare").toArray());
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
        runProcess(sdkDirectory, createCommand("finish").toArray());
        HistoryWriter history = context.createHistoryWriter("typescript");
        List<Event> events = Files.readAllLines(directory.resolve("events")).stream()
                .map(this::parseEvent)
                .toList();
        events.forEach(event -> recordEvent(history, event));
    }

    private Event parseEvent(String line) {
        String[] fields = line.split(" ", 3);
        Spend spend = Codec.of(Spend::readFrom)
                .decode(
                        context.getDirectory().parameters().networkId(),
                        HexFormat.of().parseHex(fields[1]));
        return new Event(fields[0], spend, Long.parseLong(fields[2]));
    }

    private void recordEvent(HistoryWriter history, Event event) {
        context.getCounters().increment("typescript." + event.name);
        switch (event.name) {
            case "begun", "sent" -> sendTimesMillis.putIfAbsent(event.spend, event.timeMillis);
            case "reversed" -> history.recordReversalReceipt(event.spend.encode(), event.timeMillis);
            default -> {
                TapOutcome outcome = TapOutcome.valueOf(event.name.toUpperCase(Locale.ROOT));
                history.recordHonestTap(
                        event.spend.encode(),
                        event.spend.amount(),
                        outcome,
                        sendTimesMillis.getOrDefault(event.spend, 0L),
                        event.timeMillis);
            }
        }
    }

    private void runUntilKilled() throws Exception {
        long expectedCount = countAcceptances() + ACCEPTANCES_PER_PROCESS;
        Path logFile = directory.resolve("load.log");
        Process process = new ProcessBuilder(createCommand("run"))
                .directory(sdkDirectory.toFile())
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
