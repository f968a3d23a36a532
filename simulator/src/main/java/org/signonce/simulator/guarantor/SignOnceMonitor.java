package org.signonce.simulator.guarantor;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

/** Watches every vote and statement as it leaves a node, delivered or not, and fails if two are evidence. */
public final class SignOnceMonitor {
    public static final String DOUBLE_SIGNATURE = "double signature";
    public static final String DENIED_VOTE = "statement that denies a vote";

    private final Simulation simulation;
    private final Map<Hash, Payment> votedPayments = new LinkedHashMap<>();
    private final Map<Hash, List<Spend>> votedSpendsByLock = new HashMap<>();
    private final Set<Statement> statements = new LinkedHashSet<>();
    private long conflictRefusalCount;

    public SignOnceMonitor(Simulation simulation) {
        this.simulation = simulation;
        simulation.getNetwork().addObserver(message -> {
            message.findResponse(GuarantorMethods.REQUEST_STATEMENTS)
                    .ifPresent(answers -> answers.forEach(this::observeAnswer));
            message.findResponse(GuarantorMethods.VOTE)
                    .ifPresent(response ->
                            observeResponse(message.source(), message.decodeRequest(GuarantorMethods.VOTE), response));
            message.findResponse(GuarantorMethods.MARK_REVERSED)
                    .ifPresent(response -> observeResponse(
                            message.source(),
                            message.decodeRequest(GuarantorMethods.MARK_REVERSED)
                                    .voteRequest(),
                            response));
        });
    }

    /** Returns each payment that got a vote, once. */
    public List<Payment> getVotedPayments() {
        return List.copyOf(votedPayments.values());
    }

    public long getConflictRefusalCount() {
        return conflictRefusalCount;
    }

    public List<Statement> getStatements() {
        return List.copyOf(statements);
    }

    private void observeAnswer(StatementAnswer answer) {
        if (answer instanceof StatementAnswer.Stated stated) {
            for (Statement statement : stated.statements()) {
                statements.add(statement);
                votedSpendsByLock
                        .getOrDefault(statement.range().lockId(), List.of())
                        .forEach(spend -> requireNoDenial(statement, spend));
            }
        }
    }

    private void requireNoDenial(Statement statement, Spend votedSpend) {
        if (statement.deniesSpend(votedSpend)) {
            throw simulation.createFailure(
                    "%s: %s denies %s".formatted(DENIED_VOTE, statement.entries(), votedSpend), null);
        }
    }

    private void observeResponse(Endpoint source, VoteRequest request, VoteResponse response) {
        conflictRefusalCount += response.refusals().stream()
                .filter(refusal -> refusal.code() == RefusalCode.CONFLICT)
                .count();
        if (response.signature() == null) {
            return;
        }
        Set<Integer> refusedIndexes =
                response.refusals().stream().map(VoteRefusal::index).collect(Collectors.toSet());
        List<Payment> payments = request.payments();
        for (int index = 0; index < payments.size(); index++) {
            Payment payment = payments.get(index);
            if (!refusedIndexes.contains(index) && votedPayments.putIfAbsent(payment.id(), payment) == null) {
                recordVote(source, payment.spend());
            }
        }
    }

    private void recordVote(Endpoint source, Spend spend) {
        statements.forEach(statement -> requireNoDenial(statement, spend));
        for (Input input : spend.inputs()) {
            List<Spend> votedSpends = votedSpendsByLock.computeIfAbsent(input.lockId(), _ -> new ArrayList<>());
            for (Spend earlier : votedSpends) {
                if (earlier.conflictsWith(spend)) {
                    throw simulation.createFailure(
                            "%s: %s voted for %s after a vote for %s"
                                    .formatted(DOUBLE_SIGNATURE, source, spend.id(), earlier.id()),
                            null);
                }
            }
            votedSpends.add(spend);
        }
    }
}
