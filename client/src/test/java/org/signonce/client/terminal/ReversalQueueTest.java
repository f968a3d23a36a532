package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.protocol.crypto.Hash;

class ReversalQueueTest {
    private static final SettlementOutcome VOIDED = SettlementOutcome.ofState(SettlementOutcome.State.VOIDED);

    private final DispatchFixture fixture = new DispatchFixture(1, 1);
    private final List<Long> finishedIds = new ArrayList<>();
    private ReversalQueue queue = createQueue(1_000);
    private int requestCount;
    private long nextIntentId;

    ReversalQueueTest() {
        fixture.simulation.getNetwork().addObserver(message -> requestCount += message.isRequest() ? 1 : 0);
    }

    @Test
    void keepsOneRequestInFlight() {
        fixture.endpoints.forEach(gateway -> fixture.getMachine(gateway).pause());

        addReversals(fixture.credential, 25);

        assertThat(requestCount).isEqualTo(1);
    }

    @Test
    void newReversalsDoNotResetTheBackoffAndAllFinishAfterTheOverload() {
        fixture.gateways.reversalOutcome = SettlementOutcome.ofRefusal(RefusalCode.OVERLOADED);
        addReversals(fixture.credential, 200);
        assertThat(requestCount).isBetween(10, 23);
        assertThat(fixture.gateways.reversals).hasSizeLessThan(30);

        fixture.gateways.reversalOutcome = VOIDED;
        fixture.runMillis(3_000);
        assertThat(finishedIds).hasSize(200).doesNotHaveDuplicates();
    }

    @Test
    void reversalsThatKeepFailingDoNotDelayANewOne() {
        var revoked = new GatewayCredential(fixture.credential.merchant(), 8, Hash.ZERO);
        fixture.gateways.revokedCredentials.add(revoked);
        addReversals(revoked, 100);

        addReversals(fixture.credential, 1);
        fixture.runMillis(3_000);

        assertThat(finishedIds).containsExactly(100L);
    }

    @Test
    void postponesReversalsWhileAllGatewaysSeemDown() {
        fixture.endpoints.forEach(gateway -> fixture.getMachine(gateway).pause());
        fixture.router.probeAll(_ -> {});
        fixture.runMillis(12_000);
        assertThat(fixture.router.areAllDown()).isTrue();
        requestCount = 0;

        addReversals(fixture.credential, 3);
        assertThat(requestCount).isZero();

        fixture.runMillis(9_000);
        fixture.endpoints.forEach(gateway -> fixture.getMachine(gateway).resume());
        fixture.runMillis(12_000);
        assertThat(finishedIds).containsExactlyInAnyOrder(0L, 1L, 2L);
    }

    @Test
    void longBatchesDelayNoFirstReversalAndLetTheFollowingOnesShareRequests() {
        queue = createQueue(30_000);
        fixture.gateways.reversalOutcome = VOIDED;
        addReversals(fixture.credential, 3);
        assertThat(finishedIds).contains(0L);

        addReversals(fixture.credential, 297);
        fixture.runMillis(5_000);

        assertThat(finishedIds).hasSize(300);
        assertThat(requestCount).isLessThan(20);
    }

    private ReversalQueue createQueue(long batchIntervalMillis) {
        return new ReversalQueue(
                fixture.environment,
                fixture.simulation.getNetworkId(),
                new ReturnTiming(batchIntervalMillis),
                fixture.router,
                (reversal, _) -> finishedIds.add(reversal.intentId()));
    }

    /** Adds ten per second. */
    private void addReversals(GatewayCredential credential, int count) {
        for (int index = 0; index < count; index++) {
            queue.add(nextIntentId++, new ReversalRequest(credential, fixture.payment), /* isNetworkFailure= */ true);
            fixture.runMillis(100);
        }
    }
}
