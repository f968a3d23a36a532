package org.signonce.checker.wire;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A decoded payee: an account, or a new lock with {@code encodedTerms}. */
record PayeeFields(Bytes32 key, @Nullable ByteBuffer encodedTerms) {
    private static final int NEW_LOCK_TAG = 2;

    static PayeeFields read(ByteBuffer input) {
        if (input.get() != NEW_LOCK_TAG) {
            return new PayeeFields(Bytes32.readKey(input), null);
        }
        int start = input.position();
        return new PayeeFields(LockFields.Terms.read(input).owner(), Wire.sliceSince(input, start));
    }

    /** Returns null for an account. */
    @Nullable
    Bytes32 computeLockId(long amount, Bytes32 fundingId, DomainHasher hasher) {
        return encodedTerms == null ? null : LockFields.computeId(encodedTerms.duplicate(), amount, fundingId, hasher);
    }
}
