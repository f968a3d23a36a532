package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.GatewayFixture;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.simulated.DelayRange;

/** The wallet API of a gateway sends the calls of all its clients on one anonymous connection. */
class WalletFairnessTest {
    private static final WalletClient FLOODING_CLIENT = createClient("192.0.2.1");
    private static final WalletClient OTHER_CLIENT = createClient("192.0.2.2");

    @ParameterizedTest
    @CsvSource({"1000, 1", "100, 300"})
    void callsOfOneWalletLeaveCapacityOnASharedConnection(int burstSize, int burstCount) {
        var fixture = new GatewayFixture(177);
        var limiter = new WalletCallLimiter(
                fixture.simulation.addClientMachine("wallet-relay").boot(), fixture.directory);
        var method = LedgerMethods.GET_POLICY;
        var codec = AccessMethods.RUN_ATTESTED_CALL.responseCodec();
        var request = new EncodedRequest<>(
                new Method<>(method.id(), method.name(), method.access(), codec, codec), new byte[0]);
        var ledger = fixture.ledgerMachines.getFirst();
        BiConsumer<WalletClient, Consumer<CallResult<byte[]>>> sendCall = (client, callback) ->
                limiter.sendCall(client, ledger.getEndpoint(), request, Duration.ofSeconds(10), callback);
        if (burstCount == 1) {
            ledger.setDiskLatency(DelayRange.ofMillis(2_000, 2_000));
        }
        fixture.runBatches(1);
        List<CallResult<byte[]>> results = new ArrayList<>();
        List<CallResult<byte[]>> floodResults = new ArrayList<>();

        for (int burst = 0; burst < burstCount; burst++) {
            IntStream.range(0, burstSize).forEach(_ -> sendCall.accept(FLOODING_CLIENT, floodResults::add));
            sendCall.accept(OTHER_CLIENT, results::add);
            fixture.simulation.runFor(Duration.ofMillis(10));
            sendCall.accept(OTHER_CLIENT, results::add);
        }
        fixture.runBatches(10);
        sendCall.accept(FLOODING_CLIENT, results::add);
        fixture.runBatches(10);

        assertThat(floodResults.stream()
                        .filter(CallResult.Success.class::isInstance)
                        .count())
                .as("calls that count toward the burst of the gateway's address")
                .isLessThan(20_000L - results.size());
        assertThat(results).hasSize(2 * burstCount + 1).allMatch(CallResult.Success.class::isInstance);
    }

    @Test
    void inventedForwardedAddressesLeaveCapacityForAnotherAddress() {
        var budget = new WalletBudget(1_000);

        IntStream.range(0, 2_000).forEach(index -> budget.tryAcquire(new WalletClient(1, index), 1));

        assertThat(budget.tryAcquire(OTHER_CLIENT, 100)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "'192.0.2.9, 192.0.2.1', 192.0.2.1",
        "::ffff:192.0.2.1, 192.0.2.1",
        "2001:db8::1, 2001:db8::2",
        "unknown, ''"
    })
    void clientIsThePrefixOfTheLastForwardedAddress(String header, String equivalentHeader) {
        assertThat(createClient(header))
                .isEqualTo(createClient(equivalentHeader))
                .isNotEqualTo(OTHER_CLIENT);
    }

    private static WalletClient createClient(String header) {
        return WalletClient.fromRequest(
                InetAddress.getLoopbackAddress(), new DefaultHttpHeaders().add("X-Forwarded-For", header));
    }
}
