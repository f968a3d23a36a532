package org.signonce.cli.merchant;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.client.Ledger;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signonce merchant revoke-reversal-key}. */
@Command(
        name = "revoke-reversal-key",
        description = "Revoke a stolen reversal key, as the acquirer. Payments stop until 'acquirer rotate-key'.")
final class RevokeReversalKeyCommand implements Callable<Integer> {
    private record Revocation(PublicKey reversalKey, long height) {}

    @Mixin
    private final Output output = new Output();

    @Mixin
    private final NetworkOptions network = new NetworkOptions();

    /** It has no default, because a revocation cannot be undone. */
    @Option(names = "--key-file", paramLabel = "FILE", required = true, description = "The private reversal key.")
    private Path keyFile = Path.of("");

    @Override
    public Integer call() throws IOException {
        SigningKey key = KeyFiles.readSigningKey(keyFile);
        try (Ledger ledger = Ledger.connect(network.readNetwork())) {
            MerchantRegistration.requireCurrentKey(ledger, key.getPublicKey());
            long height = ledger.apply(new Operation.RevokeReversalKey(), key).height();
            output.printResult(
                    new Revocation(key.getPublicKey(), height),
                    "Reversal key %s is revoked at the end of batch %d. Run 'signonce acquirer rotate-key' next."
                            .formatted(key.getPublicKey(), height));
        }
        return ExitCode.OK;
    }
}
