package org.signonce.gateway;

import java.time.Duration;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** The host of a virtual machine, which withholds a share of its CPU time in slices of 5 to 100 ms. */
final class WithholdingHost {
    private static final double MIN_SLICE_MILLIS = 5;
    private static final double MAX_SLICE_MILLIS = 100;

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final double withheldShare;
    private boolean isStopped;

    WithholdingHost(Simulation simulation, SimulatedMachine machine, double withheldShare) {
        this.simulation = simulation;
        this.machine = machine;
        this.withheldShare = withheldShare;
        runMachine();
    }

    /** Takes effect at the end of the current slice. */
    void stopWithholding() {
        isStopped = true;
    }

    private void runMachine() {
        machine.resume();
        simulation.schedule(drawSlice((1 - withheldShare) / withheldShare), this::pauseMachine);
    }

    private void pauseMachine() {
        if (!isStopped) {
            machine.pause();
            simulation.schedule(drawSlice(1), this::runMachine);
        }
    }

    /** The logarithm of a slice's length is uniform. */
    private Duration drawSlice(double factor) {
        double sliceMillis = MIN_SLICE_MILLIS
                * Math.pow(
                        MAX_SLICE_MILLIS / MIN_SLICE_MILLIS,
                        simulation.getRandom().nextDouble());
        return Duration.ofNanos((long) (1e6 * factor * sliceMillis));
    }
}
