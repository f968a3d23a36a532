package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;

/** Checks P1 and P2 on every vote that leaves a guarantor, even one that the network then loses. */
final class VoteMonitor {
    private static final Duration EVIDENCE_DEADLINE = Duration.ofSeconds(5);

    private record Request(Spend spend, long timeNanos) {}

    private record LockKey(PublicKey operator, Hash lockId) {}

    private record SignedRange(Input input, Hash spendId, boolean wasSentToGateway, long timeNanos) {
        boolean conflictsWith(Input other, Hash otherSpendId) {
            return !spendId.equals(otherSpendId) && input.offset() < other.end() && other.offset() < input.end();
        }
    }

    private final Testbed testbed;
    private final Map<LockKey, List<SignedRange>> signedRanges = new HashMap<>();
    private final Map<Hash, Set<PublicKey>> votersBySpend = new HashMap<>();
    private final Map<Hash, Request> firstRequests = new LinkedHashMap<>();
    private final Map<PublicKey, Set<Spend>> requestsByOperator = new HashMap<>();
    private final Map<PublicKey, Long> convictionTimesNanos = new LinkedHashMap<>();
    private final List<Consumer<Spend>> honestVoteListeners = new ArrayList<>();
    /** By spend, the operators that refused it for a spend that really conflicts with it. */
    private final Map<Hash, Set<PublicKey>> refusersBySpend = new HashMap<>();

    VoteMonitor(Testbed testbed) {
        this.testbed = testbed;
        testbed.simulation.getNetwork().addObserver(this::observeMessage);
        new WatchtowerClient(testbed.simulation.addClientMachine("subscriber").boot(), testbed.directory)
                .subscribeToEvidence(this::checkEvidence);
    }

    int countVoters(Spend spend) {
        return getVoters(spend).size();
    }

    Set<PublicKey> getVoters(Spend spend) {
        return votersBySpend.getOrDefault(spend.id(), Set.of());
    }

    /** Returns every spend for which a vote was requested. */
    List<Spend> listRequestedSpends() {
        return firstRequests.values().stream().map(Request::spend).toList();
    }

    /** Returns when a vote for {@code spend} was first requested, or the present time if none was. */
    long getFirstRequestNanos(Spend spend) {
        Request request = firstRequests.get(spend.id());
        return request == null ? testbed.simulation.getNowNanos() : request.timeNanos();
    }

    /** Returns, by operator, when the first evidence against it was published. */
    Map<PublicKey, Long> getConvictionTimesNanos() {
        return Collections.unmodifiableMap(convictionTimesNanos);
    }

    /** Calls {@code listener} for every vote of an honest operator. */
    void addHonestVoteListener(Consumer<Spend> listener) {
        honestVoteListeners.add(listener);
    }

    /** Returns how many honest members of the spend's committee hold no conflicting spend, with or without a vote. */
    long countHonestOperatorsWithoutConflict(Spend spend) {
        return testbed.directory.committees().get(spend.committeeId()).operators().stream()
                .filter(operator -> !testbed.isDishonest(operator))
                .filter(operator ->
                        !refusersBySpend.getOrDefault(spend.id(), Set.of()).contains(operator))
                .filter(operator -> spend.inputs().stream()
                        .noneMatch(input ->
                                signedRanges.getOrDefault(new LockKey(operator, input.lockId()), List.of()).stream()
                                        .anyMatch(range -> range.conflictsWith(input, spend.id()))))
                .count();
    }

    boolean hasEvidence() {
        return !convictionTimesNanos.isEmpty();
    }

    private void checkEvidence(Evidence evidence) {
        testbed.require(
                evidence.verify() && testbed.isDishonest(evidence.operator()),
                () -> "P2: published evidence is invalid or names an honest operator");
        convictionTimesNanos.putIfAbsent(evidence.operator(), testbed.simulation.getNowNanos());
        testbed.counters.increment("evidence");
    }

    private void observeMessage(Message message) {
        if (!message.hasMethod(GuarantorMethods.VOTE) && !message.hasMethod(GuarantorMethods.MARK_REVERSED)) {
            return;
        }
        if (message.isRequest()) {
            if (!message.source().host().equals(RequestFuzzer.HOST)) {
                recordRequests(getOperator(message.destination()), decodePayments(message));
            }
            return;
        }
        PublicKey operator = getOperator(message.source());
        decodeResponse(message, operator).ifPresent(response -> {
            List<Payment> payments = decodePayments(message);
            Set<Integer> refusedIndexes = new HashSet<>(
                    response.refusals().stream().map(VoteRefusal::index).toList());
            if (!testbed.isDishonest(operator)) {
                response.refusals()
                        .forEach(refusal -> recordRefusal(
                                operator, payments.get(refusal.index()).spend(), refusal));
            }
            boolean isForGateway = message.destination().organization().equals(Testbed.ACQUIRER);
            for (int index = 0; index < payments.size(); index++) {
                if (!refusedIndexes.contains(index)) {
                    recordVote(operator, payments.get(index).spend(), isForGateway);
                }
            }
        });
    }

    private PublicKey getOperator(Endpoint node) {
        return testbed.directory.findOperator(node.organization()).orElseThrow().key();
    }

    private void recordRequests(PublicKey operator, List<Payment> payments) {
        for (Payment payment : payments) {
            Request first = firstRequests.computeIfAbsent(
                    payment.id(), _ -> new Request(payment.spend(), testbed.simulation.getNowNanos()));
            requestsByOperator.computeIfAbsent(operator, _ -> new HashSet<>()).add(first.spend());
        }
    }

    private static List<Payment> decodePayments(Message message) {
        return message.hasMethod(GuarantorMethods.VOTE)
                ? message.decodeRequest(GuarantorMethods.VOTE).payments()
                : message.decodeRequest(GuarantorMethods.MARK_REVERSED)
                        .voteRequest()
                        .payments();
    }

    private Optional<VoteResponse> decodeResponse(Message message, PublicKey operator) {
        try {
            return message.findResponse(GuarantorMethods.VOTE)
                    .or(() -> message.findResponse(GuarantorMethods.MARK_REVERSED));
        } catch (DecodeException exception) {
            testbed.require(testbed.isDishonest(operator), () -> "an honest operator sent " + exception);
            return Optional.empty();
        }
    }

    /**
     * A conflict refusal counts only if the owner has signed a conflicting spend: the one that it names or, if a union of
     * replicas has merged both records, one that this operator was asked for.
     */
    private void recordRefusal(PublicKey operator, Spend spend, VoteRefusal refusal) {
        Request named = firstRequests.get(refusal.conflictingSpendId());
        boolean isJustified = named != null
                ? named.spend().conflictsWith(spend)
                : refusal.code() == RefusalCode.CONFLICT
                        && requestsByOperator.getOrDefault(operator, Set.of()).stream()
                                .anyMatch(spend::conflictsWith);
        if (isJustified) {
            refusersBySpend.computeIfAbsent(spend.id(), _ -> new HashSet<>()).add(operator);
        }
    }

    private void recordVote(PublicKey operator, Spend spend, boolean isForGateway) {
        testbed.counters.increment("votes");
        votersBySpend.computeIfAbsent(spend.id(), _ -> new HashSet<>()).add(operator);
        if (!testbed.isDishonest(operator)) {
            honestVoteListeners.forEach(listener -> listener.accept(spend));
        }
        for (Input input : spend.inputs()) {
            List<SignedRange> ranges =
                    signedRanges.computeIfAbsent(new LockKey(operator, input.lockId()), _ -> new ArrayList<>());
            SignedRange range = new SignedRange(input, spend.id(), isForGateway, testbed.simulation.getNowNanos());
            for (SignedRange earlier : ranges) {
                if (earlier.conflictsWith(input, spend.id())) {
                    checkEquivocation(operator, earlier, range);
                }
            }
            ranges.add(range);
        }
    }

    private void checkEquivocation(PublicKey operator, SignedRange first, SignedRange second) {
        testbed.require(
                testbed.isDishonest(operator),
                () -> "P1: %s signed both %s and %s"
                        .formatted(
                                testbed.directory
                                        .findOperator(operator)
                                        .orElseThrow()
                                        .organization(),
                                first,
                                second));
        // The deadline starts when both votes have reached honest parties, which only a run without faults guarantees.
        if (testbed.scenario.faults().isEmpty()
                && testbed.scenario.operators().behavior() == NetworkScenario.Behavior.EQUIVOCATING
                && first.wasSentToGateway()
                && second.wasSentToGateway()
                && second.timeNanos() - first.timeNanos() < EVIDENCE_DEADLINE.toNanos()) {
            testbed.counters.increment("evidence_deadlines");
            testbed.simulation.schedule(
                    EVIDENCE_DEADLINE,
                    () -> testbed.require(
                            convictionTimesNanos.containsKey(operator),
                            () -> "P2: no evidence 5 s after %s and %s".formatted(first, second)));
        }
    }
}
