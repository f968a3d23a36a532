package org.signonce.gateway.http;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.registry.AcquirerRegistry;
import org.signonce.gateway.replication.RegistryDecider;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.Json;

/**
 * Serves the acquirer's requests about its merchants, its terminals and their keys.
 *
 * @param isKnownMerchant whether this gateway already knows that an account is bound to the acquirer
 */
record RegistryHandlers(
        NetworkId networkId,
        TableAccess access,
        AcquirerRegistry registry,
        RegistryDecider decider,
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

    private static final ApiError REFERENCE_REUSED =
            new ApiError(409, "reference_reused", "another merchant has this reference", "reference", false);
    private static final ApiError EARLIER_REFUSAL = new ApiError(
            409,
            "unknown_merchant",
            "an earlier attempt found an unbound account or a reference of another merchant",
            "merchant",
            false);

    private static final ApiError ONLY_REVOKED = ApiError.ofUnavailable(
            "the request's revocations are enforced, and its other changes wait until the first gateway group has decided its references; repeat the request");

    /** The table stores it as JSON. */
    private record Refusal(
            String code, String message, @Nullable String param) {}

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
        return exchange -> access.changeTable(
                exchange,
                /* isRevocation= */ true,
                () -> registry.revokeAcquirerKey(name),
                () -> exchange.sendJson(Map.of("name", name)));
    }

    /** Runs off the event loop, and returns the step that continues on it. */
    private Runnable prepareStep(ApiRequest request, String listName, Exchange exchange) {
        try {
            RegistryRequest parsed = RegistryRequest.parse(networkId, request, listName);
            String digest = parsed.computeDigest(networkId);
            return () -> access.refreshTable(exchange, () -> startRequest(exchange, parsed, digest));
        } catch (ApiException exception) {
            return () -> exchange.sendError(exception.getError());
        }
    }

    /** A revocation during an outage can have listed an unbound account, so a consent counts for a listed one too. */
    private List<PublicKey> listUnknownMerchants(RegistryRequest request) {
        return request.changes().stream()
                .map(change -> change.holder().merchant())
                .distinct()
                .filter(merchant -> (request.consents().containsKey(merchant)
                                || !registry.containsHolder(new CredentialScope(merchant, null)))
                        && !isKnownMerchant.test(merchant))
                .toList();
    }

    /** A repetition gets the recorded decision before any other check. */
    private void startRequest(Exchange exchange, RegistryRequest request, String digest) {
        AcquirerRegistry.RequestRecord record = registry.findRequest(request.requestId());
        if (record != null) {
            if (!record.digest().equals(digest)) {
                throw new ApiException(ID_REUSED);
            }
            access.publishTable(exchange, request.containsRevocation(), () -> sendDecision(exchange, request, digest));
            return;
        }
        if (!request.isRevocation()) {
            access.requireCapacity();
        }
        // No consent is submitted for a request that is already known to be refused.
        ApiError referenceError = findReferenceError(request);
        if (referenceError == null) {
            enrollment.bindMerchants(
                    exchange,
                    request,
                    listUnknownMerchants(request),
                    refusal -> decideRequest(exchange, request, digest, refusal));
        } else {
            decideRequest(exchange, request, digest, referenceError);
        }
    }

    private void decideRequest(
            Exchange exchange, RegistryRequest request, String digest, @Nullable ApiError knownRefusal) {
        ApiError error = knownRefusal != null ? knownRefusal : findReferenceError(request);
        Consumer<Runnable> recordDecision = change -> access.changeTable(
                exchange,
                request.containsRevocation(),
                () -> {
                    if (registry.findRequest(request.requestId()) == null) {
                        change.run();
                    }
                },
                () -> sendDecision(exchange, request, digest));
        List<AcquirerRegistry.Change> changes = registry.omitUnchangedReferences(request.changes());
        decider.decideRequest(request.requestId(), digest, changes, error != null, verdict -> {
            switch (verdict) {
                case APPLY -> recordDecision.accept(() -> registry.applyChanges(request.requestId(), digest, changes));
                case APPLY_REVOCATIONS -> applyRevocations(exchange, request, digest);
                case REFUSE -> {
                    ApiError cause = Objects.requireNonNullElse(error, EARLIER_REFUSAL);
                    String refusal = Json.format(new Refusal(cause.code(), cause.message(), cause.param()));
                    recordDecision.accept(() -> registry.recordRefusal(request.requestId(), digest, refusal));
                }
                case ID_REUSED -> exchange.sendError(ID_REUSED);
                case UNDECIDED -> exchange.sendError(TableAccess.UNDECIDED);
            }
        });
    }

    private void applyRevocations(Exchange exchange, RegistryRequest request, String digest) {
        access.changeTable(
                exchange,
                /* isRevocation= */ true,
                () -> {
                    if (registry.findRequest(request.requestId()) == null) {
                        registry.applyRevocations(request.requestId(), digest, request.changes());
                    }
                },
                () -> exchange.sendError(ONLY_REVOKED));
    }

    private @Nullable ApiError findReferenceError(RegistryRequest request) {
        AcquirerRegistry.Change conflict = registry.findReferenceConflict(request.changes());
        return conflict == null ? null : request.qualifyError(conflict.holder().merchant(), REFERENCE_REUSED);
    }

    /** The answer has API keys, so a caller that was revoked during the publication does not get it. */
    private void sendDecision(Exchange exchange, RegistryRequest request, String digest) {
        if (!exchange.checkKey()) {
            return;
        }
        AcquirerRegistry.RequestRecord record = Objects.requireNonNull(registry.findRequest(request.requestId()));
        if (!record.digest().equals(digest)) {
            exchange.sendError(ID_REUSED);
        } else if (record.refusal() != null) {
            Refusal refusal = Json.parse("refusal", record.refusal(), Refusal.class);
            exchange.sendError(new ApiError(409, refusal.code(), refusal.message(), refusal.param(), false)
                    .appendMessage("This request_id stays refused, so the corrected request needs a new one"));
        } else {
            exchange.sendJson(Map.of(
                    request.listName(),
                    request.changes().stream()
                            .map(item -> createView(registry.getHolder(item.holder()), /* includesKey= */ true))
                            .toList()));
        }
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
