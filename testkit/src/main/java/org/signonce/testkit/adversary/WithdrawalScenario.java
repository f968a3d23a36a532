package org.signonce.testkit.adversary;

import java.security.SecureRandom;
import java.util.List;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.testkit.ledger.BlockingLedgerClient;
import org.signonce.testkit.workload.CheatingSpec;

/**
 * A new merchant is paid, tries to move the money away, and then refunds or reverses the payment at the ledger. Half of
 * them first wait for the end of the reversal window, if it is short enough.
 */
final class WithdrawalScenario extends PeriodicScenario {
    private static final long MAX_AWAITED_WINDOW_MILLIS = 120_000;

    WithdrawalScenario(CheatingSpec.Rate spec) {
        super("withdrawals", spec.ratePerSecond());
    }

    @Override
    boolean sharesRounds() {
        return false;
    }

    @Override
    Attack createAttack(Attacker attacker) throws InterruptedException {
        CoinPool pool = CoinPool.fundLastingLocks(attacker, 1);
        NetworkPolicy policy =
                attacker.getContext().getLedger().runCall((ledger, callback) -> ledger.getPolicy(callback));
        return _ -> runAttempt(attacker, pool.allocateCoins(), policy.reversalWindowMillis());
    }

    private static void runAttempt(Attacker attacker, Coins coins, long windowMillis) throws InterruptedException {
        BlockingLedgerClient ledger = attacker.getContext().getLedger();
        SigningKey merchantKey = SigningKey.generate(new SecureRandom());
        Payment payment = attacker.signToAccount(coins, merchantKey.getPublicKey());
        CertificateBuilder builder =
                attacker.collectVotes(payment, attacker.getResponsiveMembers(coins.getCommitteeId()));
        Decision settlement = attacker.submitToLedger(List.of(builder)).getFirst();
        if (settlement.outcome().isRefusal()) {
            return;
        }
        boolean awaitsWindow = windowMillis <= MAX_AWAITED_WINDOW_MILLIS
                && attacker.getRandom().nextBoolean();
        // The random offset puts attempts on both sides of the last batch of the window.
        long windowBatches = windowMillis / attacker.getParameters().batchIntervalMillis();
        long delayBatches =
                awaitsWindow ? Math.max(0, windowBatches + attacker.getRandom().nextInt(-2, 4)) : 0;
        ledger.awaitSealed(0, settlement.height() + delayBatches);

        String prefix = "withdrawals." + (awaitsWindow ? "late" : "early");
        var transfer = new Operation.Transfer(coins.ownerKey().getPublicKey(), coins.amount());
        submitOperation(attacker, prefix + ".transfer", transfer, merchantKey);
        if (attacker.getRandom().nextBoolean()) {
            submitOperation(
                    attacker, prefix + ".refund", new Operation.Refund(payment.spend(), coins.amount()), merchantKey);
        } else {
            submitOperation(attacker, prefix + ".reversal", new Operation.Reverse(payment.spend()), merchantKey);
        }
        // The money of a funded refund must not be available while it is in transit.
        submitOperation(attacker, prefix + ".second_transfer", transfer, merchantKey);
        attacker.addCount("withdrawals", 1);
    }

    private static void submitOperation(
            Attacker attacker, String counterPrefix, Operation operation, SigningKey signerKey)
            throws InterruptedException {
        BlockingLedgerClient ledger = attacker.getContext().getLedger();
        Decision decision = ledger.submitOperations(List.of(ledger.signOperation(operation, signerKey)))
                .getFirst();
        attacker.addCount(counterPrefix + "." + decision.outcome().getExternalName(), 1);
    }
}
