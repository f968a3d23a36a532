package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.GatewayFixture;
import org.signonce.gateway.feed.EventCursor;
import org.signonce.gateway.http.SimulatedExchanges.Response;
import org.signonce.runtime.simulated.SimulatedMachine;

/** A merchant reads its event feed from a simulated ledger. */
class EventFeedTest {
    private final GatewayFixture fixture = new GatewayFixture(1);

    @AutoClose
    private final SimulatedExchanges exchanges = new SimulatedExchanges(fixture);

    private final LedgerClient ledger = new LedgerClient(exchanges.environment, fixture.directory);
    private final EventFeed feed = new EventFeed(
            exchanges.environment,
            ledger,
            new LedgerEventSource(exchanges.environment, ledger, fixture.reversalKey::getPublicKey));

    @Test
    void acceptsItsOwnCursor() {
        assertThat(readSecondPageFromNow().status()).isEqualTo(200);
    }

    @Test
    void acceptsItsOwnCursorAfterALedgerOutage() {
        fixture.ledgerMachines.forEach(SimulatedMachine::pause);
        fixture.runBatches(60);
        fixture.ledgerMachines.forEach(SimulatedMachine::resume);
        fixture.runBatches(10);

        assertThat(readSecondPageFromNow().status()).isEqualTo(200);
    }

    @Test
    void refusesTheCursorOfAnOlderNetwork() {
        EventCursor cursor = EventCursor.createStartOfBatch(ledger.getRouting(), 1_000);

        assertThat(readPage("cursor=" + cursor).status()).isEqualTo(PaymentListing.INVALID_CURSOR.status());
    }

    private Response readSecondPageFromNow() {
        Response first = readPage("from=" + Instant.ofEpochMilli(fixture.simulation.getWallMillis()));
        assertThat(first.status()).isEqualTo(200);
        return readPage("cursor=" + first.body().required("next_cursor").asText());
    }

    private Response readPage(String query) {
        return exchanges.sendRequest(feed::prepareMerchantRead, HttpMethod.GET, "/v1/events?" + query, new byte[0]);
    }
}
