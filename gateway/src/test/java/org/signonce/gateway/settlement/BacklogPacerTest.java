package org.signonce.gateway.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.simulated.CpuCosts;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

class BacklogPacerTest {
    private final Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
    private final SimulatedMachine machine = simulation.addClientMachine("gateway");
    private final Environment environment = machine.boot();
    private int resumeCount;
    private final BacklogPacer pacer = new BacklogPacer(environment, () -> resumeCount++);

    @Test
    void pausesSixTimesAsLongAsTheEventLoopStaysBusy() {
        sendSubmission(Duration.ofMillis(10));

        simulation.runFor(Duration.ofMillis(69));
        assertThat(pacer.isPaused()).isTrue();
        simulation.runFor(Duration.ofMillis(2));
        assertThat(pacer.isPaused()).isFalse();
        assertThat(resumeCount).isEqualTo(1);
    }

    @Test
    void newEntriesEndAPauseWithoutShorteningTheNext() {
        sendSubmission(Duration.ofMillis(10));
        pacer.recordNewEntry(1_999);
        assertThat(pacer.isPaused()).isTrue();
        pacer.recordNewEntry(2);
        assertThat(pacer.isPaused()).isFalse();

        simulation.runFor(Duration.ofMillis(20));
        sendSubmission(Duration.ofMillis(10));
        simulation.runFor(Duration.ofMillis(69));

        assertThat(pacer.isPaused()).isTrue();
        assertThat(resumeCount).isZero();
    }

    /** Sends 3,000 bytes, which occupies the event loop for {@code busyTime}. */
    private void sendSubmission(Duration busyTime) {
        machine.setCpuCosts(new CpuCosts(0, 0, busyTime.toNanos()));
        pacer.startPause(3_000).run();
        environment.offload(() -> true, _ -> {});
    }
}
