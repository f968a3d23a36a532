package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.client.OwnerAdministration;
import org.signonce.client.wallet.OwnerOrders;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.rpc.CallFailedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce owner}. */
@Command(
        name = "owner",
        description = "Recover a lost wallet, or freeze wallets and merchants. Every command can be repeated.")
public final class OwnerCommand {
    private static final int MAX_NAMED_OWNERS = 10;

    private record StatusView(
            PublicKey owner,
            boolean frozen,
            @Nullable PublicKey recoveredTo,
            @Nullable PublicKey recoveryKey,
            @Nullable PublicKey complianceKey,
            long recalledAmount,
            long uncoveredAmount) {
        static StatusView of(OwnerStatus status) {
            return new StatusView(
                    status.owner(),
                    status.restriction().isFrozen(),
                    status.restriction().newOwner(),
                    status.recoveryKey(),
                    status.complianceKey(),
                    status.recalledAmount(),
                    status.uncoveredAmount());
        }
    }

    /** The key that signs, and the owners. */
    @SuppressWarnings("NullAway.Init") // picocli injects the required option.
    static final class OrderOptions {
        @Mixin
        final RegistryOptions registry = new RegistryOptions();

        @Option(names = "--key-file", paramLabel = "FILE", required = true, description = "The private key that signs.")
        private Path keyFile;

        @Parameters(paramLabel = "OWNER", description = "The public key of a wallet or a merchant.")
        private List<String> ownerTexts = List.of();

        @Option(names = "--owners-file", paramLabel = "FILE", description = "Further owners, one on each line.")
        private @Nullable Path ownersFile;

        List<PublicKey> readOwners() throws IOException {
            Set<PublicKey> owners = new LinkedHashSet<>();
            ownerTexts.forEach(text -> owners.add(parseOwner(text, "OWNER")));
            List<String> lines = ownersFile == null
                    ? List.of()
                    : AtomicFiles.readPublic(ownersFile).lines().toList();
            for (int index = 0; index < lines.size(); index++) {
                if (!lines.get(index).isBlank()) {
                    owners.add(parseOwner(lines.get(index).strip(), "line %d of %s".formatted(index + 1, ownersFile)));
                }
            }
            if (owners.isEmpty()) {
                throw new IllegalArgumentException("name at least one OWNER, or pass --owners-file");
            }
            return List.copyOf(owners);
        }

        OwnerAdministration connect() throws IOException {
            return OwnerAdministration.connect(registry.readNetwork(), KeyFiles.readSigningKey(keyFile));
        }

        /** Also takes the lower-case form of exports and JSON. */
        private static PublicKey parseOwner(String text, String source) {
            try {
                return PublicKey.fromHex(text);
            } catch (IllegalArgumentException exception) {
                throw new IllegalArgumentException("%s: %s".formatted(source, exception.getMessage()), exception);
            }
        }
    }

    @Command(
            name = "set-compliance-key",
            description =
                    "As the issuer, name or replace the key that may freeze owners. Freezes cover only locks that are created after the first such command.")
    void setComplianceKey(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "KEY", description = "The compliance key, in mixed case.") String keyText)
            throws IOException {
        PublicKey key = PublicKey.fromChecksummedHex(keyText);
        SigningKey issuerKey = options.readIssuerKey();
        try (OwnerAdministration administration = OwnerAdministration.connect(options.readNetwork(), issuerKey)) {
            Decision decision = administration.setComplianceKey(key);
            if (decision.outcome().isRefusal()) {
                throw RegistryClient.describeRefusal(decision.outcome());
            }
            long height = decision.height();
            printProgress(options.output, height);
            administration.awaitEffect(height);
            options.output.printResult(
                    Map.of("height", height, "compliance_key", key),
                    "Key %s can freeze owners".formatted(key.toChecksummedHex()));
        }
    }

    @Command(
            name = "set-recovery-key",
            description =
                    "Register a recovery key with the owner's own key, or replace it with the current recovery key.")
    void setRecoveryKey(
            @Mixin OrderOptions options,
            @Option(
                            names = "--to",
                            paramLabel = "KEY",
                            required = true,
                            description = "The recovery key, in mixed case.")
                    String keyText)
            throws IOException {
        PublicKey key = PublicKey.fromChecksummedHex(keyText);
        List<PublicKey> owners = options.readOwners();
        try (OwnerAdministration administration = options.connect()) {
            long height =
                    requireApplied(owners, administration.setRecoveryKey(owners, key), OwnerOrders::describeRefusal);
            options.registry.output.printResult(
                    Map.of("height", height, "recovery_key", key, "owner_count", owners.size()),
                    "Key %s can recover %s".formatted(key.toChecksummedHex(), describeOwners(owners)));
        }
    }

    @Command(
            name = "recover",
            description =
                    "As its recovery key, move an owner's present and future money to the account of a new key. It cannot be undone.")
    void recoverOwner(
            @Mixin OrderOptions options,
            @Option(names = "--to", paramLabel = "KEY", required = true, description = "The new key, in mixed case.")
                    String keyText)
            throws IOException {
        PublicKey newOwner = PublicKey.fromChecksummedHex(keyText);
        List<PublicKey> owners = options.readOwners();
        if (owners.size() > 1) {
            throw new IllegalArgumentException("a recovery takes one owner, got " + owners.size());
        }
        try (OwnerAdministration administration = options.connect()) {
            Decision decision = administration.recoverOwner(owners.getFirst(), newOwner);
            awaitRecalls(
                    administration,
                    owners,
                    requireApplied(owners, List.of(decision), OwnerOrders::describeRefusal),
                    options.registry.output);
        }
    }

    @Command(
            name = "freeze",
            description = "As the compliance key, stop owners from paying and from moving their accounts.")
    void freezeOwners(
            @Mixin OrderOptions options,
            @Option(names = "--allow-unknown", description = "Also freeze keys of which the ledger has no record yet.")
                    boolean allowsUnknown)
            throws IOException {
        List<PublicKey> owners = options.readOwners();
        try (OwnerAdministration administration = options.connect()) {
            awaitRecalls(
                    administration,
                    owners,
                    setFrozen(administration, owners, /* isFrozen= */ true, allowsUnknown),
                    options.registry.output);
        }
    }

    @Command(name = "unfreeze", description = "As the compliance key, end the freeze of owners.")
    void unfreezeOwners(@Mixin OrderOptions options) throws IOException {
        List<PublicKey> owners = options.readOwners();
        try (OwnerAdministration administration = options.connect()) {
            long height = setFrozen(administration, owners, /* isFrozen= */ false, /* allowsUnknown= */ false);
            printProgress(options.registry.output, height);
            administration.awaitEffect(height);
            printStatuses(fetchStatuses(administration, owners), Map.of("height", height), options.registry.output);
        }
    }

    @Command(name = "show", description = "Print whether owners are frozen or recovered, and their recovery keys.")
    void showOwners(@Mixin OrderOptions options) throws IOException {
        List<PublicKey> owners = options.readOwners();
        try (OwnerAdministration administration = options.connect()) {
            printStatuses(fetchStatuses(administration, owners), Map.of(), options.registry.output);
        }
    }

    /** Orders nothing unless all {@code owners} pass, and returns the height of the last order. */
    private static long setFrozen(
            OwnerAdministration administration, List<PublicKey> owners, boolean isFrozen, boolean allowsUnknown) {
        List<PublicKey> unknownOwners = fetchStatuses(administration, owners).stream()
                .filter(status -> !status.isKnown())
                .map(OwnerStatus::owner)
                .toList();
        if (!allowsUnknown && !unknownOwners.isEmpty()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "unknown_owner",
                    "nothing has changed: the ledger has no lock, account or registration of %s%s"
                            .formatted(
                                    describeOwners(unknownOwners),
                                    isFrozen ? "; check the keys, or pass --allow-unknown" : ""));
        }
        return requireApplied(
                owners,
                administration.setFrozen(owners, isFrozen),
                _ ->
                        "--key-file is not the compliance key, which the issuer names with 'signonce owner set-compliance-key'");
    }

    private static List<OwnerStatus> fetchStatuses(OwnerAdministration administration, List<PublicKey> owners) {
        try {
            return administration.fetchStatuses(owners);
        } catch (CallFailedException exception) {
            throw exception.getCode() == ErrorCode.NOT_FOUND
                    ? RegistryClient.createRefusal(
                            Outcome.UNAUTHORIZED,
                            "--key-file has no authority over this owner, and is not the network's current compliance key")
                    : exception;
        }
    }

    /** Returns the highest height of {@code decisions}, or throws for the first refusal. */
    private static long requireApplied(
            List<PublicKey> owners, List<Decision> decisions, Function<Outcome, String> describer) {
        List<Integer> refusedIndexes = IntStream.range(0, owners.size())
                .filter(index -> decisions.get(index).outcome().isRefusal())
                .boxed()
                .toList();
        if (refusedIndexes.isEmpty()) {
            return decisions.stream().mapToLong(Decision::height).max().orElseThrow();
        }
        Outcome outcome = decisions.get(refusedIndexes.getFirst()).outcome();
        throw RegistryClient.createRefusal(
                outcome,
                "refused for %s%s: %s"
                        .formatted(
                                describeOwners(
                                        refusedIndexes.stream().map(owners::get).toList()),
                                refusedIndexes.size() < owners.size()
                                        ? ", and applied to the other " + (owners.size() - refusedIndexes.size())
                                        : "",
                                describer.apply(outcome)));
    }

    private static void awaitRecalls(
            OwnerAdministration administration, List<PublicKey> owners, long height, Output output) {
        printProgress(output, height);
        List<OwnerStatus> statuses = administration.awaitRecalls(owners, height);
        List<OwnerStatus> pending =
                statuses.stream().filter(status -> status.recalledAmount() > 0).toList();
        if (!pending.isEmpty()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "pending",
                    ("the order of batch %d is in effect, but %d is still in the locks of %s. Either no gateway reaches a quorum of guarantors, "
                                    + "or spends that the owner signed earlier hold those coins, at most until the fallback time. The network keeps trying; follow it with 'signonce owner show'")
                            .formatted(
                                    height,
                                    pending.stream()
                                            .mapToLong(OwnerStatus::recalledAmount)
                                            .sum(),
                                    describeOwners(pending.stream()
                                            .map(OwnerStatus::owner)
                                            .toList())));
        }
        printStatuses(statuses, Map.of("height", height), output);
    }

    private static void printProgress(Output output, long height) {
        output.printProgress(
                "The ledger has stored the order, and completes it without this command. Waiting for batch " + height);
    }

    private static void printStatuses(List<OwnerStatus> statuses, Map<String, Object> fields, Output output) {
        Map<String, Object> result = new LinkedHashMap<>(fields);
        result.put("owners", statuses.stream().map(StatusView::of).toList());
        output.printResult(
                result, statuses.stream().map(OwnerCommand::describeStatus).collect(Collectors.joining("\n")));
    }

    private static String describeStatus(OwnerStatus status) {
        StringJoiner text = new StringJoiner("; ", status.owner().toChecksummedHex() + ": ", "");
        text.add(status.isKnown() ? status.restriction().describe() : "the ledger has no record of the key");
        PublicKey recoveryKey = status.recoveryKey();
        if (recoveryKey != null) {
            text.add("its recovery key is " + recoveryKey.toChecksummedHex());
        }
        if (status.recalledAmount() > 0) {
            text.add("%d is still in recalled locks".formatted(status.recalledAmount()));
        }
        if (status.uncoveredAmount() > 0) {
            text.add("it can still pay %d from locks that are older than the first compliance key"
                    .formatted(status.uncoveredAmount()));
        }
        return text.toString();
    }

    private static String describeOwners(List<PublicKey> owners) {
        return owners.stream()
                        .limit(MAX_NAMED_OWNERS)
                        .map(PublicKey::toChecksummedHex)
                        .collect(Collectors.joining(", "))
                + (owners.size() > MAX_NAMED_OWNERS ? " and %d more".formatted(owners.size() - MAX_NAMED_OWNERS) : "");
    }
}
