package org.signonce.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.api.gateway.GatewayCredential;

class PaymentQueueTest implements PaymentQueue.Listener {
    private static final GatewayConfig CONFIG = GatewayConfig.DEFAULTS;

    private final AdmissionFixture fixture = new AdmissionFixture();
    private final GatewayCredential merchant = fixture.createMerchant();
    private final PaymentQueue queue = new PaymentQueue(fixture.environment, CONFIG, this);
    private final List<PaymentQueue.Batch> batches = new ArrayList<>();
    private final List<PaymentAttempt> refused = new ArrayList<>();

    @Override
    public void startBatch(PaymentQueue.Batch batch) {
        batches.add(batch);
    }

    @Override
    public void refuseAttempt(PaymentAttempt attempt) {
        refused.add(attempt);
    }

    @Test
    void startsAtOnceWhenIdleAndBatchesTheNextPaymentsInArrivalOrder() {
        addAttempts(1, 300);
        fixture.runMillis(0);
        assertThat(batches).hasSize(1);

        List<PaymentAttempt> later = addAttempts(CONFIG.maxBatchSize() + 1, 300);
        fixture.runMillis(1);
        assertThat(batches).hasSize(1);

        fixture.runMillis(50);
        assertThat(batches.get(1).attempts).isEqualTo(later.subList(0, CONFIG.maxBatchSize()));
        assertThat(batches.get(2).attempts).containsExactly(later.getLast());
    }

    @Test
    void refusesAWaitingPaymentOnceAndBeforeItsDeadline() {
        fillWindow();

        List<PaymentAttempt> waiting = addAttempts(3, 300);
        fixture.runMillis(299);

        assertThat(batches).hasSize(1);
        assertThat(refused).containsExactlyInAnyOrderElementsOf(waiting);
    }

    @Test
    void startsTheNewestPaymentsWhenTheWindowHasSpaceAgain() {
        fillWindow();
        List<PaymentAttempt> waiting = addAttempts(2 * CONFIG.minPaymentsInFlight(), 300);
        fixture.runMillis(1);

        batches.getFirst().finishAttempts(batches.getFirst().attempts);
        fixture.runMillis(50);

        assertThat(batches.get(1).attempts).contains(waiting.getLast()).doesNotContain(waiting.getFirst());
    }

    @Test
    void batchThatNeverFinishesLeavesTheWindow() {
        fillWindow();

        List<PaymentAttempt> waiting = addAttempts(1, 5_000);
        fixture.runMillis(2_000);

        assertThat(batches.getLast().attempts).isEqualTo(waiting);
        assertThat(queue.isLimiting()).isFalse();
    }

    private void fillWindow() {
        addAttempts(CONFIG.minPaymentsInFlight(), 300);
        fixture.runMillis(160);
    }

    private List<PaymentAttempt> addAttempts(int count, int timeoutMillis) {
        List<PaymentAttempt> attempts = Stream.generate(() -> fixture.createPermit(merchant, 0, timeoutMillis))
                .map(permit ->
                        new PaymentAttempt(fixture.environment, permit, 0, permit.startMillis() + timeoutMillis, true))
                .limit(count)
                .toList();
        attempts.forEach(queue::addAttempt);
        return attempts;
    }
}
