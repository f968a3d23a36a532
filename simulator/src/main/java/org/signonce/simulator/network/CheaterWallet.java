package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.signonce.client.Invoice;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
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
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;

/**
 * The keys and locks of the cheater in committee 0, and its direct access to guarantors and the ledger. All locks but
 * one reach the accept margin during the traffic, and their reclaims are queued in advance, so each runs in the first
 * batch at the fallback time. The last lock outlives the faults and is never reclaimed.
 */
final class CheaterWallet {
    private static final int EXPIRING_LOCK_COUNT = 4;
    private static final long LOCK_AMOUNT = 1_000_000;
    static final long INITIAL_FUNDS = (EXPIRING_LOCK_COUNT + 1) * LOCK_AMOUNT;

    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(1);

    /** The coins {@code [start, end)} of {@code lock}. */
    record Coins(ProvenLock lock, long start, long end) {
        long getAmount() {
            return end - start;
        }
    }

    private final Testbed testbed;
    private final SigningKey key;
    private final LedgerClient ledger;
    private final GuarantorClient guarantors;
    private final List<ProvenLock> locks = new ArrayList<>();
    private long nextOffset;
    private int pendingCallCount;

    CheaterWallet(Testbed testbed) {
        this.testbed = testbed;
        this.key = SigningKey.generate(testbed.random);
        Environment environment = testbed.simulation.addClientMachine("cheater").boot();
        this.ledger = new LedgerClient(environment, testbed.directory, Duration.ofHours(1));
        this.guarantors = new GuarantorClient(environment, testbed.directory);
    }

    PublicKey getKey() {
        return key.getPublicKey();
    }

    /** Funds the locks and queues the reclaims; runs the simulation until the ledger has confirmed them. */
    void fundLocks(BlockingLedger blockingLedger) {
        long nowMillis = testbed.simulation.getWallMillis();
        List<LockOrder> orders = Stream.concat(
                        Stream.generate(() -> NetworkScenario.ACCEPT_MARGIN_MILLIS
                                        + 8_000
                                        + testbed.random.nextLong(NetworkScenario.TRAFFIC_MILLIS))
                                .limit(EXPIRING_LOCK_COUNT),
                        Stream.of(2 * testbed.scenario.settings().lockLifetimeMillis() - 5_000))
                .map(lifetimeMillis ->
                        new LockOrder(new LockTerms(getKey(), 0, nowMillis + lifetimeMillis), LOCK_AMOUNT))
                .toList();
        Decision decision = blockingLedger.submitOperation(ledger.signOperation(new Operation.FundLocks(orders), key));
        blockingLedger.awaitConfirmed(decision.height());
        blockingLedger.listLocks(getKey()).stream()
                .map(LockStatus::getProvenLock)
                .forEach(locks::add);
        locks.sort(Comparator.comparingLong(lock -> lock.lock().fallbackTimeMillis()));
        for (ProvenLock lock : listExpiringLocks()) {
            blockingLedger.submitOperation(new Operation.Reclaim(0, getLockId(lock)), key);
        }
    }

    /** Returns the locks with a queued reclaim, sorted by fallback time. */
    List<ProvenLock> listExpiringLocks() {
        return locks.subList(0, EXPIRING_LOCK_COUNT);
    }

    ProvenLock getLastingLock() {
        return locks.getLast();
    }

    ProvenLock drawLock() {
        return testbed.random.nextInt(3) == 0 ? getLastingLock() : testbed.drawElement(locks);
    }

    Hash getLockId(ProvenLock lock) {
        return lock.lock().computeId(testbed.networkId);
    }

    /** Returns coins whose offsets no earlier call has returned, for any lock. */
    Coins allocateCoins(ProvenLock lock, long amount) {
        nextOffset += amount;
        return new Coins(lock, nextOffset - amount, nextOffset);
    }

    /** Returns whether no vote request is outstanding and every certificate has a receipt. */
    boolean isIdle() {
        return pendingCallCount == 0;
    }

    Payment signPayment(List<Coins> coins, Invoice invoice) {
        return signPayment(coins, invoice.merchant(), invoice.paymentId());
    }

    /** Signs a spend for which no terminal waits. */
    Payment signPayment(Coins coins, PublicKey payee) {
        return signPayment(List.of(coins), payee, PaymentId.createRandom(0, testbed.random));
    }

    /** Returns the members of the committee: first the colluders, then the honest ones in a random order. */
    List<PublicKey> shuffleMembers() {
        List<PublicKey> members =
                new ArrayList<>(testbed.directory.committees().getFirst().operators());
        Collections.shuffle(
                members.subList(testbed.scenario.operators().colluderCount(), members.size()), testbed.random);
        return members;
    }

    /** Asks {@code operators} directly, and calls {@code onCertified} if k of them vote. */
    void collectVotes(Payment payment, List<PublicKey> operators, Consumer<Certificate> onCertified) {
        List<Vote> votes = new ArrayList<>();
        for (PublicKey operator : operators) {
            pendingCallCount++;
            guarantors.requestVotes(operator, List.of(payment), VOTE_TIMEOUT, outcomes -> {
                pendingCallCount--;
                if (outcomes.getFirst() instanceof VoteOutcome.Voted voted
                        && votes.add(voted.vote())
                        && votes.size() == testbed.scenario.operators().threshold()) {
                    onCertified.accept(new Certificate(payment.signedSpend(), List.copyOf(votes)));
                }
            });
        }
    }

    /** Withholds {@code certificate} for {@code delay}, and then submits it until it has a receipt. */
    void submitCertificate(Certificate certificate, Duration delay) {
        pendingCallCount++;
        testbed.counters.increment("cheater_certificates");
        testbed.simulation.schedule(
                delay, () -> ledger.submitCertificates(List.of(certificate), _ -> pendingCallCount--));
    }

    private Payment signPayment(List<Coins> coins, PublicKey payee, PaymentId paymentId) {
        List<Coins> sorted = coins.stream()
                .sorted(Comparator.comparing(part -> getLockId(part.lock())))
                .toList();
        List<Input> inputs = sorted.stream()
                .map(part -> new Input(getLockId(part.lock()), part.start(), part.getAmount()))
                .toList();
        Spend spend = new Spend(testbed.networkId, getKey(), 0, inputs, new Payee.Account(payee), paymentId);
        return new Payment(spend.sign(key), sorted.stream().map(Coins::lock).toList());
    }
}
