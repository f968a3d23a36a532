package org.signonce.client.wallet;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.stream.LongStream;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A set of 64-bit invoice digests that never loses a member and never exceeds 5 MiB. The digests are a sorted array,
 * which moves into a Bloom filter of constant size whenever it is full. A false positive refuses an unpaid invoice: 2 in
 * 10 million after a million payments, and 4 in 10,000 after two million.
 */
final class InvoiceArchive implements Encodable {
    static final int MAX_DIGESTS = 1 << 17;

    private static final int VERSION = 1;
    private static final int FILTER_BITS = 1 << 25;
    private static final int HASH_COUNT = 16;

    private long addedCount;
    private long[] digests = new long[0];
    private BitSet filter = new BitSet();

    static InvoiceArchive readFrom(ByteReader reader) {
        reader.expectVersion("invoice archive", VERSION);
        InvoiceArchive archive = new InvoiceArchive();
        archive.addedCount = reader.readVarint();
        archive.digests = new long[reader.readCount("digest count", MAX_DIGESTS)];
        Arrays.setAll(archive.digests, _ -> reader.readLong());
        archive.filter = BitSet.valueOf(reader.readBytes("filter", FILTER_BITS / Byte.SIZE));
        return archive;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).writeVarint(addedCount).writeVarint(digests.length);
        Arrays.stream(digests).forEach(writer::writeLong);
        writer.writeBytes(filter.toByteArray());
    }

    long getAddedCount() {
        return addedCount;
    }

    void addAll(Collection<Long> newDigests) {
        addedCount += newDigests.size();
        digests = LongStream.concat(Arrays.stream(digests), newDigests.stream().mapToLong(Long::longValue))
                .sorted()
                .toArray();
        if (digests.length > MAX_DIGESTS) {
            for (long digest : digests) {
                for (int hashIndex = 0; hashIndex < HASH_COUNT; hashIndex++) {
                    filter.set(computeBitIndex(digest, hashIndex));
                }
            }
            digests = new long[0];
        }
    }

    boolean contains(long digest) {
        for (int hashIndex = 0; hashIndex < HASH_COUNT; hashIndex++) {
            if (!filter.get(computeBitIndex(digest, hashIndex))) {
                return Arrays.binarySearch(digests, digest) >= 0;
            }
        }
        return true;
    }

    /** Double hashing; the odd step makes the indexes of one digest distinct. */
    private static int computeBitIndex(long digest, int hashIndex) {
        return (int) (((digest >>> 32) + hashIndex * (digest | 1)) & (FILTER_BITS - 1));
    }
}
