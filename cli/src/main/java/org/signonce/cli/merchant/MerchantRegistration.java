package org.signonce.cli.merchant;

import java.nio.file.Files;
import java.nio.file.Path;
import org.signonce.client.Ledger;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;

/** Registers an acquirer's reversal key for a merchant. Safe to repeat after a failure. */
public final class MerchantRegistration {
    private MerchantRegistration() {}

    /** Generates {@code keyFile} if it is missing, and returns the merchant's public key. */
    public static PublicKey register(NetworkDirectory network, Path keyFile, PublicKey reversalKey) {
        SigningKey key =
                Files.exists(keyFile) ? KeyFiles.readSigningKey(keyFile) : KeyFiles.generateSigningKey(keyFile);
        try (Ledger ledger = Ledger.connect(network)) {
            ledger.apply(new Operation.RegisterReversalKey(reversalKey), key);
        }
        return key.getPublicKey();
    }
}
