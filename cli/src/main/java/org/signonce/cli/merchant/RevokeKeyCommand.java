package org.signonce.cli.merchant;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.TokenFiles;
import org.signonce.cluster.admin.AcquirerQueries;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.crypto.PublicKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "revoke-key",
        description = "Revoke one API key; 'api-key' then issues its replacement. The acquirer runs this.")
final class RevokeKeyCommand implements Callable<Integer> {
    @Mixin
    private final MerchantCommand.ApiKeyOptions options = new MerchantCommand.ApiKeyOptions();

    @Mixin
    private final Output output = new Output();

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
        Deployment deployment = options.findDeployment();
        boolean isListCurrent = deployment == null || synchronizeList(deployment, files, scope.merchant());
        int nextCount = Collections.frequency(files.readRevocations(), scope) + 1;
        int count = isListCurrent ? retry.storeIfAbsent("target_count", Integer.class, nextCount) : nextCount;
        files.addRevocations(Collections.nCopies(count, scope), options.listGatewayFiles());
        if (!isListCurrent) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "unavailable",
                    ("%s has the revocation, but no gateway of version 0.4.0 or later answers, so a newer key that this list does not know may stay valid. Repeat the command"
                                    + " once a gateway runs, or pass --token-secret to rely on this list")
                            .formatted(files.getRevocationFile()));
        }
        String text =
                "Revoked. Copy %s to each gateway that runs on another machine.".formatted(files.getRevocationFile());
        output.printResult(
                Map.of(
                        "merchant",
                        scope.merchant(),
                        "file",
                        files.getRevocationFile().toString(),
                        "resumed",
                        retry.isResumed()),
                retry.isResumed()
                        ? text
                                + "\nThis completed an earlier revocation. To revoke a key that was issued since then, run the command again."
                        : text);
    }

    /** Adds the revocations that a restored list lacks, and returns false if no gateway answers. */
    private boolean synchronizeList(Deployment deployment, TokenFiles files, PublicKey merchant) throws IOException {
        try (var admin = new AcquirerQueries(deployment)) {
            if (admin.isForeignAccount(merchant)) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "unknown_merchant",
                        "nothing was revoked: %s is no merchant of this acquirer; check --merchant"
                                .formatted(merchant));
            }
            Optional<List<CredentialScope>> revocations = admin.fetchRevocations();
            files.addRevocations(revocations.orElse(List.of()), List.of());
            return revocations.isPresent();
        }
    }
}
