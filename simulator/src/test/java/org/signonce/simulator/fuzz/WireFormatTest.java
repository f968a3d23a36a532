package org.signonce.simulator.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.simulator.network.NetworkScenario;
import org.signonce.simulator.network.NetworkSimulation;

/**
 * Pins the RPC messages, in one snapshot for each version that added methods. A line holds a method's ID, name and access
 * rule and, if the simulator has a sample, a request and a response. Each message must decode to the same field values and
 * encode to the same bytes. With {@code -Dsignonce.recordWireFormat=true}, the test also writes the lines of the methods
 * that are in no snapshot to {@code target}. Never change a released snapshot.
 */
class WireFormatTest {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final int FIRST_TEST_METHOD_ID = 900;
    private static final int RECORDED_SEED_COUNT = 6;
    private static final int MAX_SAMPLE_BYTES = 8000;
    private static final int PREFERRED_SAMPLE_BYTES = 1000;

    private final Map<Integer, Method<?, ?>> methodsById =
            listProductionMethods().stream().collect(Collectors.toMap(Method::id, method -> method));

    private record Sample(byte[] request, byte[] response) {
        int getSizeDistance() {
            return Math.abs(request.length + response.length - PREFERRED_SAMPLE_BYTES);
        }
    }

    @Test
    void keepsTheEncodingOfEveryMethod() throws Exception {
        List<String> lines = new ArrayList<>();
        try (var snapshots = Files.newDirectoryStream(Path.of("src/test/resources"), "wire-format-*.txt")) {
            for (Path snapshot : snapshots) {
                lines.addAll(Files.readAllLines(snapshot));
            }
        }
        Map<Integer, Method<?, ?>> unpinnedMethods = new TreeMap<>(methodsById);
        lines.forEach(line -> unpinnedMethods.remove(Integer.valueOf(line.substring(0, line.indexOf(' ')))));
        if (Boolean.getBoolean("signonce.recordWireFormat")) {
            recordSnapshot(unpinnedMethods.values());
        }
        assertThat(unpinnedMethods.keySet())
                .as("the IDs of the methods that are in no snapshot")
                .isEmpty();
        for (String line : lines) {
            String[] fields = line.split(" ", -1);
            Method<?, ?> method = methodsById.get(Integer.valueOf(fields[0]));
            assertThat(method).as(fields[1]).isNotNull();
            Sample sample = fields.length == 3 ? null : new Sample(parseMessage(fields[3]), parseMessage(fields[4]));
            assertThat(formatLine(method, sample)).isEqualTo(line);
        }
    }

    static List<Method<?, ?>> listProductionMethods() {
        return DecoderCatalog.findMethods().stream()
                .filter(method -> method.id() < FIRST_TEST_METHOD_ID)
                .toList();
    }

    private static void recordSnapshot(Collection<Method<?, ?>> methods)
            throws IOException, ReflectiveOperationException {
        Map<Integer, Sample> samples = new TreeMap<>();
        for (long seed = 0; seed < RECORDED_SEED_COUNT; seed++) {
            NetworkSimulation.runModified(seed, testbed -> {
                testbed.hasHotel = true;
                testbed.hasBank = true;
                testbed.simulation.getNetwork().addObserver(message -> {
                    if (message.reply() instanceof CallResult.Success<byte[]>(byte[] response)
                            && response.length + message.request().body().length <= MAX_SAMPLE_BYTES
                            && testbed.scenario.operators().behavior() != NetworkScenario.Behavior.ERRATIC) {
                        samples.merge(
                                message.request().method().id(),
                                new Sample(message.request().body(), response),
                                (kept, next) -> next.getSizeDistance() < kept.getSizeDistance() ? next : kept);
                    }
                });
            });
        }
        SampleCorpus corpus = SampleCorpus.recordSimulations();
        List<String> lines = new ArrayList<>();
        for (Method<?, ?> method : methods) {
            if (method.access() == Access.PUBLIC) {
                samples.computeIfAbsent(
                        method.id(),
                        _ -> new Sample(
                                findInput(corpus, method.requestCodec()), findInput(corpus, method.responseCodec())));
            }
            lines.add(formatLine(method, samples.get(method.id())));
        }
        Files.write(Path.of("target/wire-format.txt"), lines);
    }

    private static byte[] findInput(SampleCorpus corpus, Codec<?> codec) {
        return corpus.findInputs(Decoder.of("sample", codec)).stream()
                .filter(input -> input.length <= MAX_SAMPLE_BYTES)
                .findFirst()
                .orElseThrow();
    }

    private static String formatLine(Method<?, ?> method, Sample sample) throws ReflectiveOperationException {
        String line = method.id() + " " + method.name() + " " + method.access();
        return sample == null
                ? line
                : line + " " + formatMessage(method.requestCodec(), sample.request()) + " "
                        + formatMessage(method.responseCodec(), sample.response());
    }

    /** Returns a checksum of the decoded fields, which detects reordered fields, and their encoding. */
    private static <T> String formatMessage(Codec<T> codec, byte[] bytes) throws ReflectiveOperationException {
        T value = codec.decode(NETWORK_ID, bytes);
        var checksum = new CRC32();
        checksum.update(describeValue(value).getBytes(UTF_8));
        return "%08x:%s".formatted(checksum.getValue(), HexFormat.of().formatHex(codec.encode(value)));
    }

    private static byte[] parseMessage(String text) {
        return HexFormat.of().parseHex(text.substring(text.indexOf(':') + 1));
    }

    private static String describeValue(Object value) throws ReflectiveOperationException {
        List<String> parts = new ArrayList<>();
        switch (value) {
            case Record fields -> {
                for (RecordComponent component : fields.getClass().getRecordComponents()) {
                    var accessor = component.getAccessor();
                    accessor.setAccessible(true);
                    parts.add(describeValue(accessor.invoke(fields)));
                }
            }
            case List<?> elements -> {
                for (Object element : elements) {
                    parts.add(describeValue(element));
                }
            }
            case SignedRoot root -> parts.add(root.operator() + " " + root.signature());
            case Enum<?> constant -> parts.add(constant.name());
            case Encodable encodable -> parts.add(Arrays.toString(encodable.encode()));
            case null, default -> parts.add(Arrays.deepToString(new Object[] {value}));
        }
        return parts.toString();
    }
}
