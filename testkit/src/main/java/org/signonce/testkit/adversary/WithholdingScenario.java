package org.signonce.testkit.adversary;

import java.util.List;
import org.signonce.testkit.adversary.CheaterGate.Purchase;

/**
 * An owner collects a certificate itself and shows it to the ledger late. For every second one it also aborts a tap
 * with that spend, so the terminal's reversal and the certificate reach the ledger in either order.
 */
final class WithholdingScenario extends PeriodicScenario {
    private final CheatingSpec.Withholding spec;

    WithholdingScenario(CheatingSpec.Withholding spec) {
        super("withheld_certificates", spec.ratePerSecond());
        this.spec = spec;
    }

    @Override
    Attack createAttack(Cheater cheater) throws InterruptedException {
        CoinPool pool = CoinPool.fundLastingLocks(cheater, 1);
        return attemptCount ->
                withholdCertificates(cheater, cheater.getGate().beginPurchases(pool.allocateCoins(attemptCount)));
    }

    private void withholdCertificates(Cheater cheater, List<Purchase> purchases) throws InterruptedException {
        List<Ballot> ballots = purchases.stream()
                .map(purchase -> cheater.createResponsiveBallot(purchase.payment()))
                .toList();
        cheater.getVoteCollector().collectVotes(ballots);
        List<Purchase> aborted = purchases.stream()
                .filter(_ -> cheater.getRandom().nextBoolean())
                .toList();
        boolean isReversalFirst = cheater.getRandom().nextBoolean();
        if (isReversalFirst) {
            abortTaps(cheater, aborted);
        }
        Thread.sleep(cheater.getRandom().nextLong(spec.maxDelayMillis() + 1));
        cheater.submitToLedger(ballots);
        if (!isReversalFirst) {
            abortTaps(cheater, aborted);
        }
        cheater.addCount(
                "withheld_certificates",
                ballots.stream().filter(Ballot::hasQuorum).count());
    }

    private static void abortTaps(Cheater cheater, List<Purchase> purchases) throws InterruptedException {
        for (Purchase purchase : purchases) {
            cheater.getGate().abortTap(purchase);
        }
    }
}
