package org.signonce.runtime.simulated;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The content of one file: what reads see, what is durable, and the changes between the two. */
final class SimulatedFile {
    /** Smaller than a real sector, so that the small records of a simulation tear as well. */
    private static final int SECTOR_BYTES = 64;

    /** A write of {@code bytes} at {@code offset}, or a truncation to {@code offset} if {@code bytes} is null. */
    private record Change(int offset, byte @Nullable [] bytes) {}

    private static final class Content {
        private byte[] bytes = new byte[0];
        private int size;

        private void write(int offset, byte[] source, int sourceOffset, int length) {
            if (offset + length > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(offset + length, 2 * bytes.length));
            }
            System.arraycopy(source, sourceOffset, bytes, offset, length);
            size = Math.max(size, offset + length);
        }

        private void apply(Change change) {
            if (change.bytes() != null) {
                write(change.offset(), change.bytes(), 0, change.bytes().length);
            } else if (change.offset() < size) {
                Arrays.fill(bytes, change.offset(), size, (byte) 0);
                size = change.offset();
            }
        }

        private Content copy() {
            Content copy = new Content();
            copy.write(0, bytes, 0, size);
            return copy;
        }
    }

    private Content visible = new Content();
    private Content durable = new Content();
    private final List<Change> unsyncedChanges = new ArrayList<>();

    int getSize() {
        return visible.size;
    }

    void read(long offset, ByteBuffer target, boolean isDurable) {
        Content content = isDurable ? durable : visible;
        if (offset < content.size) {
            target.put(content.bytes, (int) offset, Math.min(target.remaining(), content.size - (int) offset));
        }
    }

    void write(long offset, ByteBuffer source) {
        byte[] bytes = new byte[source.remaining()];
        source.get(bytes);
        addChange(new Change(Math.toIntExact(offset), bytes));
    }

    void truncate(long size) {
        addChange(new Change(Math.toIntExact(size), null));
    }

    private void addChange(Change change) {
        visible.apply(change);
        unsyncedChanges.add(change);
    }

    void sync() {
        unsyncedChanges.forEach(durable::apply);
        unsyncedChanges.clear();
    }

    /** As on Linux, a failed fsync marks the pages clean: they stay readable, but no later fsync writes them. */
    void failSync() {
        unsyncedChanges.removeIf(change -> change.bytes() != null);
    }

    /** Keeps each unsynced sector with probability {@code keepProbability} and drops the rest. */
    void losePower(RandomGenerator random, double keepProbability) {
        for (Change change : unsyncedChanges) {
            byte[] bytes = change.bytes();
            if (bytes == null) {
                if (random.nextDouble() < keepProbability) {
                    durable.apply(change);
                }
                continue;
            }
            int index = 0;
            while (index < bytes.length) {
                int length = Math.min(bytes.length - index, SECTOR_BYTES - (change.offset() + index) % SECTOR_BYTES);
                if (random.nextDouble() < keepProbability) {
                    durable.write(change.offset() + index, bytes, index, length);
                }
                index += length;
            }
        }
        unsyncedChanges.clear();
        visible = durable.copy();
    }

    void flipBit(int offset) {
        visible.bytes[offset] ^= 1;
        if (offset < durable.size) {
            durable.bytes[offset] ^= 1;
        }
    }

    SimulatedFile copyDurable() {
        SimulatedFile copy = new SimulatedFile();
        copy.visible = durable.copy();
        copy.durable = durable.copy();
        return copy;
    }
}
