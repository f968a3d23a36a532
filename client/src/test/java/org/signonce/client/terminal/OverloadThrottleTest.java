package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.simulated.Simulation;

/** Offers taps once per millisecond of virtual time to a gateway that serves a fixed number and refuses the rest. */
class OverloadThrottleTest {
    private final Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
    private final OverloadThrottle throttle =
            new OverloadThrottle(simulation.addClientMachine("terminal").boot());

    @Test
    void sendsLittleMoreThanTheGatewayServesAndRecovers() {
        assertThat(countSentTaps(10, 10)).isEqualTo(10_000);
        countSentTaps(30, 10);

        assertThat(countSentTaps(30, 10)).isBetween(10_000, 11_000);

        countSentTaps(5, 10);
        assertThat(countSentTaps(5, 10)).isEqualTo(5_000);
    }

    @Test
    void aFewRefusalsThrottleNothing() {
        for (int count = 0; count < 10; count++) {
            assertThat(throttle.tryAdmit()).isTrue();
            throttle.recordOutcome(PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED));
        }
    }

    /** Runs for one second. Unused capacity carries over for 100 ms, as the gateway's queue allows. */
    private int countSentTaps(int offeredPerMilli, int capacityPerMilli) {
        int sentCount = 0;
        int credit = 0;
        for (int millis = 0; millis < 1_000; millis++) {
            credit = Math.min(credit + capacityPerMilli, 100 * capacityPerMilli);
            for (int count = 0; count < offeredPerMilli; count++) {
                if (throttle.tryAdmit()) {
                    sentCount++;
                    throttle.recordOutcome(
                            credit > 0 ? PaymentOutcome.ACCEPTED : PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED));
                    credit = Math.max(0, credit - 1);
                }
            }
            simulation.runFor(Duration.ofMillis(1));
        }
        return sentCount;
    }
}
