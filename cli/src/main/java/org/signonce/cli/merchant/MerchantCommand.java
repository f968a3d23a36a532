package org.signonce.cli.merchant;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.OutputFile;
import org.signonce.client.Ledger;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.cluster.Role;
import org.signonce.cluster.StoredRevocations;
import org.signonce.cluster.TokenFiles;
import org.signonce.cluster.admin.AcquirerQueries;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.ConfigException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signonce merchant}. */
@Command(
        name = "merchant",
        subcommands = {
            PaymentCommand.class,
            RefundCommand.class,
            HoldCommand.class,
            PaymentsCommand.class,
            TapNoteCommands.AddReference.class,
            TapNoteCommands.AddTip.class,
            EventsCommand.class,
            WebhookCommands.OfMerchant.class,
            ReportCommand.class,
            PayoutCommand.class,
            RedemptionCommands.Redeem.class,
            RedemptionCommands.Lookup.class,
            CommitteesCommand.class,
            DoubleSpendsCommand.class,
            RevokeKeyCommand.class,
            RevokeReversalKeyCommand.class
        },
        description = "Register a merchant, manage its API keys, read its payments and account, and pay out.")
public final class MerchantCommand {
    static final String MERCHANT_HELP = "The merchant's public key. Default: the local cluster's sample merchant.";

    private record BalanceView(
            long balance,
            long availableBalance,
            long reservedBalance,
            long refundDebt,
            ClaimTotals claims,
            @Nullable PublicKey reversalKey) {}

    /** Selects one API key, and the acquirer's files from which it is derived. */
    static final class ApiKeyOptions {
        @Mixin
        private final NetworkOptions network = new NetworkOptions();

        @Option(names = "--merchant", paramLabel = "KEY", description = MERCHANT_HELP)
        private @Nullable String merchantHex;

        @Option(
                names = "--terminal",
                paramLabel = "ID",
                description = "Default: the merchant's own key, which covers all terminals and also allows refunds.")
        private @Nullable Long terminalId;

        @Option(
                names = "--token-secret",
                paramLabel = "FILE",
                description = "The acquirer's token.secret, beside its revocations.json. Default: the local cluster's.")
        private @Nullable Path secretFile;

        CredentialScope getScope() throws IOException {
            return new CredentialScope(getMerchant(network, merchantHex), terminalId);
        }

        AcquirerQueries openQueries() throws IOException {
            return new AcquirerQueries(
                    network.readNetwork(),
                    new OrganizationDirectory(getTokenFiles().secretFile().resolveSibling("")));
        }

        TokenFiles getTokenFiles() throws IOException {
            return secretFile != null
                    ? new TokenFiles(secretFile)
                    : TokenFiles.ofAcquirer(network.loadLocalCluster("--token-secret"));
        }

        /** Returns the gateways' directories in the cluster directory, or none if {@code --token-secret} is given. */
        List<Path> listGatewayDirectories(BiFunction<Deployment, NodeSpec, Path> getDirectory) throws IOException {
            if (secretFile != null) {
                return List.of();
            }
            Deployment deployment = network.loadLocalCluster("--token-secret");
            return deployment.listNodes(Role.GATEWAY).stream()
                    .map(node -> getDirectory.apply(deployment, node))
                    .toList();
        }
    }

    @Command(
            name = "create",
            description =
                    "Bind a merchant's account to its acquirer, which can then reverse failed taps. It cannot be undone.")
    void createMerchant(
            @Mixin NetworkOptions network,
            @Option(
                            names = "--key-file",
                            paramLabel = "FILE",
                            required = true,
                            description = "The merchant's key; created if missing.")
                    Path keyFile,
            @Option(
                            names = "--reversal-key",
                            paramLabel = "KEY",
                            description = "The acquirer's public reversal key. Default: the local cluster's.")
                    @Nullable
                    String reversalKeyHex,
            @Mixin Output output)
            throws IOException {
        PublicKey reversalKey = reversalKeyHex != null
                ? PublicKey.fromHex(reversalKeyHex)
                : network.loadLocalCluster("--reversal-key").readReversalKey().getPublicKey();
        if (reversalKeyHex != null) {
            requireReversalKey(network, reversalKey);
        }
        PublicKey merchant = MerchantRegistration.register(network.readNetwork(), keyFile, reversalKey);
        output.printProgress("The key with its checksum, for people to copy: " + merchant.toChecksummedHex());
        output.printResult(
                Map.of("merchant", merchant, "checksummed_key", merchant.toChecksummedHex()), merchant.toString());
    }

    @Command(name = "api-key", description = "Issue the API key of a terminal or a merchant. The acquirer runs this.")
    void issueApiKey(
            @Mixin ApiKeyOptions options,
            @Option(
                            names = "--write",
                            paramLabel = "FILE",
                            description = "Write the key to a private file instead of printing it.")
                    @Nullable
                    Path apiKeyFile,
            @Option(
                            names = "--offline",
                            description =
                                    "Do not check that the merchant is registered, or ask the gateways for revocations.")
                    boolean isOffline,
            @Mixin Output output)
            throws IOException {
        var _ = options.getTokenFiles().readAuthority();
        PublicKey merchant = getMerchant(options.network, options.merchantHex);
        if (apiKeyFile != null) {
            OutputFile.API_KEY.requireReplaceable(apiKeyFile);
        }
        List<CredentialScope> revocations = options.secretFile == null
                ? StoredRevocations.findInCluster(options.network.loadLocalCluster("--token-secret"))
                : List.of();
        if (!isOffline && options.merchantHex != null) {
            revocations = TokenFiles.mergeRevocations(revocations, checkMerchant(options, merchant, output));
        }
        GatewayCredential credential = options.getTokenFiles()
                .readAuthority(revocations)
                .issueCredential(new CredentialScope(merchant, options.terminalId));
        if (apiKeyFile == null) {
            output.printResult(Map.of("merchant", merchant, "api_key", credential.toApiKey()), credential.toApiKey());
        } else {
            AtomicFiles.writePrivate(apiKeyFile, credential.toApiKey() + "\n");
            output.printResult(Map.of("merchant", merchant, "file", apiKeyFile.toString()), "Wrote " + apiKeyFile);
        }
    }

    @Command(name = "endpoints", description = "Print the URLs of a local cluster's HTTP API, one per gateway.")
    void printEndpoints(
            @Mixin ClusterOption cluster,
            @Option(
                            names = "--write-ca",
                            paramLabel = "FILE",
                            description = "Also write the certificate that clients must trust.")
                    @Nullable
                    Path certificateFile,
            @Mixin Output output)
            throws IOException {
        Deployment deployment = Deployment.load(cluster.getDirectory());
        if (certificateFile != null) {
            OutputFile.CA_CERTIFICATE.requireReplaceable(certificateFile);
            AtomicFiles.writePublic(
                    certificateFile,
                    deployment
                            .getOrganization(Deployment.ACQUIRER_ORGANIZATION)
                            .readAuthority()
                            .getCertificatePem());
        }
        List<String> urls = deployment.listNodes(Role.GATEWAY).stream()
                .map(node -> "https://" + node.host() + ":" + node.servicePort())
                .toList();
        output.printResult(Map.of("urls", urls), String.join("\n", urls));
    }

    @Command(name = "balance", description = "Print a merchant's ledger account, including unconfirmed batches.")
    void printBalance(
            @Mixin NetworkOptions network,
            @Option(names = "--merchant", paramLabel = "KEY", description = MERCHANT_HELP) @Nullable String merchantHex,
            @Option(
                            names = "--key-file",
                            paramLabel = "FILE",
                            description =
                                    "The merchant's or an auditor's key, or the acquirer's reversal key. Default: the cluster's issuer key.")
                    @Nullable
                    Path keyFile,
            @Mixin Output output)
            throws IOException {
        PublicKey merchant = merchantHex == null && keyFile != null
                ? KeyFiles.readSigningKey(keyFile).getPublicKey()
                : getMerchant(network, merchantHex);
        try (Ledger ledger = connectReader(network, keyFile)) {
            AccountDetails account = ledger.getAccountDetails(merchant);
            var view = new BalanceView(
                    account.status().balance(),
                    account.getAvailableAmount(),
                    account.reservedAmount(),
                    account.status().refundDebt(),
                    ledger.getClaimTotals(merchant),
                    account.status().reversalKey());
            output.printResult(
                    view,
                    "balance %d (available %d, reserved %d), refunds owed %d, unpaid claims %d"
                            .formatted(
                                    view.balance(),
                                    view.availableBalance(),
                                    view.reservedBalance(),
                                    view.refundDebt(),
                                    view.claims().outstandingAmount()));
        }
    }

    /**
     * Returns the gateways' revocations, which include those made through the API. A leaked key must be replaceable while the
     * ledger is down, so only the ledger's own answer refuses one.
     */
    private static List<CredentialScope> checkMerchant(ApiKeyOptions options, PublicKey merchant, Output output) {
        String warning = "Issuing the key without a check that %s is a merchant: ".formatted(merchant);
        try (AcquirerQueries queries = options.openQueries()) {
            switch (queries.classifyAccount(merchant)) {
                case MERCHANT -> {}
                case FOREIGN ->
                    throw new CommandException(
                            ExitCode.REFUSED,
                            "unknown_merchant",
                            "no key was issued: %s is no merchant of this acquirer; check --merchant, run 'merchant create' first, or pass --offline if it has yet to register"
                                    .formatted(merchant));
                case UNKNOWN ->
                    output.printProgress(
                            warning + "the ledger does not answer, or signing.key is not the current reversal key");
            }
            return queries.fetchRevocations().orElseGet(() -> {
                output.printProgress(
                        "No gateway answers, so this key may be one that was revoked through the acquirer's API.");
                return List.of();
            });
        } catch (IOException | ConfigException | IllegalArgumentException exception) {
            output.printProgress(
                    warning + "that needs the network file, and admin.pem and signing.key beside token.secret: "
                            + exception.getMessage());
            return List.of();
        }
    }

    private static Ledger connectReader(NetworkOptions network, @Nullable Path keyFile) throws IOException {
        if (keyFile != null) {
            return Ledger.connect(network.readNetwork(), KeyFiles.readSigningKey(keyFile));
        }
        return network.getClusterDirectory() == null
                ? Ledger.connect(network.readNetwork())
                : Ledger.connect(
                        network.readNetwork(),
                        network.loadLocalCluster("--key-file").readIssuerKey());
    }

    /** A binding is permanent, so a mistyped key would make the account useless. */
    private static void requireReversalKey(NetworkOptions network, PublicKey key) throws IOException {
        try (Ledger ledger = Ledger.connect(network.readNetwork())) {
            MerchantRegistration.requireCurrentKey(ledger, key);
        }
    }

    static PublicKey getMerchant(NetworkOptions network, @Nullable String merchantHex) throws IOException {
        return merchantHex != null
                ? PublicKey.fromHex(merchantHex)
                : SampleMerchant.open(network.loadLocalCluster("--merchant")).account();
    }
}
