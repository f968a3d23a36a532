package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.TextTable;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce access}. */
@Command(name = "access", description = "Show and change who may read balances and payments.")
public final class AccessCommand {
    enum Mode {
        PRIVATE,
        PUBLIC
    }

    private record AccessView(String access, List<PublicKey> auditors, List<String> watchtowers) {}

    @Command(name = "show", description = "Print whether the network is private, and the grants.")
    void showPolicy(@Mixin RegistryOptions options) throws IOException {
        try (RegistryClient registry = options.connect()) {
            printPolicy(options, registry.getAccessClient().fetchPolicy());
        }
    }

    @Command(name = "set-mode", description = "Make the network private or public, as the issuer.")
    void setMode(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "MODE", description = "private or public.") Mode mode)
            throws IOException {
        changePolicy(
                options,
                (_, policy) -> new AccessPolicy(
                        policy.serial(), mode == Mode.PRIVATE, policy.auditors(), policy.watchtowers()));
    }

    @Command(
            name = "create-key",
            description = "Print the public key of an auditor's key file, which is generated if missing.")
    void createKey(
            @Option(names = "--key-file", required = true, paramLabel = "FILE", description = "The auditor's key.")
                    Path keyFile,
            @Mixin Output output) {
        PublicKey key = KeyFiles.readOrGenerateSigningKey(keyFile).getPublicKey();
        output.printResult(Map.of("public_key", key), key.toChecksummedHex());
    }

    @Command(name = "grant-auditor", description = "Let a key read the whole ledger, as the issuer.")
    void grantAuditor(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "KEY", description = "A public key.") String keyHex)
            throws IOException {
        PublicKey key = PublicKey.fromHex(keyHex);
        changePolicy(
                options, (_, policy) -> replaceGrants(policy, addGrant(policy.auditors(), key), policy.watchtowers()));
    }

    @Command(name = "revoke-auditor", description = "End an auditor's access, as the issuer.")
    void revokeAuditor(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "KEY", description = "A public key.") String keyHex)
            throws IOException {
        PublicKey key = PublicKey.fromHex(keyHex);
        changePolicy(
                options,
                (_, policy) -> replaceGrants(
                        policy, removeGrant(options, policy.auditors(), key::equals, keyHex), policy.watchtowers()));
    }

    @Command(name = "grant-watchtower", description = "Let an organization's nodes look up conflicts, as the issuer.")
    void grantWatchtower(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "NAME", description = "An organization in network.json.") String name)
            throws IOException {
        changePolicy(options, (network, policy) -> {
            String certificate = network.getCaCertificates().get(name);
            if (certificate == null) {
                throw new IllegalArgumentException("network.json has no organization '%s'".formatted(name));
            }
            return replaceGrants(
                    policy,
                    policy.auditors(),
                    addGrant(policy.watchtowers(), new AccessPolicy.Watchtower(name, certificate)));
        });
    }

    @Command(name = "revoke-watchtower", description = "End a watchtower's access to the ledger, as the issuer.")
    void revokeWatchtower(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "NAME", description = "An organization.") String name)
            throws IOException {
        changePolicy(
                options,
                (_, policy) -> replaceGrants(
                        policy,
                        policy.auditors(),
                        removeGrant(
                                options,
                                policy.watchtowers(),
                                grant -> grant.organization().equals(name),
                                name)));
    }

    private static <T> List<T> addGrant(List<T> grants, T grant) {
        return Stream.concat(grants.stream(), Stream.of(grant)).distinct().toList();
    }

    /** A missing grant is no error, so that a command that reached only some nodes can be repeated. */
    private static <T> List<T> removeGrant(
            RegistryOptions options, List<T> grants, Predicate<T> isRevoked, String name) {
        if (grants.stream().noneMatch(isRevoked)) {
            options.output.printProgress(name + " has no grant");
        }
        return grants.stream().filter(isRevoked.negate()).toList();
    }

    private static AccessPolicy replaceGrants(
            AccessPolicy policy, List<PublicKey> auditors, List<AccessPolicy.Watchtower> watchtowers) {
        return new AccessPolicy(policy.serial(), policy.isPrivate(), auditors, watchtowers);
    }

    private static void changePolicy(
            RegistryOptions options, BiFunction<NetworkDirectory, AccessPolicy, AccessPolicy> change)
            throws IOException {
        try (RegistryClient registry = options.connect()) {
            AccessPolicyClient client = registry.getAccessClient();
            printPolicy(
                    options,
                    client.changePolicy(
                            policy -> change.apply(registry.getNetwork(), policy), options.readIssuerKey()));
        }
    }

    private static void printPolicy(RegistryOptions options, AccessPolicy policy) {
        var view = new AccessView(policy.getMode(), policy.auditors(), policy.listWatchtowerNames());
        var table = new TextTable(
                "Access", policy.isPrivate() ? "private" : "public: anyone can read every balance and payment");
        table.addRow("Auditors", view.auditors().isEmpty() ? "none" : view.auditors());
        table.addRow("Watchtowers", view.watchtowers().isEmpty() ? "none" : view.watchtowers());
        options.output.printResult(view, table.toString());
    }
}
