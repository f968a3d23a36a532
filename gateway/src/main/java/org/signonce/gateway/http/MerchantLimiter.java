package org.signonce.gateway.http;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.signonce.protocol.crypto.PublicKey;

/** Bounds one resource, such as connections or buffered bytes, in total and for each merchant. */
final class MerchantLimiter {
    private final int maxCount;
    private final int maxCountPerMerchant;
    private final Map<PublicKey, Integer> countsByMerchant = new HashMap<>();
    private final Map<Exchange, PublicKey> merchantsByExchange = new LinkedHashMap<>();
    private int totalCount;

    MerchantLimiter(int maxCount, int maxCountPerMerchant) {
        this.maxCount = maxCount;
        this.maxCountPerMerchant = maxCountPerMerchant;
    }

    /**
     * Returns an action that runs {@code action} if the limits allow it, and otherwise answers {@code overloaded}. At a limit
     * it first aborts a {@linkplain Exchange#isStalled stalled} stream, if that makes room.
     */
    Consumer<Exchange> limitAction(PublicKey merchant, Consumer<Exchange> action) {
        return exchange -> {
            if (tryAcquire(merchant, 1) || (tryAbortStalledStream(merchant) && tryAcquire(merchant, 1))) {
                merchantsByExchange.put(exchange, merchant);
                exchange.addEndListener(() -> removeExchange(exchange));
                action.accept(exchange);
            } else {
                exchange.sendError(ApiError.OVERLOADED);
            }
        };
    }

    /** Applies {@link #limitAction} to each action of {@code handler}, for the request's caller. */
    Router.RequestHandler limitHandler(Router.RequestHandler handler) {
        return request -> limitAction(request.caller().getLimiterKey(), handler.prepareAction(request));
    }

    private boolean tryAbortStalledStream(PublicKey merchant) {
        boolean isAtOwnLimit = countsByMerchant.getOrDefault(merchant, 0) >= maxCountPerMerchant;
        Optional<Exchange> stalled = merchantsByExchange.entrySet().stream()
                .filter(entry -> !isAtOwnLimit || entry.getValue().equals(merchant))
                .map(Map.Entry::getKey)
                .filter(Exchange::isStalled)
                .findFirst();
        stalled.ifPresent(exchange -> {
            removeExchange(exchange);
            exchange.sendError(ApiError.OVERLOADED);
        });
        return stalled.isPresent();
    }

    private void removeExchange(Exchange exchange) {
        PublicKey merchant = merchantsByExchange.remove(exchange);
        if (merchant != null) {
            free(merchant, 1);
        }
    }

    boolean tryAcquire(PublicKey merchant, int count) {
        if (totalCount + count > maxCount || countsByMerchant.getOrDefault(merchant, 0) + count > maxCountPerMerchant) {
            return false;
        }
        addToCount(merchant, count);
        return true;
    }

    void free(PublicKey merchant, int count) {
        addToCount(merchant, -count);
    }

    private void addToCount(PublicKey merchant, int delta) {
        totalCount += delta;
        if (countsByMerchant.merge(merchant, delta, Integer::sum) == 0) {
            countsByMerchant.remove(merchant);
        }
    }
}
