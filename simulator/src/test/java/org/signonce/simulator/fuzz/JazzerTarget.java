package org.signonce.simulator.fuzz;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** The Jazzer entry point for all decoders. An input is a 2-byte decoder index followed by the decoder's input. */
public final class JazzerTarget {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final List<Decoder<?>> DECODERS = DecoderCatalog.findDecoders();
    private static final List<RuntimeTarget> RUNTIME_TARGETS = List.of(RuntimeTarget.values());

    private JazzerTarget() {}

    public static void fuzzerTestOneInput(byte[] data) {
        if (data.length < Character.BYTES) {
            return;
        }
        int index = ByteBuffer.wrap(data).getChar() % (DECODERS.size() + RUNTIME_TARGETS.size());
        byte[] input = Arrays.copyOfRange(data, Character.BYTES, data.length);
        if (index < DECODERS.size()) {
            DECODERS.get(index).checkInput(NETWORK_ID, input);
        } else {
            RUNTIME_TARGETS.get(index - DECODERS.size()).checkInput(input);
        }
    }

    /** Writes the initial corpus into the directory that the only argument names. */
    public static void main(String[] arguments) throws IOException {
        Path corpusDirectory = Files.createDirectories(Path.of(arguments[0]));
        SampleCorpus corpus = SampleCorpus.recordSimulations();
        for (int index = 0; index < DECODERS.size(); index++) {
            List<byte[]> inputs = corpus.findInputs(DECODERS.get(index));
            if (inputs.isEmpty()) {
                System.out.println("no valid sample for " + DECODERS.get(index).name());
            }
            writeInputs(corpusDirectory, index, inputs.isEmpty() ? List.of(new byte[64]) : inputs);
        }
        for (int index = 0; index < RUNTIME_TARGETS.size(); index++) {
            writeInputs(
                    corpusDirectory,
                    DECODERS.size() + index,
                    List.of(RUNTIME_TARGETS.get(index).createSample()));
        }
        System.out.printf("%d decoders%n", DECODERS.size() + RUNTIME_TARGETS.size());
    }

    private static void writeInputs(Path corpusDirectory, int decoderIndex, List<byte[]> inputs) throws IOException {
        for (int index = 0; index < inputs.size(); index++) {
            ByteBuffer data = ByteBuffer.allocate(Character.BYTES + inputs.get(index).length);
            data.putChar((char) decoderIndex).put(inputs.get(index));
            Files.write(corpusDirectory.resolve(decoderIndex + "-" + index), data.array());
        }
    }
}
