package org.signonce.cli.wallet;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.signonce.client.Ledger;
import org.signonce.client.Wallet;
import org.signonce.cluster.Deployment;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.AtomicFiles;

/** The merchant that a local cluster gets on first use, so that there is someone to pay. */
public record SampleMerchant(Deployment deployment, PublicKey account) {
    private static final String KEY_FILE = "sample-merchant.key";

    /** Creates the merchant if needed, which includes letting the acquirer reverse payments to it. */
    public static SampleMerchant open(Deployment deployment) {
        Path keyFile = deployment.directory().resolve(KEY_FILE);
        if (!Files.exists(keyFile)) {
            SigningKey key = SigningKey.generate(new SecureRandom());
            try (Ledger ledger = Ledger.connect(deployment.readNetworkDirectory())) {
                ledger.apply(
                        new Operation.RegisterReversalKey(
                                deployment.readReversalKey().getPublicKey()),
                        key);
            }
            AtomicFiles.writePrivate(keyFile, HexFormat.of().formatHex(key.exportSeed()) + "\n");
        }
        return new SampleMerchant(deployment, Wallet.readKey(keyFile).getPublicKey());
    }

    public GatewayCredential issueCredential(long terminalId) {
        return new TokenAuthority(deployment.readTokenSecret()).issueTerminalCredential(account, terminalId);
    }
}
