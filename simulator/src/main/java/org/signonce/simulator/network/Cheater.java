package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;

/**
 * An owner who signs conflicting spends. Its locks reach the accept margin during the traffic, and their reclaims are
 * queued in advance, so each runs in the first batch at the fallback time.
 */
final class Cheater {
    private static final int LOCK_COUNT = 4;
    private static final long LOCK_AMOUNT = 100_000;
    static final long INITIAL_FUNDS = LOCK_COUNT * LOCK_AMOUNT;

    private static final long SLOT_AMOUNT = 100;
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(1);

    private final Testbed testbed;
    private final List<Checkout> checkouts;
    private final SigningKey key;
    private final Environment environment;
    private final LedgerClient ledger;
    private final GuarantorClient guarantors;
    private final List<ProvenLock> locks = new ArrayList<>();
    private final List<Payment> earlierPayments = new ArrayList<>();
    private long nextOffset;

    Cheater(Testbed testbed, List<Checkout> checkouts) {
        this.testbed = testbed;
        this.checkouts = checkouts;
        this.key = SigningKey.generate(testbed.random);
        this.environment = testbed.simulation.addClientMachine("cheater").boot();
        this.ledger = new LedgerClient(environment, testbed.directory, Duration.ofHours(1));
        this.guarantors = new GuarantorClient(environment, testbed.directory);
    }

    PublicKey getKey() {
        return key.getPublicKey();
    }

    /** Funds the locks and queues their reclaims; runs the simulation until the ledger has confirmed them. */
    void fundLocks(BlockingLedger blockingLedger) {
        long earliestFallbackMillis = testbed.simulation.getWallMillis() + Scenario.ACCEPT_MARGIN_MILLIS + 8_000;
        List<LockOrder> orders = Stream.generate(() -> new LockTerms(
                        getKey(), 0, earliestFallbackMillis + testbed.random.nextLong(Scenario.TRAFFIC_MILLIS)))
                .limit(LOCK_COUNT)
                .map(terms -> new LockOrder(terms, LOCK_AMOUNT))
                .toList();
        SignedOperation funding = ledger.signOperation(new Operation.FundLocks(orders), key);
        Decision decision = blockingLedger.submitOperation(funding);
        blockingLedger.awaitConfirmed(decision.height());
        for (Lock lock : funding.getFundedLocks(testbed.networkId)) {
            blockingLedger.submitOperation(
                    ledger.signOperation(new Operation.Reclaim(0, lock.computeId(testbed.networkId)), key));
        }
        blockingLedger.listLocks(getKey()).stream()
                .map(LockStatus::getProvenLock)
                .forEach(locks::add);
        locks.sort(Comparator.comparing(this::getLockId));
    }

    long getLastFallbackMillis() {
        return locks.stream()
                .mapToLong(lock -> lock.lock().fallbackTimeMillis())
                .max()
                .orElseThrow();
    }

    /** Makes one random attempt. Its spends all overlap in a range that no earlier attempt used. */
    void attemptFraud() {
        long offset = nextOffset;
        nextOffset += SLOT_AMOUNT;
        ProvenLock lock = testbed.drawElement(locks);
        switch (testbed.random.nextInt(6)) {
            case 0 -> {
                testbed.counters.increment("races");
                checkouts.forEach(checkout -> payAt(checkout, lock, offset));
            }
            case 1, 2 -> {
                collectCertificate(
                        createOwnPayment(lock, offset),
                        testbed.scenario.operators().threshold());
                environment.schedule(testbed.drawDelay(10), () -> payAt(testbed.drawElement(checkouts), lock, offset));
            }
            case 3 -> replayPayment();
            default -> payAt(testbed.drawElement(checkouts), lock, offset);
        }
        probeEarlierRange();
    }

    /** Asks every operator to sign a spend that conflicts with a recent one, which reveals a lost record. */
    void probeEarlierRange() {
        if (!earlierPayments.isEmpty()) {
            testbed.counters.increment("conflict_probes");
            int count = earlierPayments.size();
            Payment earlier = earlierPayments.get(testbed.random.nextInt(Math.max(0, count - 12), count));
            long offset = earlier.spend().inputs().getFirst().offset() / SLOT_AMOUNT * SLOT_AMOUNT;
            collectCertificate(
                    createOwnPayment(earlier.locks().getFirst(), offset),
                    testbed.scenario.operators().committeeSize());
        }
    }

    private void replayPayment() {
        if (!earlierPayments.isEmpty()) {
            Payment earlier = testbed.drawElement(earlierPayments);
            testbed.drawElement(checkouts)
                    .beginTap(earlier.spend().amount(), (_, terminal) -> terminal.accept(earlier));
        }
    }

    private void payAt(Checkout checkout, ProvenLock lock, long offset) {
        ProvenLock other = testbed.drawElement(locks);
        List<ProvenLock> inputLocks = locks.stream()
                .filter(candidate ->
                        candidate.equals(lock) || (candidate.equals(other) && testbed.random.nextBoolean()))
                .toList();
        List<Input> inputs =
                inputLocks.stream().map(input -> drawInput(input, offset)).toList();
        checkout.beginTap(inputs.stream().mapToLong(Input::amount).sum(), (invoice, terminal) -> {
            Payment payment = signPayment(inputLocks, inputs, invoice.merchant(), invoice.paymentId());
            earlierPayments.add(payment);
            terminal.accept(payment);
        });
    }

    /** Asks {@code operatorCount} operators directly. A resulting certificate is withheld for a random time. */
    private void collectCertificate(Payment payment, int operatorCount) {
        List<Vote> votes = new ArrayList<>();
        List<PublicKey> operators = testbed.directory.committees().getFirst().operators();
        for (PublicKey operator : operators.subList(0, operatorCount)) {
            guarantors.requestVotes(operator, List.of(payment), VOTE_TIMEOUT, outcomes -> {
                if (outcomes.getFirst() instanceof VoteOutcome.Voted voted
                        && votes.add(voted.vote())
                        && votes.size() == testbed.scenario.operators().threshold()) {
                    Certificate certificate = new Certificate(payment.signedSpend(), List.copyOf(votes));
                    testbed.counters.increment("withheld_certificates");
                    environment.schedule(
                            testbed.drawDelay(testbed.random.nextBoolean() ? 20 : 2 * Scenario.ACCEPT_MARGIN_MILLIS),
                            () -> ledger.submitCertificates(List.of(certificate), _ -> {}));
                }
            });
        }
    }

    private Payment createOwnPayment(ProvenLock lock, long offset) {
        return signPayment(
                List.of(lock), List.of(drawInput(lock, offset)), getKey(), PaymentId.createRandom(0, testbed.random));
    }

    /** Returns a random range that contains the middle of the slot at {@code offset}. */
    private Input drawInput(ProvenLock lock, long offset) {
        long start = offset + testbed.random.nextLong(SLOT_AMOUNT / 2);
        long end = offset + SLOT_AMOUNT - testbed.random.nextLong(SLOT_AMOUNT / 2);
        return new Input(getLockId(lock), start, end - start);
    }

    private Payment signPayment(List<ProvenLock> inputLocks, List<Input> inputs, PublicKey payee, PaymentId paymentId) {
        Spend spend = new Spend(testbed.networkId, getKey(), 0, inputs, new Payee.Account(payee), paymentId);
        return new Payment(spend.sign(key), inputLocks);
    }

    private Hash getLockId(ProvenLock lock) {
        return lock.lock().computeId(testbed.networkId);
    }
}
