package org.signonce.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class KeyTableCacheTest {
    private final Random random = new Random(1);
    private final KeyTableCache cache = new KeyTableCache();

    @BeforeAll
    static void compileVectorCode() {
        SignatureSupport.warmUp();
    }

    private PublicKey addFrequentKey() {
        PublicKey key = SigningKey.generate(random).getPublicKey();
        for (int useCount = 1; useCount < KeyTableCache.MIN_USE_COUNT; useCount++) {
            assertThat(cache.recordUse(key)).isNull();
        }
        assertThat(cache.recordUse(key)).isNotNull().isSameAs(cache.recordUse(new PublicKey(key.point())));
        return key;
    }

    @Test
    void keepsABoundedNumberOfTablesOfFrequentKeys() {
        PublicKey firstKey = addFrequentKey();
        for (int index = 0; index < KeyTableCache.MAX_TABLE_COUNT; index++) {
            assertThat(cache.recordUse(firstKey)).isNotNull();
            addFrequentKey();
        }
        assertThat(cache.recordUse(firstKey)).isNull();
    }

    @Test
    void aKeyThatIsNotOnTheCurveGetsNoTable() {
        PublicKey key = new PublicKey(ReferenceCurve.toLittleEndian(BigInteger.TWO));
        for (int useCount = 0; useCount <= KeyTableCache.MIN_USE_COUNT; useCount++) {
            assertThat(cache.recordUse(key)).isNull();
        }
    }
}
