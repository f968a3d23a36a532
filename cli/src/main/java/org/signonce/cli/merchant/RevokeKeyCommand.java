package org.signonce.cli.merchant;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.StoredRevocations;
import org.signonce.cluster.TokenFiles;
import org.signonce.cluster.admin.AcquirerQueries;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.rpc.Endpoint;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "revoke-key",
        description = "Revoke one API key; 'api-key' then issues its replacement. The acquirer runs this.")
final class RevokeKeyCommand implements Callable<Integer> {
    /** A gateway reads its file every second, and the lists of the other gateways every 2 s. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

    @Mixin
    private final MerchantCommand.ApiKeyOptions options = new MerchantCommand.ApiKeyOptions();

    @Mixin
    private final Output output = new Output();

    @Option(
            names = "--offline",
            description = "Check neither that the merchant is registered, nor that revocations.json is current.")
    private boolean isOffline;

    @Override
    public Integer call() throws IOException {
        TokenFiles files = options.getTokenFiles();
        var _ = files.readRevocations();
        CredentialScope scope = options.getScope();
        RetryRecord.runOnce(
                files.secretFile().toAbsolutePath().resolveSibling("."),
                List.of("merchant revoke-key", scope),
                output,
                retry -> revokeKey(files, scope, retry));
        return ExitCode.OK;
    }

    private void revokeKey(TokenFiles files, CredentialScope scope, RetryRecord retry) throws IOException {
        if (!isOffline && !retry.isResumed()) {
            synchronizeList(files, scope.merchant());
        }
        int nextCount = Collections.frequency(files.readRevocations(), scope) + 1;
        int count = retry.storeIfAbsent("target_count", Integer.class, nextCount);
        files.addRevocations(
                Collections.nCopies(count, scope),
                options.listGatewayDirectories(Deployment::getNodeDirectory).stream()
                        .map(TokenFiles::ofDirectory)
                        .toList());
        List<Endpoint> unconfirmed = isOffline ? null : awaitGateways(scope, count);
        boolean isConfirmed = unconfirmed != null && unconfirmed.isEmpty();
        String text = isConfirmed
                ? "Revoked. Every gateway refuses the key."
                : "The revocation is in %s, but the key may still work at %s. Copy that file to each gateway that runs on another machine; a gateway reads it every second."
                        .formatted(files.getRevocationFile(), unconfirmed == null ? "any gateway" : unconfirmed);
        output.printResult(
                Map.of(
                        "merchant",
                        scope.merchant(),
                        "file",
                        files.getRevocationFile().toString(),
                        "confirmed",
                        isConfirmed,
                        "resumed",
                        retry.isResumed()),
                retry.isResumed()
                        ? text
                                + "\nThis completed an earlier revocation. To revoke a key that was issued since then, run the command again."
                        : text);
    }

    /** Returns the gateways that are not known to refuse the key, or null if none can be asked. */
    private @Nullable List<Endpoint> awaitGateways(CredentialScope scope, int count) {
        try (AcquirerQueries admin = options.openQueries()) {
            return admin.awaitRevocation(scope, count, CONFIRMATION_TIMEOUT);
        } catch (IOException | ConfigException _) {
            // Only the repetition of a run with --offline can lack these files here, and the revocation is already
            // stored.
            return null;
        }
    }

    /** Adds the revocations that a restored list lacks. Without them, the command would revoke an old key again. */
    private void synchronizeList(TokenFiles files, PublicKey merchant) throws IOException {
        List<List<CredentialScope>> lists = new ArrayList<>();
        try (AcquirerQueries admin = openQueries()) {
            if (admin.classifyAccount(merchant) == AcquirerQueries.AccountKind.FOREIGN) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "unknown_merchant",
                        "nothing was revoked: %s is no merchant of this acquirer; check --merchant, or pass --offline if it has yet to register"
                                .formatted(merchant));
            }
            admin.fetchRevocations().ifPresent(lists::add);
        }
        if (lists.isEmpty()) {
            options.listGatewayDirectories(Deployment::getDataDirectory)
                    .forEach(directory ->
                            new StoredRevocations(directory).findList().ifPresent(lists::add));
        }
        if (lists.isEmpty()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "unavailable",
                    "nothing was revoked: no gateway answers, so %s may be outdated. Repeat the command once a gateway runs, or pass --offline to rely on that list"
                            .formatted(files.getRevocationFile()));
        }
        files.addRevocations(lists.stream().reduce(List.of(), TokenFiles::mergeRevocations), List.of());
    }

    private AcquirerQueries openQueries() {
        try {
            return options.openQueries();
        } catch (IOException | ConfigException exception) {
            throw new IllegalArgumentException(
                    "nothing was revoked: the checks need the network file, and the acquirer's admin.pem and signing.key beside token.secret; --offline skips them: "
                            + exception.getMessage(),
                    exception);
        }
    }
}
