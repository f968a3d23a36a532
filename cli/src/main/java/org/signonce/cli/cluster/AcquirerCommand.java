package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.CommandExecution;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.TextTable;
import org.signonce.cli.merchant.AcquirerEventsCommand;
import org.signonce.cli.merchant.AcquirerKeyCommands;
import org.signonce.cli.merchant.ImportCommand;
import org.signonce.cli.merchant.RegistryCommands;
import org.signonce.cli.merchant.WebhookCommands;
import org.signonce.client.Ledger;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.config.KeyReader;
import org.signonce.runtime.directory.NetworkDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code signonce acquirer}. */
@Command(
        name = "acquirer",
        description = "Manage an acquirer's merchants, terminals, keys and gateways, and follow its events.",
        subcommands = {
            AcquirerKeyCommands.Issue.class,
            AcquirerKeyCommands.Revoke.class,
            ImportCommand.class,
            RegistryCommands.Update.class,
            RegistryCommands.ListMerchants.class,
            RegistryCommands.ListTerminals.class,
            AcquirerEventsCommand.class,
            WebhookCommands.OfAcquirer.class,
            AddGatewayGroupCommand.class
        })
public final class AcquirerCommand {
    private static final Duration SEAL_TIMEOUT_MARGIN = Duration.ofMinutes(1);

    @Command(
            name = "create-identity",
            description = {
                "Generate the identity key, unless it exists. Keep it offline.",
                "Send acquirer.json, which is written beside it and holds only public keys, to the network's issuer."
            })
    void createIdentity(@Mixin AcquirerOptions options) throws IOException {
        PublicKey reversalKey =
                KeyFiles.readSigningKey(options.getReversalKeyFile()).getPublicKey();
        Path identityKeyFile = options.getIdentityKeyFile();
        PublicKey identityKey =
                KeyFiles.readOrGenerateSigningKey(identityKeyFile).getPublicKey();
        Path publicFile = identityKeyFile.resolveSibling("acquirer.json");
        KeyFiles.requireNoSecret(publicFile);
        Json.write(publicFile, new Operation.RegisterAcquirer(identityKey, reversalKey));
        options.output.printResult(
                Map.of("identity_key", identityKey, "public_file", publicFile),
                "Send %s to the issuer, and keep %s offline.".formatted(publicFile, identityKeyFile));
    }

    @Command(name = "register", description = "Register an acquirer's identity key on the ledger, as the issuer.")
    void registerAcquirer(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "FILE", description = "The acquirer's acquirer.json.") Path file)
            throws IOException {
        var registration = Json.read(file, Operation.RegisterAcquirer.class);
        try (RegistryClient registry = options.connect();
                Ledger ledger = Ledger.connect(registry.getNetwork())) {
            // A primary that is not upgraded gives a retryable error here, but could not decode the operation.
            var _ = ledger.findAcquirer(registration.identityKey());
            registry.submitOperation(
                    ledger.sign(registration, options.readIssuerKey()), RegistryClient::describeRefusal);
            printAcquirer(options.output, fetchAcquirer(ledger, registration.identityKey()));
        }
    }

    @Command(name = "show", description = "Print an acquirer's keys and its number of merchants.")
    void showAcquirer(
            @Mixin NetworkOptions network,
            @Parameters(
                            paramLabel = "KEY",
                            arity = "0..1",
                            description = "Its public identity key or reversal key. Default: the local cluster's.")
                    @Nullable
                    String keyText,
            @Mixin Output output)
            throws IOException {
        PublicKey key = keyText != null
                ? PublicKey.fromHex(keyText)
                : network.loadLocalCluster("KEY").readReversalKey().getPublicKey();
        try (Ledger ledger = Ledger.connect(network.readNetwork())) {
            printAcquirer(output, fetchAcquirer(ledger, key));
        }
    }

    @Command(
            name = "approve-merchant",
            description = "Let a merchant register although the ledger has reached a limit for keys without money.")
    void approveMerchant(
            @Mixin AcquirerOptions options,
            @Parameters(paramLabel = "KEY", description = "The merchant's public key.") String merchantText)
            throws IOException {
        PublicKey merchant = PublicKey.fromHex(merchantText);
        try (Ledger ledger = Ledger.connect(options.network.readNetwork())) {
            ledger.approveMerchant(merchant, KeyFiles.readSigningKey(options.getReversalKeyFile()));
        }
        options.output.printResult(
                Map.of("merchant", merchant),
                "The merchant can now repeat 'merchant create'. The approval lasts until the ledger restarts.");
    }

    /** The new key is stored before it is submitted and until the result is written, so a repetition after a failure reuses it. */
    @Command(
            name = "rotate-key",
            description = "Replace the reversal key for all merchants and past payments. Waits for one batch.")
    void rotateKey(@Mixin AcquirerOptions options) throws IOException {
        SigningKey identityKey = KeyFiles.readSigningKey(options.getIdentityKeyFile());
        Path keyFile = options.getReversalKeyFile();
        Path nextKeyFile = keyFile.resolveSibling(keyFile.getFileName() + ".next");
        NetworkDirectory network = options.network.readNetwork();
        CommandExecution.acquireLock(
                keyFile.toAbsolutePath().resolveSibling("."), "rotate-key", "another 'acquirer rotate-key'");
        boolean isResumed = Files.exists(nextKeyFile);
        try (Ledger ledger = Ledger.connect(network)) {
            AcquirerStatus acquirer = fetchAcquirer(ledger, identityKey.getPublicKey());
            if (!identityKey.getPublicKey().equals(acquirer.identityKey())) {
                throw new IllegalArgumentException("--identity-key must be the identity key, got a reversal key");
            }
            requireReplaceable(ledger, keyFile, acquirer);
            PublicKey newKey =
                    KeyFiles.readOrGenerateSigningKey(nextKeyFile, keyFile).getPublicKey();
            Decision decision = ledger.submit(
                    ledger.sign(new Operation.RotateReversalKey(acquirer.reversalKey(), newKey), identityKey));
            if (decision.outcome().isRefusal()) {
                throw discardRefusedKey(ledger, decision, identityKey.getPublicKey(), nextKeyFile);
            }
            long height = decision.height();
            options.output.printProgress("Waiting for batch %d to end".formatted(height));
            ledger.awaitSealed(
                    height,
                    SEAL_TIMEOUT_MARGIN.plusMillis(2 * network.parameters().batchIntervalMillis()));

            String secret = KeyReader.getCurrent().readText(nextKeyFile);
            String keyText = KeyReader.getCurrent().encryptLikeFile(secret, keyFile);
            AtomicFiles.writePrivate(keyFile, keyText);
            options.listGatewayKeyFiles().forEach(copy -> AtomicFiles.writePrivate(copy, secret));
            options.output.printResult(
                    Map.of("reversal_key", newKey, "height", height, "file", keyFile, "resumed", isResumed),
                    "The reversal key is now %s. Copy %s to each gateway that runs on another machine%s.%s"
                            .formatted(
                                    newKey.toChecksummedHex(),
                                    keyFile,
                                    keyText.equals(secret) ? "" : ", and run 'signonce keys decrypt' on it there",
                                    isResumed ? "\nThis completed an earlier rotation." : ""));
            CommandExecution.completeOperation(nextKeyFile);
        }
    }

    /** The delayed operation of an earlier run can make the key current just before the refusal. Its only copy then stays. */
    private static CommandException discardRefusedKey(
            Ledger ledger, Decision decision, PublicKey identityKey, Path nextKeyFile) throws IOException {
        PublicKey newKey = KeyFiles.readSigningKey(nextKeyFile).getPublicKey();
        AcquirerStatus acquirer = fetchAcquirer(ledger, identityKey);
        if (acquirer.reversalKey().equals(newKey) && !acquirer.isRevoked()) {
            return new CommandException(
                    ExitCode.UNAVAILABLE,
                    "pending",
                    "an earlier run has just rotated the key; repeat the command to complete it");
        }
        AtomicFiles.deleteFile(nextKeyFile);
        return RegistryClient.createRefusal(
                decision.outcome(),
                "the ledger refused the new key %s; repeat the command to use another".formatted(newKey));
    }

    /** Refuses to overwrite any other secret than a reversal key of {@code acquirer}. */
    private static void requireReplaceable(Ledger ledger, Path keyFile, AcquirerStatus acquirer) {
        if (!Files.exists(keyFile)) {
            return;
        }
        PublicKey key = KeyFiles.readSigningKey(keyFile).getPublicKey();
        if (key.equals(acquirer.identityKey())
                || !ledger.findAcquirer(key)
                        .map(AcquirerStatus::reversalKey)
                        .equals(Optional.of(acquirer.reversalKey()))) {
            throw new IllegalArgumentException(
                    "%s holds no reversal key of this acquirer; check --key-file".formatted(keyFile));
        }
    }

    private static AcquirerStatus fetchAcquirer(Ledger ledger, PublicKey key) {
        return ledger.findAcquirer(key)
                .orElseThrow(() -> new CommandException(
                        ExitCode.REFUSED,
                        "unknown_acquirer",
                        "no acquirer has the key %s; the issuer adds one with 'acquirer register'".formatted(key)));
    }

    private static void printAcquirer(Output output, AcquirerStatus acquirer) {
        var table = new TextTable("Identity key", Objects.toString(acquirer.identityKey(), "not registered"));
        table.addRow(
                "Reversal key", acquirer.reversalKey().toChecksummedHex() + (acquirer.isRevoked() ? " (revoked)" : ""));
        table.addRow("Merchants", acquirer.merchantCount());
        output.printResult(acquirer, table.toString());
    }
}
