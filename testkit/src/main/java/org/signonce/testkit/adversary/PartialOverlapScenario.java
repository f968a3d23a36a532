package org.signonce.testkit.adversary;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.testkit.workload.CheatingSpec;

/**
 * An owner settles the first and the last coin of a lock to itself, each through its own honest voters, and pays the
 * merchant twice with all coins but one of those two. It then dilutes the merchant's claims with a much larger one from
 * a second lock. All attempts of an interval act at once, because the first one convicts the equivocators.
 */
final class PartialOverlapScenario extends PeriodicScenario {
    private static final long PAYMENT_RANGE_AMOUNT = 1_000;
    private static final long LOCK_AMOUNT = 1_000_000;

    private final CheatingSpec.PartialOverlaps spec;
    private final PublicKey accomplice = SigningKey.generate(new SecureRandom()).getPublicKey();
    private final CountDownLatch firstAnswer = new CountDownLatch(1);

    PartialOverlapScenario(CheatingSpec.PartialOverlaps spec) {
        super("partial_overlaps", spec.ratePerSecond());
        this.spec = spec;
    }

    @Override
    boolean sharesRounds() {
        return false;
    }

    @Override
    Attack createAttack(Attacker attacker) throws InterruptedException {
        CoinPool pool = CoinPool.fundSingleUseLocks(attacker, spec.ratePerSecond(), 2, LOCK_AMOUNT);
        return new Attack() {
            @Override
            public void runRound(int attemptCount) throws InterruptedException {
                Coins group = pool.allocateUnusedGroup();
                if (group != null) {
                    runAttempt(attacker, group);
                }
            }

            @Override
            public void finishAttack() throws InterruptedException {
                attacker.awaitClaimPayments(spec.claimTimeoutMillis());
            }
        };
    }

    private void runAttempt(Attacker attacker, Coins group) throws InterruptedException {
        TargetTerminal terminal = attacker.getTerminal();
        MemberSet firstMembers = attacker.chooseMinimalQuorum(group.getCommitteeId(), MemberSet.EMPTY);
        MemberSet secondMembers = attacker.chooseMinimalQuorum(group.getCommitteeId(), firstMembers);
        Coins coins = group.withLocks(group.locks().subList(0, 1));
        long lastOffset = PAYMENT_RANGE_AMOUNT - 1;
        List<CertificateBuilder> submitted = new ArrayList<>(List.of(
                attacker.collectVotes(attacker.signToOwner(coins.withRange(0, 1)), firstMembers),
                attacker.collectVotes(attacker.signToOwner(coins.withRange(lastOffset, 1)), secondMembers)));
        List<CertificateBuilder> payments = List.of(
                attacker.collectVotes(terminal.signPayment(coins.withRange(0, lastOffset)), secondMembers),
                attacker.collectVotes(terminal.signPayment(coins.withRange(1, lastOffset)), firstMembers));
        // If the owner is the first to submit the merchant's certificates, the acquirer must still raise their rank.
        if (attacker.getRandom().nextBoolean()) {
            submitted.addAll(payments);
        }
        Coins largeCoins = group.withLocks(group.locks().subList(1, 2)).withRange(0, LOCK_AMOUNT - 1);
        submitted.add(attacker.collectVotes(attacker.signToOwner(largeCoins), firstMembers));
        submitted.add(attacker.collectVotes(signDilution(attacker, largeCoins), secondMembers));

        attacker.awaitBurst(spec.burstIntervalMillis());
        List<CompletableFuture<PaymentOutcome>> outcomes = payments.stream()
                .map(payment ->
                        terminal.payAtGateway(payment.getPayment(), 0).whenComplete((_, _) -> firstAnswer.countDown()))
                .toList();
        // Once the owner's certificates settle, a gateway that has yet to collect its votes refuses every payment.
        firstAnswer.await();
        attacker.submitToLedger(submitted);
        for (CompletableFuture<PaymentOutcome> outcome : outcomes) {
            attacker.countOutcome("partial_overlaps.gateway", Attacker.awaitResult(outcome));
        }
        attacker.addCount("partial_overlaps", 1);
    }

    /** Pays the owner, an accomplice, or the merchant itself without a tap. No acquirer has accepted any of them. */
    private Payment signDilution(Attacker attacker, Coins coins) {
        return switch (attacker.getRandom().nextInt(3)) {
            case 0 -> attacker.signToOwner(coins);
            case 1 -> attacker.signToAccount(coins, accomplice);
            default -> attacker.getTerminal().signPayment(coins);
        };
    }
}
