package org.signonce.testkit.fault.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.DiskStorage;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.storage.Storage;

/** Wraps a node's environment with faults that a {@link FaultController} switches at run time. */
public final class FaultyEnvironment extends ForwardingEnvironment {
    private final FaultyNetwork network;
    private final FaultyDisk disk;
    private final Storage storage;
    private long wallOffsetMillis;

    /** Registers the control methods, so it must be called on the event loop. {@code siteDelay} adds to the link. */
    public FaultyEnvironment(Environment delegate, LinkConditions link, Function<Caller, Duration> siteDelay) {
        super(delegate);
        this.network = new FaultyNetwork(delegate, siteDelay);
        this.disk = new FaultyDisk(delegate.getStorage().getDisk());
        this.storage = new DiskStorage(
                delegate, disk, delegate.getStorage()::createIoQueue, DiskStorage.DEFAULT_SEGMENT_BYTES);
        network.setLink(link);
        registerControl(FaultMethods.SET_ISOLATED, network::setIsolated);
        registerControl(FaultMethods.SET_LINK, network::setLink);
        registerControl(FaultMethods.SET_DISK_FULL, disk::setFull);
        registerControl(FaultMethods.SET_SYNC_DELAY, disk::setSyncDelayMillis);
        registerControl(FaultMethods.STEP_WALL_CLOCK, stepMillis -> wallOffsetMillis += stepMillis);
        super.getNetwork().register(FaultMethods.LOSE_POWER, (_, _, _) -> losePower());
    }

    private <Q> void registerControl(Method<Q, Empty> method, Consumer<Q> action) {
        super.getNetwork().register(method, (_, request, responder) -> {
            action.accept(request);
            responder.respond(Empty.INSTANCE);
        });
    }

    private void losePower() {
        try {
            disk.losePower(getRandom());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        halt("emulated power loss", null);
    }

    @Override
    public long getWallMillis() {
        return super.getWallMillis() + wallOffsetMillis;
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public Storage getStorage() {
        return storage;
    }
}
