package org.signonce.cli.gate;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.TextTable;
import org.signonce.client.Terminal;
import org.signonce.client.deferred.DeferredTap;
import org.signonce.client.deferred.OfflineStatus;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.DoubleSpendProof;
import org.signonce.runtime.rpc.CallFailedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "collect",
        description = "Collect the deferred taps of a stopped gate, and list those that are lost or still pending.")
final class CollectCommand implements Callable<Integer> {
    private record TapView(
            String status,
            String paymentId,
            PublicKey owner,
            long amount,
            @Nullable String code,
            @Nullable String proof) {}

    private record Result(OfflineStatus status, List<TapView> taps) {}

    @Mixin
    private final GateOptions gate = new GateOptions();

    @Mixin
    private final Output output = new Output();

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description = "How long to wait for the gateways (default: ${DEFAULT-VALUE}).")
    private long timeoutSeconds = 300;

    @Override
    public Integer call() throws IOException {
        Arguments.requireInRange("--timeout-seconds", timeoutSeconds, 1, 86_400);
        if (!Files.isDirectory(gate.directory)) {
            throw new IllegalArgumentException("--directory %s holds no terminal".formatted(gate.directory));
        }
        try (Terminal terminal = gate.openTerminal(null)) {
            try {
                terminal.awaitCollections(Duration.ofSeconds(timeoutSeconds));
                terminal.awaitReversals(Duration.ofSeconds(timeoutSeconds));
            } catch (CallFailedException _) {
                throw new CommandException(
                        ExitCode.UNAVAILABLE,
                        "pending",
                        "%d deferred taps and %d reversals are still pending; they stay stored, so repeat this command"
                                .formatted(
                                        terminal.getOfflineStatus().pendingCount(),
                                        terminal.getPendingReversalCount()));
            }
            printResult(terminal);
        }
        return ExitCode.OK;
    }

    static String describeStatus(OfflineStatus status) {
        return "%s%d pending taps of %d in all, %d of them blocked; %d lost taps of %d in all"
                .formatted(
                        status.isOffline() ? "offline; " : "",
                        status.pendingCount(),
                        status.pendingAmount(),
                        status.blockedCount(),
                        status.lostCount(),
                        status.lostAmount());
    }

    private void printResult(Terminal terminal) {
        OfflineStatus status = terminal.getOfflineStatus();
        List<TapView> taps = terminal.listDeferredTaps().stream()
                .map(CollectCommand::describeTap)
                .toList();
        var table = new TextTable("status", "amount", "code", "proof", "payment_id");
        taps.forEach(tap -> table.addRow(
                tap.status(),
                tap.amount(),
                Objects.requireNonNullElse(tap.code(), "-"),
                tap.proof() == null ? "no" : "yes",
                tap.paymentId()));
        output.printResult(new Result(status, taps), describeStatus(status) + "\n" + (taps.isEmpty() ? "" : table));
    }

    private static TapView describeTap(DeferredTap tap) {
        Spend spend = tap.payment().spend();
        RefusalCode code = tap.outcome().code();
        DoubleSpendProof proof = tap.outcome().proof();
        return new TapView(
                tap.outcome().status().name().toLowerCase(Locale.ROOT),
                spend.paymentId().toString(),
                spend.owner(),
                spend.amount(),
                code == null ? null : code.getExternalName(),
                proof == null ? null : HexFormat.of().formatHex(proof.encode()));
    }
}
