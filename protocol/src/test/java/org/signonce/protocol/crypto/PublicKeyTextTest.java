package org.signonce.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Locale;
import org.junit.jupiter.api.Test;

class PublicKeyTextTest {
    private static final String CHECKSUMMED = "d75a980182B10AB7d54Bfed3C964073A0eE172f3dAa62325Af021a68f707511A";
    private static final String PLAIN = CHECKSUMMED.toLowerCase(Locale.ROOT);

    @Test
    void parsesBothFormsAndRequiresTheChecksumOnlyWhenAsked() {
        PublicKey key = PublicKey.fromChecksummedHex(CHECKSUMMED);

        assertThat(key.toChecksummedHex()).isEqualTo(CHECKSUMMED);
        assertThat(key)
                .hasToString(PLAIN)
                .isEqualTo(PublicKey.fromHex(PLAIN))
                .isEqualTo(PublicKey.fromHex(PLAIN.toUpperCase(Locale.ROOT)));
        assertThatThrownBy(() -> PublicKey.fromChecksummedHex(PLAIN)).hasMessageContaining("has no checksum");
    }

    @Test
    void checksumDetectsEveryWrongDigitAndThePointCheckMostOfThem() {
        assertThat(countAcceptedErrors(CHECKSUMMED, "0123456789abcdefABCDEF")).isZero();
        // Of the 960 errors, about a half are on the curve and a sixteenth have prime order.
        assertThat(countAcceptedErrors(PLAIN, "0123456789abcdef")).isBetween(30, 90);
    }

    private static int countAcceptedErrors(String hex, String alphabet) {
        int acceptedCount = 0;
        for (int index = 0; index < hex.length(); index++) {
            for (int digitIndex = 0; digitIndex < alphabet.length(); digitIndex++) {
                String changed = hex.substring(0, index) + alphabet.charAt(digitIndex) + hex.substring(index + 1);
                if (!changed.equals(hex) && catchThrowable(() -> PublicKey.fromHex(changed)) == null) {
                    acceptedCount++;
                }
            }
        }
        return acceptedCount;
    }
}
