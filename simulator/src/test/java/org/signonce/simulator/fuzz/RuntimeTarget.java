package org.signonce.simulator.fuzz;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.FrameStreams;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;
import org.signonce.runtime.storage.StorageException;
import org.signonce.simulator.network.NetworkScenario;
import org.signonce.simulator.network.Testbed;

/** The runtime's parsers, which do not read through a {@code ByteReader}. */
enum RuntimeTarget {
    FRAMES,
    LOG_SEGMENT,
    SNAPSHOT,
    NETWORK_DIRECTORY;

    private static final String SEGMENT_FILE = "log.0000000000000000.log";
    private static final String SNAPSHOT_FILE = "state.snapshot";

    byte[] createSample() {
        return switch (this) {
            case FRAMES -> HexFormat.of().parseHex("010100010000000700000002cafe" + "010400000000000000000000");
            case LOG_SEGMENT -> createFile(SEGMENT_FILE, RuntimeTarget::writeLog);
            case SNAPSHOT ->
                createFile(SNAPSHOT_FILE, (_, storage) -> storage.writeSnapshotBlocking("state", new byte[9]));
            case NETWORK_DIRECTORY ->
                Json.format(new Testbed(
                                        1,
                                        _ -> NetworkScenario.createScripted(1, NetworkScenario.Behavior.HONEST, 60_000))
                                .directory)
                        .getBytes(StandardCharsets.UTF_8);
        };
    }

    /** Returns whether {@code input} parses; any exception but the parser's documented one escapes. */
    boolean checkInput(byte[] input) {
        return switch (this) {
            case FRAMES -> FrameStreams.checkStream(input);
            case LOG_SEGMENT ->
                readFile(SEGMENT_FILE, input, storage -> storage.openLog("log").replay(0, _ -> {}));
            case SNAPSHOT -> readFile(SNAPSHOT_FILE, input, storage -> storage.readSnapshotChunks("state", _ -> {}));
            case NETWORK_DIRECTORY -> parseDirectory(input);
        };
    }

    private static boolean parseDirectory(byte[] input) {
        try {
            Json.parse("input", new String(input, StandardCharsets.UTF_8), NetworkDirectory.class);
            return true;
        } catch (ConfigException _) {
            return false;
        }
    }

    private static void writeLog(Simulation simulation, Storage storage) {
        RecordLog log = storage.createLog("log");
        for (int length = 0; length < 6; length++) {
            log.append(new byte[length]);
            log.append(new byte[length]);
            simulation.awaitCompletion(log::awaitDurable);
        }
    }

    private static byte[] createFile(String fileName, BiConsumer<Simulation, Storage> writer) {
        Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
        SimulatedMachine machine = simulation.addClientMachine("node");
        writer.accept(simulation, machine.boot().getStorage());
        try (DiskFile file = machine.getDisk().open(fileName)) {
            ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
            file.read(0, content);
            return content.array();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static boolean readFile(String fileName, byte[] content, Consumer<Storage> reader) {
        SimulatedMachine machine = new Simulation(1, new NetworkId(Hash.ZERO)).addClientMachine("node");
        try (DiskFile file = machine.getDisk().open(fileName)) {
            file.write(0, ByteBuffer.wrap(content));
            reader.accept(machine.boot().getStorage());
            return true;
        } catch (StorageException _) {
            return false;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
