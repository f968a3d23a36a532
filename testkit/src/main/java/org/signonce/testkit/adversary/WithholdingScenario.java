package org.signonce.testkit.adversary;

import java.util.List;
import org.signonce.testkit.adversary.TargetTerminal.Purchase;
import org.signonce.testkit.workload.CheatingSpec;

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
    Attack createAttack(Attacker attacker) throws InterruptedException {
        CoinPool pool = CoinPool.fundLastingLocks(attacker, 1);
        return attemptCount ->
                withholdCertificates(attacker, attacker.getTerminal().beginPurchases(pool.allocateCoins(attemptCount)));
    }

    private void withholdCertificates(Attacker attacker, List<Purchase> purchases) throws InterruptedException {
        List<CertificateBuilder> builders = purchases.stream()
                .map(purchase -> attacker.createResponsiveBuilder(purchase.payment()))
                .toList();
        attacker.getVoteCollector().collectVotes(builders);
        List<Purchase> aborted = purchases.stream()
                .filter(_ -> attacker.getRandom().nextBoolean())
                .toList();
        boolean isReversalFirst = attacker.getRandom().nextBoolean();
        if (isReversalFirst) {
            abortTaps(attacker, aborted);
        }
        Thread.sleep(attacker.getRandom().nextLong(spec.maxDelayMillis() + 1));
        attacker.submitToLedger(builders);
        if (!isReversalFirst) {
            abortTaps(attacker, aborted);
        }
        attacker.addCount(
                "withheld_certificates",
                builders.stream().filter(CertificateBuilder::hasQuorum).count());
    }

    private static void abortTaps(Attacker attacker, List<Purchase> purchases) throws InterruptedException {
        for (Purchase purchase : purchases) {
            attacker.getTerminal().abortTap(purchase);
        }
    }
}
