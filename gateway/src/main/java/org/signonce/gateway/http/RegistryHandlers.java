package org.signonce.gateway.http;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.registry.AcquirerRegistry;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Serves the acquirer's requests about its merchants, its terminals and their keys.
 *
 * @param isKnownMerchant whether this gateway already knows that an account is bound to the acquirer
 */
record RegistryHandlers(
        NetworkId networkId,
        TableAccess access,
        AcquirerRegistry registry,
        TokenAuthority tokens,
        MerchantEnrollment enrollment,
        Predicate<PublicKey> isKnownMerchant) {
    private static final int DEFAULT_LIMIT = 100;
    private static final Pattern CURSOR = Pattern.compile("at_([0-9a-f]{64}|[0-9a-f]{80})");
    private static final ApiError ID_REUSED = new ApiError(
            409,
            "request_id_reused",
            "an earlier request has this request_id and other content; nothing was changed",
            "request_id",
            false);

    private record HolderView(
            PublicKey merchant,
            @Nullable Long terminalId,
            @Nullable String reference,
            @Nullable String name,
            @Nullable Long maxAmount,
            String status,
            long keyVersion,
            @Nullable String apiKey) {}

    Consumer<Exchange> prepareChange(ApiRequest request, String listName) {
        return exchange -> {
            if (access.checkEnabled(exchange)) {
                enrollment.queue().submit(() -> prepareStep(request, listName, exchange), Runnable::run);
            }
        };
    }

    Consumer<Exchange> prepareMerchantList(ApiRequest request) {
        return prepareList(request.parseQuery("limit", "cursor"), RegistryRequest.MERCHANTS, registry::listMerchants);
    }

    Consumer<Exchange> prepareTerminalList(ApiRequest request) {
        Parameters query = request.parseQuery("limit", "cursor", "merchant");
        PublicKey merchant = query.hasField("merchant") ? query.parseString("merchant", PublicKey::fromHex) : null;
        return prepareList(
                query, RegistryRequest.TERMINALS, (after, limit) -> registry.listTerminals(merchant, after, limit));
    }

    Consumer<Exchange> prepareKeyRevocation(ApiRequest request) {
        String name = request.parseBody(List.of("name")).parseString("name", AcquirerKey::requireValidName);
        return exchange ->
                access.changeTable(exchange, () -> registry.revokeAcquirerKey(name), () -> Map.of("name", name));
    }

    /** Runs off the event loop, and returns the step that continues on it. */
    private Runnable prepareStep(ApiRequest request, String listName, Exchange exchange) {
        try {
            RegistryRequest parsed = RegistryRequest.parse(networkId, request, listName);
            String digest = parsed.computeDigest(networkId);
            return () -> enrollment.bindMerchants(
                    exchange, parsed, listUnknownMerchants(parsed), () -> applyRequest(exchange, parsed, digest));
        } catch (ApiException exception) {
            return () -> exchange.sendError(exception.getError());
        }
    }

    private List<PublicKey> listUnknownMerchants(RegistryRequest request) {
        return request.changes().stream()
                .map(change -> change.holder().merchant())
                .distinct()
                .filter(merchant -> !registry.containsHolder(new CredentialScope(merchant, null))
                        && !isKnownMerchant.test(merchant))
                .toList();
    }

    private void applyRequest(Exchange exchange, RegistryRequest request, String digest) {
        Runnable change = () -> {
            String storedDigest = registry.findRequestDigest(request.requestId());
            if (storedDigest == null) {
                if (!request.isRevocation()) {
                    access.requireCapacity();
                }
                registry.applyChanges(request.requestId(), digest, request.changes());
            } else if (!storedDigest.equals(digest)) {
                throw new ApiException(ID_REUSED);
            }
        };
        access.changeTable(
                exchange,
                change,
                () -> Map.of(
                        request.listName(),
                        request.changes().stream()
                                .map(item -> createView(registry.getHolder(item.holder()), /* includesKey= */ true))
                                .toList()));
    }

    private Consumer<Exchange> prepareList(
            Parameters query, String listName, BiFunction<String, Integer, List<AcquirerRegistry.Holder>> lister) {
        int limit = (int) query.getInteger("limit", 1, RegistryRequest.MAX_ITEMS, DEFAULT_LIMIT);
        String after = query.hasField("cursor") ? query.parseString("cursor", RegistryHandlers::parseCursor) : "";
        return exchange -> access.readTable(exchange, () -> {
            List<AcquirerRegistry.Holder> holders = lister.apply(after, limit + 1);
            Map<String, Object> page = new LinkedHashMap<>();
            page.put(
                    listName,
                    holders.stream()
                            .limit(limit)
                            .map(holder -> createView(holder, /* includesKey= */ false))
                            .toList());
            if (holders.size() > limit) {
                page.put(
                        "next_cursor",
                        "at_"
                                + AcquirerRegistry.formatHolder(
                                        holders.get(limit - 1).scope()));
            }
            return page;
        });
    }

    private static String parseCursor(String text) {
        Matcher matcher = CURSOR.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected the next_cursor of an earlier page");
        }
        return matcher.group(1);
    }

    private HolderView createView(AcquirerRegistry.Holder holder, boolean includesKey) {
        CredentialScope scope = holder.scope();
        return new HolderView(
                scope.merchant(),
                scope.terminalId(),
                holder.reference().isEmpty() ? null : holder.reference(),
                holder.name().isEmpty() ? null : holder.name(),
                holder.maxAmount(),
                holder.isRevoked() ? "revoked" : "active",
                holder.keyVersion(),
                includesKey && !tokens.isDisabled(scope)
                        ? tokens.issueCredential(scope).toApiKey()
                        : null);
    }
}
