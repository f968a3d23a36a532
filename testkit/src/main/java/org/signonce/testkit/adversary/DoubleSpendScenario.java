package org.signonce.testkit.adversary;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.testkit.adversary.CheatingSpec.Delivery;
import org.signonce.testkit.adversary.TargetTerminal.Purchase;
import org.signonce.testkit.ledger.BlockingLedgerClient;

/**
 * An owner colludes with the equivocators of its committee. It completes a first certificate with as few honest votes
 * as possible and asks all members for a conflicting spend, which is the best strategy: it yields a second certificate
 * exactly when at least 2k - n members equivocate.
 */
final class DoubleSpendScenario extends PeriodicScenario {
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(5);

    private record Attempt(CertificateBuilder first, CertificateBuilder second, Purchase secondPurchase) {}

    private final CheatingSpec.DoubleSpends spec;

    DoubleSpendScenario(CheatingSpec.DoubleSpends spec) {
        super("double_spends", spec.ratePerSecond());
        this.spec = spec;
    }

    @Override
    Attack createAttack(Attacker attacker) throws InterruptedException {
        return new DoubleSpendAttack(attacker, CoinPool.fundLastingLocks(attacker, 1));
    }

    private final class DoubleSpendAttack implements Attack {
        private final Attacker attacker;
        private final CoinPool pool;
        private final AtomicLong attemptIndex = new AtomicLong();

        DoubleSpendAttack(Attacker attacker, CoinPool pool) {
            this.attacker = attacker;
            this.pool = pool;
        }

        @Override
        public void runRound(int attemptCount) throws InterruptedException {
            for (Coins coins : pool.allocateCoins(attemptCount)) {
                Delivery delivery = spec.deliveries().get((int)
                        (attemptIndex.getAndIncrement() % spec.deliveries().size()));
                Attempt attempt = collectBothCertificates(coins);
                attacker.addCount("double_spends." + delivery.name().toLowerCase(Locale.ROOT), 1);
                attacker.addCount("double_spends", 1);
                attacker.addCount(
                        "double_spends.committee_%d.%s"
                                .formatted(
                                        coins.getCommitteeId(),
                                        attempt.second().hasQuorum()
                                                        && attempt.first().hasQuorum()
                                                ? "two_certificates"
                                                : "prevented"),
                        1);
                deliverAttempt(attempt, delivery);
            }
        }

        /** Waits until the bonds have paid the claims, which happens when the claim window closes. */
        @Override
        public void finishAttack() throws InterruptedException {
            BlockingLedgerClient ledger = attacker.getContext().getLedger();
            long deadlineMs = System.currentTimeMillis() + spec.claimTimeoutMillis();
            // Claims reach the bond's partition with the batch that holds them.
            ledger.awaitConfirmed(0, ledger.fetchSealedHeight() + 2);
            for (OperatorSpec operator : attacker.getContext().getWorkload().operators()) {
                PublicKey key = operator.getOperatorKey(attacker.getContext().getDirectory());
                BondStatus bond = ledger.runCall((client, callback) -> client.getBond(key, callback));
                while (bond.pendingClaimAmount() > 0 && bond.amount() > 0 && System.currentTimeMillis() < deadlineMs) {
                    Thread.sleep(500);
                    bond = ledger.runCall((client, callback) -> client.getBond(key, callback));
                }
                attacker.addCount("max_frozen_bonds.operator_" + operator.operator(), bond.isFrozen() ? 1 : 0);
            }
        }

        private Attempt collectBothCertificates(Coins coins) throws InterruptedException {
            Committee committee = attacker.getCommittee(coins.getCommitteeId());
            int firstMask = attacker.getBehaviorMask(committee, OperatorSpec.Behavior.EQUIVOCATING);
            int honestMask = attacker.getHonestMask(committee.id());
            int firstMember = attacker.getRandom().nextInt(committee.size());
            for (int step = 0; step < committee.size() && Integer.bitCount(firstMask) < committee.threshold(); step++) {
                firstMask |= honestMask & (1 << ((firstMember + step) % committee.size()));
            }
            CertificateBuilder first = attacker.createBuilder(coins, firstMask);
            attacker.getVoteCollector().collectAllAnswers(List.of(first), VOTE_TIMEOUT);
            Purchase purchase =
                    attacker.getTerminal().beginPurchase(coins.withRange(coins.offset() + 1, coins.amount()));
            int secondMask = attacker.getResponsiveMask(committee.id())
                    | attacker.getBehaviorMask(committee, OperatorSpec.Behavior.SLOW);
            CertificateBuilder second = new CertificateBuilder(purchase.payment(), committee, secondMask);
            attacker.getVoteCollector().collectAllAnswers(List.of(second), VOTE_TIMEOUT);
            return new Attempt(first, second, purchase);
        }

        private void deliverAttempt(Attempt attempt, Delivery delivery) throws InterruptedException {
            TargetTerminal terminal = attacker.getTerminal();
            switch (delivery) {
                case GATEWAYS -> {
                    CompletableFuture<PaymentOutcome> first = terminal.payAtGateway(attempt.first(), 0);
                    countOutcome(terminal.payAtGateway(attempt.second(), 1));
                    countOutcome(first);
                }
                case LEDGER -> {}
                case SETTLED_FIRST -> {
                    long height = attacker.submitToLedger(List.of(attempt.first()))
                            .getFirst()
                            .height();
                    attacker.getContext().getLedger().awaitConfirmed(0, height + 2);
                    countOutcome(terminal.payAtGateway(attempt.second(), 0));
                }
                case REVERSED_SECOND -> {
                    countOutcome(terminal.payAtGateway(attempt.first(), 0));
                    terminal.abortTap(attempt.secondPurchase());
                }
            }
            // Gateways refuse the votes of a convicted operator, but the ledger honors them. The delay keeps this
            // submission from supplying the evidence that the gateways' reports must yield in time.
            Thread.sleep(delivery == Delivery.LEDGER ? Duration.ZERO : EvidenceSubscriber.EVIDENCE_DEADLINE);
            attacker.submitToLedger(List.of(attempt.first(), attempt.second()));
        }

        private void countOutcome(CompletableFuture<PaymentOutcome> outcome) throws InterruptedException {
            attacker.addCount(
                    "double_spends.gateway."
                            + Attacker.awaitResult(outcome).status().name().toLowerCase(Locale.ROOT),
                    1);
        }
    }
}
