package org.signonce.watchtower;

import java.util.ArrayDeque;

/**
 * Moves one acquirer's votes for spends without a certificate to a share of their own, when its other reports displace them. The ledger
 * never sees those votes, and they are few.
 */
final class UncertifiedVotes {
    private final OverlapDetector detector;
    private final ReportSource target;

    /** One worker at a time extracts the votes, so that new reports do not wait. The first bundle is in progress. */
    private final ArrayDeque<VoteIndex.Bundle> evictedBundles = new ArrayDeque<>();

    private long queuedBytes;

    UncertifiedVotes(OverlapDetector detector, ReportSource target) {
        this.detector = detector;
        this.target = target;
    }

    ReportSource getTarget() {
        return target;
    }

    void addEvicted(VoteIndex.Bundle bundle) {
        if (!bundle.uncertified().isEmpty() && queuedBytes < target.maxIndexedBytes) {
            queuedBytes += bundle.encoded().length;
            evictedBundles.add(bundle);
            if (evictedBundles.size() == 1) {
                retainNextBundle();
            }
        }
    }

    private void retainNextBundle() {
        if (evictedBundles.isEmpty() || !target.hasCapacity()) {
            evictedBundles.clear();
            queuedBytes = 0;
            return;
        }
        detector.retainUncertified(evictedBundles.element(), target, () -> {
            queuedBytes -= evictedBundles.remove().encoded().length;
            retainNextBundle();
        });
    }
}
