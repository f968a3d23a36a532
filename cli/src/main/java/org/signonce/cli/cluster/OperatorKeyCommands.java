package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.TextTable;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorIdentity;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code signonce operator} that concern identity keys and the revocation of a voting key. */
final class OperatorKeyCommands {
    private static final String PUBLIC_FILE = "identity.json";

    /** The content of {@link #PUBLIC_FILE}. */
    private record IdentityFile(String operator, PublicKey votingKey, PublicKey identityKey) {
        IdentityFile {
            Objects.requireNonNull(operator, "operator");
            Objects.requireNonNull(votingKey, "voting_key");
            Objects.requireNonNull(identityKey, "identity_key");
        }
    }

    private OperatorKeyCommands() {}

    /** The arguments of the commands that the holder of an identity key runs. */
    @SuppressWarnings("NullAway.Init") // picocli injects the parameter.
    static final class IdentityOptions {
        @Mixin
        final RegistryOptions registry = new RegistryOptions();

        @Parameters(paramLabel = "NAME", description = "The operator.")
        String name;

        @Option(
                names = "--identity-key",
                paramLabel = "FILE",
                description =
                        "The operator's identity key. Default: organizations/NAME/identity.key in the cluster directory.")
        private @Nullable Path identityKeyFile;

        Path getIdentityKeyFile() throws IOException {
            if (identityKeyFile != null) {
                return identityKeyFile;
            }
            OrganizationDirectory directory = registry.findOperatorDirectory(name);
            if (directory == null) {
                throw new IllegalArgumentException(
                        "the cluster directory has no operator '%s'; check NAME, or pass --identity-key"
                                .formatted(name));
            }
            return directory.path().resolve(KeyFiles.IDENTITY_KEY);
        }
    }

    @Command(name = "list", description = "List the registered operators, with their identity keys and revocations.")
    static final class ListOperators implements Callable<Integer> {
        private record OperatorRow(
                String name,
                PublicKey votingKey,
                @Nullable PublicKey identityKey,
                boolean convicted,
                boolean revoked,
                @Nullable Long revocationHeight) {
            String describeVotingKey() {
                String revocation = "revoked in batch " + revocationHeight;
                return convicted ? "convicted" + (revoked ? ", " + revocation : "") : revoked ? revocation : "valid";
            }
        }

        @Mixin
        private final RegistryOptions options = new RegistryOptions();

        @Override
        public Integer call() throws IOException {
            try (RegistryClient registry = options.connect()) {
                List<OperatorIdentity> identities = registry.fetchOperatorIdentities();
                Set<PublicKey> convicted = registry.fetchRegistry().convictions().stream()
                        .map(Evidence::operator)
                        .collect(Collectors.toSet());
                List<OperatorRow> rows = registry.fetchOperatorNames().entrySet().stream()
                        .map(entry -> createRow(entry.getValue(), entry.getKey(), identities, convicted))
                        .toList();
                var table = new TextTable("OPERATOR", "VOTING KEY", "IDENTITY KEY");
                rows.forEach(row -> table.addRow(
                        row.name,
                        row.describeVotingKey(),
                        row.identityKey == null ? "not registered" : row.identityKey.toChecksummedHex()));
                options.output.printResult(Map.of("operators", rows), table.toString());
            }
            return ExitCode.OK;
        }

        private static OperatorRow createRow(
                String name, PublicKey votingKey, List<OperatorIdentity> identities, Set<PublicKey> convicted) {
            Optional<OperatorIdentity> identity = findIdentity(identities, votingKey);
            Optional<Long> revocationHeight =
                    identity.filter(OperatorIdentity::isRevoked).map(OperatorIdentity::revocationHeight);
            return new OperatorRow(
                    name,
                    votingKey,
                    identity.map(OperatorIdentity::identityKey).orElse(null),
                    convicted.contains(votingKey),
                    revocationHeight.isPresent(),
                    revocationHeight.orElse(null));
        }
    }

    @Command(
            name = "create-identity",
            description = {
                "Generate the key that can revoke the operator's voting key, unless it exists. Keep it offline.",
                "Send identity.json, which is written beside it and holds only public keys, to the network's issuer."
            })
    static final class CreateIdentity implements Callable<Integer> {
        @Mixin
        private final IdentityOptions options = new IdentityOptions();

        @Override
        public Integer call() throws IOException {
            Path keyFile = options.getIdentityKeyFile();
            Path publicFile = keyFile.resolveSibling(PUBLIC_FILE);
            KeyFiles.requireNoSecret(publicFile);
            PublicKey votingKey;
            try (RegistryClient registry = options.registry.connect()) {
                // A joining operator's own network.json lists it before the ledger does.
                votingKey = RegistryClient.findOperatorKey(registry.fetchOperatorNames(), options.name);
            }
            PublicKey identityKey = KeyFiles.readOrGenerateSigningKey(keyFile).getPublicKey();
            if (identityKey.equals(votingKey)) {
                throw new IllegalArgumentException(
                        "%s holds the voting key; pass a new file as --identity-key".formatted(keyFile));
            }
            Json.write(publicFile, new IdentityFile(options.name, votingKey, identityKey));
            options.registry.output.printResult(
                    Map.of("identity_key", identityKey, "public_file", publicFile),
                    "The identity key is %s.%nSend %s to the issuer, and keep %s offline."
                            .formatted(identityKey.toChecksummedHex(), publicFile, keyFile));
            return ExitCode.OK;
        }
    }

    @Command(
            name = "register-identity",
            description = "Register an operator's identity key, as the issuer. It can never be replaced.")
    @SuppressWarnings("NullAway.Init") // picocli injects the parameter.
    static final class RegisterIdentity implements Callable<Integer> {
        @Mixin
        private final RegistryOptions options = new RegistryOptions();

        @Parameters(paramLabel = "FILE", description = "The operator's identity.json.")
        private Path file;

        @Override
        public Integer call() throws IOException {
            IdentityFile content = Json.read(file, IdentityFile.class);
            SigningKey issuerKey = options.readIssuerKey();
            try (RegistryClient registry = options.connect()) {
                registry.requireRulesVersion(Operation.OperatorKeyChange.RULES_VERSION);
                if (!RegistryClient.findOperatorKey(registry.fetchOperatorNames(), content.operator)
                        .equals(content.votingKey)) {
                    throw new IllegalArgumentException("voting_key=%s in %s is not that of operator '%s'"
                            .formatted(content.votingKey, file, content.operator));
                }
                var registration = new Operation.RegisterOperatorIdentity(content.votingKey, content.identityKey);
                registry.submitOperation(
                        registry.signOperation(registration, issuerKey),
                        outcome -> describeRefusal(outcome, content.operator));
                options.output.printResult(
                        content,
                        "The identity key of %s is %s"
                                .formatted(content.operator, content.identityKey.toChecksummedHex()));
            }
            return ExitCode.OK;
        }

        private static CommandException describeRefusal(Outcome outcome, String name) {
            String message = Map.of(
                            Outcome.ALREADY_REGISTERED, "%s has another identity key, which cannot be replaced",
                            Outcome.INVALID_TERMS, "the identity key for %s is an operator's voting key",
                            Outcome.UNKNOWN_OPERATOR, "%s is not registered; first run 'signonce operator register'")
                    .get(outcome);
            return message == null
                    ? RegistryClient.describeRefusal(outcome)
                    : RegistryClient.createRefusal(outcome, message.formatted(name));
        }
    }

    @Command(
            name = "revoke-key",
            description = {
                "Revoke the operator's voting key for ever, with its identity key.",
                "Within 5 s no gateway counts its votes for a payment. The bond stays liable."
            })
    static final class RevokeKey implements Callable<Integer> {
        @Mixin
        private final IdentityOptions options = new IdentityOptions();

        @Override
        public Integer call() throws IOException {
            Path keyFile = options.getIdentityKeyFile();
            try (RegistryClient registry = options.registry.connect()) {
                registry.requireRulesVersion(Operation.OperatorKeyChange.RULES_VERSION);
                PublicKey votingKey = RegistryClient.findOperatorKey(registry.fetchOperatorNames(), options.name);
                OperatorIdentity before = fetchIdentity(registry, votingKey);
                SigningKey identityKey = readIdentityKey(keyFile, before);
                if (!before.isRevoked()) {
                    registry.submitOperation(
                            registry.signOperation(new Operation.RevokeVotingKey(votingKey), identityKey),
                            RegistryClient::describeRefusal);
                }
                long height = fetchIdentity(registry, votingKey).revocationHeight();
                options.registry.output.printResult(
                        Map.of("voting_key", votingKey, "height", height, "already_revoked", before.isRevoked()),
                        "The voting key of %s %s in batch %d. Keep its nodes running, and continue with \"A voting key has leaked\" in the runbook."
                                .formatted(
                                        options.name,
                                        before.isRevoked() ? "was already revoked" : "is revoked",
                                        height));
            }
            return ExitCode.OK;
        }

        private OperatorIdentity fetchIdentity(RegistryClient registry, PublicKey votingKey) {
            return findIdentity(registry.fetchOperatorIdentities(), votingKey)
                    .orElseThrow(() -> new CommandException(
                            ExitCode.REFUSED,
                            "identity_unregistered",
                            "nothing was changed: %s has no identity key; run 'signonce operator create-identity', and have the issuer register it"
                                    .formatted(options.name)));
        }

        private SigningKey readIdentityKey(Path keyFile, OperatorIdentity identity) {
            if (!Files.exists(keyFile)) {
                throw new IllegalArgumentException(
                        "%s does not exist; pass the identity key as --identity-key".formatted(keyFile));
            }
            SigningKey key = KeyFiles.readSigningKey(keyFile);
            if (!key.getPublicKey().equals(identity.identityKey())) {
                throw RegistryClient.createRefusal(
                        Outcome.UNAUTHORIZED,
                        "nothing was changed: %s does not hold the identity key of %s, which is %s"
                                .formatted(
                                        keyFile,
                                        options.name,
                                        identity.identityKey().toChecksummedHex()));
            }
            return key;
        }
    }

    private static Optional<OperatorIdentity> findIdentity(List<OperatorIdentity> identities, PublicKey votingKey) {
        return identities.stream()
                .filter(identity -> identity.operator().equals(votingKey))
                .findFirst();
    }
}
