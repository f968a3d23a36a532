package org.signonce.guarantor.member;

import java.util.Arrays;
import org.signonce.protocol.crypto.Hash;

/** A set-associative cache of spend IDs that forgets the oldest of a bucket. It never reports an ID that was not added. */
final class RecentSpendIds {
    private static final int ID_WORDS = 4;
    private static final int BUCKET_WORDS = 4 * ID_WORDS;

    /** 8 MiB. At 30,000 votes a second, a bucket overflows for under 2% of the IDs that are two seconds old. */
    private static final int MAX_WORDS = ID_WORDS << 18;

    private long[] words = new long[64 * BUCKET_WORDS];
    private int addedCount;

    void add(Hash spendId) {
        if (words.length < MAX_WORDS && ++addedCount > words.length / BUCKET_WORDS) {
            // Each bucket becomes two copies of itself; the IDs in the wrong copy age out.
            int length = words.length;
            words = Arrays.copyOf(words, 2 * length);
            System.arraycopy(words, 0, words, length, length);
        }
        int start = getBucketStart(spendId);
        System.arraycopy(words, start, words, start + ID_WORDS, BUCKET_WORDS - ID_WORDS);
        words[start] = spendId.word0();
        words[start + 1] = spendId.word1();
        words[start + 2] = spendId.word2();
        words[start + 3] = spendId.word3();
    }

    boolean contains(Hash spendId) {
        int start = getBucketStart(spendId);
        for (int index = start; index < start + BUCKET_WORDS; index += ID_WORDS) {
            if (words[index] == spendId.word0()
                    && words[index + 1] == spendId.word1()
                    && words[index + 2] == spendId.word2()
                    && words[index + 3] == spendId.word3()) {
                return true;
            }
        }
        return false;
    }

    private int getBucketStart(Hash spendId) {
        return (int) spendId.word0() & (words.length - BUCKET_WORDS);
    }
}
