package org.signonce.simulator.fuzz;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.simulator.network.NetworkSimulation;
import org.signonce.simulator.network.Testbed;

/** Valid encodings, taken from the messages and files of whole-network simulations. */
final class SampleCorpus {
    private static final int SEED_COUNT = 3;
    private static final int MAX_SAMPLES = 12;
    private static final int MAX_SEARCH_OFFSET = 256;

    private final Map<String, byte[]> samplesByKind = new TreeMap<>();
    private NetworkId networkId;

    static SampleCorpus recordSimulations() {
        SampleCorpus corpus = new SampleCorpus();
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            NetworkSimulation.runModified(seed, corpus::observeTestbed);
        }
        return corpus;
    }

    NetworkId getNetworkId() {
        return networkId;
    }

    /** Returns the longest stretches of the samples that {@code decoder} accepts, which finds nested objects too. */
    List<byte[]> findInputs(Decoder<?> decoder) {
        List<byte[]> inputs = new ArrayList<>();
        for (byte[] sample : samplesByKind.values()) {
            for (int offset = 0; offset <= Math.min(sample.length, MAX_SEARCH_OFFSET); offset++) {
                ByteReader reader = new ByteReader(networkId, sample, offset, sample.length - offset);
                try {
                    var _ = decoder.reader().apply(reader);
                    inputs.add(Arrays.copyOfRange(sample, offset, sample.length - reader.getRemaining()));
                    break;
                } catch (RuntimeException _) {
                    // The sample holds no such object at this offset. Decoder.checkInput judges exception types.
                }
            }
        }
        inputs.sort(Comparator.comparingInt(input -> -input.length));
        return inputs.subList(0, Math.min(MAX_SAMPLES, inputs.size()));
    }

    private void observeTestbed(Testbed testbed) {
        networkId = testbed.networkId;
        testbed.hasHotel = true;
        testbed.hasBank = true;
        testbed.simulation.getNetwork().addObserver(this::recordMessage);
        testbed.simulation.schedule(
                Duration.ofSeconds(20), () -> testbed.hosts.forEach(host -> recordFiles(host.machine.getDisk())));
    }

    private void recordMessage(Message message) {
        String name = message.request().method().name();
        if (message.reply() instanceof CallResult.Success<byte[]> response) {
            recordSample(name + ".request", message.request().body());
            recordSample(name + ".response", response.value());
        }
    }

    private void recordFiles(SimulatedDisk disk) {
        for (String fileName : disk.listFiles()) {
            try (DiskFile file = disk.open(fileName)) {
                ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
                file.read(0, content);
                recordSample(fileName.replaceAll("\\.[0-9a-f]{16}|[0-9]", ""), content.array());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    private void recordSample(String kind, byte[] sample) {
        samplesByKind.merge(kind, sample, (kept, next) -> next.length > kept.length ? next : kept);
    }
}
