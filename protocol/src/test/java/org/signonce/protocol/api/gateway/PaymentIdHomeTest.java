package org.signonce.protocol.api.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

class PaymentIdHomeTest {
    private final NetworkId networkId = new NetworkId(Hash.ZERO);
    private final PublicKey merchant =
            PublicKey.fromHex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");

    /** The expected index was computed with Python's hashlib. */
    @Test
    void matchesTheTestVector() {
        assertThat(PaymentIdHome.selectGroup(networkId, merchant, new PaymentId(7, 1, 2), 1_000_000))
                .isEqualTo(683678);
    }

    @Test
    void spreadsConsecutiveOrderNumbersEvenly() {
        int[] counts = new int[6];
        for (int order = 0; order < 60_000; order++) {
            counts[PaymentIdHome.selectGroup(networkId, merchant, new PaymentId(7, 0, order), counts.length)]++;
        }

        assertThat(Arrays.stream(counts)).allSatisfy(count -> assertThat(count).isBetween(9_500, 10_500));
    }
}
