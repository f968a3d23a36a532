package org.signonce.cli.wallet;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.signonce.cli.common.TextTable;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.protocol.crypto.PublicKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "history", description = "List payments, transfers and top-ups, newest first.")
final class HistoryCommand extends WalletSubcommand {
    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "The number of entries, at most 10000 (default: ${DEFAULT-VALUE}).")
    private int limit = 20;

    @Option(names = "--offline", description = "Print the stored history without asking the ledger.")
    private boolean offline;

    @Override
    void execute() {
        try (Wallet wallet = openWallet()) {
            List<HistoryEntry> entries = offline ? wallet.getHistory(limit) : wallet.fetchHistory(limit);
            TextTable table = new TextTable("time", "kind", "amount", "refunded", "state", "counterparty", "id");
            for (HistoryEntry entry : entries) {
                PublicKey counterparty = entry.counterparty();
                table.addRow(
                        Instant.ofEpochSecond(entry.timeMillis() / 1000),
                        entry.kind().name().toLowerCase(Locale.ROOT),
                        entry.amount(),
                        entry.refundedAmount(),
                        entry.state().name().toLowerCase(Locale.ROOT),
                        counterparty == null ? "-" : abbreviateHex(counterparty),
                        abbreviateHex(entry.id()));
            }
            output.printResult(
                    Map.of("entries", entries),
                    entries.isEmpty() ? "No payments, transfers or top-ups yet." : table.toString());
        }
    }
}
