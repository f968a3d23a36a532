package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** The queries of one client make no other client's fail. */
class QueryFairnessTest {
    private final GatewayFixture fixture = new GatewayFixture(177);
    private final Payment payment = fixture.createPayer().signPayment();

    @Test
    void longPollsOccupyNoCapacityForQueries() {
        List<Environment> clients = IntStream.range(0, 36)
                .<Environment>mapToObj(index ->
                        fixture.simulation.addClientMachine("poller-" + index).boot())
                .toList();
        Endpoint primary = fixture.ledgerMachines.getFirst().getEndpoint();
        for (Environment client : clients) {
            for (int count = 0; count < 256; count++) {
                client.getNetwork()
                        .call(primary, LedgerMethods.GET_STATUS, 1L << 40, GatewayFixture.LONG_TIMEOUT, _ -> {});
                client.getNetwork()
                        .call(primary, LedgerMethods.POLL_EVIDENCE, 1L << 40, GatewayFixture.LONG_TIMEOUT, _ -> {});
            }
        }
        fixture.runBatches(1);

        LedgerClient ledger = new LedgerClient(clients.getFirst(), fixture.directory, Duration.ZERO);

        assertThat(fixture.simulation.<CallResult<NetworkPolicy>>await(ledger::getPolicy))
                .isInstanceOf(CallResult.Success.class);
    }

    @Test
    void lookupOfAMerchantOvertakesTheBacklogOfAnother() {
        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(3);
        SettlementService settlements = fixture.gateways[0].getSettlementService();
        GatewayCredential other =
                fixture.tokens.issueTerminalCredential(fixture.keys.createKey().getPublicKey(), 1);
        List<CallResult<PaymentHistory>> results = new ArrayList<>();

        for (int count = 0; count < 500; count++) {
            settlements.findPayment(
                    other, PaymentQuery.parseId(other.merchant(), payment.id().toString()), results::add);
        }
        settlements.findPayment(
                fixture.terminal,
                PaymentQuery.parseId(fixture.terminal.merchant(), payment.id().toString()),
                results::add);
        fixture.runBatches(2);

        assertThat(results).hasSize(501);
        assertThat(results.subList(0, 100)).anyMatch(CallResult.Success.class::isInstance);
    }
}
