package org.signonce.testkit.adversary;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;

/** Asks chosen guarantors directly, as a cheating owner can, and records every valid vote. Thread-safe. */
final class VoteCollector {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private record Request(
            PublicKey operator, List<CertificateBuilder> builders, CompletableFuture<List<VoteOutcome>> outcomes) {}

    private final ProductionEnvironment environment;
    private final HistoryWriter history;
    private final GuarantorClient client;

    VoteCollector(ProductionEnvironment environment, NetworkDirectory directory, HistoryWriter history) {
        this.environment = environment;
        this.history = history;
        this.client = environment.callOnLoop(() -> new GuarantorClient(environment, directory));
    }

    /** Asks the unanswered members of all builders at the same time, once, and waits for the answers. */
    void collectVotes(List<CertificateBuilder> builders) throws InterruptedException {
        Map<PublicKey, List<CertificateBuilder>> buildersByOperator = new LinkedHashMap<>();
        for (CertificateBuilder builder : builders) {
            for (PublicKey operator : builder.listOperators(builder.getUnansweredMembers())) {
                buildersByOperator
                        .computeIfAbsent(operator, _ -> new ArrayList<>())
                        .add(builder);
            }
        }
        List<Request> requests = new ArrayList<>();
        buildersByOperator.forEach(
                (operator, asked) -> requests.add(new Request(operator, asked, requestVotes(operator, asked))));
        for (Request request : requests) {
            for (VoteOutcome outcome : Attacker.awaitResult(request.outcomes())) {
                CertificateBuilder builder = request.builders().get(outcome.index());
                if (outcome instanceof VoteOutcome.Voted voted && voted.vote().verify()) {
                    builder.addVote(voted.vote());
                    history.recordVote(
                            builder.getPayment().spend().encode(),
                            request.operator().encode(),
                            System.currentTimeMillis());
                } else if (outcome instanceof VoteOutcome.Refused refused && refused.code() == RefusalCode.CONFLICT) {
                    builder.addConflict(request.operator());
                }
            }
        }
    }

    /** Repeats {@link #collectVotes} until every member has answered or {@code timeout} has passed. */
    void collectAllAnswers(List<CertificateBuilder> builders, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        collectVotes(builders);
        while (builders.stream()
                        .anyMatch(builder -> !builder.getUnansweredMembers().isEmpty())
                && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(500);
            collectVotes(builders);
        }
    }

    private CompletableFuture<List<VoteOutcome>> requestVotes(PublicKey operator, List<CertificateBuilder> builders) {
        List<Payment> payments =
                builders.stream().map(CertificateBuilder::getPayment).toList();
        List<VoteOutcome> collected = new ArrayList<>();
        return environment.submit(onComplete -> client.requestVotes(operator, payments, TIMEOUT, outcomes -> {
            collected.addAll(outcomes);
            if (collected.size() == payments.size()) {
                onComplete.accept(collected);
            }
        }));
    }
}
