package org.signonce.cli.merchant;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.PublicKey;
import picocli.CommandLine.Option;

/** A command that calls the HTTP API with the key of a merchant or a terminal. */
abstract class ApiCommand extends GatewayCommand {
    @Option(names = "--merchant", paramLabel = "KEY", description = MerchantCommand.MERCHANT_HELP)
    @Nullable
    String merchantHex;

    @Override
    String issueLocalKey(TokenAuthority authority) throws IOException {
        return authority
                .issueMerchantCredential(MerchantCommand.getMerchant(network, merchantHex))
                .toApiKey();
    }

    @Override
    void requireUsableKey(Path file, String apiKey) {
        PublicKey merchant = GatewayCredential.parseApiKey(apiKey).merchant();
        if (merchantHex != null && !merchant.equals(PublicKey.fromHex(merchantHex))) {
            throw new IllegalArgumentException(
                    "%s is the API key of merchant %s, not of %s".formatted(file, merchant, merchantHex));
        }
    }
}
