package org.signonce.simulator.network;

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
import org.jspecify.annotations.Nullable;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;

/** Checks P1 and P2 on every vote that leaves a guarantor, even one that the network then loses. */
final class VoteMonitor {

    private record Request(Spend spend, long timeNanos) {}

    private record LockKey(PublicKey operator, Hash lockId) {}

    private record SignedRange(Input input, Hash spendId) {
        boolean conflictsWith(Input other, Hash otherSpendId) {
            return !spendId.equals(otherSpendId) && input.offset() < other.end() && other.offset() < input.end();
        }
    }

    final RecordMonitor records;
    final EvidenceMonitor evidenceDeadlines;

    private final Testbed testbed;
    private final Map<LockKey, List<SignedRange>> signedRanges = new HashMap<>();
    private final Map<Hash, Set<PublicKey>> votersBySpend = new HashMap<>();
    private final Map<Hash, Request> firstRequests = new LinkedHashMap<>();

    private final Map<PublicKey, Long> convictionTimesNanos = new LinkedHashMap<>();
    private final List<Consumer<Spend>> honestVoteListeners = new ArrayList<>();

    VoteMonitor(Testbed testbed) {
        this.testbed = testbed;
        this.records = new RecordMonitor(testbed);
        this.evidenceDeadlines = new EvidenceMonitor(testbed);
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

    private void checkEvidence(Evidence evidence) {
        testbed.require(
                evidence.verify() && testbed.isDishonest(evidence.operator()),
                () -> "P2: published evidence is invalid or names an honest operator");
        convictionTimesNanos.putIfAbsent(evidence.operator(), testbed.simulation.getNowNanos());
        evidenceDeadlines.addEvidence(evidence);
        testbed.counters.increment("evidence");
    }

    private void observeStatements(Message message) {
        List<StatementAnswer> answers =
                message.findResponse(GuarantorMethods.REQUEST_STATEMENTS).orElse(List.of());
        List<ReleaseRequest> requests =
                answers.isEmpty() ? List.of() : message.decodeRequest(GuarantorMethods.REQUEST_STATEMENTS);
        for (int index = 0; index < Math.min(answers.size(), requests.size()); index++) {
            List<Statement> statements = answers.get(index).listStatements();
            if (requests.get(index) instanceof RecallStep step) {
                records.addRecallAnswer(step, statements);
            } else {
                statements.forEach(records::addStatement);
            }
        }
    }

    private void observeMessage(Message message) {
        if (message.hasMethod(GuarantorMethods.REQUEST_STATEMENTS)) {
            observeStatements(message);
        }
        if (!message.hasMethod(GuarantorMethods.VOTE) && !message.hasMethod(GuarantorMethods.MARK_REVERSED)) {
            return;
        }
        if (message.isRequest()) {
            if (!message.source().host().equals(RequestFuzzer.HOST)) {
                recordRequests(decodePayments(message));
            }
            return;
        }
        PublicKey operator = getOperator(message.source());
        decodeResponse(message, operator).ifPresent(response -> {
            List<Payment> payments = decodePayments(message);
            Set<Integer> refusedIndexes = new HashSet<>(
                    response.refusals().stream().map(VoteRefusal::index).toList());
            // A fault may lose a vote on its way to the gateway that it hits.
            boolean isForGateway = message.destination().organization().equals(Testbed.ACQUIRER)
                    && (testbed.areFaultsSequential
                            || !testbed.faultTargetNames.contains(
                                    message.destination().host()));
            for (int index = 0; index < payments.size(); index++) {
                if (!refusedIndexes.contains(index)) {
                    recordVote(operator, payments.get(index).spend(), isForGateway ? message.destination() : null);
                }
            }
        });
    }

    private PublicKey getOperator(Endpoint node) {
        return testbed.directory.findOperator(node.organization()).orElseThrow().key();
    }

    private void recordRequests(List<Payment> payments) {
        for (Payment payment : payments) {
            firstRequests.computeIfAbsent(
                    payment.id(), _ -> new Request(payment.spend(), testbed.simulation.getNowNanos()));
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

    private void recordVote(PublicKey operator, Spend spend, @Nullable Endpoint gateway) {
        testbed.counters.increment("votes");
        votersBySpend.computeIfAbsent(spend.id(), _ -> new HashSet<>()).add(operator);
        if (!testbed.isDishonest(operator)) {
            honestVoteListeners.forEach(listener -> listener.accept(spend));
            records.addVote(operator, spend);
        } else if (gateway != null
                && testbed.scenario.operators().behavior() == NetworkScenario.Behavior.EQUIVOCATING) {
            // An erratic operator's answer may be corrupt, or arrive after the call's timeout.
            evidenceDeadlines.addShownVote(operator, spend, gateway);
        }
        for (Input input : spend.inputs()) {
            List<SignedRange> ranges =
                    signedRanges.computeIfAbsent(new LockKey(operator, input.lockId()), _ -> new ArrayList<>());
            SignedRange range = new SignedRange(input, spend.id());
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
    }
}
