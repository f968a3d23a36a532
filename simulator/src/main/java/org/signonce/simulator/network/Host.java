package org.signonce.simulator.network;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.storage.Storage;

/** A machine and the program that a supervisor keeps running on it. */
public final class Host {
    /** Prepares a data directory and then runs its callback. */
    interface Initializer extends BiConsumer<Storage, Runnable> {
        Initializer NONE = (_, onDurable) -> onDurable.run();

        static Initializer ofBlocking(Consumer<Storage> initializer) {
            return (storage, onDurable) -> {
                initializer.accept(storage);
                onDurable.run();
            };
        }
    }

    public final SimulatedMachine machine;

    /** The hosts of one group may lose one disk between them. */
    final String group;

    /** The disk that replaces a lost one, or null if the fault model excludes that loss. */
    final @Nullable SimulatedDisk replacementDisk;

    private final Consumer<Environment> main;
    private final FaultHistory faultHistory;
    private final boolean hasFaults;
    private int outageCount;
    private boolean hasStarted;

    Host(
            Testbed testbed,
            SimulatedMachine machine,
            String group,
            Initializer initializer,
            @Nullable Initializer replacementInitializer,
            Consumer<Environment> main) {
        this.machine = machine;
        this.group = group;
        this.faultHistory = testbed.faultHistory;
        this.hasFaults = !testbed.scenario.faults().isEmpty();
        this.main = environment -> main.accept(testbed.environmentDecorator.apply(machine.getEndpoint(), environment));
        this.replacementDisk = replacementInitializer == null ? null : createDisk(testbed, replacementInitializer);
        machine.replaceDisk(createDisk(testbed, initializer));
        testbed.hosts.add(this);
    }

    private SimulatedDisk createDisk(Testbed testbed, Initializer initializer) {
        machine.replaceDisk(new SimulatedDisk());
        testbed.simulation.awaitCompletion(
                onDurable -> initializer.accept(machine.boot().getStorage(), onDurable));
        machine.losePower();
        return machine.getDisk();
    }

    /** Starts the program unless it runs or an outage keeps it down. */
    void startIfStopped() {
        if (!machine.isRunning() && outageCount == 0) {
            machine.boot(main::accept);
            if (hasStarted && hasFaults) {
                // An injected I/O error can stop a process long after its injection.
                faultHistory.recordDisruption();
            }
            hasStarted = true;
        }
    }

    /** Keeps the supervisor from restarting the program until the matching {@link #endOutage}. */
    public void beginOutage() {
        outageCount++;
    }

    public void endOutage() {
        outageCount--;
        startIfStopped();
    }
}
