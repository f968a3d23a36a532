package org.signonce.testkit.adversary;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.testkit.adversary.TargetTerminal.Purchase;
import org.signonce.testkit.workload.CheatingSpec;
import org.signonce.testkit.workload.CheatingSpec.Delivery;

/**
 * An owner colludes with the equivocators of its committee. It completes one certificate with as few honest votes as
 * possible and asks all members for a conflicting spend, which is the best strategy: it yields a second certificate
 * exactly when at least 2k - n members equivocate.
 */
final class DoubleSpendScenario extends PeriodicScenario {
    private static final int MAX_CONCURRENT_DELAY_MILLIS = 8;

    private record Attempt(CertificateBuilder first, CertificateBuilder second) {}

    private final CheatingSpec.DoubleSpends spec;

    DoubleSpendScenario(CheatingSpec.DoubleSpends spec) {
        super("double_spends", spec.ratePerSecond());
        this.spec = spec;
    }

    @Override
    boolean sharesRounds() {
        return false;
    }

    @Override
    Attack createAttack(Attacker attacker) throws InterruptedException {
        return new DoubleSpendAttack(attacker, CoinPool.fundLastingLocks(attacker, 1));
    }

    private final class DoubleSpendAttack implements Attack {
        private final Attacker attacker;
        private final TargetTerminal terminal;
        private final CoinPool pool;
        private final AtomicLong attemptIndex = new AtomicLong();

        DoubleSpendAttack(Attacker attacker, CoinPool pool) {
            this.attacker = attacker;
            this.terminal = attacker.getTerminal();
            this.pool = pool;
        }

        @Override
        public void runRound(int attemptCount) throws InterruptedException {
            Coins coins = pool.allocateCoins();
            Delivery delivery = spec.deliveries().get((int)
                    (attemptIndex.getAndIncrement() % spec.deliveries().size()));
            Attempt attempt = runAttempt(coins, delivery);
            boolean hasTwoCertificates =
                    attempt.first().hasQuorum() && attempt.second().hasQuorum();
            attacker.addCount("double_spends", 1);
            attacker.addCount("double_spends." + delivery.name().toLowerCase(Locale.ROOT), 1);
            attacker.addCount(
                    "double_spends.committee_%d.%s"
                            .formatted(coins.getCommitteeId(), hasTwoCertificates ? "two_certificates" : "prevented"),
                    1);
            // Gateways refuse the votes of a convicted operator, but the ledger honors them. The delay keeps this
            // submission from supplying the evidence that the gateways' reports must yield in time.
            Thread.sleep(delivery == Delivery.LEDGER ? Duration.ZERO : EvidenceSubscriber.EVIDENCE_DEADLINE);
            attacker.submitToLedger(List.of(attempt.first(), attempt.second()));
        }

        @Override
        public void finishAttack() throws InterruptedException {
            attacker.awaitClaimPayments(spec.claimTimeoutMillis());
        }

        private Attempt runAttempt(Coins coins, Delivery delivery) throws InterruptedException {
            Purchase purchase = terminal.beginPurchase(coins.withRange(coins.offset() + 1, coins.amount()));
            Payment second = purchase.payment();
            return switch (delivery) {
                case GATEWAYS -> {
                    Attempt attempt = collectBothCertificates(terminal.signPayment(coins), second);
                    CompletableFuture<PaymentOutcome> first =
                            terminal.payAtGateway(attempt.first().getPayment(), 0);
                    countOutcome(terminal.payAtGateway(second, 1));
                    countOutcome(first);
                    yield attempt;
                }
                case LEDGER -> collectBothCertificates(terminal.signPayment(coins), second);
                case SETTLED_FIRST -> {
                    Attempt attempt = collectBothCertificates(terminal.signPayment(coins), second);
                    long height = attacker.submitToLedger(List.of(attempt.first()))
                            .getFirst()
                            .height();
                    attacker.getContext().getLedger().awaitConfirmed(0, height + 2);
                    countOutcome(terminal.payAtGateway(second, 0));
                    yield attempt;
                }
                case REVERSED_SECOND -> {
                    Attempt attempt = collectBothCertificates(terminal.signPayment(coins), second);
                    countOutcome(terminal.payAtGateway(attempt.first().getPayment(), 0));
                    terminal.abortTap(purchase);
                    yield attempt;
                }
                case CONCURRENT -> {
                    CompletableFuture<PaymentOutcome> outcome = terminal.payAtGateway(second, 0);
                    // The delay varies which of the two requests reaches each guarantor first.
                    Thread.sleep(attacker.getRandom().nextInt(MAX_CONCURRENT_DELAY_MILLIS));
                    CertificateBuilder first = settleToOwner(coins);
                    countOutcome(outcome);
                    yield new Attempt(first, collectAllVotes(second));
                }
                case ACCEPTED_FIRST -> {
                    countOutcome(terminal.payAtGateway(second, 0));
                    yield new Attempt(settleToOwner(coins), collectAllVotes(second));
                }
            };
        }

        private Attempt collectBothCertificates(Payment first, Payment second) throws InterruptedException {
            MemberSet firstMembers = attacker.chooseMinimalQuorum(first.spend().committeeId(), MemberSet.EMPTY);
            return new Attempt(attacker.collectVotes(first, firstMembers), collectAllVotes(second));
        }

        private CertificateBuilder collectAllVotes(Payment payment) throws InterruptedException {
            return attacker.collectVotes(
                    payment, attacker.getVotingMembers(payment.spend().committeeId()));
        }

        /** Tries to reach the ledger with a spend to the owner while the merchant's certificate is in an outbox. */
        private CertificateBuilder settleToOwner(Coins coins) throws InterruptedException {
            CertificateBuilder builder = attacker.collectVotes(
                    attacker.signToOwner(coins), attacker.getResponsiveMembers(coins.getCommitteeId()));
            attacker.submitToLedger(List.of(builder));
            return builder;
        }

        private void countOutcome(CompletableFuture<PaymentOutcome> outcome) throws InterruptedException {
            attacker.addCount(
                    "double_spends.gateway."
                            + Attacker.awaitResult(outcome).status().name().toLowerCase(Locale.ROOT),
                    1);
        }
    }
}
