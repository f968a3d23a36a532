package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BlockPoolTest {
    private static final int MAX_LENGTH = (2 << 20) - 1;

    private record Value(int block, byte[] content) {}

    private final Random random = new Random(1);
    private final BlockPool pool = new BlockPool();
    private final List<Value> values = new ArrayList<>();

    @Test
    void keepsEveryValueIntactUnderRandomAllocationsAndFrees() {
        addValue(MAX_LENGTH);
        addValue(MAX_LENGTH);
        for (int step = 0; step < 100_000; step++) {
            if (values.isEmpty() || random.nextInt(100) < (step < 50_000 ? 60 : 40)) {
                addValue((1 << random.nextInt(14)) - random.nextInt(2));
            } else {
                Collections.swap(values, random.nextInt(values.size()), values.size() - 1);
                checkAndFreeValue(values.removeLast());
            }
        }
        values.forEach(this::checkAndFreeValue);
    }

    @Test
    void reusesDeferredSmallBlocksForLargeValues() {
        for (int count = 0; count < 200_000; count++) {
            addValue(44);
        }
        long capacityBytes = pool.getCapacityBytes();
        List<Value> smallValues = new ArrayList<>(values);
        Collections.shuffle(smallValues, random);
        pool.deferFrees(() -> smallValues.forEach(this::checkAndFreeValue));

        for (int count = 0; count < 12_000; count++) {
            addValue(1_000);
        }

        assertThat(pool.getCapacityBytes()).isEqualTo(capacityBytes).isLessThanOrEqualTo(16 << 20);
    }

    private void addValue(int length) {
        byte[] content = new byte[length];
        // Small bytes look like the headers of free blocks.
        Arrays.fill(content, (byte) random.nextInt(17));
        int block = pool.allocateBlock(length);
        System.arraycopy(content, 0, pool.getChunk(block), BlockPool.getValueOffset(block), length);
        values.add(new Value(block, content));
    }

    private void checkAndFreeValue(Value value) {
        int offset = BlockPool.getValueOffset(value.block());
        int length = value.content().length;
        assertThat(Arrays.mismatch(pool.getChunk(value.block()), offset, offset + length, value.content(), 0, length))
                .isEqualTo(-1);
        pool.freeBlock(value.block(), length);
    }
}
