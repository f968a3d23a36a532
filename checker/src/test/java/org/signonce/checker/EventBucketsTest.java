package org.signonce.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.checker.wire.Bytes32;

class EventBucketsTest {
    private static final int BUCKET_COUNT = 3;

    private record Event(int type, long height, long order, ByteBuffer fields) {}

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(longs = {0, 100_000, 1_000_000_000})
    void returnsEveryEventAndKeepsAtMostTheLimitInMemory(long memoryLimitBytes) throws Exception {
        var random = new SplittableRandom(memoryLimitBytes);
        List<Event> expected = new ArrayList<>();
        long totalBytes = 0;
        try (var buckets = new EventBuckets(directory, memoryLimitBytes)) {
            for (int order = 0; order < 10_000; order++) {
                // Some events exceed the largest chunk.
                byte[] fields = new byte[random.nextInt(order % 500 == 0 ? 80_000 : 300)];
                random.nextBytes(fields);
                totalBytes += fields.length;
                var event = new Event(random.nextInt(-6, 30), random.nextLong() >>> 1, order, ByteBuffer.wrap(fields));
                expected.add(event);
                buckets.addEvent(
                        new Bytes32(0, 0, order % BUCKET_COUNT, 0), event.type, event.height, order, event.fields);
            }

            Event[] actual = new Event[expected.size()];
            for (int index = 0; index < BUCKET_COUNT; index++) {
                int bucketIndex = index;
                EventBuckets.readEvents(buckets.readBucket(bucketIndex), (type, height, order, fields) -> {
                    assertThat(order % BUCKET_COUNT).isEqualTo(bucketIndex);
                    assertThat(actual[(int) order]).isNull();
                    actual[(int) order] = new Event(type, height, order, fields);
                });
            }
            assertThat(actual).containsExactlyElementsOf(expected);
            assertThat(totalBytes - buckets.getSpilledBytes()).isLessThan(memoryLimitBytes + BUCKET_COUNT * 80_000);
            assertThat(buckets.getSpilledBytes() == 0).isEqualTo(memoryLimitBytes > totalBytes);
        }
        assertThat(directory).isEmptyDirectory();
    }
}
