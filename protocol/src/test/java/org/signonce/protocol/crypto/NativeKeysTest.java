package org.signonce.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.reflect.Field;
import java.security.PrivateKey;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Counts the native objects that Corretto has yet to free. It publishes no such count, so the test reads its fields. */
class NativeKeysTest {
    private static final int KEY_COUNT = 1_000;

    /** The provider's self-tests create some objects in the background. */
    private static final int TOLERANCE = 100;

    private static Object readField(Class<?> type, Object owner, String name) throws ReflectiveOperationException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    private static long countNativeObjects() throws ReflectiveOperationException {
        Object janitor =
                readField(Class.forName("com.amazon.corretto.crypto.provider.Loader"), null, "RESOURCE_JANITOR");
        Object state = readField(janitor.getClass(), janitor, "state");
        long count = 0;
        for (Object stripe : (Object[]) readField(state.getClass(), state, "stripes")) {
            count += (long) readField(stripe.getClass(), stripe, "outstandingRefs");
        }
        return count;
    }

    @Test
    void shortLivedKeysLeaveNoNativeObjectToTheGarbageCollector() throws ReflectiveOperationException {
        assumeTrue(CorrettoEd25519.getLoadingError() == null, "this platform has no native library");
        Random random = new Random(1);
        long initialCount = countNativeObjects();
        for (int index = 0; index < KEY_COUNT; index++) {
            SigningKey key = SigningKey.generate(random);
            Hash digest = new Hash(0, 0, 0, index % 2);
            assertThat(key.getPublicKey().verify(digest, key.sign(Hash.ZERO))).isEqualTo(index % 2 == 0);
            assertThat(countNativeObjects()).isLessThan(initialCount + TOLERANCE);
        }

        List<PrivateKey> retainedKeys = Stream.generate(
                        () -> CorrettoEd25519.importPrivateKey(new byte[SigningKey.SEED_BYTES]))
                .limit(KEY_COUNT)
                .toList();
        assertThat(countNativeObjects()).isGreaterThanOrEqualTo(KEY_COUNT);
        retainedKeys.forEach(CorrettoEd25519::destroyKey);
    }
}
