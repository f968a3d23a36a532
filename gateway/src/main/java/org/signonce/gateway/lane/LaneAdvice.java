package org.signonce.gateway.lane;

import java.time.Duration;
import java.util.List;
import org.signonce.gateway.lane.LaneMethods.ForwardReply;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Combines this gateway's advice with that of other lanes. A terminal refuses a tap before it knows the wallet, and the failure of one
 * lane must not stop the wallets of the others. So the advice is the higher of this gateway's and the latest of another lane.
 */
final class LaneAdvice {
    private static final long REFRESH_INTERVAL_MILLIS = 200;
    private static final Duration VALIDITY = Duration.ofMillis(AdvisedOutcomes.VALIDITY_MILLIS);

    private final Environment environment;
    private final LaneRouter router;
    private int otherPercent;
    private long expiryMillis = Long.MIN_VALUE;
    private long nextRefreshMillis = Long.MIN_VALUE;

    LaneAdvice(Environment environment, LaneRouter router) {
        this.environment = environment;
        this.router = router;
    }

    int combineAdvice(int ownPercent) {
        if (ownPercent == AdvisedOutcomes.ADMIT_ALL || router.getLaneCount() == 1) {
            return ownPercent;
        }
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis >= nextRefreshMillis) {
            nextRefreshMillis = nowMillis + REFRESH_INTERVAL_MILLIS;
            fetchAdvice();
        }
        return nowMillis < expiryMillis ? Math.max(ownPercent, otherPercent) : ownPercent;
    }

    void recordAdvice(int admitPercent) {
        long nowMillis = environment.getMonotonicMillis();
        otherPercent = admitPercent;
        expiryMillis = nowMillis + VALIDITY.toMillis();
        nextRefreshMillis = nowMillis + REFRESH_INTERVAL_MILLIS;
    }

    private void fetchAdvice() {
        Endpoint member = router.selectOtherLaneMember();
        if (member != null) {
            environment.getNetwork().call(member, LaneMethods.FORWARD_PAYMENTS, List.of(), VALIDITY, result -> {
                if (result instanceof CallResult.Success<ForwardReply>(ForwardReply reply)) {
                    recordAdvice(reply.admitPercent());
                }
            });
        }
    }
}
