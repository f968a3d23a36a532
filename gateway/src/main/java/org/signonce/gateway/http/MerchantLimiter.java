package org.signonce.gateway.http;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.protocol.crypto.PublicKey;

/** Bounds one resource, such as connections or buffered bytes, in total and for each merchant. */
final class MerchantLimiter {
    private final int maxCount;
    private final int maxCountPerMerchant;
    private final Map<PublicKey, Integer> countsByMerchant = new HashMap<>();
    private int totalCount;

    MerchantLimiter(int maxCount, int maxCountPerMerchant) {
        this.maxCount = maxCount;
        this.maxCountPerMerchant = maxCountPerMerchant;
    }

    /** Returns an action that runs {@code action} if the limits allow it, and otherwise answers {@code overloaded}. */
    Consumer<Exchange> limitAction(PublicKey merchant, Consumer<Exchange> action) {
        return exchange -> {
            if (tryAcquire(merchant, 1)) {
                exchange.addEndListener(() -> release(merchant, 1));
                action.accept(exchange);
            } else {
                exchange.sendError(ApiError.OVERLOADED);
            }
        };
    }

    boolean tryAcquire(PublicKey merchant, int count) {
        if (totalCount + count > maxCount || countsByMerchant.getOrDefault(merchant, 0) + count > maxCountPerMerchant) {
            return false;
        }
        addToCount(merchant, count);
        return true;
    }

    void release(PublicKey merchant, int count) {
        addToCount(merchant, -count);
    }

    private void addToCount(PublicKey merchant, int delta) {
        totalCount += delta;
        if (countsByMerchant.merge(merchant, delta, Integer::sum) == 0) {
            countsByMerchant.remove(merchant);
        }
    }
}
