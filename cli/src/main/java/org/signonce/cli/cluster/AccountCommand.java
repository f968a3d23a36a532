package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.RedemptionOptions;
import org.signonce.client.Bank;
import org.signonce.client.bank.BankResult;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OwnerRestriction;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signonce account}. */
@Command(name = "account", description = "Create, fund and empty a ledger account, such as the one that pays a bond.")
public final class AccountCommand {
    private static final String KEY_FILE_HELP = "The account's private key.";

    /** The recipient and the amount. */
    @SuppressWarnings("NullAway.Init") // picocli injects the required options.
    static final class CreditOptions {
        @Option(
                names = "--to",
                paramLabel = "KEY",
                required = true,
                description = "The recipient's account, in mixed case.")
        String recipient;

        @Option(names = "--amount", paramLabel = "N", required = true, description = "The amount in minor units.")
        long amount;

        PublicKey parseRecipient() {
            return PublicKey.fromChecksummedHex(recipient);
        }
    }

    @Command(name = "create", description = "Generate an account's key unless the file exists, and print the account.")
    void createAccount(
            @Option(names = "--key-file", paramLabel = "FILE", required = true, description = KEY_FILE_HELP)
                    Path keyFile,
            @Mixin Output output) {
        PublicKey account = KeyFiles.readOrGenerateSigningKey(keyFile).getPublicKey();
        output.printResult(
                Map.of("public_key", account, "checksummed_key", account.toChecksummedHex()),
                account.toChecksummedHex());
    }

    @Command(name = "show", description = "Print an account's balance.")
    void showAccount(
            @Mixin RegistryOptions options,
            @Option(names = "--key-file", paramLabel = "FILE", required = true, description = KEY_FILE_HELP)
                    Path keyFile)
            throws IOException {
        SigningKey key = KeyFiles.readSigningKey(keyFile);
        try (RegistryClient registry = options.connect()) {
            long available = registry.fetchAccount(key).getAvailableAmount();
            OwnerRestriction restriction = registry.fetchRestriction(key);
            String account = key.getPublicKey().toChecksummedHex();
            if (restriction.isRestricted()) {
                options.output.printResult(
                        Map.of(
                                "public_key",
                                key.getPublicKey(),
                                "available",
                                0,
                                "blocked",
                                available,
                                "restriction",
                                restriction),
                        "Account %s has %d blocked: %s".formatted(account, available, restriction.describe()));
            } else {
                options.output.printResult(
                        Map.of("public_key", key.getPublicKey(), "available", available),
                        "Account %s has %d available".formatted(account, available));
            }
        }
    }

    @Command(name = "issue", description = "Create money in an account, as the issuer.")
    void issueFunds(@Mixin RegistryOptions options, @Mixin CreditOptions credit) throws IOException {
        applyCredit(options, credit, new Operation.Issue(credit.parseRecipient(), credit.amount), null);
    }

    @Command(name = "transfer", description = "Move money from one account to another. It cannot be undone.")
    void transferFunds(
            @Mixin RegistryOptions options,
            @Option(names = "--key-file", paramLabel = "FILE", required = true, description = KEY_FILE_HELP)
                    Path keyFile,
            @Mixin CreditOptions credit)
            throws IOException {
        applyCredit(options, credit, new Operation.Transfer(credit.parseRecipient(), credit.amount), keyFile);
    }

    @Command(name = "redeem", description = "Redeem an account's money to a bank reference. It cannot be undone.")
    void redeemFunds(
            @Mixin NetworkOptions network,
            @Option(names = "--key-file", paramLabel = "FILE", required = true, description = KEY_FILE_HELP)
                    Path keyFile,
            @Mixin RedemptionOptions options,
            @Mixin Output output)
            throws IOException {
        Operation.Redeem redemption = options.createOperation();
        try (Bank bank = Bank.connect(network.readNetwork(), KeyFiles.readSigningKey(keyFile))) {
            BankResult result = bank.redeem(redemption.reference(), redemption.amount());
            if (!result.isApplied()) {
                throw RegistryClient.createRefusal(
                        result.outcome(), "nothing was redeemed: " + result.refusalMessage());
            }
            output.printResult(
                    Map.of("amount", redemption.amount(), "repeated", result.isRepeated()),
                    options.describeSuccess(result.isRepeated()));
        }
    }

    /** A null {@code keyFile} selects the issuer's key. */
    private static void applyCredit(
            RegistryOptions options, CreditOptions credit, Operation operation, @Nullable Path keyFile)
            throws IOException {
        SigningKey key = keyFile == null ? options.readIssuerKey() : KeyFiles.readSigningKey(keyFile);
        try (RegistryClient registry = options.connect()) {
            options.runOnce(keyFile, List.of("account", key.getPublicKey(), operation), retry -> {
                long height = registry.applyOperation(
                        registry.signOperation(operation, retry.getNonce(), key),
                        outcome -> registry.describeDebitRefusal(outcome, key, credit.amount));
                options.output.printResult(
                        Map.of("height", height, "amount", credit.amount, "resumed", retry.isResumed()),
                        "Credited %d to account %s".formatted(credit.amount, credit.recipient));
            });
        }
    }
}
