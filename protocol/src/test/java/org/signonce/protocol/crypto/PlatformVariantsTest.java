package org.signonce.protocol.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ed25519.VectorBatchVerifier;

/** Checks the published signature vectors in child JVMs that select other providers and vector widths. */
class PlatformVariantsTest {
    private static final String LOADS_CORRETTO_FIRST = "signonce.test.loadsCorrettoFirst";
    private static final String CORRETTO_EXTERNAL_LIBRARY = "com.amazon.corretto.crypto.provider.useExternalLib";

    private static final String WITHOUT_VECTOR_MODULE = "--add-modules=java.base";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-D" + LOADS_CORRETTO_FIRST + "=true",
                "-D" + CORRETTO_EXTERNAL_LIBRARY + "=true",
                "-XX:MaxVectorSize=16",
                "-XX:MaxVectorSize=32",
                "-XX:TieredStopAtLevel=1",
                WITHOUT_VECTOR_MODULE
            })
    void appliesTheSameRule(String jvmOption) throws Exception {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        jvmOption.equals(WITHOUT_VECTOR_MODULE) ? jvmOption : "--add-modules=jdk.incubator.vector",
                        jvmOption,
                        "-cp",
                        System.getProperty("java.class.path"),
                        PlatformVariantsTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);

        assertThat(child.waitFor()).as(output).isZero();
        assertThat(output).doesNotContain("Exception in thread");
        if (jvmOption.contains(CORRETTO_EXTERNAL_LIBRARY)) {
            assertThat(output).contains("native Ed25519 library did not load");
        } else if (jvmOption.contains("TieredStopAtLevel") || jvmOption.equals(WITHOUT_VECTOR_MODULE)) {
            assertThat(output).contains("Batch verification is off");
        }
    }

    static void main() throws IOException {
        if (Boolean.getBoolean(LOADS_CORRETTO_FIRST)) {
            AmazonCorrettoCryptoProvider.install();
        }
        SigningKey key = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
        assertThat(key.getPublicKey().verify(Hash.ZERO, key.sign(Hash.ZERO))).isTrue();
        if (Boolean.getBoolean(CORRETTO_EXTERNAL_LIBRARY)) {
            assertThat(AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError()).isNotNull();
        }
        checkVectors(false);
        SignatureSupport.warmUp();
        checkVectors(ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent());
        SignatureSupport.describeSlowPaths().forEach(System.out::println);
    }

    private static void checkVectors(boolean callsVectorCode) throws IOException {
        List<String> lines = Files.readAllLines(Path.of("../docs/protocol/signature-vectors.txt"));
        boolean[] expected = new boolean[lines.size()];
        SignatureBatch batch = new SignatureBatch();
        List<SignedDigest> entries = new ArrayList<>();
        for (String line : lines) {
            String[] fields = line.split(" ", -1);
            var entry = new SignedDigest(
                    new PublicKey(Hash.fromHex(fields[1])),
                    Hash.fromHex(fields[2]),
                    Signature.fromBytes(HexFormat.of().parseHex(fields[3])));
            int index = batch.add(entry.key(), entry.digest(), entry.signature());
            expected[index] = fields[4].equals("valid");
            entries.add(entry);
            assertThat(entry.verify()).as(fields[0]).isEqualTo(expected[index]);
        }
        assertThat(batch.verify()).isEqualTo(expected);
        if (callsVectorCode) {
            assertThat(new VectorBatchVerifier().verify(entries)).isEqualTo(expected);
            for (int index = 0; index < expected.length; index++) {
                assertThat(SignatureRuleTest.verifyWithKeyTable(entries.get(index)))
                        .as(lines.get(index))
                        .isEqualTo(expected[index]);
            }
        }
    }
}
