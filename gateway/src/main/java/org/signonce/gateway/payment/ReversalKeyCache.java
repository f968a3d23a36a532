package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Remembers which merchants have not registered this acquirer's reversal key, because their failed taps could not be
 * reversed. The ledger is not on the payment path, so lookups run in the background, and a merchant counts as
 * registered until the ledger says otherwise. Only authenticated merchants are looked up, which bounds the size.
 */
public final class ReversalKeyCache {
    private static final long REFRESH_MILLIS = 600_000;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_LOOKUPS = 64;

    private final Environment environment;
    private final LedgerClient ledger;
    private final PublicKey reversalKey;
    private final Map<PublicKey, Registration> registrationsByMerchant = new HashMap<>();
    private int lookupCount;

    private static final class Registration {
        final PublicKey merchant;
        boolean isMissing;
        boolean isPolled;
        long nextLookupMillis = Long.MIN_VALUE;

        Registration(PublicKey merchant) {
            this.merchant = merchant;
        }
    }

    /** {@code ledger} must make one attempt per call. */
    public ReversalKeyCache(Environment environment, LedgerClient ledger, PublicKey reversalKey) {
        this.environment = environment;
        this.ledger = ledger;
        this.reversalKey = reversalKey;
    }

    /** Notes that the ledger refused this acquirer's key for {@code merchant}. */
    public void recordMissingKey(PublicKey merchant) {
        recordAnswer(getRegistration(merchant), true);
    }

    /** Returns the ledger's last answer for the merchant, and asks again if that is due. A wallet has no credential. */
    boolean isKeyMissing(@Nullable GatewayCredential credential, long nowMillis) {
        if (credential == null) {
            return false;
        }
        Registration registration = getRegistration(credential.merchant());
        if (nowMillis >= registration.nextLookupMillis && lookupCount < MAX_LOOKUPS) {
            fetchRegistration(registration);
        }
        return registration.isMissing;
    }

    private Registration getRegistration(PublicKey merchant) {
        return registrationsByMerchant.computeIfAbsent(merchant, Registration::new);
    }

    private void fetchRegistration(Registration registration) {
        lookupCount++;
        registration.nextLookupMillis = Long.MAX_VALUE;
        ledger.getAccount(registration.merchant, result -> {
            if (result instanceof CallResult.Success<AccountStatus>(AccountStatus account)) {
                lookupCount--;
                recordAnswer(registration, !reversalKey.equals(account.reversalKey()));
            } else {
                // The delay limits the rate of lookups while the ledger refuses connections.
                environment.schedule(POLL_INTERVAL, () -> {
                    lookupCount--;
                    registration.nextLookupMillis = Long.MIN_VALUE;
                });
            }
        });
    }

    private void recordAnswer(Registration registration, boolean isMissing) {
        registration.isMissing = isMissing;
        registration.nextLookupMillis =
                environment.getMonotonicMillis() + environment.getRandom().nextLong(REFRESH_MILLIS / 2, REFRESH_MILLIS);
        if (isMissing && !registration.isPolled) {
            registration.isPolled = true;
            environment.schedule(POLL_INTERVAL, () -> pollMerchant(registration));
        }
    }

    /** Polls until the key is registered, so that the merchant's next payment is not refused for an old answer. */
    private void pollMerchant(Registration registration) {
        registration.isPolled = registration.isMissing;
        if (registration.isPolled) {
            if (lookupCount < MAX_LOOKUPS) {
                fetchRegistration(registration);
            }
            environment.schedule(POLL_INTERVAL, () -> pollMerchant(registration));
        }
    }
}
