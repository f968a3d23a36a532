package org.signonce.testkit.terminal;

import java.util.random.RandomGenerator;
import org.signonce.testkit.workload.SkewedSampler;
import org.signonce.testkit.workload.TrafficSpec;

/** Draws merchants by their popularity. */
final class MerchantSampler {
    private final TrafficSpec.Population merchants;
    private final SkewedSampler ranks;

    MerchantSampler(TrafficSpec.Population merchants) {
        this.merchants = merchants;
        this.ranks = new SkewedSampler(merchants.count(), merchants.skew());
    }

    int drawMerchantIndex(RandomGenerator random) {
        boolean isHottest = merchants.hottestShare() > 0 && random.nextDouble() < merchants.hottestShare();
        return isHottest ? 0 : ranks.drawRank(random);
    }
}
