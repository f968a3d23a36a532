package org.signonce.cli.merchant;

import java.nio.file.Files;
import java.nio.file.Path;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.AtomicFiles;

/** The merchant that a local cluster gets on first use, so that there is someone to pay. */
public record SampleMerchant(Deployment deployment, PublicKey account) {
    /** Registers the merchant unless its public key file, which is written last, exists. */
    public static SampleMerchant open(Deployment deployment) {
        Path directory = deployment.getOrganizationsDirectory().resolve(Deployment.ACQUIRER_ORGANIZATION);
        Path publicKeyFile = directory.resolve("sample-merchant.pub");
        if (!Files.exists(publicKeyFile)) {
            PublicKey account = MerchantRegistration.register(
                    deployment.readNetworkDirectory(),
                    directory.resolve("sample-merchant.key"),
                    deployment.readReversalKey().getPublicKey());
            AtomicFiles.writePublic(publicKeyFile, account + "\n");
        }
        return new SampleMerchant(
                deployment,
                PublicKey.fromHex(AtomicFiles.readPublic(publicKeyFile).strip()));
    }

    public GatewayCredential issueCredential(long terminalId) {
        return TokenFiles.ofAcquirer(deployment).readAuthority().issueTerminalCredential(account, terminalId);
    }

    public GatewayCredential issueMerchantCredential() {
        return TokenFiles.ofAcquirer(deployment).readAuthority().issueMerchantCredential(account);
    }
}
