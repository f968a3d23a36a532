package org.signonce.cli.merchant;

import java.nio.file.Files;
import java.nio.file.Path;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.directory.NetworkDirectory;

/** The merchant that a local cluster gets on first use, so that there is someone to pay. */
public record SampleMerchant(Deployment deployment, PublicKey account) {
    /** Returns the merchant. If it is new, this waits until its registration has taken effect. */
    public static SampleMerchant open(Deployment deployment) {
        return open(deployment, /* awaitsRegistration= */ true);
    }

    /** Creates the merchant without waiting. Its registration takes effect no later than a wallet's funding that follows. */
    public static void prepare(Deployment deployment) {
        open(deployment, /* awaitsRegistration= */ false);
    }

    /** Registers the merchant unless its public key file, which is written last, exists. */
    private static SampleMerchant open(Deployment deployment, boolean awaitsRegistration) {
        Path directory = deployment.getOrganizationsDirectory().resolve(Deployment.ACQUIRER_ORGANIZATION);
        Path publicKeyFile = directory.resolve("sample-merchant.pub");
        if (!Files.exists(publicKeyFile)) {
            NetworkDirectory network = deployment.readNetworkDirectory();
            Path keyFile = directory.resolve("sample-merchant.key");
            PublicKey reversalKey = deployment.readReversalKey().getPublicKey();
            PublicKey account = awaitsRegistration
                    ? MerchantRegistration.register(network, keyFile, reversalKey)
                    : MerchantRegistration.submitRegistration(network, keyFile, reversalKey);
            AtomicFiles.writePublic(publicKeyFile, account + "\n");
        }
        return new SampleMerchant(
                deployment,
                PublicKey.fromHex(AtomicFiles.readPublic(publicKeyFile).strip()));
    }

    public GatewayCredential issueCredential(long terminalId) {
        return TokenFiles.ofAcquirer(deployment).readAuthority().issueTerminalCredential(account, terminalId);
    }
}
