package org.signonce.client;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.AtomicFiles;

/** A wallet takes only a {@link SigningKey}, which derives its public key, so a seed of another length is the only invalid key. */
class WalletKeyTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 31, 33, 64})
    void seedOfAnotherLengthYieldsNoKey(int byteCount, @TempDir Path directory) {
        Path keyFile = directory.resolve(Wallet.KEY_FILE_NAME);
        AtomicFiles.writePrivate(keyFile, "01".repeat(byteCount));

        assertThatIllegalArgumentException().isThrownBy(() -> SigningKey.fromSeed(new byte[byteCount]));
        assertThatIllegalArgumentException().isThrownBy(() -> Wallet.readKey(keyFile));
    }
}
