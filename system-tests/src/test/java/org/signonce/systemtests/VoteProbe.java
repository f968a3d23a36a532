package org.signonce.systemtests;

import java.util.ArrayList;
import java.util.List;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;

/** Asks one operator for votes directly, so that no quorum hides what that operator has recorded. */
final class VoteProbe implements AutoCloseable {
    static final String VOTED = "VOTED";

    private final ProductionEnvironment environment;
    private final GuarantorClient client;
    private final PublicKey operatorKey;

    VoteProbe(NetworkDirectory network, String operatorName) {
        environment = ProductionEnvironment.builder("probe", network).build();
        client = environment.callOnLoop(() -> new GuarantorClient(environment, network));
        operatorKey = network.findOperator(operatorName).orElseThrow().key();
    }

    /** Returns {@link #VOTED} or the name of the refusal code for each payment, from one attempt. */
    List<String> requestVotes(List<Payment> payments) {
        String[] answers = new String[payments.size()];
        List<VoteOutcome> received = new ArrayList<>();
        return environment.await(done ->
                client.requestVotes(operatorKey, payments, ClusterExtension.TAP_TIMEOUT, outcomes -> {
                    for (VoteOutcome outcome : outcomes) {
                        answers[outcome.index()] = outcome instanceof VoteOutcome.Refused refused
                                ? refused.code().name()
                                : VOTED;
                    }
                    received.addAll(outcomes);
                    if (received.size() == payments.size()) {
                        done.accept(List.of(answers));
                    }
                }));
    }

    /** Repeats the request until the operator has decided every payment. */
    List<String> requestFinalAnswers(List<Payment> payments) throws Exception {
        List<String> answers = new ArrayList<>();
        ClusterExtension.waitUntil("the operator decides every payment", () -> {
            answers.clear();
            answers.addAll(requestVotes(payments));
            return answers.stream()
                    .allMatch(answer ->
                            answer.equals(VOTED) || !RefusalCode.valueOf(answer).isRetryable());
        });
        return answers;
    }

    @Override
    public void close() {
        environment.close();
    }
}
