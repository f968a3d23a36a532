package org.signonce.cli.merchant;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.client.api.ApiFailures.createFailure;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.client.api.ApiCallException.Kind;
import org.signonce.client.api.RegistryChange;
import org.signonce.client.api.RegistryEntry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

class ImportRequestsTest {
    private final PublicKey merchant = SigningKey.fromSeed(new byte[32]).getPublicKey();

    @Test
    void refusedChangeStopsNoRevocationAfterAnOutage() {
        var requests = new ImportRequests(
                "import",
                List.of(
                        new ImportRequests.Item(
                                0,
                                /* isTerminal= */ false,
                                /* isRevocation= */ false,
                                RegistryChange.ofMerchant(merchant)),
                        new ImportRequests.Item(
                                1,
                                /* isTerminal= */ true,
                                /* isRevocation= */ true,
                                RegistryChange.ofTerminal(merchant, 7).replaceKey())));
        ImportRequests.Sender duringOutage = (_, _, _) -> {
            throw createFailure(Kind.RETRYABLE, "unavailable");
        };
        ImportRequests.Sender afterOutage = (isTerminal, _, _) -> {
            if (!isTerminal) {
                throw createFailure(Kind.REFUSED, "unknown_merchant");
            }
            return List.of(new RegistryEntry(merchant, 7L, null, null, null, "active", 1, null));
        };

        assertThatThrownBy(() -> requests.sendAll(duringOutage, afterOutage))
                .hasMessageStartingWith("unknown_merchant")
                .hasMessageContaining("1 terminal revocations in rows 2 to 2: confirmed");
    }
}
