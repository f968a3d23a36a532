package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.TestNetwork;

class DateRangeTest {
    private final TestNetwork keys = new TestNetwork(1);

    /** Batch h has the time of hour h, counted from the day before Berlin changes to summer time. */
    private final NetworkParameters parameters = new NetworkParameters(
            keys.networkId,
            keys.ledgerKey.getPublicKey(),
            keys.issuerKey.getPublicKey(),
            Instant.parse("2027-03-27T00:00:00Z").toEpochMilli(),
            3_600_000,
            1,
            NetworkParameters.DEFAULT_ACCEPT_MARGIN_MILLIS,
            NetworkParameters.DEFAULT_LOCK_LIFETIME_MILLIS);

    @ParameterizedTest
    @CsvSource({
        "from=2027-03-28&to=2027-03-28, 24, 47",
        "from=2027-03-28&to=2027-03-28&time_zone=Europe/Berlin, 23, 45",
        "from=2027-03-27T03:00:00+01:00&to=2027-03-27T05:00:00Z, 2, 4",
        "from=2020-01-01&to=2020-01-01, 1, 0"
    })
    void selectsTheBatchesOfAPeriod(String query, long fromHeight, long toHeight) {
        assertThat(parseQuery(query)).isEqualTo(new DateRange(fromHeight, toHeight));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "from=01/02/2027",
                "to=2027-02-30",
                "from=2027-03-28T10:00",
                "time_zone=Mars",
                "from=2027-03-29&to=2027-03-28"
            })
    void rejectsWhatIsAmbiguousOrImpossible(String query) {
        assertThatThrownBy(() -> parseQuery(query)).isInstanceOf(ApiException.class);
    }

    private DateRange parseQuery(String query) {
        return DateRange.parseQuery(
                parameters,
                Parameters.parseQuery(new QueryStringDecoder("/?" + query), List.of("from", "to", "time_zone")));
    }
}
