package org.signonce.checker.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decoded spend.
 *
 * @param payee the payee's account, or the owner of the new lock if {@code payeeLockId} is not null
 * @param holdSeconds the duration of a hold, or 0 if the spend is none
 */
public record SpendFields(
        Bytes32 id,
        Bytes32 owner,
        int committeeId,
        List<Range> inputs,
        long amount,
        Bytes32 payee,
        @Nullable Bytes32 payeeLockId,
        int holdSeconds) {
    private static final int VERSION = 1;
    private static final int NONCE_BYTES = 16;
    private static final long HOLD_MARKER = 0x401d401d40L;

    /** The coins {@code [start, end)} of one lock. */
    public record Range(Bytes32 lockId, long start, long end) {
        static long sumLengths(List<Range> ranges) {
            return ranges.stream().mapToLong(range -> range.end - range.start).sum();
        }

        public boolean overlaps(Range other) {
            return lockId.equals(other.lockId) && Math.max(start, other.start) < Math.min(end, other.end);
        }
    }

    /** Returns the owner of the encoded spend at the position of {@code input}, without consuming it. */
    public static Bytes32 peekOwner(ByteBuffer input) {
        return Bytes32.readKey(input.duplicate().position(input.position() + 1));
    }

    public static SpendFields read(ByteBuffer input, DomainHasher hasher) {
        int start = input.position();
        Wire.expectByte(input, "spend version", VERSION);
        Bytes32 owner = Bytes32.readKey(input);
        int committeeId = Wire.readIntVarint(input);
        int inputCount = Wire.readIntVarint(input);
        List<Range> inputs = new ArrayList<>(1);
        long amount = 0;
        for (int index = 0; index < inputCount; index++) {
            Bytes32 lockId = Bytes32.readHash(input);
            long offset = Wire.readVarint(input);
            long inputAmount = Wire.readVarint(input);
            inputs.add(new Range(lockId, offset, Math.addExact(offset, inputAmount)));
            amount = Math.addExact(amount, inputAmount);
        }
        PayeeFields payee = PayeeFields.read(input);
        Wire.readVarint(input); // The terminal ID.
        long nonceHigh = input.getLong(input.position());
        input.position(input.position() + NONCE_BYTES);
        Bytes32 id = hasher.computeHash("spend", Wire.sliceSince(input, start));
        Bytes32 payeeLockId = payee.computeLockId(amount, id, hasher);
        boolean isHold = nonceHigh >>> 24 == HOLD_MARKER
                && payeeLockId == null
                && !payee.key().equals(owner);
        return new SpendFields(
                id,
                owner,
                committeeId,
                inputs,
                amount,
                payee.key(),
                payeeLockId,
                isHold ? (int) (nonceHigh & 0xffffff) : 0);
    }

    public boolean isHold() {
        return holdSeconds > 0;
    }

    public boolean conflictsWith(SpendFields other) {
        return !id.equals(other.id)
                && inputs.stream().anyMatch(range -> other.inputs.stream().anyMatch(range::overlaps));
    }
}
