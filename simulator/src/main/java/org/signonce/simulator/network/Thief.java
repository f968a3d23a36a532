package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;

/**
 * Holds a copy of an owner's key. It races the recall for the last coins of each lock, tries to replace the recovery key, and tries every
 * debit once the owner is restricted.
 */
final class Thief {
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(1);
    private static final long AMOUNT = 20;

    private final Testbed testbed;
    private final SigningKey stolenKey;
    private final PublicKey accomplice;
    private final LedgerClient ledger;
    private final GuarantorClient guarantors;
    private final List<ProvenLock> locks = new ArrayList<>();
    private long takenAmount;

    Thief(Testbed testbed, SigningKey stolenKey, String hostName) {
        this.testbed = testbed;
        this.stolenKey = stolenKey;
        accomplice = SigningKey.generate(testbed.random).getPublicKey();
        Environment environment = testbed.simulation.addClientMachine(hostName).boot();
        ledger = new LedgerClient(environment, testbed.directory, Duration.ofHours(1));
        guarantors = new GuarantorClient(environment, testbed.directory);
    }

    /** Spends the next coins from the end of a lock that the owner has had, and submits the certificate if it gets one. */
    void spendCoins() {
        int committeeId = testbed.random.nextInt(testbed.directory.committees().size());
        ledger.getLocks(
                committeeId,
                stolenKey.getPublicKey(),
                result -> result.getOrThrow().stream()
                        .filter(status -> status.proof() != null && !locks.contains(status.getProvenLock()))
                        .forEach(status -> locks.add(status.getProvenLock())));
        ProvenLock lock = locks.isEmpty() ? null : testbed.drawElement(locks);
        takenAmount += AMOUNT;
        if (lock == null || lock.lock().amount() < takenAmount) {
            return;
        }
        var input =
                new Input(lock.lock().computeId(testbed.networkId), lock.lock().amount() - takenAmount, AMOUNT);
        var spend = new Spend(
                testbed.networkId,
                stolenKey.getPublicKey(),
                lock.lock().committeeId(),
                List.of(input),
                new Payee.Account(accomplice),
                PaymentId.createRandom(0, testbed.random));
        var payment = new Payment(spend.sign(stolenKey), List.of(lock));
        Committee committee = testbed.directory.committees().get(spend.committeeId());
        List<Vote> votes = new ArrayList<>();
        for (PublicKey operator : committee.operators()) {
            guarantors.requestVotes(operator, List.of(payment), VOTE_TIMEOUT, outcomes -> {
                if (outcomes.getFirst() instanceof VoteOutcome.Voted voted
                        && votes.add(voted.vote())
                        && votes.size() == committee.threshold()) {
                    testbed.counters.increment("thief.certificates");
                    ledger.submitCertificates(
                            List.of(new Certificate(payment.signedSpend(), List.copyOf(votes))), _ -> {});
                }
            });
        }
    }

    /** Requires that the owner has a recovery key. */
    void tryTakeover() {
        PublicKey owner = stolenKey.getPublicKey();
        for (Operation order : List.of(
                new Operation.SetRecoveryKey(owner, accomplice, null), new Operation.RecoverOwner(owner, accomplice))) {
            submitOperation(
                    order,
                    outcome -> testbed.require(
                            outcome.isRefusal(),
                            () -> Rule.RECOVERY_KEY.describeViolation("the owner's key ordered %s", order)));
        }
    }

    /** Requires that the owner stays restricted until {@code onAnswered} runs. */
    void tryDebit(Runnable onAnswered) {
        PublicKey owner = stolenKey.getPublicKey();
        var terms =
                new LockTerms(accomplice, 0, testbed.simulation.getWallMillis() + NetworkScenario.ACCEPT_MARGIN_MILLIS);
        Operation debit = testbed.drawElement(List.of(
                new Operation.Transfer(accomplice, 1),
                new Operation.Redeem(new BankReference("stolen"), 1),
                new Operation.FundLocks(List.of(new LockOrder(terms, 1))),
                new Operation.PostBond(testbed.operatorKeys.getLast().getPublicKey(), 1),
                new Operation.MoveReturns(0, new Payee.Account(owner), 1)));
        submitOperation(debit, outcome -> {
            testbed.counters.increment("thief.refused_debits");
            testbed.require(
                    outcome == Outcome.UNAUTHORIZED,
                    () -> Rule.RESTRICTED_KEY.describeViolation("%s has the outcome %s", debit, outcome));
            onAnswered.run();
        });
    }

    private void submitOperation(Operation operation, Consumer<Outcome> onDecided) {
        ledger.submitOperation(
                ledger.signOperation(operation, stolenKey),
                result -> onDecided.accept(result.getOrThrow().outcome()));
    }
}
