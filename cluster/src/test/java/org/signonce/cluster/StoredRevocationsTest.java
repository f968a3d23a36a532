package org.signonce.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.crypto.SigningKey;

class StoredRevocationsTest {
    @Test
    void noBitFlipChangesTheList(@TempDir Path directory) throws IOException {
        var stored = new StoredRevocations(directory);
        var revocations =
                List.of(new CredentialScope(SigningKey.fromSeed(new byte[32]).getPublicKey(), 3L));
        stored.writeList(revocations);
        assertThat(stored.findList()).contains(revocations);
        Path file = directory.resolve("revocations.json");
        byte[] content = Files.readAllBytes(file);

        for (int bitIndex = 0; bitIndex < Byte.SIZE * content.length; bitIndex++) {
            byte[] damaged = content.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(file, damaged);

            assertThat(stored.findList().orElse(revocations)).isEqualTo(revocations);
        }
    }
}
