package org.signonce.cli.bank;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.SelfCheckingKeys;
import org.signonce.client.Bank;
import org.signonce.client.Ledger;
import org.signonce.client.bank.BankResult;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallFailedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "mint", description = "Create money for transfers that reached the bank, once for each reference.")
@SuppressWarnings("NullAway.Init") // picocli injects the required option.
final class MintCommand implements Callable<Integer> {
    private static final Duration CONFIRMATION_SLACK = Duration.ofMinutes(2);

    private record Refusal(int row, String reference, String code, String message) {}

    private record Summary(
            long mintedCount, BigInteger mintedAmount, long repeatedCount, long height, List<Refusal> refusals) {}

    @Mixin
    private final NetworkOptions networkOptions = new NetworkOptions();

    @Mixin
    private final Output output = new Output();

    @Option(names = "--key-file", required = true, paramLabel = "FILE", description = "The minting key.")
    private Path keyFile;

    @Option(names = "--reference", paramLabel = "TEXT", description = "The bank's reference of one transfer.")
    private @Nullable String reference;

    @Option(names = "--to", paramLabel = "KEY", description = "Its account, in mixed case.")
    private @Nullable String account;

    @Option(names = "--amount", paramLabel = "N", description = "Its amount, in minor units.")
    private @Nullable Long amount;

    @Option(names = "--file", paramLabel = "CSV", description = "Rows with the columns reference, account and amount.")
    private @Nullable Path file;

    @Option(
            names = "--no-checksum",
            description = "Accept keys without a checksum. Use it only for those that a program supplies.")
    private boolean skipsChecksum;

    @Option(names = "--no-wait", description = "Return once the mints are durable, before the accounts show them.")
    private boolean skipsWait;

    @Override
    public Integer call() throws IOException {
        SigningKey key = KeyFiles.readSigningKey(keyFile);
        NetworkDirectory network = networkOptions.readNetwork();
        List<MintFile.Entry> entries = readEntries();
        Summary summary;
        try (Bank bank = Bank.connect(network, key)) {
            summary = summarizeResults(
                    entries,
                    bank.mintAll(entries.stream().map(MintFile.Entry::mint).toList()));
            if (summary.height() > 0 && !skipsWait) {
                awaitConfirmed(network, summary.height());
            }
        } catch (CallFailedException exception) {
            throw exception.getCode().isRetryable()
                    ? new CallFailedException(
                            exception.getCode(),
                            exception.getMessage() + ". Repeat this command: each reference mints once")
                    : exception;
        }
        printSummary(summary, entries.size());
        return ExitCode.OK;
    }

    private List<MintFile.Entry> readEntries() throws IOException {
        Function<String, PublicKey> keyParser = hex -> SelfCheckingKeys.parseRecipient(hex, skipsChecksum);
        if (file != null && reference == null && account == null && amount == null) {
            return MintFile.readMints(file, keyParser);
        }
        if (file == null && reference != null && account != null && amount != null) {
            return List.of(new MintFile.Entry(
                    1, new Operation.Mint(new BankReference(reference), keyParser.apply(account), amount)));
        }
        throw new IllegalArgumentException("pass either --file, or all of --reference, --to and --amount");
    }

    private static Summary summarizeResults(List<MintFile.Entry> entries, List<BankResult> results) {
        List<Refusal> refusals = new ArrayList<>();
        BigInteger mintedAmount = BigInteger.ZERO;
        for (int index = 0; index < entries.size(); index++) {
            BankResult result = results.get(index);
            MintFile.Entry entry = entries.get(index);
            if (result.refusalMessage() != null) {
                refusals.add(new Refusal(
                        entry.rowNumber(),
                        entry.mint().reference().text(),
                        result.outcome().getExternalName(),
                        result.refusalMessage()));
            } else if (!result.isRepeated()) {
                mintedAmount = mintedAmount.add(BigInteger.valueOf(entry.mint().amount()));
            }
        }
        long repeatedCount = results.stream().filter(BankResult::isRepeated).count();
        return new Summary(
                results.size() - repeatedCount - refusals.size(),
                mintedAmount,
                repeatedCount,
                results.stream()
                        .filter(BankResult::isApplied)
                        .mapToLong(BankResult::height)
                        .max()
                        .orElse(0),
                refusals);
    }

    private void awaitConfirmed(NetworkDirectory network, long height) {
        output.printProgress("Waiting for batch %d to be confirmed".formatted(height));
        try (Ledger ledger = Ledger.connect(network)) {
            ledger.awaitConfirmed(
                    height, CONFIRMATION_SLACK.plusMillis(network.parameters().getSettlementMarginMillis()));
        }
    }

    private void printSummary(Summary summary, int rowCount) {
        List<Refusal> refusals = summary.refusals();
        boolean isUnauthorized = refusals.size() == rowCount
                && rowCount > 0
                && refusals.getFirst().code().equals("unauthorized");
        if (!refusals.isEmpty() && (file == null || isUnauthorized)) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    refusals.getFirst().code(),
                    "nothing was minted: " + refusals.getFirst().message());
        }
        var text = new StringBuilder(
                file == null && summary.repeatedCount() > 0
                        ? "An earlier command has minted reference '%s'; nothing was minted twice.".formatted(reference)
                        : "Minted %s for %s reference(s).".formatted(summary.mintedAmount(), summary.mintedCount()));
        if (file != null && summary.repeatedCount() > 0) {
            text.append(" %s row(s) had been minted before.".formatted(summary.repeatedCount()));
        }
        refusals.forEach(refusal -> text.append("\nRow %s is refused: %s".formatted(refusal.row(), refusal.message())));
        output.printResult(summary, text.toString());
        if (!refusals.isEmpty()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "mints_refused",
                    "%d of %d rows minted nothing; remove the causes, and repeat the whole file"
                            .formatted(refusals.size(), rowCount));
        }
    }
}
