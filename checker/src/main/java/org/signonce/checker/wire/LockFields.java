package org.signonce.checker.wire;

import java.nio.ByteBuffer;

/** A decoded lock. */
public record LockFields(Bytes32 id, Terms terms, long amount, Bytes32 fundingId) {
    private static final int VERSION = 1;

    public record Terms(Bytes32 owner, int committeeId, long fallbackTimeMillis) {
        static Terms read(ByteBuffer input) {
            return new Terms(Bytes32.readKey(input), Wire.readIntVarint(input), Wire.readVarint(input));
        }
    }

    static Bytes32 computeId(ByteBuffer encodedTerms, long amount, Bytes32 fundingId, DomainHasher hasher) {
        return hasher.computeHash(
                "lock",
                ByteBuffer.wrap(new byte[] {VERSION}),
                encodedTerms,
                Wire.encodeVarint(amount),
                ByteBuffer.wrap(fundingId.toByteArray()));
    }

    public static LockFields read(ByteBuffer input, DomainHasher hasher) {
        int start = input.position();
        Wire.expectByte(input, "lock version", VERSION);
        Terms terms = Terms.read(input);
        long amount = Wire.readVarint(input);
        Bytes32 fundingId = Bytes32.readHash(input);
        return new LockFields(hasher.computeHash("lock", Wire.sliceSince(input, start)), terms, amount, fundingId);
    }
}
