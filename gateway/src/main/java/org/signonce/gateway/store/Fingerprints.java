package org.signonce.gateway.store;

import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;

/**
 * Computes the 64-bit keys and values of a {@link PaymentIdTable}. Stored data depends on these functions.
 *
 * @param seed is secret and equal at all gateways of an acquirer, so that no client can choose a collision
 */
public record Fingerprints(long seed) {
    /** Identifies the merchant and the payment ID of {@code spend}. */
    public long computeKey(Spend spend) {
        Hash payee = spend.payee().key().point();
        PaymentId paymentId = spend.paymentId();
        long key = mix(mix(seed, payee.word0()), payee.word1());
        return mix(mix(mix(key, paymentId.terminalId()), paymentId.nonceHigh()), paymentId.nonceLow());
    }

    /** Identifies {@code spend}. The result is odd. */
    public long computeValue(Spend spend) {
        return hashWords(spend.id()) | 1;
    }

    /** Returns the key of a name that is no payment ID, or, with the lowest bit set, a value. */
    public long hashWords(Hash hash) {
        return mix(mix(seed, hash.word0()), hash.word1());
    }

    /** Omits the seed. */
    @Override
    public String toString() {
        return "Fingerprints";
    }

    /** The finalizer of SplitMix64. */
    private static long mix(long state, long word) {
        long mixed = state ^ word;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
