package org.signonce.testkit.workload;

import static org.signonce.testkit.workload.RangeChecks.requireRange;
import static org.signonce.testkit.workload.RangeChecks.requireRatio;

import org.signonce.protocol.PaymentId;

/**
 * Makes every tap a hold, which another terminal of its merchant captures for less. docs/workloads.md describes every key.
 *
 * @param durationSeconds 0 if the taps are purchases
 */
public record HoldSpec(int durationSeconds, int captureDelayMillis, double expiryRatio) {
    static final HoldSpec DEFAULT = new HoldSpec(0, 5_000, 0);

    public HoldSpec {
        requireRange("duration_seconds", durationSeconds, 0, PaymentId.MAX_HOLD_SECONDS);
        requireRange("capture_delay_millis", captureDelayMillis, 0, 60_000);
        requireRatio("expiry_ratio", expiryRatio);
    }
}
