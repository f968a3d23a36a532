package org.signonce.cli.merchant;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.UUID;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.TokenAuthority;

/** A command that calls the HTTP API with one of the acquirer's own keys. */
abstract class AcquirerApiCommand extends GatewayCommand {
    /** The name is new each time, so that no revocation locks out the holder of the token secret. */
    @Override
    String issueLocalKey(TokenAuthority authority) {
        return authority
                .issueAcquirerKey("local-" + UUID.randomUUID(), EnumSet.allOf(AcquirerKey.Scope.class))
                .toApiKey();
    }

    @Override
    void requireUsableKey(Path file, String apiKey) {
        AcquirerKey.parseApiKey(apiKey);
    }
}
