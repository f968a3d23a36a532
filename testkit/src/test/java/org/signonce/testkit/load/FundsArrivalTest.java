package org.signonce.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FundsArrivalTest {
    private final List<FundsArrival> arrivals =
            List.of(new FundsArrival(100, 0), new FundsArrival(250, 1), new FundsArrival(100, 2));

    @Test
    void attributesAReturnThatOvertakesAnEarlierOne() {
        assertThat(FundsArrival.selectByTotal(arrivals, 250)).containsExactly(arrivals.get(1));
    }

    @Test
    void attributesSeveralReturnsAtOnce() {
        assertThat(FundsArrival.selectByTotal(arrivals, 200)).containsExactly(arrivals.getFirst(), arrivals.getLast());
        assertThat(FundsArrival.selectByTotal(arrivals, 450)).isEqualTo(arrivals);
    }

    @Test
    void attributesABacklogInOrder() {
        List<FundsArrival> backlog = IntStream.range(0, 1_000)
                .mapToObj(index -> new FundsArrival(100, index))
                .toList();

        assertThat(FundsArrival.selectByTotal(backlog, 50_050)).isEqualTo(backlog.subList(0, 500));
    }

    @Test
    void attributesNoAmountThatIsIncomplete() {
        assertThat(FundsArrival.selectByTotal(arrivals, 0)).isEmpty();
        assertThat(FundsArrival.selectByTotal(arrivals, 249)).isEmpty();
    }
}
