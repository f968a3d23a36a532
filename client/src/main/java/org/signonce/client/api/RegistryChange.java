package org.signonce.client.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.gateway.MerchantConsent;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;

/** Creates or changes one merchant or terminal. A field that is not set stays as it is. */
public final class RegistryChange {
    private final ObjectNode fields = Json.getMapper().createObjectNode();

    private RegistryChange(PublicKey merchant) {
        fields.put("merchant", merchant.toString());
    }

    /** Names an account that is already bound to the acquirer. */
    public static RegistryChange ofMerchant(PublicKey merchant) {
        return new RegistryChange(merchant);
    }

    /** Binds the account of {@code merchantKey} to the acquirer for ever. Only its signature is sent. */
    public static RegistryChange ofNewMerchant(AcquirerInfo acquirer, SigningKey merchantKey) {
        var change = new RegistryChange(merchantKey.getPublicKey());
        Signature consent =
                MerchantConsent.sign(NetworkId.fromHex(acquirer.networkId()), acquirer.reversalKey(), merchantKey);
        change.fields.put("signature", HexFormat.of().formatHex(consent.encode()));
        return change;
    }

    public static RegistryChange ofTerminal(PublicKey merchant, long terminalId) {
        var change = new RegistryChange(merchant);
        change.fields.put("terminal_id", terminalId);
        return change;
    }

    /** Sets the acquirer's own ID of a merchant. Null removes it. */
    public RegistryChange setReference(@Nullable String reference) {
        fields.put("reference", reference);
        return this;
    }

    /** Null removes the name. */
    public RegistryChange setName(@Nullable String name) {
        fields.put("name", name);
        return this;
    }

    /** Sets a merchant's largest payment. Null removes the limit, and 0 stops all payments. */
    public RegistryChange setMaxAmount(@Nullable Long maxAmount) {
        fields.put("max_amount", maxAmount);
        return this;
    }

    /** A revoked terminal has no valid key. Neither has a revoked merchant, nor any of its terminals. */
    public RegistryChange setRevoked(boolean isRevoked) {
        fields.put("status", isRevoked ? "revoked" : "active");
        return this;
    }

    /** Revokes the current API key. The result has its replacement. */
    public RegistryChange replaceKey() {
        fields.put("replace_key", true);
        return this;
    }

    ObjectNode getFields() {
        return fields;
    }
}
