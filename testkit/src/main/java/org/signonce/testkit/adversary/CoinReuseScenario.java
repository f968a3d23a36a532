package org.signonce.testkit.adversary;

import java.util.List;
import java.util.random.RandomGenerator;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.testkit.workload.CheatingSpec;

/**
 * An owner settles coins to itself and later pays a merchant with them. The first certificate has the equivocators'
 * votes and the fewest honest ones, and goes only to the ledger, so no gateway or watchtower has seen it.
 */
final class CoinReuseScenario extends PeriodicScenario {
    private static final int MAX_SUBMISSIONS = 5;
    private static final long RETRY_DELAY_MILLIS = 100;

    private final CheatingSpec.CoinReuse spec;

    CoinReuseScenario(CheatingSpec.CoinReuse spec) {
        super("coin_reuse", spec.ratePerSecond());
        this.spec = spec;
    }

    @Override
    boolean sharesRounds() {
        return false;
    }

    @Override
    Attack createAttack(Attacker attacker) throws InterruptedException {
        CoinPool pool = CoinPool.fundSingleUseLocks(attacker, spec.ratePerSecond(), 1, CoinPool.RANGE_AMOUNT);
        return _ -> {
            Coins wholeLock = pool.allocateUnusedGroup();
            if (wholeLock != null) {
                reuseCoins(attacker, wholeLock);
            }
        };
    }

    private void reuseCoins(Attacker attacker, Coins wholeLock) throws InterruptedException {
        RandomGenerator random = attacker.getRandom();
        // The ledger closes a fully spent lock, and guarantors may then forget it. Otherwise one coin is settled.
        boolean spendsWholeLock = random.nextBoolean();
        Coins settled = spendsWholeLock ? wholeLock : wholeLock.withRange(random.nextLong(wholeLock.amount()), 1);
        MemberSet firstMembers = attacker.chooseMinimalQuorum(wholeLock.getCommitteeId(), MemberSet.EMPTY);
        CertificateBuilder first = attacker.collectVotes(attacker.signToOwner(settled), firstMembers);
        Payment payment = attacker.getTerminal().signPayment(wholeLock);
        // A guarantor that has voted before the settlement must not return that vote again afterwards.
        boolean collectsVotesFirst = random.nextBoolean();
        if (collectsVotesFirst) {
            attacker.collectVotes(payment, attacker.getVotingMembers(wholeLock.getCommitteeId()));
        }
        if (attacker.submitToLedger(List.of(first)).getFirst().outcome().isRefusal()) {
            return;
        }
        Thread.sleep(spec.delayMillis());
        attacker.awaitBurst(spec.burstIntervalMillis());
        attacker.countOutcome("coin_reuse.gateway", payUntilDecided(attacker, payment));
        attacker.addCount("coin_reuse", 1);
        attacker.addCount("coin_reuse.whole_lock", spendsWholeLock ? 1 : 0);
        attacker.addCount("coin_reuse.votes_collected_first", collectsVotesFirst ? 1 : 0);
    }

    /** A refusal for overload or a timeout says nothing about the coins, so the owner tries the next gateway. */
    private static PaymentOutcome payUntilDecided(Attacker attacker, Payment payment) throws InterruptedException {
        int firstOffset = attacker.getRandom().nextInt(attacker.getTerminal().countGateways());
        for (int count = 1; ; count++) {
            long sendTimeMillis = System.currentTimeMillis();
            PaymentOutcome outcome =
                    Attacker.awaitResult(attacker.getTerminal().payAtGateway(payment, firstOffset + count));
            boolean isFinalRefusal =
                    outcome.refusal() != null && !outcome.refusal().isRetryable();
            if (isFinalRefusal) {
                attacker.getHistory().recordRefusedRetry(payment.spend().encode(), sendTimeMillis);
            }
            if (outcome.isAccepted() || isFinalRefusal || outcome.reason() != null || count == MAX_SUBMISSIONS) {
                return outcome;
            }
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
    }
}
