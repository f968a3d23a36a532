package org.signonce.simulator.guarantor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.ledger.TreeReceipt;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;

/** Sends new spends, retries and conflicting spends, to the cached primary and to nodes at random. */
final class CheatingSender {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final int OWNER_COUNT = 5;
    private static final long AMOUNT = 10;

    private final SimulatedOperator operator;
    private final PaymentFactory payments;
    private final RandomGenerator random;
    private final Environment environment;
    private final GuarantorClient client;
    private final List<List<PaymentFactory.OwnedLock>> locksByOwner = new ArrayList<>();
    private final Map<Hash, PaymentFactory.OwnedLock> locksById = new HashMap<>();
    private final List<Payment> sentPayments = new ArrayList<>();
    private final List<Payment> markedPayments = new ArrayList<>();
    private final List<Payment> settledPayments = new ArrayList<>();
    private final List<PaymentFactory.OwnedLock> closedLocks = new ArrayList<>();
    private long nextOffset;

    CheatingSender(SimulatedOperator operator) {
        this.operator = operator;
        this.payments = operator.getPayments();
        this.random = operator.getSimulation().getRandom();
        this.environment = operator.getSimulation().addClientMachine("sender").boot();
        this.client = new GuarantorClient(environment, operator.getDirectory());
        for (int owner = 0; owner < OWNER_COUNT; owner++) {
            PaymentFactory.OwnedLock lock = payments.createLock();
            // The second lock expires during the run, so floors rise and records are deleted.
            locksByOwner.add(List.of(lock, payments.createLock(lock.ownerKey(), 0, random.nextLong(3_000, 12_000))));
            locksByOwner.getLast().forEach(owned -> locksById.put(owned.id(), owned));
        }
    }

    void sendRandomPayment() {
        int choice = sentPayments.isEmpty() ? 0 : random.nextInt(5);
        Payment payment = switch (choice) {
            case 0, 1 -> createNewPayment();
            case 2 -> pickSentPayment();
            default -> createConflictingPayment(pickSentPayment());
        };
        sentPayments.add(payment);
        if (random.nextInt(4) > 0) {
            boolean isMarked = markedPayments.contains(payment);
            client.requestVotes(operator.getOperatorKey(), List.of(payment), TIMEOUT, outcomes -> {
                if (isMarked && outcomes.getFirst() instanceof VoteOutcome.Voted) {
                    throw operator.getSimulation()
                            .createFailure(GuarantorScenario.FORBIDDEN_VOTE + ": " + payment.id(), null);
                }
                // Like the ledger's false answers to lookups, this must never lead to a second signature.
                if (outcomes.getFirst() instanceof VoteOutcome.Voted voted) {
                    operator.addReceipt(TreeReceipt.of(voted.vote().root().tree(), BitSet.valueOf(new long[] {1})));
                }
            });
            return;
        }
        // Former primaries get requests too, and some get a competing spend.
        for (String nodeId : operator.getNodeIds()) {
            Payment sent = random.nextInt(3) == 0 ? createConflictingPayment(payment) : payment;
            environment
                    .getNetwork()
                    .call(
                            operator.getMachine(nodeId).getEndpoint(),
                            GuarantorMethods.VOTE,
                            new VoteRequest(
                                    0, List.of(random.nextInt(4) == 0 ? VoteRequest.withoutProofs(sent) : sent)),
                            TIMEOUT,
                            _ -> {});
        }
    }

    /** Reverses a sent payment, or settles it or a spend that conflicts with it, as other operators' votes could. */
    void settleOrReversePayment() {
        Payment payment = sentPayments.isEmpty() || random.nextInt(4) == 0 ? createNewPayment() : pickSentPayment();
        if (random.nextBoolean()) {
            Payment settled = random.nextInt(4) == 0 ? createConflictingPayment(payment) : payment;
            settledPayments.add(settled);
            operator.settlePayment(settled);
            return;
        }
        List<Payment> batch = List.of(payment);
        client.markReversed(operator.getOperatorKey(), batch, payments.proveReversals(batch), TIMEOUT, outcomes -> {
            if (outcomes.getFirst().isMark()) {
                markedPayments.add(payment);
            }
        });
    }

    /** Asks for statements about a payment or the coins around it, or releases those coins on the ledger. */
    void requestRelease() {
        if (sentPayments.isEmpty() || random.nextBoolean()) {
            sentPayments.add(createNewPayment());
        }
        Payment payment = pickSentPayment();
        Input input = payment.spend().inputs().getFirst();
        ReleaseOrder order = payments.signOrder(
                Objects.requireNonNull(locksById.get(input.lockId())),
                input.offset() - random.nextLong(AMOUNT),
                input.amount());
        int choice = random.nextInt(6);
        if (choice == 0) {
            operator.releaseCoins(order);
            return;
        }
        ReleaseRequest request = choice == 1
                ? new ReleaseRequest.ReversedPayment(
                        payment, payments.proveReversals(List.of(payment)).getFirst())
                : order;
        for (String nodeId : operator.getNodeIds()) {
            environment
                    .getNetwork()
                    .call(
                            operator.getMachine(nodeId).getEndpoint(),
                            GuarantorMethods.REQUEST_STATEMENTS,
                            List.of(request),
                            TIMEOUT,
                            _ -> {});
        }
    }

    /** Closes an owner's long-lived lock on the ledger and replaces it. Retries and conflicting spends of it continue. */
    void closeLock() {
        int owner = random.nextBoolean() ? 0 : random.nextInt(OWNER_COUNT);
        List<PaymentFactory.OwnedLock> locks = locksByOwner.get(owner);
        if (closedLocks.size() % 2 == 0) {
            operator.announceClosedLock(locks.getFirst());
        } else {
            operator.closeLock(locks.getFirst());
        }
        closedLocks.add(locks.getFirst());
        var successor = payments.createLock(locks.getFirst().ownerKey(), operator.getLedgerHeight(), 3_600_000);
        locksById.put(successor.id(), successor);
        locksByOwner.set(owner, List.of(successor, locks.getLast()));
    }

    /** Returns, for each closed lock that has had a vote, a spend of coins that the operator has never seen. */
    List<Payment> createClosedLockPayments() {
        Set<Hash> votedLockIds = operator.getMonitor().getVotedPayments().stream()
                .flatMap(payment -> payment.spend().inputs().stream())
                .map(Input::lockId)
                .collect(Collectors.toSet());
        return closedLocks.stream()
                .filter(lock -> votedLockIds.contains(lock.id()))
                .map(lock -> payments.createPayment(lock, allocateOffset(), AMOUNT))
                .toList();
    }

    /** Returns the payments that are marked as reversed, and a spend that conflicts with each settled one. */
    List<Payment> createForbiddenPayments() {
        return Stream.concat(markedPayments.stream(), settledPayments.stream().map(this::createConflictingPayment))
                .toList();
    }

    /** Returns a spend that overlaps one input of {@code payment}, and no spend of another range. */
    Payment createConflictingPayment(Payment payment) {
        Input input = payment.spend()
                .inputs()
                .get(random.nextInt(payment.spend().inputs().size()));
        long offset = input.offset() + random.nextLong(input.amount());
        return payments.createPayment(
                Objects.requireNonNull(locksById.get(input.lockId())), offset, input.end() - offset);
    }

    /** Returns an honest payment of each owner's long-lived lock. */
    List<Payment> createHonestPayments() {
        long offset = allocateOffset();
        return locksByOwner.stream()
                .map(locks -> payments.createPayment(locks.getFirst(), offset, AMOUNT))
                .toList();
    }

    /** Asks for votes until each payment has a final answer, and returns the number of votes. */
    int requestUntilAnswered(List<Payment> batch, int maxAttempts) {
        int voteCount = 0;
        List<Payment> pending = batch;
        for (int attempt = 0; attempt < maxAttempts && !pending.isEmpty(); attempt++) {
            List<Payment> requested = pending;
            List<VoteOutcome> outcomes = new ArrayList<>();
            client.requestVotes(operator.getOperatorKey(), requested, TIMEOUT, outcomes::addAll);
            operator.getSimulation().runUntil(() -> outcomes.size() == requested.size(), TIMEOUT.multipliedBy(2));
            voteCount += (int) outcomes.stream()
                    .filter(VoteOutcome.Voted.class::isInstance)
                    .count();
            pending = outcomes.stream()
                    .filter(outcome -> outcome instanceof VoteOutcome.Refused refused
                            && refused.code().isRetryable())
                    .map(outcome -> requested.get(outcome.index()))
                    .toList();
            operator.getSimulation().runFor(pending.isEmpty() ? Duration.ZERO : TIMEOUT);
        }
        if (!pending.isEmpty()) {
            throw operator.getSimulation()
                    .createFailure(
                            "liveness: %d payments have no final answer; map %s"
                                    .formatted(
                                            pending.size(),
                                            operator.getShardMap().getMap()),
                            null);
        }
        return voteCount;
    }

    private Payment createNewPayment() {
        List<PaymentFactory.OwnedLock> locks = locksByOwner.get(random.nextBoolean() ? 0 : random.nextInt(OWNER_COUNT));
        int choice = random.nextInt(6);
        return payments.createPayment(
                locks.subList(choice == 0 ? 1 : 0, choice <= 1 ? 2 : 1), allocateOffset(), AMOUNT);
    }

    private long allocateOffset() {
        nextOffset += AMOUNT;
        return nextOffset;
    }

    /** Prefers recent payments, whose records are the likeliest to be lost. */
    private Payment pickSentPayment() {
        int windowSize = random.nextBoolean() ? Math.min(4, sentPayments.size()) : sentPayments.size();
        return sentPayments.get(sentPayments.size() - 1 - random.nextInt(windowSize));
    }
}
