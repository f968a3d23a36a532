package org.signonce.runtime.production;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/** Reads a {@link SecureRandom} in blocks, because each of its calls takes a lock that the whole process shares. */
final class BufferedRandom implements RandomGenerator {
    private static final int BLOCK_BYTES = 1024;

    private final SecureRandom source = new SecureRandom();
    private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).position(BLOCK_BYTES);

    @Override
    public synchronized long nextLong() {
        if (!block.hasRemaining()) {
            source.nextBytes(block.clear().array());
        }
        return block.getLong();
    }

    /** Bypasses the block, so that it never holds a copy of a key. */
    @Override
    public void nextBytes(byte[] bytes) {
        source.nextBytes(bytes);
    }
}
