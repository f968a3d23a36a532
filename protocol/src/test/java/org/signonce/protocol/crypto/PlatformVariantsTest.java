package org.signonce.protocol.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ed25519.VectorBatchVerifier;

/** Checks the published signature vectors in child JVMs that select other providers and vector widths. */
class PlatformVariantsTest {
    private static final String LOADS_CORRETTO_FIRST = "signonce.test.loadsCorrettoFirst";
    private static final String CORRETTO_EXTERNAL_LIBRARY = "com.amazon.corretto.crypto.provider.useExternalLib";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-D" + LOADS_CORRETTO_FIRST + "=true",
                "-D" + CORRETTO_EXTERNAL_LIBRARY + "=true",
                "-XX:MaxVectorSize=16"
            })
    void appliesTheSameRule(String jvmOption) throws Exception {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--add-modules=jdk.incubator.vector",
                        jvmOption,
                        "-cp",
                        System.getProperty("java.class.path"),
                        PlatformVariantsTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);

        assertThat(child.waitFor()).as(output).isZero();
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
        var verifier = new VectorBatchVerifier();
        for (String line : Files.readAllLines(Path.of("../docs/protocol/signature-vectors.txt"))) {
            String[] fields = line.split(" ", -1);
            var entry = new SignedDigest(
                    new PublicKey(Hash.fromHex(fields[1])),
                    Hash.fromHex(fields[2]),
                    Signature.fromBytes(HexFormat.of().parseHex(fields[3])));
            boolean expected = fields[4].equals("valid");
            assertThat(entry.verify()).as(fields[0]).isEqualTo(expected);
            assertThat(verifier.proveValid(List.of(entry))[0]).as(fields[0]).isEqualTo(expected);
        }
    }
}
