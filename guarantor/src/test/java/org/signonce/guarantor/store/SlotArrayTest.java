package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares arrays whose pages and values share one pool with plain maps, from a part of one page to several chunks. */
class SlotArrayTest {
    private record ExpectedSlot(long word, byte[] value) {}

    private record ModeledArray(SlotArray slots, Map<LockKey, ExpectedSlot> expectedSlots, BitSet expectedFlags) {}

    private final BlockPool pool = new BlockPool();

    static LongStream listSeeds() {
        return LongStream.range(0, 16);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryFieldAndValue(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int keyCount = 1 << seed;
        List<ModeledArray> arrays = new ArrayList<>(List.of(createArray(), createArray(), createArray()));
        for (int round = 0; round < 12; round++) {
            for (int step = 0; step < 100 + keyCount; step++) {
                changeSlot(
                        arrays.get(random.nextInt(arrays.size())), new LockKey(7, 1, random.nextInt(keyCount)), random);
            }
            arrays.forEach(SlotArrayTest::assertMatchesModel);
            arrays.set(random.nextInt(arrays.size()), createArray()).slots().freeBlocks();
        }
    }

    private ModeledArray createArray() {
        return new ModeledArray(new SlotArray(0, 1, pool), new HashMap<>(), new BitSet());
    }

    private static void changeSlot(ModeledArray array, LockKey key, SplittableRandom random) {
        SlotArray slots = array.slots();
        int slot = slots.findSlot(key);
        assertThat(slot != SlotArray.ABSENT).isEqualTo(array.expectedSlots().containsKey(key));
        if (slot == SlotArray.ABSENT) {
            slot = slots.addSlot(key);
            assertThat(slots.getValueLength(slot) | slots.getNextOffset(slot) | slots.getLockNumber(slot))
                    .isZero();
        } else if (random.nextInt(3) == 0) {
            slots.removeSlot(slot);
            array.expectedSlots().remove(key);
            return;
        }
        assertThat(slots.hasFlag(slot, SlotArray.SCHEDULED_FLAG))
                .isEqualTo(array.expectedFlags().get(slot));
        assertThat(slots.hasFlag(slot, SlotArray.POSTPONED_FLAG)).isFalse();
        array.expectedFlags().set(slot, random.nextBoolean());
        slots.setFlag(slot, SlotArray.SCHEDULED_FLAG, array.expectedFlags().get(slot));
        long word = random.nextLong(Long.MAX_VALUE);
        byte[] value = new byte[random.nextInt(random.nextInt(50) == 0 ? 9_000 : 100)];
        random.nextBytes(value);
        slots.setValue(slot, value, 0, value.length);
        slots.setTotals(slot, word, ~word);
        slots.setSequence(slot, word);
        slots.setProvenIdWord(slot, -word);
        array.expectedSlots().put(key, new ExpectedSlot(word, value));
    }

    private static void assertMatchesModel(ModeledArray array) {
        SlotArray slots = array.slots();
        assertThat(slots.getSize()).isEqualTo(array.expectedSlots().size());
        array.expectedSlots().forEach((key, expected) -> {
            int slot = slots.findSlot(key);
            long word = expected.word();
            long[] fields = {
                slots.getNextOffset(slot),
                slots.getCoveredAmount(slot),
                slots.getSequence(slot),
                slots.getProvenIdWord(slot)
            };
            assertThat(slots.getKey(slot).equals(key)
                            && Arrays.equals(fields, new long[] {word, ~word, word, -word})
                            && slots.hasValue(slot, expected.value(), 0, expected.value().length))
                    .as("slot of %s", key)
                    .isTrue();
        });
    }
}
