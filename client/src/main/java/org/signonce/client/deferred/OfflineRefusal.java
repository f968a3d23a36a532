package org.signonce.client.deferred;

import java.util.Locale;

/** Why a terminal does not defer a tap. The names are stable. */
public enum OfflineRefusal {
    NO_POLICY("the terminal has no offline limits, or has not read its acquirer's policy since it was opened"),
    TAP_LIMIT("the price exceeds the limit for one offline tap"),
    TOTAL_LIMIT("the terminal has reached the limit for its uncollected taps"),
    WRONG_INVOICE("the payment does not pay this offline invoice, or the invoice is already used"),
    INVALID_PAYMENT("a lock, its proof or the owner's signature is invalid"),
    COINS_SEEN("this terminal has seen another spend of these coins"),
    INVALID_CONSENT("the owner has not signed the consent"),
    OWNER_DENIED("the owner is on the acquirer's deny list, and can pay only online"),
    COMMITTEE_NOT_ACCEPTED("the acquirer does not accept the committee of these coins"),
    CONSENT_TOO_SHORT("the wallet keeps the coins for less than half of the requested time"),
    LOCK_EXPIRES("a lock does not outlast the consent and the accept margin");

    private final String description;

    OfflineRefusal(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }

    /** Returns the name used in JSON, such as {@code tap_limit}. */
    public String getExternalName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
