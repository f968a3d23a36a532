package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.member.ReplicateRequest;
import org.signonce.runtime.Environment;

/** Requests that several gateways send at the same instant share one commit, and a silent gateway blocks nobody. */
class CommitSharingTest extends OperatorFixture {
    private static final int ROUND_COUNT = 50;
    private static final int MAX_WAIT_MICROS = 4_000;

    private final List<VoteOutcome> outcomes = new ArrayList<>();
    private List<GuarantorClient> gateways;
    private int replicationCount;
    private long nextOffset;

    CommitSharingTest() {
        super(Map.of("batch_interval_micros", MAX_WAIT_MICROS));
    }

    @Override
    Environment decorateNode(Environment environment) {
        return Decorators.wrapHandler(environment, MemberMethods.REPLICATE, handler -> (caller, request, responder) -> {
            countReplication(request);
            handler.handle(caller, request, responder);
        });
    }

    @BeforeEach
    void connectGateways() {
        gateways = IntStream.range(0, 3)
                .mapToObj(index -> new GuarantorClient(
                        simulation.addClientMachine("gateway" + index).boot(), operator.getDirectory()))
                .toList();
        sendRounds(gateways);
        replicationCount = 0;
        outcomes.clear();
    }

    @Test
    void writesOneCommitForSimultaneousRequests() {
        sendRounds(gateways);

        assertThat(outcomes).hasSize(3 * ROUND_COUNT).hasOnlyElementsOfType(VoteOutcome.Voted.class);
        // Each commit reaches two backups. Spacing the batches needed two commits for each round.
        assertThat(replicationCount / 2).isLessThan(ROUND_COUNT * 3 / 2);
    }

    @Test
    void votesWhenAnActiveGatewayStopsSending() {
        sendRounds(gateways.subList(0, 2));

        assertThat(outcomes).hasSize(2 * ROUND_COUNT).hasOnlyElementsOfType(VoteOutcome.Voted.class);
    }

    @Test
    void doesNotWaitForAGatewayThatSendsAtOtherInstants() {
        List<Long> delaysMicros = new ArrayList<>();
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = simulation.getNowNanos();
            int expectedCount = replicationCount + 1;
            requestVote(gateways.get(round % 2));
            simulation.runUntil(() -> replicationCount >= expectedCount, TIMEOUT);
            delaysMicros.add((simulation.getNowNanos() - startNanos) / 1_000);
            simulation.runFor(Duration.ofMillis(15));
        }

        assertThat(delaysMicros.subList(4, ROUND_COUNT)).allMatch(delayMicros -> delayMicros < MAX_WAIT_MICROS);
    }

    private void countReplication(ReplicateRequest request) {
        replicationCount += request.entry().spends().isEmpty() ? 0 : 1;
    }

    private void sendRounds(List<GuarantorClient> senders) {
        for (int round = 0; round < ROUND_COUNT; round++) {
            senders.forEach(this::requestVote);
            simulation.runFor(Duration.ofMillis(30));
        }
    }

    private void requestVote(GuarantorClient sender) {
        sender.requestVotes(
                operator.getOperatorKey(),
                List.of(payments.createPayment(lock, nextOffset++, 1)),
                TIMEOUT,
                outcomes::addAll);
    }
}
