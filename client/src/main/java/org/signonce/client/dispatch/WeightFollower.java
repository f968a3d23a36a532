package org.signonce.client.dispatch;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.api.gateway.WeightedOutcomes;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Adds the gateways' weights to the advice that a terminal follows, once a gateway has confirmed that all of them give weights. */
final class WeightFollower implements GatewayClient.AdviceFollower {
    private static final Duration QUERY_INTERVAL = Duration.ofSeconds(10);

    private final Environment environment;
    private final TapThrottle throttle;
    private final Consumer<WeightedOutcomes> weightListener;
    private boolean isEnabled;
    private long nextQueryMillis = Long.MIN_VALUE;

    WeightFollower(Environment environment, TapThrottle throttle, Consumer<WeightedOutcomes> weightListener) {
        this.environment = environment;
        this.throttle = throttle;
        this.weightListener = weightListener;
    }

    /** Asks {@code gateway} whether weights are available, unless that is known or has been asked recently. */
    void queryAvailability(Endpoint gateway) {
        if (isEnabled || environment.getMonotonicMillis() < nextQueryMillis) {
            return;
        }
        nextQueryMillis = environment.getMonotonicMillis() + QUERY_INTERVAL.toMillis();
        new GatewayClient(environment).fetchWeights(gateway, QUERY_INTERVAL, result -> {
            if (result instanceof CallResult.Success<WeightedOutcomes>(WeightedOutcomes reply)) {
                isEnabled = true;
                weightListener.accept(reply);
            }
        });
    }

    @Override
    public @Nullable Consumer<WeightedOutcomes> findWeightListener() {
        return isEnabled ? weightListener : null;
    }

    @Override
    public int getAdmitPercent() {
        return throttle.getAdmitPercent();
    }

    @Override
    public void recordAdvice(int admitPercent) {
        throttle.recordAdvice(admitPercent);
    }
}
