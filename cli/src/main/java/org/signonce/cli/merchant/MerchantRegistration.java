package org.signonce.cli.merchant;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Ledger;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallFailedException;

/** Registers an acquirer's reversal key for a merchant. Safe to repeat after a failure. */
public final class MerchantRegistration {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Added to the two batch intervals for which a registration is awaited. */
    private static final Duration TIMEOUT_MARGIN = Duration.ofSeconds(60);

    private MerchantRegistration() {}

    static void requireCurrentKey(Ledger ledger, PublicKey key) {
        if (ledger.findAcquirer(key)
                .filter(acquirer -> acquirer.reversalKey().equals(key))
                .isEmpty()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "unknown_reversal_key",
                    "%s is not the current reversal key of any acquirer".formatted(key));
        }
    }

    /**
     * Generates {@code keyFile} if it is missing, and returns the merchant's public key once gateways can see the registration.
     * That is at once, unless the ledger has rules version 1 or restarts: then it takes until the end of the batch.
     */
    public static PublicKey register(NetworkDirectory network, Path keyFile, PublicKey reversalKey) {
        SigningKey key = KeyFiles.readOrGenerateSigningKey(keyFile);
        PublicKey merchant = key.getPublicKey();
        Duration timeout = TIMEOUT_MARGIN.plusMillis(2 * network.parameters().batchIntervalMillis());
        long startNanos = System.nanoTime();
        try (Ledger ledger = Ledger.connect(network, key)) {
            Outcome outcome = ledger.submit(ledger.sign(new Operation.RegisterReversalKey(reversalKey), key))
                    .outcome();
            if (outcome.isRefusal()) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        outcome.getExternalName(),
                        outcome == Outcome.ALREADY_REGISTERED
                                ? "account %s is bound to another acquirer for ever; use a new --key-file"
                                        .formatted(merchant)
                                : "reversal key %s is revoked; ask the acquirer for its current key"
                                        .formatted(reversalKey));
            }
            while (!reversalKey.equals(ledger.getAccount(merchant).reversalKey())) {
                if (System.nanoTime() - startNanos > timeout.toNanos()) {
                    throw new CallFailedException(
                            ErrorCode.TIMEOUT,
                            "the registration of merchant %s did not take effect in %d s"
                                    .formatted(merchant, timeout.toSeconds()));
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
        return merchant;
    }
}
