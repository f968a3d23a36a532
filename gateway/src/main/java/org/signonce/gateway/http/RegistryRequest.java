package org.signonce.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.registry.AcquirerRegistry;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;

/**
 * A validated request that changes merchants or terminals.
 *
 * @param listName {@code merchants} or {@code terminals}
 * @param consents the signatures with which merchants agree to their registration; they are not verified yet
 */
record RegistryRequest(
        String listName, String requestId, List<AcquirerRegistry.Change> changes, Map<PublicKey, Signature> consents) {
    static final String MERCHANTS = "merchants";
    static final String TERMINALS = "terminals";
    static final int MAX_ITEMS = 1000;

    private static final Domain DIGEST_DOMAIN = new Domain("gateway/registry-request");
    private static final List<String> MERCHANT_FIELDS =
            List.of("merchant", "signature", "reference", "name", "max_amount", "status", "replace_key");
    private static final List<String> TERMINAL_FIELDS =
            List.of("merchant", "terminal_id", "name", "status", "replace_key");

    /** Costs a curve operation for each merchant, so call it outside the event loop. */
    static RegistryRequest parse(NetworkId networkId, ApiRequest request, String listName) {
        Parameters body = request.parseBody(List.of("request_id", listName));
        String requestId = getId(body, "request_id");
        boolean isTerminal = listName.equals(TERMINALS);
        Map<String, PublicKey> keysByText = new HashMap<>();
        Map<CredentialScope, AcquirerRegistry.Change> changes = new LinkedHashMap<>();
        Map<PublicKey, Signature> consents = new HashMap<>();
        for (JsonNode item : body.getArray(listName, MAX_ITEMS)) {
            try {
                var fields = new Parameters(item, isTerminal ? TERMINAL_FIELDS : MERCHANT_FIELDS);
                PublicKey merchant =
                        fields.parseString("merchant", text -> keysByText.computeIfAbsent(text, PublicKey::fromHex));
                var holder = new CredentialScope(merchant, isTerminal ? fields.getTerminalId("terminal_id") : null);
                if (changes.containsKey(holder)) {
                    throw ApiException.ofInvalidParameter(
                            isTerminal ? "terminal_id" : "merchant", "occurs in an earlier item");
                }
                if (fields.hasField("signature")) {
                    consents.put(
                            merchant,
                            fields.parseString(
                                    "signature",
                                    hex -> Codec.of(Signature::readFrom)
                                            .decode(networkId, HexFormat.of().parseHex(hex))));
                }
                changes.put(holder, parseChange(holder, fields));
            } catch (ApiException exception) {
                throw new ApiException(exception.getError().qualifyParam(listName + "[" + changes.size() + "]"));
            }
        }
        return new RegistryRequest(listName, requestId, List.copyOf(changes.values()), consents);
    }

    /** Returns {@code error} as that of the first item of {@code merchant}. */
    ApiError qualifyError(PublicKey merchant, ApiError error) {
        int index = changes.stream()
                .map(change -> change.holder().merchant())
                .toList()
                .indexOf(merchant);
        return error.qualifyParam(listName + "[" + index + "]").appendMessage("The merchant is " + merchant);
    }

    boolean isRevocation() {
        return changes.stream().allMatch(AcquirerRegistry.Change::isRevocation);
    }

    boolean containsRevocation() {
        return changes.stream().anyMatch(AcquirerRegistry.Change::isRevocation);
    }

    /** Returns the merchants with an item that is no revocation. */
    Set<PublicKey> listChangedMerchants() {
        return changes.stream()
                .filter(change -> !change.isRevocation())
                .map(change -> change.holder().merchant())
                .collect(Collectors.toSet());
    }

    /** It omits the consents, which a rotation of the reversal key changes. Gateways store it, so it must stay the same. */
    String computeDigest(NetworkId networkId) {
        var writer = new ByteWriter();
        for (AcquirerRegistry.Change change : changes) {
            OptionalLong maxAmount = change.maxAmount();
            writer.write(change.holder()).writeBoolean(change.replacesKey());
            Stream.<@Nullable Object>of(
                            change.reference(),
                            change.name(),
                            maxAmount == null ? null : maxAmount.orElse(-1),
                            change.isRevoked())
                    .forEach(value -> writer.writeString(value == null ? "" : "=" + value));
        }
        return networkId.hash(DIGEST_DOMAIN, writer).toString();
    }

    private static AcquirerRegistry.Change parseChange(CredentialScope holder, Parameters fields) {
        OptionalLong maxAmount = fields.isNull("max_amount") ? OptionalLong.empty() : null;
        if (fields.hasField("max_amount")) {
            maxAmount = OptionalLong.of(fields.getInteger("max_amount", 0, Parameters.MAX_EXACT_INTEGER));
        }
        return new AcquirerRegistry.Change(
                holder,
                fields.hasField("reference") ? getId(fields, "reference") : fields.isNull("reference") ? "" : null,
                fields.hasField("name") ? getName(fields) : fields.isNull("name") ? "" : null,
                maxAmount,
                fields.hasField("status") ? fields.parseString("status", RegistryRequest::isRevokedStatus) : null,
                fields.getBoolean("replace_key", false));
    }

    /** Names reach terminals and CSV files, where a control character is no text. */
    private static String getName(Parameters fields) {
        String name = fields.getText("name");
        if (name.chars().anyMatch(Character::isISOControl)) {
            throw ApiException.ofInvalidParameter("name", "must have no control character");
        }
        return name;
    }

    private static String getId(Parameters fields, String name) {
        String id = fields.getText(name);
        ApiError error = MerchantIds.findError(name, id);
        if (error != null) {
            throw new ApiException(error);
        }
        return id;
    }

    private static boolean isRevokedStatus(String status) {
        return switch (status) {
            case "active" -> false;
            case "revoked" -> true;
            default -> throw new IllegalArgumentException("expected active or revoked");
        };
    }
}
