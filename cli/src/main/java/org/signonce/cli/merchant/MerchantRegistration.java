package org.signonce.cli.merchant;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.signonce.client.Ledger;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.Operation;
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

    /**
     * Generates {@code keyFile} if it is missing, and returns the merchant's public key once gateways can see the registration.
     * That is at once, unless the ledger has rules version 1 or restarts: then it takes until the end of the batch.
     */
    public static PublicKey register(NetworkDirectory network, Path keyFile, PublicKey reversalKey) {
        SigningKey key =
                Files.exists(keyFile) ? KeyFiles.readSigningKey(keyFile) : KeyFiles.generateSigningKey(keyFile);
        PublicKey merchant = key.getPublicKey();
        Duration timeout = TIMEOUT_MARGIN.plusMillis(2 * network.parameters().batchIntervalMillis());
        long startNanos = System.nanoTime();
        try (Ledger ledger = Ledger.connect(network)) {
            ledger.apply(new Operation.RegisterReversalKey(reversalKey), key);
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
