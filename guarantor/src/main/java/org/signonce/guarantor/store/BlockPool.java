package org.signonce.guarantor.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;

/**
 * A buddy allocator for the slots and values of a lock table. The garbage collector sees only a few large arrays, which it neither
 * copies nor has to reclaim, however the values grow and shrink. Freed memory is reused but not returned.
 *
 * <p>A block of order {@code k} has {@code 2^k} units and is named by its chunk and first unit. Its first byte is 0, or
 * {@code k + 1} while it is free, and a free block holds the links of its order's list. Unit 0 of a chunk does not exist,
 * so that a chunk with its array header fits in 4 MiB of collector regions.
 */
final class BlockPool {
    /** The block of a value of length 0. */
    static final int NO_BLOCK = 0;

    private static final int UNIT_BYTES = 16;
    private static final int ORDER_COUNT = 18;
    private static final int UNIT_MASK = (1 << ORDER_COUNT) - 1;
    private static final int HEADER_BYTES = 1;
    private static final int PREVIOUS_LINK = 4;
    private static final int NEXT_LINK = 8;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    private final int[] firstFreeBlocks = new int[ORDER_COUNT];
    private final ArrayDeque<Runnable> deferredFrees = new ArrayDeque<>();
    private byte[][] chunks = {new byte[0]};
    /** The first chunk grows by one order at a time, which keeps a small table small. */
    private int firstChunkOrderCount;

    /** Returns the size of the block for a value of {@code length} bytes. */
    static int getBlockBytes(int length) {
        return length == 0 ? 0 : UNIT_BYTES << getOrder(length);
    }

    /** Returns the array that holds {@code block}; it is valid until the next allocation. */
    byte[] getChunk(int block) {
        return chunks[block >>> ORDER_COUNT];
    }

    /** Returns the index of the first byte of the value of {@code block} in its chunk. */
    static int getValueOffset(int block) {
        return block == NO_BLOCK ? 0 : getBlockOffset(block) + HEADER_BYTES;
    }

    /** Returns the argument of {@link #prefetchBytes} for byte {@code valueIndex} of the value of {@code block}. */
    static long getAddress(int block, int valueIndex) {
        return (long) (block >>> ORDER_COUNT) << Integer.SIZE | (getBlockOffset(block) + HEADER_BYTES + valueIndex);
    }

    /** Returns the sum of the bytes at the first {@code count} {@code addresses}. See {@link LockPrefetcher}. */
    int prefetchBytes(long[] addresses, int count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += chunks[(int) (addresses[index] >>> Integer.SIZE)][(int) addresses[index]];
        }
        return sum;
    }

    long getCapacityBytes() {
        return Arrays.stream(chunks).mapToLong(chunk -> chunk.length).sum();
    }

    /** Returns a block for a value of {@code length} bytes, which must be below 2 MiB. */
    int allocateBlock(int length) {
        if (length == 0) {
            return NO_BLOCK;
        }
        int order = getOrder(length);
        Objects.checkIndex(order, ORDER_COUNT);
        int freeOrder = order;
        while (firstFreeBlocks[freeOrder] == NO_BLOCK) {
            if (++freeOrder == ORDER_COUNT) {
                addFreeBlocks();
                freeOrder = order;
            }
        }
        int block = firstFreeBlocks[freeOrder];
        unlinkBlock(block, freeOrder);
        while (freeOrder > order) {
            freeOrder--;
            linkBlock(block + (1 << freeOrder), freeOrder);
        }
        return block;
    }

    /** Frees a block that was allocated for a length with the same {@link #getBlockBytes} as {@code length}. */
    void freeBlock(int block, int length) {
        if (length == 0) {
            return;
        }
        int merged = block;
        int order = getOrder(length);
        for (int buddy = merged ^ (1 << order); isFree(buddy, order); buddy = merged ^ (1 << order)) {
            unlinkBlock(buddy, order);
            merged &= buddy;
            order++;
        }
        linkBlock(merged, order);
    }

    /** Runs {@code frees} only when the pool would have to grow, so that deleting a whole shard takes no time at once. */
    void deferFrees(Runnable frees) {
        deferredFrees.add(frees);
    }

    private void addFreeBlocks() {
        if (!deferredFrees.isEmpty()) {
            deferredFrees.remove().run();
        } else if (firstChunkOrderCount < ORDER_COUNT) {
            int order = firstChunkOrderCount++;
            chunks[0] = Arrays.copyOf(chunks[0], ((2 << order) - 1) * UNIT_BYTES);
            linkBlock(1 << order, order);
        } else {
            int firstBlock = Math.multiplyExact(chunks.length, 1 << ORDER_COUNT);
            chunks = Arrays.copyOf(chunks, chunks.length + 1);
            chunks[chunks.length - 1] = new byte[UNIT_MASK * UNIT_BYTES];
            for (int order = 0; order < ORDER_COUNT; order++) {
                linkBlock(firstBlock + (1 << order), order);
            }
        }
    }

    private boolean isFree(int block, int order) {
        return (block & UNIT_MASK) != 0 && getChunk(block)[getBlockOffset(block)] == order + 1;
    }

    private void linkBlock(int block, int order) {
        int next = firstFreeBlocks[order];
        getChunk(block)[getBlockOffset(block)] = (byte) (order + 1);
        setLink(block, NEXT_LINK, next);
        setLink(next, PREVIOUS_LINK, block);
        firstFreeBlocks[order] = block;
    }

    /** The previous link of a list's first block is undefined, which saves an allocation one cache miss. */
    private void unlinkBlock(int block, int order) {
        int next = getLink(block, NEXT_LINK);
        getChunk(block)[getBlockOffset(block)] = 0;
        if (firstFreeBlocks[order] == block) {
            firstFreeBlocks[order] = next;
        } else {
            int previous = getLink(block, PREVIOUS_LINK);
            setLink(previous, NEXT_LINK, next);
            setLink(next, PREVIOUS_LINK, previous);
        }
    }

    private int getLink(int block, int link) {
        return (int) INT.get(getChunk(block), getBlockOffset(block) + link);
    }

    private void setLink(int block, int link, int target) {
        if (block != NO_BLOCK) {
            INT.set(getChunk(block), getBlockOffset(block) + link, target);
        }
    }

    private static int getBlockOffset(int block) {
        return ((block & UNIT_MASK) - 1) * UNIT_BYTES;
    }

    private static int getOrder(int length) {
        return Integer.SIZE - Integer.numberOfLeadingZeros((length + HEADER_BYTES - 1) / UNIT_BYTES);
    }
}
